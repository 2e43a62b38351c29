package exec

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

const (
	// minPackedRowCount is the number of rows from which a sort encodes them.
	minPackedRowCount = 64
	// maxTruncatedBound is the largest bound for which discarding rows is cheaper than sorting all of them encoded.
	maxTruncatedBound = 16384
	// minTruncatedRowCount keeps a small bound from causing a sort every few rows.
	minTruncatedRowCount = 64
)

// keyComparator orders rows by their leading values.
type keyComparator struct {
	keys         []plan.SortKey
	comparators  []func(a, b types.Datum) int
	defaultOrder collation.Order
}

func (e *execution) newKeyComparator(keys []plan.SortKey) keyComparator {
	c := keyComparator{keys: keys, defaultOrder: e.binding.DefaultOrder}
	for _, key := range keys {
		c.comparators = append(c.comparators, key.Expr.Type.GetCollatedComparator(c.defaultOrder))
	}
	return c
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

// sorter buffers rows, each a sort key and then a payload, and returns the payloads in stable order.
//
// It compares a few rows as values. It encodes many, sorts them by the bytes of their keys, and spills them if
// they are too large.
type sorter struct {
	keyComparator
	stepsPerRow int
	rows        *rowBuffer
	order       []int32 // Indexes of rows. Valid after sort.
	// bound, if positive, is the number of leading rows that will be read. Once more have been added, the buffer
	// starts with the best bound rows in order, and the last of those rejects worse ones.
	bound       int
	isTruncated bool
	position    int

	// packed is nil if the rows cannot be encoded. Once isPacked is set, it and spill have all rows.
	packed       *packedRows
	isPacked     bool
	spill        sortSpill
	payloadTypes []*types.Type
	payload      []types.Datum
	encoded      []byte
}

func (e *execution) newSorter(keys []plan.SortKey, payloadTypes []*types.Type) *sorter {
	s := &sorter{keyComparator: e.newKeyComparator(keys), rows: e.newRowBuffer(len(keys) + len(payloadTypes)), payloadTypes: payloadTypes}
	s.stepsPerRow = len(payloadTypes) + getRowStepCount(plan.ListTypes(plan.ListSortExprs(keys)))
	isOpaque := func(t *types.Type) bool { return !isEncodable(t) }
	if !slices.ContainsFunc(payloadTypes, isOpaque) && !slices.ContainsFunc(plan.ListTypes(plan.ListSortExprs(keys)), isOpaque) {
		s.packed, s.payload = e.newPackedRows(), e.newScratch(len(payloadTypes))
		s.spill.memory.execution = e
	}
	e.addCloser(func() { s.reset(0) })
	return s
}

// isEncodable reports whether t suffices to decode its values. A row value carries a type of its own.
func isEncodable(t *types.Type) bool {
	if t != nil && t.Family == types.FamilyArray {
		return isEncodable(t.Element)
	}
	return t != nil && t.Family != types.FamilyRecord && t.Family != types.FamilyPseudo
}

func (s *sorter) reset(bound int) {
	s.rows.reset()
	if s.isPacked {
		s.packed.reset()
		s.spill.reset()
		s.isPacked = false
	}
	s.order, s.encoded, s.bound, s.isTruncated, s.position = resetSlice(s.order), resetSlice(s.encoded), bound, false, 0
}

// getLastKey returns the first key of the last row within the bound so far, or NULL if that is not known.
func (s *sorter) getLastKey() types.Datum {
	if !s.isTruncated {
		return types.Null
	}
	return s.rows.getRow(s.bound - 1)[0]
}

// add copies row into the buffer, unless it is known to lie beyond the bound.
func (s *sorter) add(row []types.Datum) error {
	s.rows.memory.execution.meter.CountSteps(s.stepsPerRow)
	switch {
	case s.isPacked:
		return s.addPacked(row)
	case s.isTruncated && s.compareRows(row, s.rows.getRow(s.bound-1)) >= 0:
		return nil
	}
	if err := s.rows.appendRow(row); err != nil {
		return err
	}
	if s.bound > 0 && s.rows.rowCount >= max(2*s.bound, minTruncatedRowCount) {
		return s.truncate()
	}
	if s.packed != nil && (s.rows.rowCount == minPackedRowCount || s.rows.memory.size >= minRunSize) && (s.bound == 0 || s.bound > maxTruncatedBound) {
		return s.packRows()
	}
	return nil
}

func (s *sorter) packRows() error {
	s.isPacked = true
	for index := range s.rows.rowCount {
		if err := s.addPacked(s.rows.getRow(index)); err != nil {
			return err
		}
	}
	s.rows.reset()
	return nil
}

func (s *sorter) addPacked(row []types.Datum) error {
	encoded := s.encoded[:0]
	for i := range s.keys {
		encoded = s.keys[i].Expr.Type.AppendSortKey(encoded, row[i], s.keys[i].KeyOrder, s.defaultOrder)
	}
	keySize := len(encoded)
	for _, value := range row[len(s.keys):] {
		encoded = types.AppendValue(encoded, value)
	}
	s.encoded = encoded
	if s.packed.memory.size < s.spill.getRunSize() {
		if err := s.packed.add(encoded[:keySize], encoded[keySize:]); err == nil || !isOutOfMemory(err) || s.packed.memory.size < minRunSize {
			return err
		}
	}
	if err := s.spill.writeRun(s.packed); err != nil {
		return err
	}
	return s.packed.add(encoded[:keySize], encoded[keySize:])
}

func (s *sorter) truncate() error {
	if err := s.sort(); err != nil {
		return err
	}
	width := s.rows.width
	kept := make([]types.Datum, 0, s.bound*width)
	for _, index := range s.order[:s.bound] {
		kept = append(kept, s.rows.getRow(int(index))...)
	}
	s.reset(s.bound)
	// The kept values are copies already.
	s.rows.isTransient = true
	defer func() { s.rows.isTransient = false }()
	for row := range slices.Chunk(kept, width) {
		if err := s.rows.appendRow(row); err != nil {
			return err
		}
	}
	s.isTruncated = true
	return nil
}

func (s *sorter) sort() error {
	if s.spill.isUsed() {
		if err := s.spill.writeRun(s.packed); err != nil {
			return err
		}
		return s.spill.startMerge()
	} else if s.isPacked {
		return s.packed.sort()
	}
	s.order = s.order[:0]
	for index := range int32(s.rows.rowCount) {
		s.order = append(s.order, index)
	}
	return sortMetered(s.rows.memory.execution.meter, s.order, func(a, b int32) int {
		return cmp.Or(s.compareRows(s.rows.getRow(int(a)), s.rows.getRow(int(b))), int(a-b))
	})
}

// next returns the next payload after sort, which is valid until the next call.
func (s *sorter) next() (payload []types.Datum, hasRow bool, err error) {
	var encoded []byte
	switch s.position++; {
	case s.position <= len(s.order):
		return s.rows.getRow(int(s.order[s.position-1]))[len(s.keys):], true, nil
	case s.spill.isUsed():
		if encoded, hasRow, err = s.spill.next(); !hasRow {
			return nil, false, err
		}
	case s.isPacked && s.position <= len(s.packed.entries):
		_, encoded = s.packed.getInOrder(s.position - 1)
	default:
		return nil, false, nil
	}
	for i := 0; i < len(s.payload) && err == nil; i++ {
		s.payload[i], encoded, err = s.payloadTypes[i].DecodeValue(encoded)
	}
	return s.payload, err == nil, err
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
