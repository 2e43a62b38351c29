package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/explain"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// matchState tracks the inner rows of the current outer row of a join.
type matchState struct {
	isActive bool // There is an outer row whose inner rows are not exhausted.
	hasMatch bool
}

// advance takes the outcome of asking for an inner row, and reports whether the join yields a row, and whether that
// row's inner columns are NULL.
func (s *matchState) advance(kind plan.JoinKind, hasInnerRow bool) (yields, isPadded bool) {
	if hasInnerRow {
		s.hasMatch, s.isActive = true, kind != plan.JoinSemi && kind != plan.JoinAnti
		return kind != plan.JoinAnti, false
	}
	s.isActive = false
	isPadded = !s.hasMatch && (kind == plan.JoinLeft || kind == plan.JoinAnti)
	return isPadded, isPadded
}

func getInnerRowGoal(kind plan.JoinKind, rowGoal int) int {
	if kind == plan.JoinSemi || kind == plan.JoinAnti {
		return 1
	}
	return rowGoal
}

type nestedLoop struct {
	execution    *execution
	node         *plan.NestedLoop
	outer, inner operator
	innerRowGoal int
	matchState
}

func (e *execution) buildNestedLoop(node *plan.NestedLoop) operator {
	o := &nestedLoop{execution: e, node: node, outer: e.build(node.Outer), inner: e.build(node.Inner)}
	if lookup, isHashed := o.inner.(*hashLookup); isHashed && len(node.OuterColumns) > 0 {
		o.outer = e.prefetchProbes(o.outer, node.OuterColumns, node.Inner.(*plan.HashLookup).Probes, lookup.index)
	}
	return o
}

func (o *nestedLoop) open(rowGoal int) error {
	o.matchState, o.innerRowGoal = matchState{}, getInnerRowGoal(o.node.Kind, rowGoal)
	return o.outer.open(rowGoal)
}

func (o *nestedLoop) next() (bool, error) {
	for {
		if !o.isActive {
			if hasRow, err := o.outer.next(); !hasRow {
				return false, err
			}
			o.matchState = matchState{isActive: true}
			if err := o.inner.open(o.innerRowGoal); err != nil {
				return false, err
			}
		}
		hasInnerRow, err := o.inner.next()
		if err != nil {
			return false, err
		}
		if yields, isPadded := o.advance(o.node.Kind, hasInnerRow); yields {
			if isPadded {
				o.execution.clearRegisters(o.node.InnerColumns)
			}
			return true, nil
		}
	}
}

const (
	// maxBatchRowCount makes a round trip small against the batch's lookups, and fills one chunk of a rowBuffer.
	maxBatchRowCount = rowsPerChunk
	// maxBatchSize ends a batch of large rows early, in bytes.
	maxBatchSize = 1 << 20
)

// rowBatcher reads its input ahead in batches, for an operator that sends one storage request per batch. The
// operator replays every row of a batch, which leaves the registers as the input expects them.
type rowBatcher struct {
	input        operator
	columns      []plan.ColumnID
	rows         *rowBuffer
	position     int // The number of rows replayed.
	nextRowCount int
	isExhausted  bool

	// A batch has one row if node can observe what the statement does for the previous row, or the reverse. That holds before a
	// stateful call, for a lock that refuses written rows, and in a set function whose caller writes a table of node.
	execution                            *execution
	node                                 plan.Node
	hasObservingCall, dependsOnCallOrder bool
}

// newRowBatcher returns a batcher of input. evaluated is input, or its consumer if that also evaluates expressions ahead.
func (e *execution) newRowBatcher(input, evaluated plan.Node, columns []plan.ColumnID) rowBatcher {
	previousCallCount := e.observingCallCount
	built := e.build(input)
	return rowBatcher{input: built, columns: columns, rows: e.newTransientRowBuffer(len(columns)), execution: e, node: evaluated,
		hasObservingCall:   e.observingCallCount > previousCallCount || e.firesSettingTriggers(input),
		dependsOnCallOrder: e.binding.DependsOnCallOrder(evaluated)}
}

// firesSettingTriggers reports whether node is a write whose triggers can change a stable value of its RETURNING list.
func (e *execution) firesSettingTriggers(node plan.Node) bool {
	switch node.(type) {
	case *plan.Insert, *plan.Modify:
		return e.binding.CanChangeSettings && !e.binding.HasStatefulCalls && e.binding.Volatility != builtins.Immutable
	}
	return false
}

func (b *rowBatcher) open(rowGoal int) error {
	b.rows.reset()
	b.position, b.isExhausted, b.nextRowCount = 0, false, min(rowGoal, maxBatchRowCount)
	if rowGoal == 0 {
		b.nextRowCount = maxBatchRowCount
	}
	return b.input.open(rowGoal)
}

// fill reads the next batch, and calls visit on each row. It reports whether the batch has any.
func (b *rowBatcher) fill(visit func() error) (bool, error) {
	b.rows.reset()
	b.position = 0
	if b.hasObservingCall || b.dependsOnCallOrder && b.execution.hasPendingStatefulCalls() || b.execution.scansCallerTable(b.node) {
		b.nextRowCount = 1
	}
	for !b.isExhausted && b.rows.rowCount < b.nextRowCount && b.rows.memory.size < maxBatchSize {
		hasRow, err := b.input.next()
		b.isExhausted = !hasRow
		if hasRow {
			if err = b.rows.appendRegisters(b.columns); err == nil {
				err = visit()
			}
		}
		if err != nil {
			return false, err
		}
	}
	b.nextRowCount = min(2*b.nextRowCount, maxBatchRowCount)
	return b.rows.rowCount > 0, nil
}

// replay restores the next row of the batch, if there is one.
func (b *rowBatcher) replay() bool {
	if b.position == b.rows.rowCount {
		return false
	}
	b.rows.restore(b.position, b.columns)
	b.position++
	return true
}

type lookupJoin struct {
	kind         plan.JoinKind
	outer        rowBatcher
	inner        *scan
	innerColumns []plan.ColumnID
	innerRowGoal int
	// readEnds has, for each row of the batch, the index after its last read.
	readEnds   []int
	statistics *explain.NodeStatistics // Of the inner scan, or nil.
	memo       *matchMemo              // May be nil.
	matchState
}

func (e *execution) buildLookupJoin(node *plan.LookupJoin) operator {
	inner := node.Inner
	o := &lookupJoin{kind: node.Kind, outer: e.newRowBatcher(node.Outer, node, node.OuterColumns), inner: e.buildScan(inner),
		innerColumns: append(slices.Clip(inner.Columns), inner.KeyColumn, inner.ValueColumn),
		statistics:   e.getStatistics(inner)}
	if node.Kind == plan.JoinSemi || node.Kind == plan.JoinAnti {
		o.memo = e.newMatchMemo(inner)
	}
	return o
}

func (o *lookupJoin) open(rowGoal int) error {
	o.matchState, o.innerRowGoal = matchState{}, getPairGoal(o.inner.node, getInnerRowGoal(o.kind, rowGoal))
	if o.memo != nil {
		o.memo.reset() // An abandoned batch leaves entries whose lookups have not run.
	}
	return o.outer.open(rowGoal)
}

func (o *lookupJoin) fillBatch() (bool, error) {
	o.inner.reset()
	o.readEnds = o.readEnds[:0]
	if o.memo != nil {
		o.memo.startBatch()
	}
	hasRows, err := o.outer.fill(func() (err error) {
		needsLookup := true
		if o.memo != nil {
			needsLookup, err = o.memo.addRow()
		}
		if needsLookup && err == nil {
			err = o.inner.addReads()
		}
		o.readEnds = append(o.readEnds, len(o.inner.reader.reads))
		return err
	})
	if err == nil {
		err = o.inner.checkReads(o.innerRowGoal)
	}
	o.inner.reader.start(o.innerRowGoal)
	return hasRows && err == nil, err
}

func (o *lookupJoin) next() (bool, error) {
	for {
		for !o.isActive {
			if o.outer.replay() {
				o.matchState = matchState{isActive: true}
				o.statistics.AddStart()
			} else if hasRows, err := o.fillBatch(); !hasRows {
				return false, err
			}
		}
		end := o.readEnds[o.outer.position-1]
		hasInnerRow, err := o.inner.nextBefore(end)
		if err != nil {
			return false, err
		}
		if o.memo != nil {
			hasInnerRow = o.memo.recordMatch(o.outer.position-1, hasInnerRow)
		}
		o.statistics.AddRow(hasInnerRow)
		yields, isPadded := o.advance(o.kind, hasInnerRow)
		if !o.isActive {
			o.inner.reader.skipTo(end)
		}
		if isPadded {
			o.inner.execution.clearRegisters(o.innerColumns)
		}
		if yields {
			return true, nil
		}
	}
}
