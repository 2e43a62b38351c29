package exec

import (
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

const (
	// maxMemoSize is the memory at which a matchMemo starts over.
	maxMemoSize = 1 << 20
	// maxMemoValueSize bounds the outer values that are remembered.
	maxMemoValueSize = 256
	memoEntrySize    = 48
)

// matchMemo remembers whether the lookups of EXISTS, or of a semi or anti join, had a match. A filtered lookup can read every entry of its
// key, so a key that is frequent on both sides would take quadratic time.
type matchMemo struct {
	// columns are the registers that a lookup depends on.
	columns []plan.ColumnID
	// numbers maps their encoded values to an index into hasMatch.
	numbers  map[string]int
	hasMatch []bool
	// batchNumbers has that index for each outer row of the batch.
	batchNumbers []int
	key          []byte
	memory       memoryCharge
}

// newMatchMemo returns nil if the lookups of node need no memo, or are not repeatable.
func (e *execution) newMatchMemo(node plan.Node) *matchMemo {
	if project, isProject := node.(*plan.Project); isProject && len(project.Projections) == 0 {
		node = project.Input
	}
	if limit, isLimit := node.(*plan.Limit); isLimit && limit.Offset == nil && isInvariant(limit.Count) {
		node = limit.Input
	}
	inner, isScan := node.(*plan.Scan)
	if !isScan || !inner.IsCorrelated || inner.IsPointLookup() || inner.Filter == nil || inner.Filter.IsVolatile() ||
		e.binding.DependsOnCallOrder(inner) || e.binding.CanChangeSettings && inner.Filter.GetVolatility() != builtins.Immutable {
		return nil
	}
	structure := inner.GetStructure()
	columns := plan.CollectAllColumns(structure.Expressions).Subtract(plan.NewColumnSet(structure.Writes...))
	m := &matchMemo{columns: columns.ToSlice(), memory: memoryCharge{execution: e}}
	e.addCloser(m.reset)
	return m
}

func (m *matchMemo) reset() {
	m.numbers, m.hasMatch = nil, resetSlice(m.hasMatch)
	m.memory.clear()
}

func (m *matchMemo) startBatch() {
	if m.numbers == nil || m.memory.size > maxMemoSize || m.memory.execution.missesCallerWrites() {
		m.reset()
		m.numbers = map[string]int{}
	}
	m.batchNumbers = m.batchNumbers[:0]
}

func isMemoizable(value types.Datum) bool {
	return value.GetShallowSize() <= maxMemoValueSize && value.GetMemorySize() <= maxMemoValueSize
}

// addRow adds the current outer row to the batch, and reports whether it needs a lookup.
func (m *matchMemo) addRow() (isNew bool, _ error) {
	isSmall := true
	m.key = m.key[:0]
	for index := 0; index < len(m.columns) && isSmall; index++ {
		value := m.memory.execution.registers[m.columns[index]]
		if isSmall = isMemoizable(value); isSmall {
			m.key = types.AppendValue(m.key, value)
		}
	}
	if number, isKnown := m.numbers[string(m.key)]; isSmall && isKnown {
		m.batchNumbers = append(m.batchNumbers, number)
		return false, nil
	} else if isSmall {
		m.numbers[string(m.key)] = len(m.hasMatch)
	}
	m.batchNumbers, m.hasMatch = append(m.batchNumbers, len(m.hasMatch)), append(m.hasMatch, false)
	return true, m.memory.grow(memoEntrySize + len(m.key))
}

// recordMatch takes the outcome of the lookup of the batch's row at index, which is false without one, and returns that
// of the first row with the same values.
func (m *matchMemo) recordMatch(index int, hasMatch bool) bool {
	known := &m.hasMatch[m.batchNumbers[index]]
	*known = *known || hasMatch
	return *known
}

// memoizeExists returns exists for the outer values that m, which may be nil, does not know yet.
func (m *matchMemo) memoizeExists(exists evaluator) evaluator {
	if m == nil {
		return exists
	}
	return func() (result types.Datum, _ error) {
		m.startBatch()
		isNew, err := m.addRow()
		if isNew && err == nil {
			result, err = exists()
		}
		return types.NewBool(m.recordMatch(0, result.GetBool())), err
	}
}
