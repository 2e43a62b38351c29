package copyformat

import (
	"bytes"
	"io"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
)

// endMarker ends the data before the end of the input.
const endMarker = `\.`

// lookahead is the number of bytes that the meaning of a special byte can depend on, as in `\.` CR LF.
const lookahead = 4

// readLine consumes one line. isPlain reports that it has no backslash in text format, and no quote in CSV.
func (r *Reader) readLine() (isPlain bool, err error) {
	r.line = nil
	if r.isAtMarker {
		return false, io.EOF
	}
	isPlain = true
	isQuoted := false
	for position := 0; ; position++ {
		if position, err = r.findSpecial(position); err != nil {
			return false, err
		}
		rest := r.pending[min(position, len(r.pending)):]
		switch {
		case len(rest) == 0:
			return isPlain, r.takeLine(len(r.pending), "")
		case isQuoted:
			if rest[0] == r.options.Escape && rest[0] != r.options.Quote && len(rest) > 1 && (rest[1] == r.options.Quote || rest[1] == r.options.Escape) {
				position++
			} else if rest[0] == r.options.Quote {
				isQuoted = false
			} else if r.lineEnding != "" && rest[0] == r.lineEnding[len(r.lineEnding)-1] {
				r.lineNumber++
			}
		case rest[0] == '\n' || rest[0] == '\r':
			if err := r.checkLineEnding(rest); err != nil {
				return false, err
			}
			return isPlain, r.takeLine(position, r.lineEnding)
		case r.options.Format == CSV:
			isPlain, isQuoted = false, rest[0] == r.options.Quote
		case bytes.HasPrefix(rest, []byte(endMarker)):
			return isPlain, r.takeMarker(position)
		default:
			isPlain = false
			position++
		}
	}
}

// findSpecial returns the position of the next special byte, with its lookahead pending, or the end of the input.
func (r *Reader) findSpecial(position int) (int, error) {
	for {
		pending := r.pending
		for position < len(pending) && !r.isSpecial[pending[position]] {
			position++
		}
		// A line feed needs no lookahead, so an interactive client gets an error without sending more.
		if r.isExhausted || position+lookahead <= len(pending) || position < len(pending) && pending[position] == '\n' {
			return position, nil
		}
		if _, err := r.ensure(len(pending) + 1); err != nil {
			return 0, err
		}
	}
}

func (r *Reader) takeLine(length int, ending string) error {
	line := r.pending[:length:length]
	r.pending = r.pending[length+len(ending):]
	if r.isAtMarker = r.isAtMarker || r.options.Format == CSV && ending != "" && string(line) == endMarker; r.isAtMarker && r.options.Format == CSV ||
		length == 0 && ending == "" {
		return io.EOF
	}
	if err := types.CheckEncoding(types.NewBytes(line).GetText()); err != nil {
		return err
	}
	r.line = line
	return nil
}

// takeMarker handles the end-of-data marker of the text format. The data before it on its line is a row.
func (r *Reader) takeMarker(position int) error {
	rest := r.pending[position+len(endMarker):]
	if len(rest) == 0 || rest[0] != '\n' && rest[0] != '\r' {
		return newFormatError("end-of-copy marker corrupt")
	}
	if !bytes.HasPrefix(rest, []byte(r.lineEnding)) {
		return newFormatError("end-of-copy marker does not match previous newline style")
	}
	r.isAtMarker = true
	return r.takeLine(position, "")
}

// checkLineEnding fails unless rest starts with the line ending of the first line.
func (r *Reader) checkLineEnding(rest []byte) error {
	if r.lineEnding == "" {
		r.lineEnding = string(rest[:1])
		if bytes.HasPrefix(rest, []byte("\r\n")) {
			r.lineEnding = "\r\n"
		}
	}
	if len(rest) >= len(r.lineEnding) && string(rest[:len(r.lineEnding)]) == r.lineEnding {
		return nil
	}
	name, escape := "newline", `\n`
	if rest[0] == '\r' {
		name, escape = "carriage return", `\r`
	}
	if r.options.Format == CSV {
		return newFormatError("unquoted %s found in data", name).WithHint("Use quoted CSV field to represent %s.", name)
	}
	return newFormatError("literal %s found in data", name).WithHint(`Use "%s" to represent %s.`, escape, name)
}

func (r *Reader) readTextRow() error {
	isPlain, err := r.readLine()
	if err != nil {
		return err
	}
	// A row of more fields than any table has columns is not worth splitting further.
	const maxFieldCount = 2048
	for rest, hasMore := r.line, true; hasMore && len(r.fields) < maxFieldCount; {
		var field Field
		var length int
		switch {
		case isPlain:
			if length = bytes.IndexByte(rest, r.options.Delimiter); length < 0 {
				length = len(rest)
			}
			field.Data = rest[:length:length]
		case r.options.Format == CSV:
			if field.Data, length, err = r.unquoteField(rest); err != nil {
				return err
			}
		default:
			field.Data, length = r.unescapeField(rest)
		}
		// The markers are compared before unquoting, and hold no quote.
		if raw := rest[:length]; string(raw) == r.options.Null {
			field.Kind = FieldNull
		} else if r.options.Default != nil && string(raw) == *r.options.Default {
			field.Kind = FieldDefault
		} else if !isPlain && r.options.Format != CSV {
			// An escape can stand for any byte.
			if err := types.CheckEncoding(types.NewBytes(field.Data).GetText()); err != nil {
				return err
			}
		}
		r.fields = append(r.fields, field)
		if hasMore = length < len(rest); hasMore {
			rest = rest[length+1:]
		}
	}
	return nil
}

// unquoteField decodes the CSV field that starts input, and returns its length in input.
func (r *Reader) unquoteField(input []byte) (data []byte, length int, err error) {
	quote, escape := r.options.Quote, r.options.Escape
	start, isQuoted := 0, false
	for ; length < len(input) && (isQuoted || input[length] != r.options.Delimiter); length++ {
		character := input[length]
		if isQuoted && character == escape && length+1 < len(input) && (input[length+1] == escape || input[length+1] == quote) {
			data, start = appendSegment(data, input[start:length:length]), length+1
			length++
		} else if character == quote {
			data, start, isQuoted = appendSegment(data, input[start:length:length]), length+1, !isQuoted
		}
	}
	if isQuoted {
		return nil, 0, newFormatError("unterminated CSV quoted field")
	}
	return appendSegment(data, input[start:length:length]), length, nil
}

// appendSegment is append that aliases a first segment, which must have no spare capacity, instead of copying it.
func appendSegment(data, segment []byte) []byte {
	if len(data) == 0 {
		return segment
	}
	return append(data, segment...)
}

// unescapeField decodes the text field that starts input, and returns its length in input.
func (r *Reader) unescapeField(input []byte) (data []byte, length int) {
	start := 0
	for length < len(input) && input[length] != r.options.Delimiter {
		if input[length] != '\\' {
			length++
			continue
		}
		data = appendSegment(data, input[start:length:length])
		if length++; length < len(input) {
			character, size := decodeEscape(input[length:])
			data, length = append(data, character), length+size
		}
		start = length
	}
	return appendSegment(data, input[start:length:length]), length
}

// escapeLetters has the letter that stands for each of escapedControls.
const escapeLetters, escapedControls = "bfnrtv", "\b\f\n\r\t\v"

// decodeEscape decodes what follows a backslash, and returns its size.
func decodeEscape(input []byte) (character byte, size int) {
	if value, size := parseDigits(input, "01234567", 3); size > 0 {
		return value, size
	}
	if value, size := parseDigits(input[1:], "0123456789abcdef", 2); input[0] == 'x' && size > 0 {
		return value, 1 + size
	}
	if i := strings.IndexByte(escapeLetters, input[0]); i >= 0 {
		return escapedControls[i], 1
	}
	return input[0], 1
}

func parseDigits(input []byte, digits string, maxCount int) (value byte, size int) {
	for ; size < min(maxCount, len(input)); size++ {
		character := input[size]
		if 'A' <= character && character <= 'F' {
			character += 'a' - 'A'
		}
		digit := strings.IndexByte(digits, character)
		if digit < 0 {
			break
		}
		value = value*byte(len(digits)) + byte(digit)
	}
	return value, size
}
