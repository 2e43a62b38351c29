package rpc

import (
	"bufio"
	"io"

	"github.com/baltra/baltradb/internal/blocking"
)

// frameSource is a connection's input. One goroutine at a time owns it.
type frameSource struct {
	stream        streamReader
	buffer        *bufio.Reader
	large         reassembler
	encodedHeader [headerSize]byte
}

// frameReader is one goroutine's ownership of a frameSource. If the handler of a call blocks, the call keeps the goroutine, and
// a new frameReader continues with the next frame. The handlers of one-way messages keep their order.
type frameReader struct {
	connection *connection
	source     *frameSource
	isInCall   bool
	// hasSuccessor is set once another goroutine owns source.
	hasSuccessor bool
}

// ObserveBlocking implements blocking.Observer.
func (r *frameReader) ObserveBlocking(int) {
	if r.isInCall && !r.hasSuccessor {
		r.hasSuccessor = true
		successor := &frameReader{connection: r.connection, source: r.source}
		r.connection.endpoint.readers.StartTask(successor.readFrames)
	}
}

// readFrames returns once the connection has closed, or r has a successor.
func (r *frameReader) readFrames() {
	blocking.AddObserver(r)
	defer blocking.RemoveObserver()
	for !r.hasSuccessor {
		header, payload, err := r.readFrame()
		if err == nil {
			r.isInCall = header.kind == frameRequest
			err = r.connection.dispatchFrame(header, payload)
			r.isInCall = false
		}
		if err != nil {
			r.connection.close(err)
			r.source.stream.leaveCork()
			return
		}
	}
}

// readFrame returns the next frame that is not a fragment, or the one that the next fragments complete.
func (r *frameReader) readFrame() (header frameHeader, payload []byte, err error) {
	for source := r.source; ; {
		if _, err := io.ReadFull(source.buffer, source.encodedHeader[:]); err != nil {
			return header, nil, err
		}
		if header, err = decodeHeader(source.encodedHeader[:]); err != nil {
			return header, nil, err
		}
		payload = make([]byte, header.size)
		if err := r.connection.readPayload(source.buffer, header, payload); err != nil || header.kind != frameFragment {
			return header, payload, err
		}
		if payload, err = source.large.addFragment(payload); err != nil || payload != nil {
			return source.large.header, payload, err
		}
	}
}
