package sqlhttp

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// encoder is the sql.Client of one request. It writes each result as a JSON object.
type encoder struct {
	responder responder
	// The driver sets both: every value is then a string, and a row is an array instead of an object.
	isRawText, isArrayMode bool
	// text is scratch space for one value.
	text []byte
}

func (e *encoder) AppendDescription(output []byte, result *sql.Result) []byte {
	output = append(strconv.AppendBool(append(output, `{"rowAsArray":`...), e.isArrayMode), `,"fields":[`...)
	appendNumber := func(prefix string, value int64) { output = strconv.AppendInt(append(output, prefix...), value, 10) }
	for _, column := range result.Columns {
		output = appendJSONString(append(appendSeparator(output), `{"name":`...), column.Name)
		appendNumber(`,"dataTypeID":`, int64(column.Type.GetWireOID()))
		appendNumber(`,"tableID":`, int64(column.TableOID))
		appendNumber(`,"columnID":`, int64(column.Number))
		appendNumber(`,"dataTypeSize":`, int64(column.Type.Length))
		appendNumber(`,"dataTypeModifier":`, int64(column.Type.Typmod))
		output = append(output, `,"format":"text"}`...)
	}
	return append(output, `],"rows":[`...)
}

func (e *encoder) AppendRow(output []byte, result *sql.Result, row []types.Datum) []byte {
	brackets := "{}"
	if e.isArrayMode {
		brackets = "[]"
	}
	output = append(appendSeparator(output), brackets[0])
	for index := range result.Columns {
		column := &result.Columns[index]
		output = appendSeparator(output)
		if !e.isArrayMode {
			output = append(appendJSONString(output, column.Name), ':')
		}
		output = e.appendValue(output, result.Settings, column.Type, row[index])
	}
	return append(output, brackets[1])
}

// appendValue keeps bigint and numeric as strings, because JavaScript would round them.
func (e *encoder) appendValue(output []byte, settings *types.Settings, valueType *types.Type, value types.Datum) []byte {
	if value.IsNull() {
		return append(output, "null"...)
	}
	e.text = valueType.AppendText(settings, e.text[:0], value)
	switch family := valueType.Family; {
	case e.isRawText:
	case family == types.FamilyBool:
		return strconv.AppendBool(output, value.GetBool())
	case family == types.FamilyJSON, family == types.FamilyJSONB, family == types.FamilyInt && !valueType.Is(types.Int8),
		family == types.FamilyFloat && json.Valid(e.text): // NaN and the infinities are not JSON numbers.
		return types.AppendInPieces(settings.ReserveSpace(output, len(e.text)), e.text)
	}
	return appendJSONString(settings.ReserveSpace(output, getJSONStringSize(e.text)), e.text)
}

// getJSONStringSize returns the bytes that appendJSONString appends.
func getJSONStringSize(text []byte) int {
	size := len(text) + len(`""`)
	for _, character := range text {
		if character < ' ' {
			size += len(`u0000`)
		} else if character == '"' || character == '\\' {
			size++
		}
	}
	return size
}

func (e *encoder) AppendCompletion(output []byte, _ *sql.Result, tag []byte) []byte {
	command, _, _ := bytes.Cut(tag, []byte(" "))
	output = append(appendJSONString(append(output, `],"command":`...), command), `,"rowCount":`...)
	if rowCount := tag[len(bytes.TrimRight(tag, "0123456789")):]; len(rowCount) > 0 {
		return append(append(output, rowCount...), '}')
	}
	return append(output, "null}"...)
}

// AppendNotice drops the notice: the response has no field for it.
func (e *encoder) AppendNotice(output []byte, _ *sqlstate.Error) []byte { return output }

func (e *encoder) Send(output []byte) error { return e.responder.sendResponse(http.StatusOK, output) }

// appendSeparator appends a comma unless an array or an object has just been opened.
func appendSeparator(output []byte) []byte {
	if last := output[len(output)-1]; last == '[' || last == '{' {
		return output
	}
	return append(output, ',')
}

// appendJSONString appends valid UTF-8 as a JSON string, without allocating.
func appendJSONString[T string | []byte](output []byte, text T) []byte {
	const hexDigits = "0123456789abcdef"
	output = append(output, '"')
	copiedLength := 0
	for index := range len(text) {
		character := text[index]
		if character >= ' ' && character != '"' && character != '\\' {
			continue
		}
		output, copiedLength = append(output, text[copiedLength:index]...), index+1
		if character < ' ' {
			output = append(output, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&0xf])
		} else {
			output = append(output, '\\', character)
		}
	}
	return append(append(output, text[copiedLength:]...), '"')
}
