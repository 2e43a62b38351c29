package rawio

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"sync"
)

// tlsBuffers lends a tls.Conn its buffer of records only while it reads. crypto/tls otherwise keeps the ClientHello twice, which is 4 KiB
// with a post-quantum key, and up to 40 KiB after one large message. It has no API for that, so this accesses two private fields.
// The zero value does nothing. Only the connection's reader may use it.
type tlsBuffers struct {
	records *bytes.Buffer
	// holder is the element of recordPool in which the buffer returns to it, or nil.
	holder *bytes.Buffer
}

var recordPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// makeTLSBuffers also frees the buffers of connection's finished handshake.
func makeTLSBuffers(connection *tls.Conn) tlsBuffers {
	compactBuffer := func(fieldName string) *bytes.Buffer {
		field := reflect.ValueOf(connection).Elem().FieldByName(fieldName)
		buffer := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*bytes.Buffer)
		*buffer = *bytes.NewBuffer(append([]byte(nil), buffer.Bytes()...))
		return buffer
	}
	compactBuffer("hand")
	return tlsBuffers{records: compactBuffer("rawInput")}
}

// acquire precedes a read.
func (b *tlsBuffers) acquire() {
	if b.records != nil && b.holder == nil && b.records.Len() == 0 {
		b.holder = recordPool.Get().(*bytes.Buffer)
		*b.records = *b.holder
	}
}

// release follows a read that has returned ErrWouldBlock, after which the connection refers to no decrypted record.
func (b *tlsBuffers) release() {
	if b.holder != nil && b.records.Len() == 0 {
		b.records.Reset()
		*b.holder, *b.records = *b.records, bytes.Buffer{}
		recordPool.Put(b.holder)
		b.holder = nil
	}
}
