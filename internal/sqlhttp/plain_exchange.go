package sqlhttp

import (
	"net/http"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/net/http/httpguts"
)

const (
	plainRequestLine = "POST /sql HTTP/1.1\r\n"
	// maxPlainRequestSize bounds a request with its header. A response of that size is copied behind its header, and sent in one write.
	maxPlainRequestSize = 16 << 10
)

// plainExchange is a plain request with its response. Such a request is a short query in the strictest form of HTTP/1.1: it has one
// Content-Length, and no header that changes the framing or the connection. net/http handles, or rejects, all else.
type plainExchange struct {
	// The exchange's header and text alias input.
	exchange
	input     [maxPlainRequestSize]byte
	output    []byte
	sendError error
}

// parseRequest returns the size of the request that input starts with, or any size above len(input) if it is incomplete.
func (x *plainExchange) parseRequest(input []byte) (requestSize int, isPlain bool) {
	text := unsafe.String(unsafe.SliceData(input), len(input))
	header, _, isComplete := strings.Cut(text, "\r\n\r\n")
	if !isComplete {
		hasPlainStart := strings.HasPrefix(plainRequestLine, text[:min(len(text), len(plainRequestLine))])
		return len(input) + 1, hasPlainStart && len(input) < maxPlainRequestSize && strings.Count(text, "\n") == strings.Count(text, "\r\n")
	}
	lines, isQuery := strings.CutPrefix(header, plainRequestLine)
	if !isQuery {
		return 0, false
	}
	x.header = requestHeader{}
	for line := range strings.SplitSeq(lines, "\r\n") {
		name, value, hasColon := strings.Cut(line, ":")
		value = strings.Trim(value, " \t")
		switch isName := func(expected string) bool { return strings.EqualFold(name, expected) }; {
		case !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value),
			isName("Transfer-Encoding"), isName("Expect"), isName("Connection") && !strings.EqualFold(value, "keep-alive"):
			return 0, false
		case isName("Content-Length"):
			bodySize, err := strconv.ParseUint(value, 10, 16)
			if err != nil || requestSize > 0 {
				return 0, false
			}
			requestSize = len(header) + len("\r\n\r\n") + int(bodySize)
		default:
			x.header.addField(name, value)
		}
	}
	if 0 < requestSize && requestSize <= len(input) {
		x.text = input[len(header)+len("\r\n\r\n") : requestSize]
	}
	return requestSize, 0 < requestSize && requestSize <= maxPlainRequestSize
}

// serveRequest answers the parsed request. It fails if the connection must close.
func (x *plainExchange) serveRequest(c *connection) error {
	x.ctx, x.clientAddress, x.connection, x.responder, x.sendError = c.ctx, c.address, c, x, nil
	x.transfer = newTransfer(c.socket)
	c.handler.answerQuery(&x.exchange)
	x.exchange = exchange{}
	return x.sendError
}

// sendResponse implements responder.
func (x *plainExchange) sendResponse(status int, body []byte) error {
	c, now := x.connection, time.Now()
	output := append(strconv.AppendInt(append(x.output[:0], "HTTP/1.1 "...), int64(status), 10), ' ')
	output = now.UTC().AppendFormat(append(append(output, http.StatusText(status)...), "\r\nDate: "...), http.TimeFormat)
	if c.handler.drainContext.Err() != nil {
		output = append(output, "\r\nConnection: close"...)
	}
	output = append(output, "\r\nContent-Type: "+contentType+"\r\n"+allowOriginHeader+": *\r\nContent-Length: "...)
	output = append(strconv.AppendInt(output, int64(len(body)), 10), "\r\n\r\n"...)
	copiedSize := min(len(body), maxPlainRequestSize)
	x.output = append(output, body[:copiedSize]...)
	c.task.YieldToBatch()
	if x.sendError = x.transfer.send(c.transport, x.output); x.sendError == nil {
		x.sendError = x.transfer.send(c.transport, body[copiedSize:])
	}
	return x.sendError
}
