package exec

import (
	"cmp"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// windowCall evaluates one window function for the current row of a partition.
type windowCall struct {
	execution *execution
	expr      *plan.Expr
	partition *partition
	frame     frame
	// argsPosition and filterPosition locate the call's inputs in a buffered row. The latter is -1 without FILTER.
	argsPosition, filterPosition int

	// aggregator has accumulated the rows from aggregatedStart to aggregatedEnd, and result is its value.
	aggregator                     builtins.Aggregator
	aggregatedStart, aggregatedEnd int
	result                         types.Datum
	memory                         memoryCharge
	// suffixes[i] has accumulated the i+1 rows before aggregatedStart. Only slideAggregate uses it.
	suffixes []builtins.MergingAggregator
}

// minSlidingRowCount is the size of a frame from which slideAggregate is faster than starting over.
const minSlidingRowCount = 16

func (e *execution) newWindowCall(expr *plan.Expr, rows *partition, addValue func(*plan.Expr) int) *windowCall {
	c := &windowCall{execution: e, expr: expr, partition: rows, frame: e.newFrame(expr.Window, rows, addValue),
		filterPosition: -1, memory: memoryCharge{execution: e}}
	for i, arg := range expr.Args {
		c.argsPosition = addValue(arg) - i
	}
	if expr.Aggregate.Filter != nil {
		c.filterPosition = addValue(expr.Aggregate.Filter)
	}
	e.addCloser(func() {
		c.aggregator, c.suffixes, c.result = nil, nil, types.Null
		c.memory.clear()
	})
	return c
}

func (c *windowCall) getArgs(row int) []types.Datum {
	return c.partition.rows.getRow(row)[c.argsPosition:][:len(c.expr.Args)]
}

func (c *windowCall) evaluate() (types.Datum, error) {
	if c.expr.Call.Function.Kind == builtins.KindAggregate {
		return c.evaluateAggregate()
	}
	p := c.partition
	switch c.expr.Name {
	case "row_number":
		return types.NewInt(int64(p.row + 1)), nil
	case "rank":
		return types.NewInt(int64(p.groupStarts[p.group] + 1)), nil
	case "dense_rank":
		return types.NewInt(int64(p.group + 1)), nil
	case "percent_rank":
		return types.NewFloat(float64(p.groupStarts[p.group]) / float64(max(p.rows.rowCount-1, 1))), nil
	case "cume_dist":
		return types.NewFloat(float64(p.groupStarts[p.group+1]) / float64(p.rows.rowCount)), nil
	case "ntile":
		return c.evaluateTile()
	case "lag":
		return c.getNeighbor(-1), nil
	case "lead":
		return c.getNeighbor(1), nil
	case "first_value":
		return c.getFrameValue(1, 1)
	case "last_value":
		return c.getFrameValue(1, -1)
	}
	number := c.getArgs(p.row)[1]
	if number.IsNull() {
		return types.Null, nil
	}
	if number.GetInt() <= 0 {
		return types.Null, sqlstate.Errorf(sqlstate.InvalidArgumentForNthValueFunction,
			"argument of nth_value must be greater than zero")
	}
	return c.getFrameValue(int(number.GetInt()), 1)
}

func (c *windowCall) evaluateTile() (types.Datum, error) {
	argument := c.getArgs(0)[0]
	if argument.IsNull() {
		return types.Null, nil
	}
	tileCount, row, rowCount := int(argument.GetInt()), c.partition.row, c.partition.rows.rowCount
	if tileCount <= 0 {
		return types.Null, sqlstate.Errorf(sqlstate.InvalidArgumentForNtileFunction, "argument of ntile must be greater than zero")
	}
	// The first largeCount tiles have one more row than the others.
	size, largeCount := rowCount/tileCount, rowCount%tileCount
	if row < largeCount*(size+1) {
		return types.NewInt(int64(row/(size+1) + 1)), nil
	}
	return types.NewInt(int64((row-largeCount)/size + 1)), nil
}

func (c *windowCall) getNeighbor(direction int) types.Datum {
	args, distance := c.getArgs(c.partition.row), 1
	if len(args) > 1 {
		if args[1].IsNull() {
			return types.Null
		}
		distance = int(args[1].GetInt())
	}
	if row := c.partition.row + direction*distance; row >= 0 && row < c.partition.rows.rowCount {
		return c.getArgs(row)[0]
	}
	if len(args) > 2 {
		return args[2]
	}
	return types.Null
}

// getFrameValue returns the argument at the number-th row of the frame, counted in the given direction.
func (c *windowCall) getFrameValue(number, direction int) (types.Datum, error) {
	start, end := c.frame.getExtent()
	row := start
	if direction < 0 {
		row = end - 1
	}
	if c.expr.Window.Exclusion == plan.ExcludeNone {
		row, number = row+direction*(number-1), 1
	}
	for ; row >= start && row < end; row += direction {
		if !c.frame.excludes(row) {
			if number--; number == 0 {
				return c.getArgs(row)[0], nil
			}
		}
		if err := c.execution.meter.Step(3); err != nil {
			return types.Null, err
		}
	}
	return types.Null, nil
}

// evaluateAggregate extends the previous row's aggregate if the frame has only grown. Otherwise it slides or starts over.
func (c *windowCall) evaluateAggregate() (_ types.Datum, err error) {
	start, end := c.frame.getExtent()
	_, canMerge := c.aggregator.(builtins.MergingAggregator)
	switch {
	case c.partition.row == 0 || end < c.aggregatedEnd || c.expr.Window.Exclusion != plan.ExcludeNone:
		c.restartAggregate(start)
	case start == c.aggregatedStart && len(c.suffixes) == 0:
		if end == c.aggregatedEnd {
			return c.result, nil
		}
	case canMerge && end-start >= minSlidingRowCount:
		return c.slideAggregate(start, end)
	default:
		c.restartAggregate(start)
	}
	if err = c.extendAggregate(end); err == nil {
		c.result, err = c.aggregator.GetResult(c.execution.context)
	}
	return c.result, err
}

func (c *windowCall) restartAggregate(start int) {
	c.memory.clear()
	c.aggregator, c.suffixes, c.aggregatedStart, c.aggregatedEnd = c.expr.Call.NewAggregator(), resetSlice(c.suffixes), start, start
}

func (c *windowCall) extendAggregate(end int) (err error) {
	for ; c.aggregatedEnd < end && err == nil; c.aggregatedEnd++ {
		err = c.accumulate(c.aggregator, c.aggregatedEnd)
	}
	return err
}

// slideAggregate merges the suffix that begins at start with c.aggregator. It builds the suffixes again once the frame has left
// them, so each row is accumulated at most twice.
func (c *windowCall) slideAggregate(start, end int) (_ types.Datum, err error) {
	if start >= c.aggregatedStart || start < c.aggregatedStart-len(c.suffixes) {
		c.restartAggregate(end)
		for row := end - 1; row >= start && err == nil; row-- {
			err = c.addSuffix(row)
		}
	} else {
		err = c.extendAggregate(end)
	}
	if err != nil {
		return types.Null, err
	}
	total, memory := c.expr.Call.NewAggregator().(builtins.MergingAggregator), memoryCharge{execution: c.execution}
	defer memory.clear()
	if err := cmp.Or(memory.mergeAggregators(total, c.suffixes[c.aggregatedStart-start-1]), memory.mergeAggregators(total, c.aggregator)); err != nil {
		return types.Null, err
	}
	return total.GetResult(c.execution.context)
}

func (c *windowCall) addSuffix(row int) error {
	suffix := c.expr.Call.NewAggregator().(builtins.MergingAggregator)
	c.suffixes = append(c.suffixes, suffix)
	if err := cmp.Or(c.memory.grow(aggregatorSize), c.accumulate(suffix, row)); err != nil || len(c.suffixes) == 1 {
		return err
	}
	return c.memory.mergeAggregators(suffix, c.suffixes[len(c.suffixes)-2])
}

func (c *windowCall) accumulate(aggregator builtins.Aggregator, row int) error {
	args := c.getArgs(row)
	isSkipped := c.frame.excludes(row) || !c.expr.Call.Function.AcceptsNull && hasNull(args) ||
		c.filterPosition >= 0 && !c.partition.rows.getRow(row)[c.filterPosition].GetBool()
	if err := c.execution.meter.Step(1); isSkipped || err != nil {
		return err
	}
	return c.memory.addToAggregator(aggregator, args)
}
