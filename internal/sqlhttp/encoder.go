package sqlhttp

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// encoder is the sql.Client of one request. It writes each result as a JSON object whose rows are arrays of text.
type encoder struct {
	writer http.ResponseWriter
	// text is scratch space for one value.
	text []byte
}

func (e *encoder) AppendDescription(output []byte, result *sql.Result) []byte {
	output = append(output, `{"rowAsArray":true,"fields":[`...)
	for _, column := range result.Columns {
		output = appendJSONString(append(appendSeparator(output), `{"name":`...), column.Name)
		output = fmt.Appendf(output,
			`,"dataTypeID":%d,"tableID":%d,"columnID":%d,"dataTypeSize":%d,"dataTypeModifier":%d,"format":"text"}`,
			column.Type.OID, column.TableOID, column.Number, column.Type.Length, column.Type.Typmod)
	}
	return append(output, `],"rows":[`...)
}

func (e *encoder) AppendRow(output []byte, result *sql.Result, row []types.Datum) []byte {
	output = append(appendSeparator(output), '[')
	for index := range result.Columns {
		if output = appendSeparator(output); row[index].IsNull() {
			output = append(output, "null"...)
			continue
		}
		e.text = result.Columns[index].Type.AppendText(result.Settings, e.text[:0], row[index])
		output = appendJSONString(output, e.text)
	}
	return append(output, ']')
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

func (e *encoder) Send(output []byte) error {
	_ = http.NewResponseController(e.writer).SetWriteDeadline(time.Now().Add(transferTimeout))
	e.writer.Header().Set("Content-Length", strconv.Itoa(len(output)))
	_, err := e.writer.Write(output)
	return err
}

// appendSeparator appends a comma unless an array has just been opened.
func appendSeparator(output []byte) []byte {
	if output[len(output)-1] == '[' {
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
