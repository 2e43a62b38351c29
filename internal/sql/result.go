package sql

import (
	"strconv"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// deliverResult writes the rows of a started portal, finishes the statement and writes its tag.
func (s *Session) deliverResult(p *portal, options ExecuteOptions) error {
	if err := s.writeRows(p, options); err != nil {
		return err
	}
	return s.completeResult(p, options.IsLast)
}

// prepareResult sets the formats of a started portal's result.
func (s *Session) prepareResult(p *portal) error {
	result := &p.result
	result.Settings = &s.environment.Settings
	if result.Formats == "" {
		result.Formats = p.formats
	}
	if result.ReturnsRows && len(result.Formats) > 1 && len(result.Formats) != len(result.Columns) {
		return sqlstate.Errorf(sqlstate.ProtocolViolation,
			"bind message has %d result formats but query has %d columns", len(result.Formats), len(result.Columns))
	}
	return nil
}

func (s *Session) describeResult(p *portal, options ExecuteOptions) {
	if options.Describe && (p.result.ReturnsRows || !options.isSimple) {
		s.Output = s.options.Client.AppendDescription(s.Output, &p.result)
	}
}

func (s *Session) writeRows(p *portal, options ExecuteOptions) error {
	if err := s.prepareResult(p); err != nil {
		return err
	}
	if p.cursor != nil && options.MaxRowCount > 0 {
		p.cursor.SetRowGoal(options.MaxRowCount)
	}
	// The first row comes before the description, because notices of the execution precede both.
	row, err := p.nextRow()
	if err != nil {
		return err
	}
	s.describeResult(p, options)
	deliveredCount, err := s.deliverRows(p, row, options.MaxRowCount)
	if p.result.ReturnsRows {
		p.rowCount = int64(deliveredCount)
	}
	return err
}

func (s *Session) completeResult(p *portal, isLast bool) error {
	if err := s.finishStatement(p, isLast); err != nil {
		return err
	}
	s.Output = s.options.Client.AppendCompletion(s.Output, &p.result, s.makeTag(p))
	return nil
}

// deliverRows writes row and those that follow it, and returns their number.
func (s *Session) deliverRows(p *portal, row []types.Datum, maxRowCount int) (deliveredCount int, err error) {
	const bytesPerStep = 64
	// The rows of a write are not shown before it has been checked, or committed.
	canStream := p.compiled == nil || !p.compiled.ModifiesData
	for ; row != nil && err == nil; row, err = p.nextRow() {
		if !p.result.ReturnsRows {
			continue
		}
		previousSize := len(s.Output)
		s.Output = s.options.Client.AppendRow(s.Output, &p.result, row)
		if err := s.meter.Step(1 + (len(s.Output)-previousSize)/bytesPerStep); err != nil {
			return 0, err
		}
		if err := s.limitOutput(canStream); err != nil {
			return 0, err
		}
		if deliveredCount++; deliveredCount == maxRowCount {
			break
		}
	}
	return deliveredCount, err
}

// finishStatement verifies a statement before the client sees its outcome, and commits if it ends an implicit
// transaction.
func (s *Session) finishStatement(p *portal, isLast bool) error {
	commits := isLast && s.transaction.isStarted && !s.transaction.isBlock
	var err error
	switch {
	case !s.transaction.hasQueried || !s.unit.isOpen || p.statement.node.GetTransactionStmt() != nil:
	case p.hasWrites() && commits: // The commit verifies everything.
	case p.hasWrites() && !p.result.ReturnsRows && s.canPostponeCheck(p):
		s.unit.hasPostponedCheck = true
	case p.hasWrites() && !p.result.ReturnsRows && !s.unit.hasPostponedCheck:
		err = s.transaction.txn.CheckWrite(s.environment.StatementContext)
	default:
		err = s.checkTransaction()
	}
	if err != nil {
		return err
	}
	if commits {
		if err := s.commit(); err != nil {
			return err
		}
	} else if !p.isExhausted {
		s.unit.isIrreversible = true
	}
	if p.prepared != nil && p.prepared.isNamed && p.statement.command != "" {
		p.prepared.recordDescription(p.compiled.ParameterTypes, p.compiled.Columns)
	}
	return nil
}

// canPostponeCheck lets the writes of an implicit batch share one check. It holds only while the unit is far from
// its limits, and can therefore run again to find the statement that a violation belongs to.
func (s *Session) canPostponeCheck(p *portal) bool {
	u := &s.unit
	return !s.transaction.isBlock && !u.isRestarted && !u.isIrreversible &&
		u.retainedSize+p.getMemorySize() < maxUnitSize/2 && len(s.Output) < streamingThreshold/2
}

// CheckPostponed verifies the statements so far. Call it before a Flush that the client requests.
func (s *Session) CheckPostponed() error {
	if !s.unit.hasPostponedCheck {
		return nil
	}
	return s.perform(s.checkTransaction)
}

// makeTag returns nil for a suspended portal.
func (s *Session) makeTag(p *portal) []byte {
	if !p.isExhausted {
		return nil
	}
	tag := append(s.output.tag[:0], p.command...)
	if p.command == "INSERT" {
		tag = append(tag, " 0"...)
	}
	if p.hasRowCount {
		tag = strconv.AppendInt(append(tag, ' '), p.rowCount, 10)
	}
	return tag
}
