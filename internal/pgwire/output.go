package pgwire

import (
	"cmp"
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// beginMessage appends a header. endMessage, given the returned offset, fills in its length.
func beginMessage(output []byte, kind byte) (extended []byte, start int) {
	return append(output, kind, 0, 0, 0, 0), len(output) + 1
}

func endMessage(output []byte, start int) []byte {
	binary.BigEndian.PutUint32(output[start:], uint32(len(output)-start))
	return output
}

func appendEmptyMessage(output []byte, kind byte) []byte {
	return append(output, kind, 0, 0, 0, lengthSize)
}

func appendInt16(output []byte, value int) []byte {
	return binary.BigEndian.AppendUint16(output, uint16(value))
}

func appendInt32(output []byte, value int32) []byte {
	return binary.BigEndian.AppendUint32(output, uint32(value))
}

func appendString(output []byte, text string) []byte { return append(append(output, text...), 0) }

// appendMessage is for small messages, whose encoding cannot fail.
func appendMessage(output []byte, outgoing pgproto3.BackendMessage) []byte {
	output, _ = outgoing.Encode(output)
	return output
}

// appendError appends an ErrorResponse or a NoticeResponse.
func appendError(output []byte, kind byte, err *sqlstate.Error) []byte {
	severity, position := cmp.Or(err.Severity, "ERROR"), ""
	if err.Position > 0 {
		position = strconv.Itoa(err.Position)
	}
	output, start := beginMessage(output, kind)
	for _, field := range [...]struct {
		tag  byte
		text string
	}{
		{'S', severity}, {'V', severity}, {'C', string(err.Code)}, {'M', err.Message}, {'D', err.Detail}, {'H', err.Hint},
		{'P', position}, {'W', err.Where}, {'s', err.Schema}, {'t', err.Table}, {'c', err.Column}, {'d', err.DataType},
		{'n', err.Constraint}, {'R', err.Routine},
	} {
		if field.text != "" || field.tag == 'M' {
			// A message can quote a client's bytes, and a NUL would end the field.
			text := strings.ToValidUTF8(strings.ReplaceAll(field.text, "\x00", "?"), "?")
			output = appendString(append(output, field.tag), text)
		}
	}
	return endMessage(append(output, 0), start)
}

// AppendNotice implements sql.Client.
func (c *connection) AppendNotice(output []byte, notice *sqlstate.Error) []byte {
	return appendError(output, 'N', notice)
}

// AppendDescription implements sql.Client.
func (c *connection) AppendDescription(output []byte, result *sql.Result) []byte {
	if !result.ReturnsRows {
		return appendEmptyMessage(output, 'n')
	}
	output, start := beginMessage(output, 'T')
	output = appendInt16(output, len(result.Columns))
	for index := range result.Columns {
		column := &result.Columns[index]
		output = appendInt16(appendInt32(appendString(output, column.Name), int32(column.TableOID)), int(column.Number))
		output = appendInt16(appendInt32(output, int32(column.Type.GetWireOID())), int(column.Type.Length))
		output = appendInt16(appendInt32(output, column.Type.Typmod), int(result.Formats.Get(index)))
	}
	return endMessage(output, start)
}

// AppendRow implements sql.Client.
func (c *connection) AppendRow(output []byte, result *sql.Result, row []types.Datum) []byte {
	output, start := beginMessage(output, 'D')
	output = appendInt16(output, len(result.Columns))
	for index := range result.Columns {
		output = appendInt32(output, -1)
		if row[index].IsNull() {
			continue
		}
		valueStart := len(output)
		columnType := result.Columns[index].Type
		if result.Formats.Get(index) == sql.FormatBinary {
			output = columnType.AppendBinary(output, row[index])
		} else {
			output = columnType.AppendText(result.Settings, output, row[index])
		}
		binary.BigEndian.PutUint32(output[valueStart-lengthSize:], uint32(len(output)-valueStart))
	}
	return endMessage(output, start)
}

// AppendCompletion implements sql.Client.
func (c *connection) AppendCompletion(output []byte, result *sql.Result, tag []byte) []byte {
	switch {
	case tag == nil:
		return appendEmptyMessage(output, 's')
	case len(tag) == 0:
		return appendEmptyMessage(output, 'I')
	case result.IsCopyOut:
		output = appendEmptyMessage(output, messageCopyDone)
	}
	output, start := beginMessage(output, 'C')
	return endMessage(appendString(output, viewAsString(tag)), start)
}
