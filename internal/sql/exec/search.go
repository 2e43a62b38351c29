package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/inverted"
	"github.com/baltra/baltradb/internal/sql/plan"
)

const (
	// minDensitySampleCount is the number of candidates from which their share of the table is measured.
	minDensitySampleCount = 64
	// positionSize is the memory of a buffered position besides its bytes.
	positionSize = 32
)

// searchScan reads the rows that inverted indexes select.
type searchScan struct {
	execution *execution
	node      *plan.SearchScan
	translate func() (*inverted.Query, error)
	// rows and exactRows fetch and filter candidates. current is the one that has reads, or nil.
	rows, exactRows, current *scan
	// isPrepared is set from prepare until open.
	isPrepared bool
	rowGoal    int
	query      *inverted.Query
	search     *inverted.Search // Nil until the first window is read.
	// windows holds the candidates that are not fetched yet, up to end.
	windows           []inverted.Window
	end               inverted.Position
	isDensityMeasured bool
	rowPrefix         []byte
	memory            memoryCharge
}

// getSearchScan returns the operator of node, which a searchChoice also references.
func (e *execution) getSearchScan(node *plan.SearchScan) *searchScan {
	if e.searchScans[node] != nil {
		return e.searchScans[node]
	}
	o := &searchScan{execution: e, node: node, translate: e.compileSearchCondition(node.Condition), rows: e.buildScan(node.Rows),
		exactRows: e.buildScan(node.ExactRows), rowPrefix: keys.AppendIndexID(nil, node.Rows.Index.ID), memory: memoryCharge{execution: e}}
	e.addCloser(o.reset)
	if e.searchScans == nil {
		e.searchScans = map[*plan.SearchScan]*searchScan{}
	}
	e.searchScans[node] = o
	return o
}

func (e *execution) compileSearchCondition(condition *plan.SearchCondition) func() (*inverted.Query, error) {
	if evaluate := e.compile(condition.Operand); evaluate != nil {
		return func() (*inverted.Query, error) {
			operand, err := evaluate()
			if err != nil {
				return nil, err
			}
			if condition.IsAny {
				return condition.Column.TranslateAny(e.context, condition.Operator, condition.Operand.Type.Element, operand)
			}
			return condition.Column.Translate(e.context, condition.Operator, condition.Operand.Type, operand)
		}
	}
	translators, combine := make([]func() (*inverted.Query, error), len(condition.Args)), inverted.Intersect
	for i, arg := range condition.Args {
		translators[i] = e.compileSearchCondition(arg)
	}
	if condition.IsDisjunction {
		combine = inverted.Unite
	}
	return func() (_ *inverted.Query, err error) {
		args := make([]*inverted.Query, len(translators))
		for i := 0; i < len(args) && err == nil; i++ {
			args[i], err = translators[i]()
		}
		return combine(args...), err
	}
}

func (o *searchScan) reset() {
	if o.search != nil {
		o.search.Close()
	}
	o.query, o.search, o.current, o.windows, o.end = nil, nil, nil, nil, inverted.StartPosition
	o.isPrepared, o.isDensityMeasured = false, false
	o.memory.clear()
}

// prepare builds the query for the current registers. Windows that are read before open are kept.
func (o *searchScan) prepare() (err error) {
	o.reset()
	o.query, err = o.translate()
	o.isPrepared = err == nil
	return err
}

func (o *searchScan) open(rowGoal int) error {
	if err := o.execution.checkCallerWrites(o.node); err != nil {
		return err
	}
	if !o.isPrepared {
		if err := o.prepare(); err != nil {
			return err
		}
	}
	o.isPrepared, o.rowGoal = false, rowGoal
	switch prefix := o.query.GetPostingList(); {
	case o.query == nil:
		o.scanRemainingRows()
	case prefix != nil && o.search == nil:
		o.joinEntries(o.chooseRows(o.query.IsExact()), keys.MakePrefixSpan(prefix))
	}
	return nil
}

func (o *searchScan) chooseRows(isExact bool) *scan {
	if isExact {
		return o.exactRows
	}
	return o.rows
}

func (o *searchScan) startReads(rows *scan, reads ...kv.Read) {
	rows.reset()
	o.current, rows.reader.reads = rows, append(rows.reader.reads, reads...)
	rows.reader.start(getPairGoal(rows.node, o.rowGoal))
	if o.rowGoal > 0 {
		rows.reader.maxReadCount = min(rows.reader.batchSize, maxReadsPerRequest)
	}
}

func (o *searchScan) makeRowKey(position inverted.Position) []byte {
	if position == inverted.EndPosition {
		return keys.MakePrefixEnd(o.rowPrefix)
	}
	return append(append(make([]byte, 0, len(o.rowPrefix)+len(position)), o.rowPrefix...), position[1:]...)
}

// scanRemainingRows reads the table in place of the windows that follow the buffered ones.
func (o *searchScan) scanRemainingRows() {
	o.startReads(o.rows, kv.Read{Start: o.makeRowKey(o.end), End: o.makeRowKey(inverted.EndPosition)})
	o.end = inverted.EndPosition
}

// readWindow buffers the next window. It reports whether that is the first large one, and more than one in
// rowsPerCandidate of the table's rows in it are candidates. It measures nothing if rowsPerCandidate is 0.
func (o *searchScan) readWindow(rowsPerCandidate int) (isDense bool, err error) {
	e, lock := o.execution, o.rows.reader.lock
	if o.search == nil {
		read := func(reads []kv.Read) ([]kv.Result, error) { return e.read(reads, lock) }
		o.search = inverted.NewSearch(o.query, inverted.Options{Read: read, Meter: e.meter, HasCostlyCheck: o.node.HasCostlyCheck, IsExhaustive: o.isExhaustive()})
	}
	window, err := o.search.ReadWindow()
	if err != nil {
		return false, err
	}
	start, count := o.end, len(window.Positions)
	o.end = window.End
	if count == 0 {
		return false, nil
	}
	if last := len(o.windows) - 1; last >= 0 && o.windows[last].IsExact == window.IsExact {
		o.windows[last].Positions = slices.Concat(o.windows[last].Positions, window.Positions)
	} else {
		o.windows = append(o.windows, window)
	}
	if err := o.memory.grow(count * (positionSize + len(window.Positions[0]))); err != nil || o.isDensityMeasured ||
		rowsPerCandidate == 0 || count < minDensitySampleCount || o.end == inverted.EndPosition || lock != kv.LockNone {
		return false, err
	}
	o.isDensityMeasured = true
	_, isDense, err = e.skipRows(&kv.Read{Start: o.makeRowKey(start), End: o.makeRowKey(o.end)}, count*rowsPerCandidate)
	return isDense, err
}

func (o *searchScan) next() (bool, error) {
	for {
		if o.current != nil {
			if hasRow, err := o.current.next(); hasRow || err != nil {
				return hasRow, err
			}
			o.current = nil
		}
		if len(o.windows) == 0 {
			if o.end == inverted.EndPosition {
				return false, nil
			}
			if err := o.advance(); err != nil {
				return false, err
			}
		} else if o.takeCandidates() {
			return o.execution.step()
		}
	}
}

// isExhaustive reports whether the consumer is expected to read every row. A searchChoice, which reads before open, is not.
func (o *searchScan) isExhaustive() bool { return !o.isPrepared && o.rowGoal == 0 }

func (o *searchScan) countCandidates() (count int) {
	for _, window := range o.windows {
		count += len(window.Positions)
	}
	return count
}

// advance reads the next windows, or continues in one posting list or in the table if that is cheaper.
func (o *searchScan) advance() error {
	o.memory.clear()
	rowsPerCandidate := indexJoinCostRatio
	if o.node.HasCostlyCheck || o.query.IsExact() && !o.exactRows.node.NeedsRows() || !o.execution.isReadOnly() {
		rowsPerCandidate = 0
	}
	for start := o.end; ; {
		isDense, err := o.readWindow(rowsPerCandidate)
		if err != nil || o.end == inverted.EndPosition {
			return err
		}
		if isDense {
			o.windows, o.end = nil, start
			o.scanRemainingRows()
			return nil
		}
		if span, isSingleList := o.search.GetSoleList(start); isSingleList {
			o.windows = nil
			o.joinEntries(o.rows, span)
			return nil
		}
		if !o.isExhaustive() || o.countCandidates() >= maxReadsPerRequest {
			return nil
		}
	}
}

// joinEntries reads the rows of the entries in span, which are all remaining candidates, without a further round trip.
func (o *searchScan) joinEntries(rows *scan, span keys.Span) {
	o.startReads(rows, kv.Read{Start: span.Start, End: span.End, IndexJoin: rows.node.NeedsRows()})
	o.end = inverted.EndPosition
}

// takeCandidates starts to fetch the first buffered candidates. It returns true if it has instead taken one that is a
// result without any column.
func (o *searchScan) takeCandidates() (isRow bool) {
	window := &o.windows[0]
	rows, count := o.chooseRows(window.IsExact), min(len(window.Positions), maxReadsPerRequest)
	if isRow = !rows.node.NeedsRows() && rows.filter == nil; isRow {
		count = 1
	} else {
		reads := make([]kv.Read, count)
		for i := range reads {
			reads[i].Start = o.makeRowKey(window.Positions[i])
		}
		o.startReads(rows, reads...)
	}
	if window.Positions = window.Positions[count:]; len(window.Positions) == 0 {
		o.windows = o.windows[1:]
	}
	return isRow
}
