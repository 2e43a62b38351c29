package copyformat

import (
	"encoding/binary"
	"io"
	"slices"
	"strings"
)

// Writer formats rows, and passes each to its destination in one Write.
type Writer struct {
	options     *Options
	destination io.Writer
	columnCount int
	// isSpecial marks the bytes that need an escape in text format, or quotes in CSV.
	isSpecial  [256]bool
	row        []byte
	fieldCount int
}

// NewWriter returns a writer of rows with columnCount fields. The caller calls Finish after the last.
func NewWriter(options *Options, destination io.Writer, columnCount int) *Writer {
	w := &Writer{options: options, destination: destination, columnCount: columnCount}
	special := []byte{options.Delimiter, options.Quote, '\r', '\n'}
	switch options.Format {
	case Text:
		special = append([]byte(escapedControls), options.Delimiter, '\\')
	case Binary:
		const flagsAndExtensionLength = 0
		w.row = binary.BigEndian.AppendUint64([]byte(binarySignature), flagsAndExtensionLength)
	}
	for _, character := range special {
		w.isSpecial[character] = true
	}
	return w
}

func (w *Writer) startField() {
	if w.options.Format == Binary && w.fieldCount == 0 {
		w.row = binary.BigEndian.AppendUint16(w.row, uint16(w.columnCount))
	} else if w.options.Format != Binary && w.fieldCount > 0 {
		w.row = append(w.row, w.options.Delimiter)
	}
	w.fieldCount++
}

// AddNull adds a NULL field to the current row.
func (w *Writer) AddNull() {
	w.startField()
	if w.options.Format == Binary {
		w.row = binary.BigEndian.AppendUint32(w.row, ^uint32(0))
	} else {
		w.row = append(w.row, w.options.Null...)
	}
}

// AddField adds a field to the current row. forceQuote applies to CSV.
func (w *Writer) AddField(data []byte, forceQuote bool) {
	w.startField()
	if w.options.Format == Binary {
		w.row = append(binary.BigEndian.AppendUint32(w.row, uint32(len(data))), data...)
		return
	}
	hasSpecial := slices.ContainsFunc(data, func(character byte) bool { return w.isSpecial[character] })
	if hasSpecial {
		// Growing a large row by append would copy it many times.
		w.row = slices.Grow(w.row, 2*len(data)+len(`""`+"\n"))
	}
	switch {
	case w.options.Format == CSV && (hasSpecial || forceQuote || string(data) == w.options.Null || w.columnCount == 1 && string(data) == endMarker):
		w.appendQuoted(data)
	case hasSpecial:
		w.appendEscaped(data)
	default:
		w.row = append(w.row, data...)
	}
}

func (w *Writer) appendQuoted(data []byte) {
	w.row = append(w.row, w.options.Quote)
	for _, character := range data {
		if character == w.options.Quote || character == w.options.Escape {
			w.row = append(w.row, w.options.Escape)
		}
		w.row = append(w.row, character)
	}
	w.row = append(w.row, w.options.Quote)
}

func (w *Writer) appendEscaped(data []byte) {
	for _, character := range data {
		if w.isSpecial[character] {
			w.row = append(w.row, '\\')
			if i := strings.IndexByte(escapedControls, character); i >= 0 {
				character = escapeLetters[i]
			}
		}
		w.row = append(w.row, character)
	}
}

// EndRow writes the current row.
func (w *Writer) EndRow() error {
	if w.options.Format != Binary {
		w.row = append(w.row, '\n')
	} else if w.columnCount == 0 {
		w.startField()
	}
	return w.flush()
}

// Finish writes the trailer, if the format has one.
func (w *Writer) Finish() error {
	if w.options.Format != Binary {
		return nil
	}
	w.row = binary.BigEndian.AppendUint16(w.row, ^uint16(0))
	return w.flush()
}

func (w *Writer) flush() (err error) {
	data := w.row
	w.row, w.fieldCount = w.row[:0], 0
	if w.options.Encoding != nil {
		if data, err = w.options.Encoding.encodeText(data); err != nil {
			return err
		}
	}
	_, err = w.destination.Write(data)
	return err
}
