package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// aggregate is a hash aggregation. It yields the groups in the order of their first rows.
type aggregate struct {
	execution  *execution
	node       *plan.Aggregate
	input      operator
	keys       exprList
	keyColumns []plan.ColumnID
	// groups numbers the groups. With grouping sets, a group's key has NULL for each column outside its set, and ends
	// with the index of the set.
	groups  *keyTable
	setKey  []types.Datum
	carried *rowBuffer // By group.
	calls   []*aggregateCall
	// directCalls are the calls that only read a register, and indirectCalls the others.
	directCalls, indirectCalls []*aggregateCall
	memory                     memoryCharge // Of the aggregators of directCalls.
	argumentStepCount          int
	groupings                  []groupingCall
	position                   int
	parallel                   *parallelAggregation // May be nil.
}

// groupingCall has the value of one GROUPING expression for each grouping set.
type groupingCall struct {
	column plan.ColumnID
	values []types.Datum
}

func (e *execution) buildAggregate(node *plan.Aggregate) operator {
	o := e.newAggregate(node, e.build(node.Input))
	if node.RunKey != nil {
		return e.newRunAggregate(o)
	}
	o.parallel = newParallelAggregation(o)
	return o
}

func (e *execution) newAggregate(node *plan.Aggregate, input operator) *aggregate {
	o := &aggregate{execution: e, node: node, input: input, carried: e.newRowBuffer(len(node.Carried))}
	var keys []*plan.Expr
	for _, key := range node.Keys {
		keys, o.keyColumns = append(keys, key.Expr), append(o.keyColumns, key.Column)
	}
	keyTypes := plan.ListTypes(keys)
	if node.Sets != nil {
		keyTypes = append(keyTypes, types.Int4)
		o.setKey = e.newScratch(len(keyTypes))
	}
	o.keys, o.groups = e.compileList(keys), e.newKeyTable(keyTypes)
	for _, call := range node.Calls {
		if call.Kind == plan.ExprGrouping {
			o.groupings = append(o.groupings, newGroupingCall(call, keys, node.Sets))
		} else {
			o.addCall(e.newAggregateCall(call, len(keyTypes) > 0))
		}
	}
	o.memory.execution = e
	e.addCloser(o.memory.clear)
	return o
}

func (o *aggregate) addCall(call *aggregateCall) {
	o.calls = append(o.calls, call)
	args := call.expr.Args
	o.argumentStepCount += getRowStepCount(plan.ListTypes(args))
	if len(args) == 1 && args[0].StripRelabeling().IsRegister() {
		call.registers = o.execution.registers[args[0].StripRelabeling().Column:][:1:1]
	}
	if len(call.registers) == len(args) && call.skipsNulls && call.filter == nil && call.row == nil {
		o.directCalls = append(o.directCalls, call)
	} else {
		o.indirectCalls = append(o.indirectCalls, call)
	}
}

func newGroupingCall(call *plan.Expr, keys []*plan.Expr, sets [][]int) groupingCall {
	result := groupingCall{column: call.Column}
	for _, set := range sets {
		var bits int64
		for _, arg := range call.Args {
			bits <<= 1
			if !slices.Contains(set, slices.IndexFunc(keys, arg.Equal)) {
				bits |= 1
			}
		}
		result.values = append(result.values, types.NewInt(bits))
	}
	if sets == nil {
		result.values = []types.Datum{types.NewInt(0)}
	}
	return result
}

func (o *aggregate) reset() {
	o.position = 0
	o.groups.reset()
	o.carried.reset()
	o.memory.clear()
	for _, call := range o.calls {
		call.reset()
	}
}

func (o *aggregate) open(int) (err error) {
	load := func() error {
		o.reset()
		return o.consumeInput()
	}
	if o.parallel != nil {
		err = o.parallel.run(load)
	} else {
		err = load()
	}
	if err != nil {
		return err
	}
	return o.finishGroups()
}

// consumeInput opens the input, and adds its rows to the groups.
func (o *aggregate) consumeInput() error {
	switch {
	case o.node.Sets != nil:
		return drain(o.input, o.consumeSets)
	case len(o.node.Keys) > 0:
		return drain(o.input, o.consumeGrouped)
	case o.carried.rowCount == 0:
		if err := o.addGroup(); err != nil {
			return err
		}
	}
	return drain(o.input, func() error { return o.accumulate(0) })
}

func (o *aggregate) finishGroups() error {
	// An empty grouping set has a group even if there are no rows.
	for index, set := range o.node.Sets {
		if len(set) == 0 {
			if _, err := o.findSetGroup(index, nil); err != nil {
				return err
			}
		}
	}
	for _, call := range o.calls {
		if err := call.flush(); err != nil {
			return err
		}
	}
	return nil
}

func (o *aggregate) addGroup() error {
	for _, call := range o.calls {
		if err := call.addGroup(); err != nil {
			return err
		}
	}
	return o.carried.appendRegisters(o.node.Carried)
}

func (o *aggregate) findGroup(key []types.Datum) (int, error) {
	group, isNew, err := o.groups.insert(key)
	if isNew && err == nil {
		err = o.addGroup()
	}
	return group, err
}

func (o *aggregate) findSetGroup(setIndex int, key []types.Datum) (int, error) {
	clear(o.setKey)
	for _, position := range o.node.Sets[setIndex] {
		o.setKey[position] = key[position]
	}
	o.setKey[len(o.node.Keys)] = types.NewInt(int64(setIndex))
	return o.findGroup(o.setKey)
}

func (o *aggregate) consumeGrouped() error {
	key, err := o.keys.evaluate()
	if err != nil {
		return err
	}
	group, err := o.findGroup(key)
	if err != nil {
		return err
	}
	return o.accumulate(group)
}

func (o *aggregate) consumeSets() error {
	key, err := o.keys.evaluate()
	for index := 0; index < len(o.node.Sets) && err == nil; index++ {
		var group int
		if group, err = o.findSetGroup(index, key); err == nil {
			err = o.accumulate(group)
		}
		if err == nil {
			// Each set hashes and stores a value for every key of any set.
			err = o.execution.meter.Step(max(1, len(key)))
		}
	}
	return err
}

func (o *aggregate) accumulate(group int) (err error) {
	o.execution.meter.CountSteps(len(o.indirectCalls) + o.argumentStepCount)
	for _, call := range o.indirectCalls {
		if err := call.accumulate(group); err != nil {
			return err
		}
	}
	// Only aggregators run here, so all memory that is charged meanwhile is theirs.
	ctx, usedSize := o.execution.context, o.execution.meter.GetUsedSize()
	for _, call := range o.directCalls {
		if len(call.registers) == 0 || !call.registers[0].IsNull() {
			if err = call.aggregators[group].Add(ctx, call.registers); err != nil {
				break
			}
		}
	}
	if growth := o.execution.meter.GetUsedSize() - usedSize; growth != 0 {
		o.memory.adopt(growth)
	}
	return err
}

func (o *aggregate) next() (_ bool, err error) {
	if o.position == o.carried.rowCount {
		return false, nil
	}
	e, group := o.execution, o.position
	o.position++
	o.carried.restore(group, o.node.Carried)
	setIndex := 0
	if o.groups.keys.rowCount > 0 {
		key := o.groups.keys.getRow(group)
		e.storeRegisters(o.keyColumns, key)
		if o.node.Sets != nil {
			setIndex = int(key[len(key)-1].GetInt())
		}
	}
	for _, grouping := range o.groupings {
		e.registers[grouping.column] = grouping.values[setIndex]
	}
	for _, call := range o.calls {
		if e.registers[call.expr.Column], err = call.getResult(group); err != nil {
			return false, err
		}
	}
	return e.step()
}
