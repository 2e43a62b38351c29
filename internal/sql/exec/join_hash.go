package exec

import "github.com/baltra/baltradb/internal/sql/plan"

// hashedInput buffers the rows of an operator by key.
type hashedInput struct {
	input           operator
	columns         []plan.ColumnID
	keys, probes    exprList
	index           *rowIndex
	skipsDuplicates bool
	row             int32 // The next row with the probed key.
}

func (e *execution) newHashedInput(input plan.Node, columns []plan.ColumnID, keys, probes []*plan.Expr) hashedInput {
	return hashedInput{input: e.build(input), columns: columns, keys: e.compileList(keys), probes: e.compileList(probes),
		index: e.newRowIndex(plan.ListTypes(keys), len(columns))}
}

func (h *hashedInput) load() error {
	h.index.reset()
	return drain(h.input, func() error {
		key, err := h.keys.evaluate()
		if err != nil || h.skipsDuplicates && (hasNull(key) || h.index.findFirst(key) != noRow) {
			return err
		}
		if err := h.index.rows.appendRegisters(h.columns); err != nil {
			return err
		}
		return h.index.linkLastRow(key)
	})
}

// probe positions h at the rows that match the current registers.
func (h *hashedInput) probe() error {
	h.row = noRow
	if h.index.rows.rowCount == 0 {
		return nil
	}
	key, err := h.probes.evaluate()
	if err == nil {
		h.row = h.index.findFirst(key)
	}
	return err
}

func (h *hashedInput) next() (bool, error) {
	if h.row == noRow {
		return false, nil
	}
	h.index.rows.restore(int(h.row), h.columns)
	h.row = h.index.links[h.row]
	return h.index.rows.memory.execution.step()
}

type hashLookup struct {
	hashedInput
	dependencies *dependencyTracker
	// rescanned is the input if PostgreSQL reads it again at each start, and otherwise nil.
	rescanned plan.Node
}

func (e *execution) buildHashLookup(node *plan.HashLookup) operator {
	input := e.newHashedInput(node.Input, node.Columns, node.Keys, node.Probes)
	input.skipsDuplicates = node.SkipsDuplicates
	o := &hashLookup{hashedInput: input, dependencies: e.newDependencyTracker(node.Dependencies)}
	o.dependencies.settings = e.newSettingsTracker(&plan.HashLookup{Input: node.Input, Keys: node.Keys})
	if node.IsFirstItem {
		o.rescanned = node.Input
	}
	return o
}

func (o *hashLookup) open(int) error {
	if err := o.dependencies.execution.checkCallerWrites(o.rescanned); err != nil {
		return err
	}
	if o.dependencies.refresh() {
		if err := o.dependencies.settings.recordReads(o.load); err != nil {
			return err
		}
	}
	return o.probe()
}

type hashRightJoin struct {
	execution *execution
	node      *plan.HashRightJoin
	build     hashedInput
	probe     operator
	condition evaluator
	isMatched []bool // By buffered row.
	// unmatchedPosition is the next buffered row to check once the probe side is exhausted, and -1 before that.
	unmatchedPosition int
	matchState
}

func (e *execution) buildHashRightJoin(node *plan.HashRightJoin) operator {
	o := &hashRightJoin{execution: e, node: node, probe: e.build(node.Probe), condition: e.compile(node.Condition),
		build: e.newHashedInput(node.Build, node.BuildColumns, node.Keys, node.Probes)}
	o.probe = e.prefetchProbes(o.probe, node.ProbeColumns, node.Probes, o.build.index)
	e.addCloser(func() { o.isMatched = nil })
	return o
}

func (o *hashRightJoin) open(int) error {
	if err := o.build.load(); err != nil {
		return err
	}
	rowCount := o.build.index.rows.rowCount
	o.isMatched, o.unmatchedPosition, o.matchState = make([]bool, rowCount), -1, matchState{}
	if rowCount == 0 && o.node.Kind != plan.JoinFull {
		o.unmatchedPosition = 0
		return nil
	}
	return o.probe.open(0)
}

func (o *hashRightJoin) next() (bool, error) {
	for o.unmatchedPosition < 0 {
		if !o.isActive {
			if err := o.advanceProbe(); err != nil {
				return false, err
			}
			continue
		}
		hasMatch, err := o.findMatch()
		if err != nil {
			return false, err
		}
		if _, isPadded := o.advance(plan.JoinLeft, hasMatch); hasMatch || isPadded && o.node.Kind == plan.JoinFull {
			if isPadded {
				o.execution.clearRegisters(o.node.BuildColumns)
			}
			return true, nil
		}
	}
	for o.node.Kind != plan.JoinInner && o.unmatchedPosition < len(o.isMatched) {
		row := o.unmatchedPosition
		o.unmatchedPosition++
		if !o.isMatched[row] {
			o.build.index.rows.restore(row, o.node.BuildColumns)
			o.execution.clearRegisters(o.node.ProbeColumns)
			return o.execution.step()
		}
	}
	return false, nil
}

func (o *hashRightJoin) advanceProbe() error {
	if hasRow, err := o.probe.next(); !hasRow {
		o.unmatchedPosition = 0
		return err
	}
	o.matchState = matchState{isActive: true}
	return o.build.probe()
}

func (o *hashRightJoin) findMatch() (bool, error) {
	for {
		row := o.build.row
		if hasRow, err := o.build.next(); !hasRow {
			return false, err
		}
		if isMatch, err := testCondition(o.condition); isMatch || err != nil {
			o.isMatched[row] = true
			return isMatch, err
		}
	}
}
