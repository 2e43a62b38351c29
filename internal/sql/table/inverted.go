package table

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/types"
)

// termOverhead is the memory of one element of a termSet besides its bytes.
const termOverhead = 64

// termSet holds the key prefixes of the posting lists that one row belongs to.
type termSet struct {
	prefixes    []string // In the order of their first occurrence.
	isPresent   map[string]bool
	chargedSize int
}

// release empties the set, and keeps its buffers if they are small.
func (s *termSet) release(meter *admission.Meter) {
	const maxRetainedCount = 1024
	meter.Shrink(s.chargedSize)
	if len(s.prefixes) > maxRetainedCount {
		*s = termSet{}
		return
	}
	clear(s.prefixes)
	clear(s.isPresent)
	s.prefixes, s.chargedSize = s.prefixes[:0], 0
}

func (s *termSet) addPrefix(meter *admission.Meter, prefix []byte) error {
	if s.isPresent == nil {
		s.isPresent = map[string]bool{}
	}
	if !s.isPresent[string(prefix)] {
		if err := meter.Grow(termOverhead + len(prefix)); err != nil {
			return err
		}
		added := string(prefix)
		s.prefixes, s.isPresent[added], s.chargedSize = append(s.prefixes, added), true, s.chargedSize+termOverhead+len(prefix)
	}
	return meter.Step(1)
}

// collect adds the terms of values, which has one element for each key column of e or none.
func (s *termSet) collect(meter *admission.Meter, e *IndexEncoder, values []types.Datum) error {
	add := func(prefix []byte) error { return s.addPrefix(meter, prefix) }
	for i, value := range values {
		if err := e.invertedColumns[i].VisitTerms(value, add); err != nil {
			return err
		}
	}
	return nil
}

// getIndexedValues returns a copy of the key values of row, or nil if row is nil or a partial index omits it.
func (e *IndexEncoder) getIndexedValues(row []types.Datum) ([]types.Datum, error) {
	if row == nil {
		return nil, nil
	}
	values, _, err := e.GetKeyValues(row)
	return slices.Clone(values), err
}

// replacePostings changes the entries of an inverted index from those of oldRow to those of newRow. Either row may be nil.
func (w *Writer) replacePostings(txn kv.Writer, e *IndexEncoder, oldRowKey, newRowKey []byte, oldRow, newRow []types.Datum) error {
	oldValues, err := e.getIndexedValues(oldRow)
	if err != nil {
		return err
	}
	newValues, err := e.getIndexedValues(newRow)
	if err != nil || slices.Equal(oldRowKey, newRowKey) && slices.EqualFunc(oldValues, newValues, types.AreIdentical) {
		return err
	}
	defer w.oldTerms.release(w.meter)
	if err := w.oldTerms.collect(w.meter, e, oldValues); err != nil {
		return err
	}
	return w.replaceTerms(txn, e, oldRowKey, newRowKey, newValues)
}

// replaceTerms changes the entries of an inverted index from those of w.oldTerms to those of newValues.
func (w *Writer) replaceTerms(txn kv.Writer, e *IndexEncoder, oldRowKey, newRowKey []byte, newValues []types.Datum) error {
	isSameKey := slices.Equal(oldRowKey, newRowKey)
	defer w.newTerms.release(w.meter)
	if err := w.newTerms.collect(w.meter, e, newValues); err != nil {
		return err
	}
	if err := e.replaceEntryList(txn, oldRowKey, newRowKey, w.newTerms.prefixes...); err != nil {
		return err
	}
	// writeMissing calls write for the entries of terms that the other row does not have.
	writeMissing := func(terms, others *termSet, rowKey []byte, write func(key []byte) error) error {
		const stepsPerEntry = 4
		for _, prefix := range terms.prefixes {
			if isSameKey && others.isPresent[prefix] {
				continue
			}
			w.newEntryKey = append(append(w.newEntryKey[:0], prefix...), rowKey[e.rowKeyOffset:]...)
			if err := cmp.Or(write(w.newEntryKey), w.meter.Step(stepsPerEntry)); err != nil {
				return err
			}
		}
		return nil
	}
	if err := writeMissing(&w.oldTerms, &w.newTerms, oldRowKey, txn.Delete); err != nil {
		return err
	}
	return writeMissing(&w.newTerms, &w.oldTerms, newRowKey, func(key []byte) error { return txn.Create(key, newRowKey) })
}
