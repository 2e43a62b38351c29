package output

import (
	"io"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// maxWriteSize is the output that a client must read within each send timeout.
	maxWriteSize = 256 << 10
	// minSendTimeout exceeds the time that a prompt reader takes to be scheduled and to acknowledge its input.
	minSendTimeout = time.Second
	// abortTimeout is how long the client of an aborted session may take for all of its remaining output.
	abortTimeout = time.Second
)

// Sender writes a session's output to a transport, under the send timeout.
type Sender struct {
	// Transport must be set before the first call.
	Transport interface{ SetWriteDeadline(time.Time) error }
	// abortDeadline is nil before Abort.
	abortDeadline      atomic.Pointer[time.Time]
	hasClearedDeadline bool
}

// Send writes data to writer, which is Transport or a layer above it. A timeout of zero is no limit.
func (s *Sender) Send(writer io.Writer, data []byte, timeout time.Duration) error {
	for piece := range slices.Chunk(data, maxWriteSize) {
		if timeout > 0 || !s.hasClearedDeadline {
			var deadline time.Time
			s.hasClearedDeadline = timeout == 0
			if timeout > 0 {
				deadline = time.Now().Add(max(timeout, minSendTimeout))
			}
			_ = s.Transport.SetWriteDeadline(deadline)
		}
		if deadline := s.abortDeadline.Load(); deadline != nil {
			_ = s.Transport.SetWriteDeadline(*deadline)
		}
		if _, err := writer.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// Abort bounds the running Send and all later ones. It is safe for concurrent use, and a repetition does not extend the time.
func (s *Sender) Abort() {
	s.abortDeadline.CompareAndSwap(nil, new(time.Now().Add(abortTimeout)))
	_ = s.Transport.SetWriteDeadline(*s.abortDeadline.Load())
}
