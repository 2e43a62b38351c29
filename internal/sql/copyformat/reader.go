package copyformat

import (
	"encoding/binary"
	"errors"
	"io"

	"golang.org/x/text/transform"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	chunkSize = 64 << 10
	// maxRowSize is the limit on one row of input, in bytes.
	maxRowSize = 64 << 20
	// bytesPerStep is the input that one step of the meter stands for.
	bytesPerStep = 64

	binarySignature = "PGCOPY\n\xff\r\n\x00"
)

// FieldKind says what a Field stands for.
type FieldKind uint8

// The field kinds.
const (
	FieldValue FieldKind = iota
	FieldNull
	FieldDefault
)

// Field is one field of a row. Data is never modified afterwards, so a value may alias it.
type Field struct {
	Kind FieldKind
	Data []byte
}

// Reader splits COPY input into rows of fields.
type Reader struct {
	options *Options
	source  io.Reader
	meter   *admission.Meter
	// pending is the input that is read and not consumed. Its spare capacity receives further input.
	pending     []byte
	isExhausted bool
	chargedSize int
	fields      []Field

	// isSpecial marks the bytes at which the scan for the end of a line stops.
	isSpecial  [256]bool
	lineEnding string // That of the first line, which all others must share.
	isAtMarker bool   // The end-of-data marker has been read.
	line       []byte
	lineNumber int
}

// NewReader returns a reader of source. The caller closes it.
func NewReader(options *Options, source io.Reader, meter *admission.Meter) *Reader {
	if options.Encoding != nil {
		source = transform.NewReader(source, options.Encoding)
	}
	r := &Reader{options: options, source: source, meter: meter}
	r.isSpecial['\n'], r.isSpecial['\r'] = true, true
	if options.Format == CSV {
		r.isSpecial[options.Quote], r.isSpecial[options.Escape] = true, true
	} else {
		r.isSpecial['\\'] = true
	}
	return r
}

// Close releases the reader's memory.
func (r *Reader) Close() { r.meter.Shrink(r.chargedSize) }

// GetLineNumber returns the one-based number of the line, or binary row, that was read last.
func (r *Reader) GetLineNumber() int { return r.lineNumber }

// GetLine returns the last line without its ending, or nil if it could not be read or the format is binary.
func (r *Reader) GetLine() []byte { return r.line }

// ReadRow returns the fields of the next row, or io.EOF. The slice is valid until the next call.
func (r *Reader) ReadRow() ([]Field, error) {
	r.lineNumber++
	r.fields = r.fields[:0]
	var err error
	if r.options.Format == Binary {
		err = r.readBinaryRow()
	} else {
		err = r.readTextRow()
	}
	if errors.Is(err, io.EOF) {
		err = r.discardInput()
	}
	return r.fields, err
}

// SkipLine consumes a line of the text or CSV format without splitting it into fields.
func (r *Reader) SkipLine() error {
	r.lineNumber++
	_, err := r.readLine()
	if errors.Is(err, io.EOF) {
		return r.discardInput()
	}
	return err
}

// discardInput consumes what follows the end-of-data marker, because the client can still abort the COPY. It returns
// io.EOF if the client does not.
func (r *Reader) discardInput() error {
	for !r.isExhausted {
		r.pending = r.pending[len(r.pending):]
		if _, err := r.ensure(1); err != nil {
			return err
		}
	}
	r.pending = nil
	return io.EOF
}

// ensure reads until size bytes are pending, and reports whether the input has that many.
func (r *Reader) ensure(size int) (bool, error) {
	for len(r.pending) < size && !r.isExhausted {
		if len(r.pending) == cap(r.pending) {
			if err := r.allocateChunk(); err != nil {
				return false, err
			}
		}
		count, err := r.source.Read(r.pending[len(r.pending):cap(r.pending)])
		r.pending = r.pending[:len(r.pending)+count]
		if r.isExhausted = errors.Is(err, io.EOF); err != nil && !r.isExhausted {
			return false, err
		}
		if err := r.meter.Step(1 + count/bytesPerStep); err != nil {
			return false, err
		}
	}
	return len(r.pending) >= size, nil
}

// allocateChunk moves the pending bytes to a new buffer, because fields alias the old one.
func (r *Reader) allocateChunk() error {
	if len(r.pending) >= maxRowSize {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "a row of COPY data exceeds the limit of %d bytes", maxRowSize)
	}
	size := min(max(chunkSize, 2*len(r.pending)), maxRowSize)
	if size > r.chargedSize {
		if err := r.meter.Grow(size - r.chargedSize); err != nil {
			return err
		}
		r.chargedSize = size
	}
	r.pending = append(make([]byte, 0, size), r.pending...)
	return nil
}

func newFormatError(format string, args ...any) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.BadCopyFileFormat, format, args...)
}

// takeBytes consumes size bytes, or fails with message.
func (r *Reader) takeBytes(size int, message string) ([]byte, error) {
	isAvailable, err := r.ensure(size)
	if err == nil && !isAvailable {
		err = newFormatError("%s", message)
	}
	if err != nil {
		return nil, err
	}
	data := r.pending[:size:size]
	r.pending = r.pending[size:]
	return data, nil
}

func (r *Reader) readBinaryHeader() error {
	const notRecognized = "COPY file signature not recognized"
	signature, err := r.takeBytes(len(binarySignature), notRecognized)
	if err != nil {
		return err
	}
	if string(signature) != binarySignature {
		return newFormatError(notRecognized)
	}
	header, err := r.takeBytes(8, "invalid COPY file header (missing flags)")
	if err != nil {
		return err
	}
	if criticalFlags := binary.BigEndian.Uint16(header); criticalFlags != 0 {
		return newFormatError("unrecognized critical flags in COPY file header")
	}
	_, err = r.takeBytes(int(binary.BigEndian.Uint32(header[4:])), "invalid COPY file header (wrong length)")
	return err
}

func (r *Reader) readBinaryRow() error {
	if r.lineNumber == 1 {
		if err := r.readBinaryHeader(); err != nil {
			return err
		}
	}
	hasRow, err := r.ensure(2)
	if err != nil {
		return err
	}
	if !hasRow {
		return io.EOF
	}
	fieldCount := int16(binary.BigEndian.Uint16(r.pending))
	r.pending = r.pending[2:]
	if fieldCount == -1 {
		return r.checkBinaryEnd()
	}
	for rowSize := 0; len(r.fields) < int(fieldCount); {
		field, err := r.readBinaryField(maxRowSize - rowSize)
		if err != nil {
			return err
		}
		r.fields, rowSize = append(r.fields, field), rowSize+len(field.Data)
	}
	return nil
}

func (r *Reader) readBinaryField(maxSize int) (Field, error) {
	const truncated = "unexpected EOF in COPY data"
	prefix, err := r.takeBytes(4, truncated)
	if err != nil {
		return Field{}, err
	}
	switch size := int(int32(binary.BigEndian.Uint32(prefix))); {
	case size == -1:
		return Field{Kind: FieldNull}, nil
	case size < 0 || size > maxSize:
		return Field{}, newFormatError("invalid field size")
	default:
		data, err := r.takeBytes(size, truncated)
		return Field{Data: data}, err
	}
}

func (r *Reader) checkBinaryEnd() error {
	hasMore, err := r.ensure(1)
	if err != nil {
		return err
	}
	if hasMore {
		return newFormatError("received copy data after EOF marker")
	}
	return io.EOF
}
