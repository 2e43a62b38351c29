package pgwire

import (
	"errors"
	"io"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (c *connection) queueCopyResponse(kind byte, isBinary bool, columnCount int) {
	format := sql.FormatText
	if isBinary {
		format = sql.FormatBinary
	}
	output, start := beginMessage(c.session.Output, kind)
	output = appendInt16(append(output, byte(format)), columnCount)
	for range columnCount {
		output = appendInt16(output, int(format))
	}
	c.session.Output = endMessage(output, start)
}

// BeginCopyIn implements exec.CopyStream.
func (c *connection) BeginCopyIn(isBinary bool, columnCount int) (io.Reader, error) {
	return c.session.ReadInput(func() io.Reader {
		c.queueCopyResponse('G', isBinary, columnCount)
		return &copyReader{connection: c}
	})
}

// BeginCopyOut implements exec.CopyStream.
func (c *connection) BeginCopyOut(isBinary bool, columnCount int) (io.Writer, error) {
	c.queueCopyResponse('H', isBinary, columnCount)
	return copyWriter{c.session}, nil
}

// copyReader concatenates the client's CopyData messages.
type copyReader struct {
	connection *connection
	unread     []byte
	// err is set once the data has ended.
	err error
}

func (r *copyReader) Read(destination []byte) (int, error) {
	for len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.readData()
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, r.err
}

func (r *copyReader) readData() ([]byte, error) {
	next, err := r.connection.readCopyMessage()
	if _, isReportable := errors.AsType[*sqlstate.Error](err); isReportable {
		return nil, err
	} else if err != nil {
		return nil, newFatalError(sqlstate.ConnectionFailure, "connection lost during COPY from stdin: %v", err)
	}
	switch next.kind {
	case messageCopyData:
		return next.body, nil
	case messageCopyDone:
		return nil, io.EOF
	case messageCopyFail:
		fields := fieldReader{remaining: next.body}
		return nil, sqlstate.Errorf(sqlstate.QueryCanceled, "COPY from stdin failed: %s", fields.readString())
	case messageFlush, messageSync: // A client may send these before it knows that the statement is a COPY.
		return nil, nil
	}
	return nil, newFatalError(sqlstate.ProtocolViolation, "unexpected message type 0x%02X during COPY from stdin", next.kind)
}

// copyWriter sends each Write as one CopyData message.
type copyWriter struct{ session *sql.Session }

func (w copyWriter) Write(data []byte) (int, error) {
	output, start := beginMessage(w.session.Output, messageCopyData)
	w.session.Output = endMessage(append(output, data...), start)
	return len(data), w.session.Stream()
}
