package plan

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
)

// ColumnID identifies a column within one statement. It is also the index of the register that holds the
// column's current value during execution. Zero means no column.
type ColumnID int

// Column describes one register of a statement.
type Column struct {
	Name     string
	Relation string // Alias of the FROM item that produces the column; empty for a computed column.
	Type     *types.Type
	// TableOID and Number identify the table column that the value originates from; they are 0 otherwise.
	TableOID types.OID
	Number   int16
	// ContainsRowAddress is set for a result of a query that contains a ctid, or is computed from one.
	ContainsRowAddress bool
}

// ColumnSet is a bit set of column IDs. The zero value is empty.
type ColumnSet []uint64

func NewColumnSet(ids ...ColumnID) ColumnSet {
	var set ColumnSet
	set.Add(ids...)
	return set
}

func (s *ColumnSet) Add(ids ...ColumnID) {
	for _, id := range ids {
		s.grow(int(id)/64 + 1)
		(*s)[id/64] |= 1 << (id % 64)
	}
}

func (s *ColumnSet) grow(wordCount int) {
	if len(*s) < wordCount {
		*s = append(*s, make([]uint64, wordCount-len(*s))...)
	}
}

func (s *ColumnSet) AddSet(other ColumnSet) {
	s.grow(len(other))
	for i, word := range other {
		(*s)[i] |= word
	}
}

func (s ColumnSet) getWord(i int) uint64 {
	if i < len(s) {
		return s[i]
	}
	return 0
}

func (s ColumnSet) Contains(id ColumnID) bool { return s.getWord(int(id)/64)&(1<<(id%64)) != 0 }

func (s ColumnSet) IsEmpty() bool { return s.IsSubsetOf(nil) }

func (s ColumnSet) IsSubsetOf(other ColumnSet) bool {
	for i, word := range s {
		if word&^other.getWord(i) != 0 {
			return false
		}
	}
	return true
}

func (s ColumnSet) Intersects(other ColumnSet) bool {
	for i, word := range s {
		if word&other.getWord(i) != 0 {
			return true
		}
	}
	return false
}

func (s ColumnSet) Union(other ColumnSet) ColumnSet {
	result := slices.Clone(s)
	result.AddSet(other)
	return result
}

func (s ColumnSet) Intersect(other ColumnSet) ColumnSet {
	result := slices.Clone(s)
	for i := range result {
		result[i] &= other.getWord(i)
	}
	return result
}

func (s ColumnSet) Subtract(other ColumnSet) ColumnSet {
	result := slices.Clone(s)
	for i := range result {
		result[i] &^= other.getWord(i)
	}
	return result
}

func (s ColumnSet) IterateIDs() iter.Seq[ColumnID] {
	return func(yield func(ColumnID) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(ColumnID(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

func (s ColumnSet) ToSlice() []ColumnID { return slices.Collect(s.IterateIDs()) }

func CollectAllColumns(exprs []*Expr) ColumnSet {
	var columns ColumnSet
	for _, expr := range exprs {
		columns.AddSet(expr.CollectColumns())
	}
	return columns
}

// MaskColumns returns a copy of columns with 0 for each register that is not needed.
func MaskColumns(columns []ColumnID, needed ColumnSet) []ColumnID {
	masked := make([]ColumnID, len(columns))
	for i, id := range columns {
		if needed.Contains(id) {
			masked[i] = id
		}
	}
	return masked
}
