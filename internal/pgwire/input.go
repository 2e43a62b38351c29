package pgwire

import (
	"bytes"
	"encoding/binary"
	"io"
	"sync"
	"unsafe"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// MaxMessageSize is the limit for an authenticated client, in bytes.
	MaxMessageSize = 64 << 20
	// maxStartupMessageSize is the limit before authentication.
	maxStartupMessageSize = 10_000

	headerSize = 1 + lengthSize
	lengthSize = 4

	initialBufferSize = 2 << 10
	// maxRetainedBufferSize is the largest buffer that is kept between messages, and that the tenant's account cannot refuse.
	maxRetainedBufferSize = 64 << 10
	// maxUnchargedSize is the input beyond which a buffer is charged, until its connection idles.
	maxUnchargedSize = 16 << 10
	// largeGrowthFactor applies beyond that. Doubling would leave as much garbage as the message is long.
	largeGrowthFactor = 16
)

// message is one message from the client. body is valid until the connection next reads.
type message struct {
	kind byte
	body []byte
}

// inputBuffer frames the client's byte stream. It grows only as data arrives, whatever length a header claims.
type inputBuffer struct {
	// data[start:end] is unread.
	data       []byte
	start, end int
	// holder is the element of inputPool in which data returns to it, or nil.
	holder *[]byte
	// account and paceInput are nil before authentication.
	account      *admission.MemoryAccount
	paceInput    func(size int)
	reservedSize int64
}

func (b *inputBuffer) isEmpty() bool { return b.start == b.end }

// peekMessage returns the next message if all of it has arrived.
func (b *inputBuffer) peekMessage() (message, bool) {
	unread := b.data[b.start:b.end]
	if len(unread) < headerSize {
		return message{}, false
	}
	size := 1 + int(binary.BigEndian.Uint32(unread[1:]))
	if size < headerSize || size > len(unread) {
		return message{}, false
	}
	return message{kind: unread[0], body: unread[headerSize:size]}, true
}

// takeMessage is peekMessage that also consumes the message.
func (b *inputBuffer) takeMessage() (message, bool) {
	next, ok := b.peekMessage()
	if ok {
		b.start += headerSize + len(next.body)
	}
	return next, ok
}

// isSyncNext reports whether Sync has arrived, with at most a few Flush and Close messages before it.
func (b *inputBuffer) isSyncNext() bool {
	const maxMessageCount = 4
	remaining := inputBuffer{data: b.data, start: b.start, end: b.end}
	for range maxMessageCount {
		if next, _ := remaining.takeMessage(); next.kind != messageFlush && next.kind != messageClose {
			return next.kind == messageSync
		}
	}
	return false
}

func (b *inputBuffer) readMessage(source io.Reader) (message, error) {
	frame, err := b.readFrame(source, 1)
	if err != nil {
		return message{}, err
	}
	return message{kind: frame[0], body: frame[headerSize:]}, nil
}

// readFrame consumes kindSize bytes, a length that counts itself, and the bytes that it announces.
func (b *inputBuffer) readFrame(source io.Reader, kindSize int) ([]byte, error) {
	if err := b.fill(source, kindSize+lengthSize); err != nil {
		return nil, err
	}
	length := int(int32(binary.BigEndian.Uint32(b.data[b.start+kindSize:])))
	switch {
	case length < lengthSize, b.account == nil && length > maxStartupMessageSize:
		return nil, newFatalError(sqlstate.ProtocolViolation, "invalid message length %d", length)
	case length > MaxMessageSize:
		return nil, newFatalError(sqlstate.ProgramLimitExceeded,
			"message of %d bytes exceeds the limit of %d bytes", length, MaxMessageSize)
	}
	if length > admission.PacedReadSize {
		source = admission.NewPacedReader(source, b.paceInput)
	}
	if err := b.fill(source, kindSize+length); err != nil {
		return nil, err
	}
	b.start += kindSize + length
	return b.data[b.start-kindSize-length : b.start], nil
}

// fill reads until size bytes are unread.
func (b *inputBuffer) fill(source io.Reader, size int) error {
	for b.end-b.start < size {
		if err := b.reserveSpace(size); err != nil {
			return err
		}
		count, err := source.Read(b.data[b.end:])
		b.end += count
		if b.end > maxUnchargedSize && b.reservedSize == 0 && b.account != nil {
			b.reservedSize = int64(len(b.data))
			b.account.ReserveAllocated(b.reservedSize)
		}
		if count == 0 && err != nil {
			return err
		}
	}
	return nil
}

// inputPool keeps idle connections from holding buffers.
var inputPool = sync.Pool{New: func() any { return new(make([]byte, initialBufferSize)) }}

// fillPooled reads into an empty buffer. If that fails, the buffer holds no memory.
func (b *inputBuffer) fillPooled(source io.Reader) error {
	if b.holder == nil {
		b.release()
		b.holder = inputPool.Get().(*[]byte)
		b.data, b.start, b.end = *b.holder, 0, 0
	}
	err := b.fill(source, 1)
	if err != nil {
		b.release()
		*b.holder = b.data
		inputPool.Put(b.holder)
		b.holder, b.data = nil, nil
	}
	return err
}

// dropCharged frees an empty buffer that is charged. It serves the transports that wait in a read, and so cannot use fillPooled.
func (b *inputBuffer) dropCharged() {
	if b.reservedSize > 0 {
		b.release()
		b.data, b.start, b.end = nil, 0, 0
	}
}

// reserveSpace moves the unread bytes to the front of a buffer that has space after them. The buffer doubles if the last
// read filled it, so that a pipeline or a COPY takes few reads.
func (b *inputBuffer) reserveSpace(requiredSize int) error {
	size, unread := len(b.data), b.data[b.start:b.end]
	switch {
	case size > maxRetainedBufferSize && requiredSize <= maxRetainedBufferSize:
		size = max(initialBufferSize, requiredSize)
	case len(unread) == size && size >= maxRetainedBufferSize:
		size = min(largeGrowthFactor*size, requiredSize)
	case b.end == size && size < maxRetainedBufferSize:
		size = min(max(initialBufferSize, 2*size), max(requiredSize, maxRetainedBufferSize))
	}
	if size != len(b.data) {
		b.release()
		if size > maxRetainedBufferSize {
			if err := b.account.Reserve(int64(size)); err != nil {
				return newFatalError(sqlstate.Convert(err).Code, "out of memory for a message of %d bytes", requiredSize)
			}
			b.reservedSize = int64(size)
		}
		b.data = make([]byte, size)
	} else if b.start == 0 {
		return nil
	}
	b.start, b.end = 0, copy(b.data, unread)
	return nil
}

func (b *inputBuffer) release() {
	if b.reservedSize > 0 {
		b.account.Release(b.reservedSize)
		b.reservedSize = 0
	}
}

// fieldReader decodes a message body in place. After the first failure every read returns a zero value.
type fieldReader struct {
	remaining []byte
	hasFailed bool
}

func viewAsString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func (r *fieldReader) readBytes(length int) []byte {
	if length < 0 || length > len(r.remaining) {
		r.remaining, r.hasFailed = nil, true
		return nil
	}
	data := r.remaining[:length]
	r.remaining = r.remaining[length:]
	return data
}

// readUnsigned reads a big-endian integer of size bytes.
func (r *fieldReader) readUnsigned(size int) (value uint32) {
	for _, digit := range r.readBytes(size) {
		value = value<<8 | uint32(digit)
	}
	return value
}

// readCount reads the number of elements that follow, each of at least elementSize bytes.
func (r *fieldReader) readCount(elementSize int) int {
	count := int(r.readUnsigned(2))
	if count*elementSize > len(r.remaining) {
		r.readBytes(-1)
		return 0
	}
	return count
}

// readString returns a NUL-terminated string that aliases the body.
func (r *fieldReader) readString() string {
	text := r.readBytes(bytes.IndexByte(r.remaining, 0))
	r.readBytes(1)
	return viewAsString(text)
}

// finish fails unless the reads have consumed exactly the body.
func (r *fieldReader) finish() error {
	if r.hasFailed || len(r.remaining) > 0 {
		return sqlstate.Errorf(sqlstate.ProtocolViolation, "invalid message format")
	}
	return nil
}
