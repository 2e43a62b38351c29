package builtins

import (
	"fmt"
	"time"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func registerSeries(r *registry) {
	for _, name := range []string{"int4", "int8"} {
		r.add(fmt.Sprintf("generate_series(%[1]s, %[1]s, %[1]s = 1) setof %[1]s", name), adaptRows(generateIntegers))
	}
	r.add("generate_series(numeric, numeric, numeric = 1) setof numeric", adaptRows(generateNumerics))
	r.add(
		"generate_series(timestamp, timestamp, interval) setof timestamp",
		adaptRows(func(ctx *Context, args []datum) (RowIterator, error) {
			return generateTimestamps(ctx, args, nil)
		}),
	)
	r.add("generate_series(timestamptz, timestamptz, interval) setof timestamptz stable",
		adaptRows(func(ctx *Context, args []datum) (RowIterator, error) {
			return generateTimestamps(ctx, args, ctx.Location)
		}))
	r.add("generate_series(timestamptz, timestamptz, interval, text) setof timestamptz",
		adaptRows(func(ctx *Context, args []datum) (RowIterator, error) {
			location, err := loadZone(args[3].GetText())
			if err != nil {
				return nil, err
			}
			return generateTimestamps(ctx, args, location)
		}))
}

// generateSeries iterates from start to stop in a direction of -1 or 1. advance returns NULL to end the series.
func generateSeries(
	ctx *Context,
	t *sqlType,
	start, stop datum,
	direction int,
	advance func(datum) (datum, error),
) (RowIterator, error) {
	if direction == 0 {
		return nil, sqlstate.Errorf(sqlstate.InvalidParameterValue, "step size cannot equal zero")
	}
	next, compare, stepsPerRow := start, t.GetComparator(), (start.GetShallowSize()+stop.GetShallowSize())/bytesPerStep
	return func(row []datum) (_ bool, err error) {
		if next.IsNull() || compare(next, stop) == direction {
			return false, nil
		}
		row[0] = next
		if stepsPerRow > 0 {
			ctx.Meter.CountSteps(stepsPerRow)
		}
		if next, err = advance(next); err != nil {
			return false, err
		}
		return true, nil
	}, nil
}

func generateIntegers(ctx *Context, args []datum) (RowIterator, error) {
	step := args[2].GetInt()
	return generateSeries(ctx, types.Int8, args[0], args[1], int(max(-1, min(step, 1))), func(value datum) (datum, error) {
		if next := value.GetInt() + step; (next > value.GetInt()) == (step > 0) {
			return types.NewInt(next), nil
		}
		return types.Null, nil
	})
}

func generateNumerics(ctx *Context, args []datum) (RowIterator, error) {
	for i, subject := range []string{"start value", "stop value", "step size"} {
		if value := args[i].GetNumeric(); value.Form == decimal.NaN {
			return nil, sqlstate.Errorf(sqlstate.InvalidParameterValue, "%s cannot be NaN", subject)
		} else if !value.IsFinite() {
			return nil, sqlstate.Errorf(sqlstate.InvalidParameterValue, "%s cannot be infinity", subject)
		}
	}
	step := args[2].GetNumeric()
	return generateSeries(ctx, types.Numeric, args[0], args[1], step.Sign(), func(value datum) (datum, error) {
		next, err := decimal.Add(value.GetNumeric(), step)
		return types.NewNumeric(next), err
	})
}

func generateTimestamps(ctx *Context, args []datum, location *time.Location) (RowIterator, error) {
	step := args[2].GetInterval()
	if !step.IsFinite() {
		return nil, sqlstate.Errorf(sqlstate.InvalidParameterValue, "step size cannot be infinite")
	}
	return generateSeries(ctx, types.Timestamp, args[0], args[1], step.Compare(interval{}), func(value datum) (datum, error) {
		next, err := datetime.AddInterval(value.GetInt(), step, location)
		return types.NewInt(next), err
	})
}
