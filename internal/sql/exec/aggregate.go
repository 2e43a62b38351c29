package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// aggregatorSize approximates the memory of an empty builtins.Aggregator.
const aggregatorSize = 64

// aggregate is a hash aggregation. It yields the groups in the order of their first rows.
type aggregate struct {
	execution  *execution
	node       *plan.Aggregate
	input      operator
	keys       exprList
	keyColumns []plan.ColumnID
	// groups numbers the groups. With grouping sets, a group's key has NULL for each column outside its set, and ends
	// with the index of the set.
	groups    *keyTable
	setKey    []types.Datum
	carried   *rowBuffer // By group.
	calls     []*aggregateCall
	groupings []groupingCall
	position  int
}

// groupingCall has the value of one GROUPING expression for each grouping set.
type groupingCall struct {
	column plan.ColumnID
	values []types.Datum
}

func (e *execution) buildAggregate(node *plan.Aggregate) operator {
	o := &aggregate{execution: e, node: node, input: e.build(node.Input), carried: e.newRowBuffer(len(node.Carried))}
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
			o.calls = append(o.calls, e.newAggregateCall(call))
		}
	}
	return o
}

func newGroupingCall(call *plan.Expr, keys []*plan.Expr, sets [][]int) groupingCall {
	result := groupingCall{column: call.Column}
	for _, set := range sets {
		var bits int64
		for _, arg := range call.Args {
			if bits <<= 1; !slices.Contains(set, slices.IndexFunc(keys, arg.Equal)) {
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

func (o *aggregate) open(int) error {
	o.position = 0
	o.groups.reset()
	o.carried.reset()
	for _, call := range o.calls {
		call.reset()
	}
	consume := o.consumeGrouped
	switch {
	case o.node.Sets != nil:
		consume = o.consumeSets
	case len(o.node.Keys) == 0:
		if err := o.addGroup(); err != nil {
			return err
		}
		consume = func() error { return o.accumulate(0) }
	}
	if err := drain(o.input, consume); err != nil {
		return err
	}
	return o.finishGroups()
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
	}
	if err != nil {
		return err
	}
	return o.execution.meter.Step(len(o.node.Sets))
}

func (o *aggregate) accumulate(group int) error {
	for _, call := range o.calls {
		if err := call.accumulate(group); err != nil {
			return err
		}
	}
	return nil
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
		if e.storeRegisters(o.keyColumns, key); o.node.Sets != nil {
			setIndex = int(key[len(key)-1].Int())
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

// aggregateCall holds the state of one aggregate function for all groups.
type aggregateCall struct {
	execution   *execution
	expr        *plan.Expr
	filter      evaluator
	args        exprList
	skipsNulls  bool
	aggregators []builtins.Aggregator // By group.
	// seen holds the group and the arguments of each row of a DISTINCT aggregate.
	seen *keyTable
	// sorter defers the rows of an ordered aggregate. Each has the group, the sort keys and then the arguments.
	sorter   *sorter
	sortKeys []operand
	row      []types.Datum
	memory   memoryCharge
}

func (e *execution) newAggregateCall(expr *plan.Expr) *aggregateCall {
	options := expr.Aggregate
	c := &aggregateCall{execution: e, expr: expr, filter: e.compile(options.Filter), args: e.compileList(expr.Args),
		skipsNulls: !expr.Call.Function.AcceptsNull, memory: memoryCharge{execution: e}}
	order := options.OrderBy
	if options.Distinct {
		c.seen = e.newKeyTable(append([]*types.Type{types.Int8}, plan.ListTypes(expr.Args)...))
		// PostgreSQL removes duplicates by sorting, and applications rely on the order of array_agg(DISTINCT x).
		for _, arg := range expr.Args {
			if expr.Name != "count" {
				order = append(slices.Clip(order), plan.SortKey{Expr: arg})
			}
		}
	}
	if len(order) > 0 {
		c.sortKeys = e.compileOperands(plan.ListSortExprs(order))
		c.sorter = e.newSorter(append([]plan.SortKey{{Expr: plan.NewConstant(types.Null, types.Int8)}}, order...), len(expr.Args))
	}
	if c.seen != nil || c.sorter != nil {
		c.row = e.newScratch(1 + len(order) + len(expr.Args))
	}
	e.onClose(c.reset)
	return c
}

func (c *aggregateCall) reset() {
	c.aggregators = resetSlice(c.aggregators)
	c.memory.clear()
	if c.seen != nil {
		c.seen.reset()
	}
	if c.sorter != nil {
		c.sorter.reset(0)
	}
}

func (c *aggregateCall) addGroup() error {
	c.aggregators = append(c.aggregators, c.expr.Call.NewAggregator())
	return c.memory.grow(aggregatorSize)
}

func (c *aggregateCall) accumulate(group int) error {
	if c.filter != nil {
		if passes, err := testCondition(c.filter); !passes {
			return err
		}
	}
	args, err := c.args.evaluate()
	if err != nil || c.skipsNulls && hasNull(args) {
		return err
	}
	if c.row == nil {
		return c.memory.addToAggregator(c.aggregators[group], args)
	}
	c.row[0] = types.NewInt(int64(group))
	if c.seen != nil {
		copy(c.row[1:], args)
		if _, isNew, err := c.seen.insert(c.row[:1+len(args)]); !isNew || err != nil {
			return err
		}
	}
	if c.sorter == nil {
		return c.memory.addToAggregator(c.aggregators[group], args)
	}
	if err := evaluateInto(c.row[1:], c.sortKeys); err != nil {
		return err
	}
	copy(c.row[1+len(c.sortKeys):], args)
	return c.sorter.add(c.row)
}

// addToAggregator adds a row to aggregator, and takes over the memory that the aggregator charges for it.
func (c *memoryCharge) addToAggregator(aggregator builtins.Aggregator, args []types.Datum) error {
	e := c.execution
	usedSize := e.meter.GetUsedSize()
	err := aggregator.Add(e.context, args)
	c.adopt(e.meter.GetUsedSize() - usedSize)
	return err
}

// flush feeds the deferred rows to their aggregators, in order.
func (c *aggregateCall) flush() error {
	if c.sorter == nil {
		return nil
	}
	err := c.sorter.sort()
	for position := 0; position < len(c.sorter.entries) && err == nil; position++ {
		row := c.sorter.getRow(position)
		if err = c.memory.addToAggregator(c.aggregators[row[0].Int()], row[1+len(c.sortKeys):]); err == nil {
			err = c.execution.meter.Step(1)
		}
	}
	c.sorter.reset(0)
	return err
}

func (c *aggregateCall) getResult(group int) (types.Datum, error) {
	return c.aggregators[group].Result(c.execution.context)
}
