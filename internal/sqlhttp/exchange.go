package sqlhttp

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const contentType, allowOriginHeader = "application/json", "Access-Control-Allow-Origin"

// exchange is one request to POST /sql, from net/http or from a connection.
type exchange struct {
	ctx           context.Context
	clientAddress string
	header        requestHeader
	responder     responder
	transfer      *transfer
	// connection is nil under net/http. Otherwise text is the whole body from the start, and body is nil.
	connection *connection
	body       *streamedBody
	text       []byte
}

type responder interface {
	sendResponse(status int, body []byte) error
}

// requestHeader holds the values of the driver's headers.
type requestHeader struct{ connectionString, rawTextOutput, arrayMode, batchReadOnly string }

// addField ignores other names, and a further value.
func (h *requestHeader) addField(name, value string) {
	switch {
	case strings.EqualFold(name, "Neon-Connection-String"):
		h.connectionString = cmp.Or(h.connectionString, value)
	case strings.EqualFold(name, "Neon-Raw-Text-Output"):
		h.rawTextOutput = cmp.Or(h.rawTextOutput, value)
	case strings.EqualFold(name, "Neon-Array-Mode"):
		h.arrayMode = cmp.Or(h.arrayMode, value)
	case strings.EqualFold(name, "Neon-Batch-Read-Only"):
		h.batchReadOnly = cmp.Or(h.batchReadOnly, value)
	}
}

func (x *exchange) getCredentials() (credentials, error) {
	c := x.connection
	if c != nil && c.connectionString != "" && c.connectionString == x.header.connectionString {
		return c.credentials, nil
	}
	connectionString := strings.Clone(x.header.connectionString)
	parsed, err := parseCredentials(connectionString)
	if c != nil && err == nil {
		c.connectionString, c.credentials = connectionString, parsed
	}
	return parsed, err
}

// detachTask precedes long work, and a wait for anything but the network.
func (x *exchange) detachTask() {
	if x.connection != nil {
		x.connection.task.Detach()
	}
}

// readText returns the body. It charges a streamed one to the first session that asks for it.
func (x *exchange) readText(session *sql.Session) ([]byte, error) {
	if x.body == nil {
		return x.text, nil
	} else if x.body.account == nil {
		x.text, x.body.err = x.body.readAll(session)
	}
	return x.text, x.body.err
}

// streamedBody is the body and the responder of a request under net/http. It charges the tenant for the body as that arrives.
type streamedBody struct {
	writer       http.ResponseWriter
	source       io.Reader
	transfer     *transfer
	account      *admission.MemoryAccount
	reservedSize int64
	err          error
}

func (b *streamedBody) readAll(session *sql.Session) ([]byte, error) {
	b.account, b.source = session.GetMemoryAccount(), admission.NewPacedReader(b.source, session.PaceInput)
	text, err := b.transfer.readBody(b)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "request body exceeds the limit of %d bytes", maxRequestSize)
	} else if err != nil {
		return nil, cmp.Or(session.GetFatalCause(), err)
	}
	return text, nil
}

func (b *streamedBody) Read(destination []byte) (int, error) {
	count, err := b.source.Read(destination)
	if err := b.account.Reserve(int64(count * decodedSizeFactor)); err != nil {
		return 0, err
	}
	b.reservedSize += int64(count * decodedSizeFactor)
	return count, err
}

// limitReservation returns what the body holds above maxSize bytes.
func (b *streamedBody) limitReservation(maxSize int64) {
	if b.reservedSize > maxSize {
		b.account.Release(b.reservedSize - maxSize)
		b.reservedSize = maxSize
	}
}

func (b *streamedBody) sendResponse(status int, body []byte) error {
	b.writer.Header().Set("Content-Type", contentType)
	b.writer.Header().Set(allowOriginHeader, "*")
	b.writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	b.writer.WriteHeader(status)
	return b.transfer.send(b.writer, body)
}
