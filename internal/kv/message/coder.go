package message

import (
	"encoding/binary"
	"sync"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// A record is a sequence of fields in ascending order of their tags, and then the byte endKey. A field is the byte
// tag<<2|wireType and a value; a zero value is omitted. The wire type is enough to skip a field, so nodes of different
// releases ignore each other's unknown fields.
//
// One function per record type lists the fields, and both encodes and decodes them. To add a field, add a line with the
// next tag, up to 62, at its end. Never reuse a tag. If a node that ignores the field would act wrongly, add a request
// type instead, which such a node refuses.

type wireType byte

const (
	wireInteger wireType = iota
	wireBytes
	// wireStrings is a count and that many byte strings. It holds the long lists, whose elements cannot gain fields.
	wireStrings
	// wireRecords is a count and that many records.
	wireRecords
)

const (
	// endKey is above the first byte of every field.
	endKey = 0xff
	// maxRecordDepth bounds the nesting of skipped records.
	maxRecordDepth = 16
)

// coder encodes into buffer, or decodes from decoder.
type coder struct {
	isEncoding bool
	buffer     []byte
	decoder    codec.Decoder
	// nextKey is the first byte of the next field to decode, or endKey, which it always is while encoding.
	nextKey byte
}

// coderPool saves the allocation of a coder, which escapes through the calls of Body.codeFields.
var coderPool = sync.Pool{New: func() any { return new(coder) }}

func startEncoding(buffer []byte) *coder {
	c := coderPool.Get().(*coder)
	c.isEncoding, c.buffer, c.nextKey = true, buffer, endKey
	return c
}

func startDecoding(decoder codec.Decoder) *coder {
	c := coderPool.Get().(*coder)
	c.decoder = decoder
	return c
}

// finish releases c, and returns the encoding or the decoder's error.
func (c *coder) finish() ([]byte, error) {
	buffer, err := c.buffer, c.decoder.Err()
	*c = coder{}
	coderPool.Put(c)
	return buffer, err
}

// readKey also follows every decoded value.
func (c *coder) readKey() { c.nextKey = c.decoder.ReadByteOr(endKey) }

func (c *coder) startRecord() {
	if !c.isEncoding {
		c.readKey()
	}
}

func (c *coder) endRecord() {
	if c.isEncoding {
		c.buffer = append(c.buffer, endKey)
	} else if c.nextKey != endKey {
		c.findField(endKey)
	}
}

// findField skips the unknown fields before key, and reports whether key is the next.
func (c *coder) findField(key byte) bool {
	for c.nextKey < key {
		c.skipField(0)
	}
	return c.nextKey == key
}

func (c *coder) skipField(depth int) {
	switch wireType(c.nextKey & 3) {
	case wireInteger:
		c.decoder.ReadUint()
	case wireBytes:
		c.decoder.ReadBytes()
	case wireStrings:
		for range c.decoder.ReadCount() {
			c.decoder.ReadBytes()
		}
	case wireRecords:
		if depth == maxRecordDepth {
			c.decoder.Fail()
		}
		for range c.decoder.ReadCount() {
			for c.readKey(); c.nextKey != endKey; {
				c.skipField(depth + 1)
			}
		}
	}
	c.readKey()
}

// codeUnknownFields follows a record's last known field, and keeps the fields with higher tags.
func codeUnknownFields(c *coder, encoded *[]byte) {
	if c.isEncoding {
		c.buffer = append(c.buffer, *encoded...)
	} else if c.nextKey != endKey {
		firstKey, rest := c.nextKey, new(c.decoder).ReadRest()
		c.findField(endKey)
		// The decoder has also read endKey.
		length := max(0, len(rest)-len(new(c.decoder).ReadRest())-1)
		*encoded = append([]byte{firstKey}, rest[:length]...)
	}
}

// The functions for scalars are inlined, so that an absent field costs two comparisons and no call: a field is set
// only while encoding, and nextKey is below endKey only while decoding.

// codeInteger codes any integer. A negative one takes ten bytes.
func codeInteger[T ~uint8 | ~uint32 | ~uint64 | ~int | ~int64](c *coder, tag byte, value *T) {
	if *value != 0 || c.nextKey <= tag<<2 {
		codePresentInteger(c, tag<<2, value)
	}
}

func codePresentInteger[T ~uint8 | ~uint32 | ~uint64 | ~int | ~int64](c *coder, key byte, value *T) {
	if c.isEncoding {
		c.buffer = binary.AppendUvarint(append(c.buffer, key), uint64(*value))
	} else if c.findField(key) {
		*value = T(c.decoder.ReadUint())
		c.readKey()
	}
}

func codeBool(c *coder, tag byte, value *bool) {
	if *value || c.nextKey <= tag<<2 {
		c.codePresentBool(tag<<2, value)
	}
}

func (c *coder) codePresentBool(key byte, value *bool) {
	if c.isEncoding {
		c.buffer = append(c.buffer, key, 1)
	} else if c.findField(key) {
		*value = c.decoder.ReadBool()
		c.readKey()
	}
}

// codeBytes decodes an empty value as nil. A decoded slice aliases the input.
func codeBytes(c *coder, tag byte, value *[]byte) {
	if len(*value) > 0 || c.nextKey>>2 <= tag {
		c.codePresentBytes(tag, value)
	}
}

func (c *coder) codePresentBytes(tag byte, value *[]byte) {
	if key := tag<<2 | byte(wireBytes); c.isEncoding {
		c.buffer = codec.AppendBytes(append(c.buffer, key), *value)
	} else if c.findField(key) {
		*value = c.decoder.ReadBytes()
		c.readKey()
	}
}

func codeString(c *coder, tag byte, value *string) {
	text := []byte(*value)
	codeBytes(c, tag, &text)
	if !c.isEncoding {
		*value = string(text)
	}
}

func codeCommitID(c *coder, tag byte, id *CommitID) {
	if key := tag<<2 | byte(wireBytes); *id != (CommitID{}) {
		c.buffer = AppendCommitID(append(c.buffer, key, CommitIDLength), *id)
	} else if c.findField(key) {
		if c.decoder.ReadCount() != CommitIDLength {
			c.decoder.Fail()
		}
		*id = ReadCommitID(&c.decoder)
		c.readKey()
	}
}

// startList writes or reads the length of a list whose elements take width values each, and reports whether it has any.
func startList[T any](c *coder, tag byte, wire wireType, width int, list *[]T) bool {
	switch key := tag<<2 | byte(wire); {
	case len(*list) > 0:
		c.buffer = codec.AppendUint(append(c.buffer, key), width*len(*list))
	case c.findField(key):
		*list = make([]T, c.decoder.ReadCount()/width)
		// Decoding reads each field before it writes it. On a new page, that takes two faults and a TLB flush.
		clear(*list)
	default:
		return false
	}
	return true
}

func codeRecords[T any](c *coder, tag byte, list *[]T, codeFields func(*coder, *T)) {
	if (len(*list) > 0 || c.nextKey>>2 <= tag) && startList(c, tag, wireRecords, 1, list) {
		for index := range *list {
			c.startRecord()
			codeFields(c, &(*list)[index])
			c.endRecord()
		}
		c.startRecord()
	}
}

// codeRecord codes a nested record as a list of one.
func codeRecord[T any](c *coder, tag byte, record *T, codeFields func(*coder, *T)) {
	switch key := tag<<2 | byte(wireRecords); {
	case c.isEncoding:
		c.buffer = append(c.buffer, key, 1)
	case !c.findField(key):
		return
	case c.decoder.ReadCount() != 1:
		c.decoder.Fail()
	}
	c.startRecord()
	codeFields(c, record)
	c.endRecord()
	c.startRecord()
}

func codeOptionalRecord[T any](c *coder, tag byte, record **T, codeFields func(*coder, *T)) {
	if *record == nil && c.nextKey>>2 <= tag && c.findField(tag<<2|byte(wireRecords)) {
		*record = new(T)
	}
	if *record != nil {
		codeRecord(c, tag, *record, codeFields)
	}
}

func codeSpans(c *coder, tag byte, spans *[]keys.Span) {
	if !startList(c, tag, wireStrings, 2, spans) {
		return
	}
	for index := range *spans {
		if span := &(*spans)[index]; c.isEncoding {
			c.buffer = appendSpan(c.buffer, *span)
		} else {
			*span = readSpan(&c.decoder)
		}
	}
	c.startRecord()
}

func codePairs(c *coder, tag byte, pairs *[]kv.Pair) {
	if !startList(c, tag, wireStrings, 3, pairs) {
		return
	}
	list := *pairs
	if c.isEncoding {
		buffer := c.buffer
		for index := range list {
			buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(buffer, list[index].Key), list[index].Value), list[index].RowKey)
		}
		c.buffer = buffer
		return
	}
	for index := range list {
		list[index] = kv.Pair{Key: c.decoder.ReadBytes(), Value: c.decoder.ReadBytes(), RowKey: c.decoder.ReadBytes()}
	}
	c.readKey()
}
