package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

const (
	// aggregatorSize approximates the memory of an empty builtins.Aggregator.
	aggregatorSize = 64
	// These bound aggregateCall.pending, which is not charged.
	maxPendingValueCount = 64
	maxPendingRowSize    = 256
	bitmapShift          = 6
)

// aggregateCall holds the state of one aggregate function for all groups.
type aggregateCall struct {
	execution   *execution
	expr        *plan.Expr
	filter      evaluator
	args        exprList
	skipsNulls  bool
	registers   []types.Datum         // The argument, if it is one register.
	aggregators []builtins.Aggregator // By group.
	// seen holds the group and the arguments of each row of a DISTINCT aggregate.
	seen *keyTable
	// seenStart is 1 if seen omits the group, because there is only one.
	seenStart int
	// pending batches the rows for seen if there is no sorter, so that their cache misses overlap.
	pending []types.Datum
	// usesBitmaps is set if pending has one integer argument. seen then holds it without its low bitmapShift bits, which
	// select a bit of bitmaps[its number]. Identifiers are dense, so that table stays in the processor's cache.
	usesBitmaps bool
	bitmaps     []uint64
	// sorter defers the rows of an ordered aggregate. Each has the group and the sort keys, and then the
	// group and the arguments.
	sorter   *sorter
	sortKeys []operand
	row      []types.Datum
	memory   memoryCharge
}

func (e *execution) newAggregateCall(expr *plan.Expr, isGrouped bool) *aggregateCall {
	options := expr.Aggregate
	c := &aggregateCall{execution: e, expr: expr, filter: e.compile(options.Filter), args: e.compileList(expr.Args),
		skipsNulls: !expr.Call.Function.AcceptsNull, memory: memoryCharge{execution: e}}
	order := options.OrderBy
	if options.Distinct {
		if !isGrouped {
			c.seenStart = 1
		}
		c.seen = e.newKeyTable(append([]*types.Type{types.Int8}, plan.ListTypes(expr.Args)...)[c.seenStart:])
		// PostgreSQL removes duplicates by sorting, and applications rely on the order of array_agg(DISTINCT x).
		for _, arg := range expr.Args {
			if expr.Name != "count" {
				order = append(slices.Clip(order), plan.SortKey{Expr: arg})
			}
		}
	}
	if len(order) > 0 {
		order, c.sortKeys = slices.Clone(order), make([]operand, len(order))
		for i, key := range order {
			if index := findVolatileArgument(expr, key.Expr); index >= 0 {
				order[i].Expr, c.sortKeys[i] = expr.Args[index], operand{value: &c.args.values[index]}
			} else {
				c.sortKeys[i] = e.compileOperand(key.Expr)
			}
		}
		c.sorter = e.newSorter(append([]plan.SortKey{{Expr: plan.NewConstant(types.Null, types.Int8)}}, order...),
			append([]*types.Type{types.Int8}, plan.ListTypes(expr.Args)...))
	}
	c.usesBitmaps = c.seen != nil && c.sorter == nil && c.skipsNulls && len(expr.Args) == 1 && expr.Args[0].Type.Family == types.FamilyInt
	if c.seen != nil || c.sorter != nil {
		c.row = e.newScratch(2 + len(order) + len(expr.Args))
	}
	e.addCloser(c.reset)
	return c
}

// findVolatileArgument returns the index of the argument of call that a volatile sort key repeats, apart from an
// implicit cast, or -1.
func findVolatileArgument(call, key *plan.Expr) int {
	if !key.IsVolatile() {
		return -1
	} else if index := slices.Index(call.Args, key); index >= 0 {
		return index
	}
	return slices.IndexFunc(call.Args, func(arg *plan.Expr) bool {
		return arg.Equal(key) || arg.Kind == plan.ExprCast && !arg.Explicit && arg.Args[0].Equal(key)
	})
}

func (c *aggregateCall) reset() {
	c.aggregators, c.pending, c.bitmaps = resetSlice(c.aggregators), resetSlice(c.pending), resetSlice(c.bitmaps)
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
	if c.sorter == nil {
		if c.pending = append(append(c.pending, c.row[0]), args...); len(c.pending) < maxPendingValueCount && types.GetRowMemorySize(args) < maxPendingRowSize {
			return nil
		}
		return c.addPending()
	}
	if c.seen != nil {
		copy(c.row[1:], args)
		if _, isNew, err := c.seen.insert(c.row[c.seenStart : 1+len(args)]); !isNew || err != nil {
			return err
		}
	}
	if err := evaluateInto(c.row[1:], c.sortKeys); err != nil {
		return err
	}
	c.row[1+len(c.sortKeys)] = c.row[0]
	copy(c.row[2+len(c.sortKeys):], args)
	return c.sorter.add(c.row)
}

// addPending adds the distinct rows of pending to their aggregators.
func (c *aggregateCall) addPending() (err error) {
	width := 1 + len(c.args.values)
	for start := 0; start < len(c.pending); start += width {
		c.seen.prefetchSlot(c.makeSeenKey(c.pending[start : start+width]))
	}
	for start := 0; start < len(c.pending) && err == nil; start += width {
		row := c.pending[start : start+width]
		var isNew bool
		if isNew, err = c.markSeen(row); isNew && err == nil {
			err = c.memory.addToAggregator(c.aggregators[row[0].GetInt()], row[1:])
		}
	}
	c.pending = resetSlice(c.pending)
	return err
}

// makeSeenKey returns the key in seen of a row of pending. It is valid until the next call.
func (c *aggregateCall) makeSeenKey(row []types.Datum) []types.Datum {
	if c.usesBitmaps {
		row = append(c.row[:0], row[0], types.NewInt(row[1].GetInt()>>bitmapShift))
	}
	return row[c.seenStart:]
}

func (c *aggregateCall) markSeen(row []types.Datum) (isNew bool, _ error) {
	number, isNew, err := c.seen.insert(c.makeSeenKey(row))
	if !c.usesBitmaps || err != nil {
		return isNew, err
	}
	if isNew {
		c.bitmaps, err = append(c.bitmaps, 0), c.memory.grow(16)
	}
	previous := c.bitmaps[number]
	c.bitmaps[number] |= 1 << (row[1].GetInt() & (1<<bitmapShift - 1))
	return c.bitmaps[number] != previous, err
}

// addToAggregator adds a row to aggregator, and takes over the memory that the aggregator charges for it.
func (c *memoryCharge) addToAggregator(aggregator builtins.Aggregator, args []types.Datum) error {
	e := c.execution
	usedSize := e.meter.GetUsedSize()
	err := aggregator.Add(e.context, args)
	c.adopt(e.meter.GetUsedSize() - usedSize)
	return err
}

// mergeAggregators is addToAggregator for the rows of part.
func (c *memoryCharge) mergeAggregators(aggregator builtins.MergingAggregator, part builtins.Aggregator) error {
	e := c.execution
	usedSize := e.meter.GetUsedSize()
	err := aggregator.Merge(e.context, part)
	c.adopt(e.meter.GetUsedSize() - usedSize)
	return err
}

// flush feeds the deferred rows to their aggregators, in order.
func (c *aggregateCall) flush() error {
	if c.sorter == nil {
		return c.addPending()
	}
	err := c.sorter.sort()
	for err == nil {
		row, hasRow, readError := c.sorter.next()
		err = readError
		if !hasRow {
			break
		}
		if err = c.memory.addToAggregator(c.aggregators[row[0].GetInt()], row[1:]); err == nil {
			err = c.execution.meter.Step(1)
		}
	}
	c.sorter.reset(0)
	return err
}

func (c *aggregateCall) getResult(group int) (types.Datum, error) {
	return c.aggregators[group].GetResult(c.execution.context)
}
