package exec

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

const (
	// minAbbreviatedRowCount is the number of rows from which comparing key prefixes pays for computing them.
	minAbbreviatedRowCount = 64
	// minTruncatedRowCount keeps a small bound from causing a sort every few rows.
	minTruncatedRowCount = 64
)

// keyComparator orders rows by their leading values.
type keyComparator struct {
	keys        []plan.SortKey
	comparators []func(a, b types.Datum) int
}

func newKeyComparator(keys []plan.SortKey) keyComparator {
	return keyComparator{keys, listComparators(plan.ListTypes(plan.ListSortExprs(keys)))}
}

func (c *keyComparator) compareRows(a, b []types.Datum) int {
	for i, compare := range c.comparators {
		if order := compareValues(compare, c.keys[i].KeyOrder, a[i], b[i]); order != 0 {
			return order
		}
	}
	return 0
}

func compareValues(compare func(a, b types.Datum) int, order types.KeyOrder, a, b types.Datum) int {
	switch {
	case a.IsNull() && b.IsNull():
		return 0
	case a.IsNull() || b.IsNull():
		if a.IsNull() == order.NullsFirst {
			return -1
		}
		return 1
	case order.Descending:
		return compare(b, a)
	}
	return compare(a, b)
}

// sorter buffers rows whose leading values are their sort key, and sorts them stably.
type sorter struct {
	keyComparator
	rows    *rowBuffer
	entries []sortEntry // Valid after sort.
	// bound, if positive, is the number of leading rows that will be read. Once more have been added, the buffer
	// starts with the best bound rows in order, and the last of those rejects worse ones.
	bound       int
	isTruncated bool
	keyBytes    []byte
}

// sortEntry stands for a row. prefix holds the first bytes of its encoded key, which decide most comparisons
// without a cache miss.
type sortEntry struct {
	prefix uint64
	row    int32
}

func (e *execution) newSorter(keys []plan.SortKey, payloadWidth int) *sorter {
	s := &sorter{keyComparator: newKeyComparator(keys), rows: e.newRowBuffer(len(keys) + payloadWidth)}
	e.onClose(func() { s.reset(0) })
	return s
}

func (s *sorter) reset(bound int) {
	s.rows.reset()
	s.entries, s.keyBytes, s.bound, s.isTruncated = resetSlice(s.entries), resetSlice(s.keyBytes), bound, false
}

// add copies row into the buffer, unless it is known to lie beyond the bound.
func (s *sorter) add(row []types.Datum) error {
	if s.isTruncated && s.compareRows(row, s.rows.getRow(s.bound-1)) >= 0 {
		return nil
	}
	if err := s.rows.appendRow(row); err != nil {
		return err
	}
	if s.bound == 0 || s.rows.rowCount < max(2*s.bound, minTruncatedRowCount) {
		return nil
	}
	return s.truncate()
}

func (s *sorter) truncate() error {
	if err := s.sort(); err != nil {
		return err
	}
	width := s.rows.width
	kept := make([]types.Datum, 0, s.bound*width)
	for position := range s.bound {
		kept = append(kept, s.getRow(position)...)
	}
	s.reset(s.bound)
	for row := range slices.Chunk(kept, width) {
		if err := s.rows.appendRow(row); err != nil {
			return err
		}
	}
	s.isTruncated = true
	return nil
}

func (s *sorter) abbreviate(row []types.Datum) uint64 {
	const prefixLength = 8
	s.keyBytes = s.keyBytes[:0]
	for i := 0; i < len(s.keys) && len(s.keyBytes) < prefixLength; i++ {
		s.keyBytes = s.keys[i].Expr.Type.AppendKey(s.keyBytes, row[i], s.keys[i].KeyOrder)
	}
	s.keyBytes = append(s.keyBytes, make([]byte, prefixLength)...)
	return binary.BigEndian.Uint64(s.keyBytes)
}

func (s *sorter) sort() (err error) {
	meter := s.rows.memory.execution.meter
	s.entries = append(s.entries[:0], make([]sortEntry, s.rows.rowCount)...)
	for index := 0; index < len(s.entries) && err == nil; index++ {
		if s.entries[index].row = int32(index); len(s.entries) >= minAbbreviatedRowCount {
			s.entries[index].prefix = s.abbreviate(s.rows.getRow(index))
			err = meter.Step(1)
		}
	}
	if err != nil {
		return err
	}
	return sortMetered(meter, s.entries, func(a, b sortEntry) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(s.compareRows(s.rows.getRow(int(a.row)), s.rows.getRow(int(b.row))), int(a.row-b.row))
	})
}

// sortMetered is slices.SortFunc under meter. After an error all items compare equal, which ends it in linear time.
func sortMetered[T any](meter *admission.Meter, items []T, compare func(a, b T) int) (err error) {
	comparisonCount := 0
	slices.SortFunc(items, func(a, b T) int {
		if comparisonCount++; comparisonCount%termsPerStep == 0 && err == nil {
			err = meter.Step(1)
		}
		if err != nil {
			return 0
		}
		return compare(a, b)
	})
	return err
}

// getRow returns the row at a position of the sorted order.
func (s *sorter) getRow(position int) []types.Datum {
	return s.rows.getRow(int(s.entries[position].row))
}

type sortOperator struct {
	execution *execution
	node      *plan.Sort
	input     operator
	keys      []operand
	row       []types.Datum
	sorter    *sorter
	position  int
}

func (e *execution) buildSort(node *plan.Sort) operator {
	return &sortOperator{execution: e, node: node, input: e.build(node.Input),
		keys: e.compileOperands(plan.ListSortExprs(node.Keys)), row: e.newScratch(len(node.Keys) + len(node.Columns)),
		sorter: e.newSorter(node.Keys, len(node.Columns))}
}

func (o *sortOperator) open(rowGoal int) error {
	if !o.node.Bounded {
		rowGoal = 0
	}
	o.sorter.reset(rowGoal)
	o.position = 0
	if err := o.load(rowGoal); err != nil {
		return err
	}
	return o.sorter.sort()
}

// load reads the input. If that is presorted, it stops at the first change of the first key after bound rows.
func (o *sortOperator) load(bound int) error {
	if !o.node.IsPresorted {
		bound = 0
	}
	if err := o.input.open(2 * bound); err != nil {
		return err
	}
	var lastKey [1]types.Datum
	for rowCount := 0; ; rowCount++ {
		if hasRow, err := o.input.next(); !hasRow {
			return err
		}
		if err := evaluateInto(o.row, o.keys); err != nil {
			return err
		}
		if bound > 0 && rowCount >= bound && !equalKeys(o.sorter.comparators[:1], o.row, lastKey[:]) {
			return nil
		}
		lastKey[0] = o.row[0]
		o.execution.loadRegisters(o.row[len(o.keys):], o.node.Columns)
		if err := o.sorter.add(o.row); err != nil {
			return err
		}
	}
}

func (o *sortOperator) next() (bool, error) {
	if o.position == len(o.sorter.entries) {
		return false, nil
	}
	o.execution.storeRegisters(o.node.Columns, o.sorter.getRow(o.position)[len(o.keys):])
	o.position++
	return o.execution.step()
}
