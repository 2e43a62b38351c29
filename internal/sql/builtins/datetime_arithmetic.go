package builtins

import (
	"time"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sqlstate"
)

type interval = datetime.Interval

func registerDateTimeArithmetic(r *registry) {
	r.add(
		"now transaction_timestamp() timestamptz stable",
		adaptNullary(func(ctx *Context) (int64, error) { return ctx.TransactionTime, nil }),
	)
	r.add("statement_timestamp() timestamptz stable", adaptNullary(func(ctx *Context) (int64, error) { return ctx.StatementTime, nil }))
	r.add(
		"clock_timestamp() timestamptz volatile",
		adaptNullary((*Context).readClock),
	)
	r.add("timeofday() text volatile", adaptNullary(func(ctx *Context) (datum, error) {
		now, err := ctx.readClock()
		if err != nil {
			return types.Null, err
		}
		return formatMoment(ctx, types.TimestampTZ, types.NewInt(now), "Dy Mon DD HH24:MI:SS.US YYYY TZ")
	}))

	r.addCommutative("date", "int4", "date", adaptFallibleBinary(addDays))
	r.add("-(date, int4) date", adaptFallibleBinary(func(date, days int64) (int64, error) { return addDays(date, -days) }))
	r.add("-(date, date) int4", adaptFallibleBinary(func(a, b int64) (int64, error) {
		if !datetime.IsFiniteDate(a) || !datetime.IsFiniteDate(b) {
			return 0, sqlstate.Errorf(sqlstate.DatetimeFieldOverflow, "cannot subtract infinite dates")
		}
		return a - b, nil
	}))
	r.addCommutative("date", "time", "timestamp", adaptFallibleBinary(func(date, timeOfDay int64) (int64, error) {
		return addToDate(date, interval{Microseconds: timeOfDay})
	}))
	r.addCommutative("date", "timetz", "timestamptz", adaptFallibleBinary(func(date int64, timeTZ datum) (int64, error) {
		timeOfDay, offset := timeTZ.GetTimeTZ()
		return addToDate(date, interval{Microseconds: timeOfDay - int64(offset)*datetime.Second})
	}))
	r.add("-(time, time) interval", adaptPureBinary(func(a, b int64) interval { return interval{Microseconds: a - b} }))
	for _, name := range []string{"timestamp", "timestamptz"} {
		r.add("-("+name+", "+name+") interval", adaptFallibleBinary(datetime.SubtractTimestamps))
		r.add("isfinite("+name+") bool", adaptPureUnary(datetime.IsFinite))
	}
	r.add("isfinite(date) bool", adaptPureUnary(datetime.IsFiniteDate))
	registerIntervalAddition(r)
	registerIntervals(r)
	registerAge(r)
	registerOverlaps(r)
}

// addCommutative registers + with its operands in both orders.
func (r *registry) addCommutative(left, right, result string, implementation Implementation) {
	r.add("+("+left+", "+right+") "+result, implementation)
	r.add("+("+right+", "+left+") "+result, swapArguments(implementation))
}

func registerIntervalAddition(r *registry) {
	for _, operation := range []struct {
		operand, result string
		add             Implementation
	}{
		{"date", "timestamp", adaptFallibleBinary(addToDate)},
		{"timestamp", "timestamp", adaptFallibleBinary(func(timestamp int64, span interval) (int64, error) {
			return datetime.AddInterval(timestamp, span, nil)
		})},
		{"timestamptz", "timestamptz stable", adaptBinary(addInSessionZone)},
		{"time", "time", adaptFallibleBinary(addToTime)},
		{"timetz", "timetz", adaptFallibleBinary(func(timeTZ datum, span interval) (datum, error) {
			timeOfDay, offset := timeTZ.GetTimeTZ()
			timeOfDay, err := addToTime(timeOfDay, span)
			return types.NewTimeTZ(timeOfDay, offset), err
		})},
	} {
		r.addCommutative(operation.operand, "interval", operation.result, operation.add)
		names := "-"
		if operation.operand == "timestamptz" {
			names = "- date_subtract"
		}
		r.add(
			names+"("+operation.operand+", interval) "+operation.result,
			adaptBinary(func(ctx *Context, a datum, span interval) (datum, error) {
				negated, err := span.Negate()
				if err != nil {
					return types.Null, err
				}
				return operation.add.Binary(ctx, a, types.NewInterval(negated))
			}),
		)
	}
	r.add("date_add(timestamptz, interval) timestamptz stable", adaptBinary(addInSessionZone))
	r.add("date_add(timestamptz, interval, text) timestamptz", adaptTernary(addInZone))
	r.add("date_subtract(timestamptz, interval, text) timestamptz",
		adaptTernary(func(ctx *Context, timestamp int64, span interval, zone string) (int64, error) {
			negated, err := span.Negate()
			if err != nil {
				return 0, err
			}
			return addInZone(ctx, timestamp, negated, zone)
		}))
}

func registerIntervals(r *registry) {
	r.add("+(interval, interval) interval", adaptFallibleBinary(interval.Add))
	r.add("-(interval, interval) interval", adaptFallibleBinary(interval.Subtract))
	r.add("-(interval) interval", adaptFallibleUnary(interval.Negate))
	r.add("*(interval, float8) interval", adaptFallibleBinary(interval.Multiply))
	r.add("*(float8, interval) interval", swapArguments(adaptFallibleBinary(interval.Multiply)))
	r.add("/(interval, float8) interval", adaptFallibleBinary(interval.Divide))
	r.add("justify_hours(interval) interval", adaptFallibleUnary(interval.JustifyHours))
	r.add("justify_days(interval) interval", adaptFallibleUnary(interval.JustifyDays))
	r.add("justify_interval(interval) interval", adaptFallibleUnary(interval.Justify))
	r.add("isfinite(interval) bool", adaptPureUnary(interval.IsFinite))
}

func registerAge(r *registry) {
	getMidnight := func(ctx *Context) int64 {
		return datetime.TimestampToDate(ctx.toLocal(ctx.TransactionTime)) * datetime.Day
	}
	r.add("age(timestamp, timestamp) interval", adaptFallibleBinary(datetime.ComputeAge))
	r.add("age(timestamptz, timestamptz) interval stable", adaptBinary(func(ctx *Context, a, b int64) (interval, error) {
		return datetime.ComputeAge(ctx.toLocal(a), ctx.toLocal(b))
	}))
	r.add("age(timestamp) interval stable", adaptUnary(func(ctx *Context, timestamp int64) (interval, error) {
		return datetime.ComputeAge(getMidnight(ctx), timestamp)
	}))
	r.add("age(timestamptz) interval stable", adaptUnary(func(ctx *Context, timestamp int64) (interval, error) {
		return datetime.ComputeAge(getMidnight(ctx), ctx.toLocal(timestamp))
	}))
}

func addDays(date, days int64) (int64, error) {
	switch {
	case !datetime.IsFiniteDate(date):
		return date, nil
	case !datetime.IsDateInRange(date + days):
		return 0, datetime.NewRangeError("date")
	}
	return date + days, nil
}

func addToDate(date int64, span interval) (int64, error) {
	midnight, err := datetime.DateToTimestamp(date)
	if err != nil {
		return 0, err
	}
	return datetime.AddInterval(midnight, span, nil)
}

func addInSessionZone(ctx *Context, timestamp int64, span interval) (int64, error) {
	return datetime.AddInterval(timestamp, span, ctx.Location)
}

func addInZone(_ *Context, timestamp int64, span interval, zone string) (int64, error) {
	location, err := loadZone(zone)
	if err != nil {
		return 0, err
	}
	return datetime.AddInterval(timestamp, span, location)
}

func loadZone(name string) (*time.Location, error) {
	if location := datetime.LoadZoneOrAbbreviation(name); location != nil {
		return location, nil
	}
	return nil, datetime.NewUnknownZoneError(name)
}

func addToTime(timeOfDay int64, span interval) (int64, error) {
	if !span.IsFinite() {
		return 0, sqlstate.Errorf(sqlstate.DatetimeFieldOverflow, "cannot add infinite interval to time")
	}
	_, sum := datetime.Split(timeOfDay + span.Microseconds%datetime.Day)
	return sum, nil
}

// registerOverlaps registers OVERLAPS, in which each period ends with a point in time or with a length.
func registerOverlaps(r *registry) {
	for _, name := range []string{"timestamp", "timestamptz", "time"} {
		for _, ends := range [][2]string{{name, name}, {name, "interval"}, {"interval", name}, {"interval", "interval"}} {
			result := "bool nullable"
			if name == "timestamptz" && ends != [2]string{name, name} {
				result = "bool stable nullable"
			}
			r.addGeneric("overlaps("+name+", "+ends[0]+", "+name+", "+ends[1]+") "+result, specializeOverlaps)
		}
	}
}

func specializeOverlaps(call *Call) Implementation {
	addition, _ := ResolveOperator("+", call.ArgumentTypes[0], types.Interval, nil) // Every period type has it.
	return adaptScalar(func(ctx *Context, args []datum) (result datum, err error) {
		var periods [2][2]datum
		for i := range periods {
			start, end := args[2*i], args[2*i+1]
			if call.ArgumentTypes[2*i+1].Is(types.Interval) && !end.IsNull() {
				if start.IsNull() {
					end = types.Null
				} else if end, err = addition.Binary(ctx, start, end); err != nil {
					return types.Null, err
				}
			}
			if types.Int8.CompareNullable(start, end) > 0 {
				start, end = end, start
			}
			periods[i] = [2]datum{start, end}
		}
		return comparePeriods(periods[0], periods[1]), nil
	})
}

// comparePeriods reports whether two half-open periods overlap. Only an end can be NULL, unless both bounds are.
func comparePeriods(earlier, later [2]datum) datum {
	if earlier[0].GetInt() > later[0].GetInt() {
		earlier, later = later, earlier
	}
	switch {
	case earlier[0].IsNull() || later[0].IsNull() || earlier[1].IsNull():
		return types.Null
	case earlier[0].GetInt() < later[0].GetInt() && later[0].GetInt() < earlier[1].GetInt():
		return types.NewBool(true)
	case later[1].IsNull():
		return types.Null
	}
	return types.NewBool(earlier[0].GetInt() == later[0].GetInt())
}

func (ctx *Context) readClock() (int64, error) {
	now := datetime.FromTime(time.Now())
	if ctx.ChooseTime == nil {
		return now, nil
	}
	return ctx.ChooseTime(now)
}
