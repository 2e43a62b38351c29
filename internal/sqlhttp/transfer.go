package sqlhttp

import (
	"io"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/sql/output"
)

// deadlineSetter is a connection, or the http.ResponseController of one.
type deadlineSetter interface {
	SetReadDeadline(deadline time.Time) error
	SetWriteDeadline(deadline time.Time) error
}

// transfer sets the deadlines for the body and the response of one request.
type transfer struct {
	transport deadlineSetter
	sender    output.Sender
	// sendTimeout is as in output.Sender.Send, and positive.
	sendTimeout time.Duration

	// mutex guards the other fields against abort.
	mutex                            sync.Mutex
	isReading, isAborted, isFinished bool
}

func newTransfer(transport deadlineSetter) *transfer {
	return &transfer{transport: transport, sender: output.Sender{Transport: transport}, sendTimeout: transferTimeout}
}

// readBody reads all of source. A failure leaves the deadline, because net/http reads the rest of the body.
func (t *transfer) readBody(source io.Reader) ([]byte, error) {
	t.mutex.Lock()
	t.isReading = true
	deadline := time.Now()
	if !t.isAborted {
		deadline = deadline.Add(transferTimeout)
	}
	_ = t.transport.SetReadDeadline(deadline)
	t.mutex.Unlock()
	text, err := io.ReadAll(source)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isReading = false
	if err == nil {
		_ = t.transport.SetReadDeadline(time.Time{})
	}
	return text, err
}

// abort is sql.SessionOptions.Abort.
func (t *transfer) abort() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isAborted = true
	if t.isFinished {
		return
	}
	t.sender.Abort()
	if t.isReading {
		_ = t.transport.SetReadDeadline(time.Now())
	}
}

// finish keeps a late abort from affecting the connection's next request.
func (t *transfer) finish() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isFinished = true
}

func (t *transfer) send(writer io.Writer, data []byte) error {
	return t.sender.Send(writer, data, t.sendTimeout)
}
