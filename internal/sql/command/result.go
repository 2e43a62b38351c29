package command

import (
	"cmp"

	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// prepareResult sets the formats of a started portal's result.
func (e *Executor) prepareResult(p *portal.Portal) error {
	result := &p.Result
	result.Settings = &e.environment.Settings
	if result.Formats == "" {
		result.Formats = p.Formats
	}
	if result.ReturnsRows && len(result.Formats) > 1 && len(result.Formats) != len(result.Columns) {
		return sqlstate.Errorf(sqlstate.ProtocolViolation,
			"bind message has %d result formats but query has %d columns", len(result.Formats), len(result.Columns))
	}
	return nil
}

func (e *Executor) describeResult(p *portal.Portal, options portal.Options) {
	if options.Describe && (p.Result.ReturnsRows || !options.IsSimple) {
		*e.output.Data = e.output.Client.AppendDescription(*e.output.Data, &p.Result)
	}
}

func (e *Executor) writeRows(p *portal.Portal, options portal.Options) error {
	if err := e.prepareResult(p); err != nil {
		return err
	}
	if p.Cursor != nil && options.MaxRowCount > 0 {
		p.Cursor.SetRowGoal(options.MaxRowCount)
	}
	// The first row comes before the description, because notices of the execution precede both.
	row, err := p.NextRow()
	if err != nil {
		return err
	}
	e.describeResult(p, options)
	deliveredCount, err := e.deliverRows(p, row, options.MaxRowCount)
	if p.Result.ReturnsRows {
		p.RowCount = int64(deliveredCount)
	}
	return err
}

// deliverRows writes row and those that follow it, and returns their number.
func (e *Executor) deliverRows(p *portal.Portal, row []types.Datum, maxRowCount int) (deliveredCount int, err error) {
	// The rows of a write are not shown before it has been checked, or committed.
	canStream, data := p.Compiled == nil || !p.Compiled.ModifiesData, e.output.Data
	for ; row != nil && err == nil; row, err = p.NextRow() {
		if !p.Result.ReturnsRows {
			continue
		}
		previousSize := len(*data)
		*data = e.output.Client.AppendRow(*data, &p.Result, row)
		if err := e.environment.Meter.Step(exec.GetOutputStepCount(len(row), len(*data)-previousSize)); err != nil {
			return 0, err
		}
		if err := e.limitOutput(canStream, (*transaction.ClientStream).StreamRows); err != nil {
			return 0, err
		}
		if deliveredCount++; deliveredCount == maxRowCount {
			break
		}
	}
	return deliveredCount, err
}

// DeliverResult implements transaction.Executor. The tag of a suspended portal is nil.
func (e *Executor) DeliverResult(p *portal.Portal) {
	if p.IsFirstUse && p.Statement.Command != "" {
		p.Prepared.RecordFirstExecution(p.Compiled.ParameterTypes, p.Compiled.Columns)
	}
	p.MarkDelivered()
	var tag []byte
	if p.IsExhausted {
		tag = p.AppendTag(e.tag[:0])
	}
	*e.output.Data = e.output.Client.AppendCompletion(*e.output.Data, &p.Result, tag)
}

// limitOutput is called after each row. It streams a full buffer if canStream is set, and otherwise charges it.
func (e *Executor) limitOutput(canStream bool, stream func(*transaction.ClientStream) error) error {
	switch {
	case !e.output.NeedsCharge():
		return nil
	case canStream && !e.isBuffered && e.Runner.Client.CanStream():
		return stream(&e.Runner.Client)
	}
	return e.output.Charge()
}

// addNotice queues a notice for the client.
func (e *Executor) addNotice(notice *sqlstate.Error) {
	completed := *notice
	completed.Severity = cmp.Or(notice.Severity, output.SeverityNotice)
	if !e.Runner.Session.GetSettings().AllowsNotice(completed.Severity) {
		return
	}
	e.output.AppendNotice(&completed)
	if err := e.limitOutput(!e.Runner.Client.ShouldHoldNotices(), (*transaction.ClientStream).StreamNotices); err != nil {
		// The caller cannot fail, but it steps the meter.
		e.connection.Interrupt(transaction.ConvertError(err))
	}
}

func (e *Executor) addWarning(code sqlstate.Code, message string) {
	e.addNotice(&sqlstate.Error{Severity: output.SeverityWarning, Code: code, Message: message})
}
