package sql

import (
	"cmp"
	"iter"
	"sync"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The severities that the session itself assigns.
const (
	SeverityFatal   = "FATAL"
	severityWarning = "WARNING"
	severityNotice  = "NOTICE"
)

const (
	// streamingThreshold is the buffered output at which a result starts to stream, and can no longer be retried.
	streamingThreshold = 64 << 10
	// maxPooledOutputSize keeps the buffer of a large result out of the pool.
	maxPooledOutputSize = 4 * streamingThreshold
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
	Columns     []plan.Column
	Formats     Formats
	Settings    *types.Settings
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

// outputState is the bookkeeping of Session.Output.
type outputState struct {
	// pooled is the holder in which the buffer returns to outputPool.
	pooled *[]byte
	// chargedSize is the part of the buffer that the tenant's memory account holds.
	chargedSize int
	// actionStart is the offset at which the running action's output starts, or 0 once some of it was sent.
	actionStart int
	// notices are the running action's unsent notices, which outlive its failure.
	notices []*sqlstate.Error
	// sendError is the first failure of Client.Send.
	sendError error
	tag       [32]byte
}

// outputPool keeps idle sessions from holding buffers.
var outputPool = sync.Pool{New: func() any { return new([]byte) }}

func (s *Session) acquireOutput() {
	if s.output.pooled == nil {
		s.output.pooled = outputPool.Get().(*[]byte)
		s.Output = append((*s.output.pooled)[:0], s.Output...)
	}
}

func (s *Session) releaseOutput() {
	if s.output.pooled == nil || len(s.Output) > 0 {
		return
	}
	if cap(s.Output) <= maxPooledOutputSize {
		*s.output.pooled = s.Output
		outputPool.Put(s.output.pooled)
	}
	s.Output, s.output.pooled = nil, nil
}

// Flush sends the output. The statements that produced it can no longer be retried.
func (s *Session) Flush() error {
	s.closeUnit()
	return s.sendOutput()
}

// FlushIfFull bounds the output of a long pipeline. Call it between messages.
func (s *Session) FlushIfFull() error {
	if len(s.Output) < streamingThreshold {
		return nil
	}
	return s.Flush()
}

// Stream sends the output so far in the middle of a statement, if the buffer is full or if isRequired is set. The
// statement can then no longer be retried.
func (s *Session) Stream(isRequired bool) error {
	if !isRequired && len(s.Output) < streamingThreshold {
		return nil
	}
	if err := s.checkTransaction(); err != nil {
		return err
	}
	if err := s.checkRepeatable(); err != nil {
		return err
	}
	s.unit.isIrreversible = true
	return s.sendOutput()
}

func (s *Session) sendOutput() error {
	if len(s.Output) > 0 && s.output.sendError == nil {
		s.meter.Pause()
		if err := s.options.Client.Send(s.Output); err != nil {
			s.output.sendError = &sqlstate.Error{
				Severity: SeverityFatal, Code: sqlstate.ConnectionFailure, Message: "could not send data to client: " + err.Error(),
			}
		}
		s.meter.Resume()
	}
	s.Output, s.output.actionStart, s.output.notices = s.Output[:0], 0, nil
	s.releaseOutputCharge()
	return s.output.sendError
}

// limitOutput is called after each row. It streams the output if canStream is set, and otherwise charges it.
func (s *Session) limitOutput(canStream bool) error {
	if len(s.Output) < s.output.chargedSize+streamingThreshold {
		return nil
	}
	if canStream && !s.options.IsSingleRequest && !s.isBorrowing && !s.transaction.history.isReplaying {
		return s.Stream(true)
	}
	if err := s.tenant.memory.Reserve(int64(cap(s.Output) - s.output.chargedSize)); err != nil {
		return err
	}
	s.output.chargedSize = cap(s.Output)
	return nil
}

func (s *Session) releaseOutputCharge() {
	if s.output.chargedSize > 0 {
		s.tenant.memory.Release(int64(s.output.chargedSize))
		s.output.chargedSize = 0
	}
}

// addNotice queues a notice for the client.
func (s *Session) addNotice(notice *sqlstate.Error) {
	const maxRetainedNoticeCount = 1000
	completed := *notice
	completed.Severity = cmp.Or(notice.Severity, severityNotice)
	if !s.state.settings.AllowsNotice(completed.Severity) {
		return
	}
	s.Output = s.options.Client.AppendNotice(s.Output, &completed)
	if len(s.output.notices) < maxRetainedNoticeCount {
		s.output.notices = append(s.output.notices, &completed)
	}
	if err := s.limitOutput(true); err != nil {
		// The caller cannot fail, but it steps the meter.
		s.Interrupt(convertError(err))
	}
}

func (s *Session) addWarning(code sqlstate.Code, message string) {
	s.addNotice(&sqlstate.Error{Severity: severityWarning, Code: code, Message: message})
}

// discardActionOutput removes the unsent output of a failed action, except for its notices.
func (s *Session) discardActionOutput() {
	s.Output = s.Output[:s.output.actionStart]
	for _, notice := range s.output.notices {
		s.Output = s.options.Client.AppendNotice(s.Output, notice)
	}
	s.output.notices = nil
}

// TakeParameterChanges yields the reported run-time parameters that have changed since the last call, or is nil.
func (s *Session) TakeParameterChanges() iter.Seq2[string, string] {
	previous := s.reportedSettings
	if previous == s.state.settings {
		return nil
	}
	s.reportedSettings = s.state.settings
	return s.state.settings.ListChanges(previous)
}
