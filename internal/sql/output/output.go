// Package output buffers what a session sends to its client. It knows no wire format.
package output

import (
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The severities that the session itself assigns.
const (
	SeverityFatal   = "FATAL"
	SeverityWarning = "WARNING"
	SeverityNotice  = "NOTICE"
)

// Client encodes results in a protocol's format, and sends them. A Client that supports COPY also implements
// exec.CopyStream.
type Client interface {
	// AppendDescription appends the column list of a result, or the fact that it has no rows.
	AppendDescription(output []byte, result *Result) []byte
	AppendRow(output []byte, result *Result, row []types.Datum) []byte
	// AppendCompletion ends a result. The tag is empty for an empty statement, and nil if the row limit suspended it.
	AppendCompletion(output []byte, result *Result, tag []byte) []byte
	AppendNotice(output []byte, notice *sqlstate.Error) []byte
	// Send blocks until the client has been sent output.
	Send(output []byte) error
}

// Result describes the rows of a statement.
type Result struct {
	ReturnsRows bool
	// IsCopyOut is set for COPY TO, whose data has been written as the statement ran.
	IsCopyOut bool
	Columns   []plan.Column
	Formats   Formats
	Settings  *types.Settings
}

// Format is the wire format of a value.
type Format uint8

// The formats.
const (
	FormatText Format = iota
	FormatBinary
)

// Formats has one Format per byte: none if all values are text, one for all values, or one for each.
type Formats string

// Get returns the format of the value at index.
func (f Formats) Get(index int) Format {
	if f == "" {
		return FormatText
	}
	return Format(f[min(index, len(f)-1)])
}
