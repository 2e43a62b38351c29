package builtins

import (
	"math"
	"net/netip"
	"strconv"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sqlstate"
)

type castEntry struct {
	Cast
	context CastContext
}

// casts is pg_cast, keyed by the OIDs of source and target.
type casts map[[2]types.OID]castEntry

var castTable = func() casts {
	table := casts{}
	table.addNumberCasts()
	table.addOIDCasts()
	table.addStringCasts()
	table.addDateTimeCasts()
	table.addJSONCasts()
	table.addBitStringCasts()
	table.add(types.CIDR, types.Inet, Implicit, relabel)
	table.add(types.Inet, types.CIDR, Assignment, adaptPureUnary(netip.Prefix.Masked))
	return table
}()

// relabel is the implementation of a cast that keeps the representation.
var relabel Implementation

func (c casts) add(source, target *sqlType, context CastContext, convert Implementation) {
	c[[2]types.OID{source.OID, target.OID}] = castEntry{Cast{Eval: convert.Unary}, context}
}

func (c casts) addStable(source, target *sqlType, context CastContext, convert Implementation) {
	c[[2]types.OID{source.OID, target.OID}] = castEntry{Cast{convert.Unary, Stable}, context}
}

func (c casts) addNumberCasts() {
	for _, integer := range integerTypes {
		limits := getIntegerRange(integer)
		for _, other := range integerTypes {
			if other.Length > integer.Length {
				c.add(integer, other, Implicit, relabel)
				c.add(other, integer, Assignment, adaptFallibleUnary(limits.check))
			}
		}
		c.add(integer, types.Float4, Implicit, adaptPureUnary(func(value int64) float64 { return float64(float32(value)) }))
		c.add(integer, types.Float8, Implicit, adaptPureUnary(func(value int64) float64 { return float64(value) }))
		c.add(integer, types.Numeric, Implicit, adaptPureUnary(decimal.FromInt))
		c.add(types.Float4, integer, Assignment, adaptFallibleUnary(limits.convertFloat))
		c.add(types.Float8, integer, Assignment, adaptFallibleUnary(limits.convertFloat))
		c.add(types.Numeric, integer, Assignment, adaptFallibleUnary(limits.convertNumeric))
	}
	c.add(types.Float4, types.Float8, Implicit, relabel)
	c.add(types.Float8, types.Float4, Assignment, adaptFallibleUnary(narrowFloat))
	for float, digitCount := range map[*sqlType]int{types.Float4: types.Float4Digits, types.Float8: types.Float8Digits} {
		c.add(float, types.Numeric, Assignment, adaptPureUnary(func(value float64) decimal.Decimal {
			return decimal.FromFloat(value, digitCount)
		}))
		c.add(types.Numeric, float, Implicit, adaptFallibleUnary(func(value decimal.Decimal) (datum, error) {
			if value.Big == nil && value.Scale < types.Float8Digits && float == types.Float8 {
				return types.NewFloat(value.Float64()), nil
			}
			return float.ParseText(nil, value.String())
		}))
	}
	c.add(types.Int4, types.Bool, Explicit, adaptPureUnary(func(value int64) bool { return value != 0 }))
	c.add(types.Bool, types.Int4, Explicit, passThrough)
}

func (c casts) addOIDCasts() {
	fromInt4 := adaptPureUnary(func(value int64) int64 { return int64(uint32(value)) })
	fromInt8 := adaptFallibleUnary(func(value int64) (int64, error) {
		if value < 0 || value > math.MaxUint32 {
			return 0, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "OID out of range")
		}
		return value, nil
	})
	for _, t := range types.ListBuiltins() {
		if t.IsOIDAlias() {
			c.add(types.Oid, t, Implicit, relabel)
			c.add(t, types.Oid, Implicit, relabel)
		} else if !t.Is(types.Oid) {
			continue
		}
		c.add(types.Int2, t, Implicit, fromInt4)
		c.add(types.Int4, t, Implicit, fromInt4)
		c.add(types.Int8, t, Implicit, fromInt8)
		c.add(t, types.Int4, Assignment, adaptPureUnary(func(value int64) int64 { return int64(int32(value)) }))
		c.add(t, types.Int8, Assignment, passThrough)
	}
	c.add(types.RegProc, types.RegProcedure, Implicit, relabel)
	c.add(types.RegProcedure, types.RegProc, Implicit, relabel)
	fromName := Implementation{Unary: NewTextConversion(types.Text, types.RegClass).Eval}
	c.addStable(types.Text, types.RegClass, Implicit, fromName)
	c.addStable(types.Varchar, types.RegClass, Implicit, fromName)
}

func (c casts) addStringCasts() {
	for _, t := range []*sqlType{types.Text, types.Varchar, types.BPChar} {
		context, toName := Assignment, adaptPureUnary(types.TruncateName)
		if t == types.Text {
			context = Implicit
		}
		if t == types.BPChar {
			toName = adaptPureUnary(func(text string) string { return types.TrimPadding(types.TruncateName(text)) })
		} else {
			c.add(types.Unknown, t, Implicit, relabel)
			c.add(types.BPChar, t, Implicit, adaptPureUnary(types.TrimPadding))
			// Not a relabeling, because char(n) compares differently.
			c.add(t, types.BPChar, Implicit, passThrough)
		}
		c.add(t, types.Name, Implicit, toName)
		c.add(types.Name, t, context, passThrough)
		c.add(t, types.Char, Assignment, Implementation{Unary: NewTextConversion(t, types.Char).Eval})
		c.add(types.Char, t, context, Implementation{Unary: NewTextConversion(types.Char, t).Eval})
		// Not relabelings, because citext compares differently.
		c.add(types.CIText, t, map[bool]CastContext{true: Assignment, false: Implicit}[t == types.BPChar], passThrough)
		c.add(t, types.CIText, Assignment, map[bool]Implementation{true: adaptPureUnary(types.TrimPadding), false: passThrough}[t == types.BPChar])
	}
	for _, t := range []*sqlType{types.Text, types.Varchar, types.BPChar, types.CIText} {
		c.add(types.Bool, t, Assignment, adaptPureUnary(strconv.FormatBool))
		c.add(types.Inet, t, Assignment, adaptPureUnary(func(value datum) string { return types.CIDR.FormatText(nil, value) }))
	}
	for _, t := range []*sqlType{types.Varchar, types.Name, types.NodeTree, types.TID} {
		c.add(t, types.Text, Implicit, relabel)
	}
	c.add(types.Text, types.Varchar, Implicit, relabel)
	c.add(types.Char, types.Int4, Explicit, adaptPureUnary(func(text string) int { return int(int8((text + "\x00")[0])) }))
	c.add(types.Int4, types.Char, Explicit, adaptFallibleUnary(func(value int64) (datum, error) {
		_, err := integerRange{types.Char, math.MinInt8, math.MaxInt8}.check(value)
		return types.NewChar(byte(value)), err
	}))
}

// getTimeOfDay returns the time of a timestamp, and NULL for an infinite one.
func getTimeOfDay(timestamp int64) datum {
	if !datetime.IsFinite(timestamp) {
		return types.Null
	}
	_, timeOfDay := datetime.Split(timestamp)
	return types.NewInt(timeOfDay)
}

func (ctx *Context) toLocal(timestamp int64) int64 { return datetime.ToLocal(timestamp, ctx.Location) }

func (ctx *Context) fromLocal(local int64) (int64, error) {
	return datetime.FromLocal(local, ctx.Location)
}

func (ctx *Context) convertDateToInstant(date int64) (int64, error) {
	local, err := datetime.DateToTimestamp(date)
	if err != nil {
		return 0, err
	}
	return ctx.fromLocal(local)
}

func (c casts) addDateTimeCasts() {
	c.add(types.Date, types.Timestamp, Implicit, adaptFallibleUnary(datetime.DateToTimestamp))
	c.addStable(types.Date, types.TimestampTZ, Implicit, adaptUnary((*Context).convertDateToInstant))
	c.add(types.Timestamp, types.Date, Assignment, adaptPureUnary(datetime.TimestampToDate))
	c.add(types.Timestamp, types.Time, Assignment, adaptPureUnary(getTimeOfDay))
	c.addStable(types.Timestamp, types.TimestampTZ, Implicit, adaptUnary((*Context).fromLocal))
	for target, convert := range map[*sqlType]Implementation{
		types.Timestamp: passThrough, types.Date: adaptPureUnary(datetime.TimestampToDate), types.Time: adaptPureUnary(getTimeOfDay),
	} {
		c.addStable(types.TimestampTZ, target, Assignment, adaptUnary(func(ctx *Context, a datum) (datum, error) {
			return convert.Unary(ctx, types.NewInt(ctx.toLocal(a.GetInt())))
		}))
	}
	c.addStable(types.TimestampTZ, types.TimeTZ, Assignment, adaptUnary(func(ctx *Context, timestamp int64) (datum, error) {
		if timeOfDay := getTimeOfDay(ctx.toLocal(timestamp)); !timeOfDay.IsNull() {
			return types.NewTimeTZ(timeOfDay.GetInt(), datetime.GetOffset(timestamp, ctx.Location)), nil
		}
		return types.Null, nil
	}))
	c.add(types.Time, types.Interval, Implicit, adaptPureUnary(func(timeOfDay int64) datetime.Interval {
		return datetime.Interval{Microseconds: timeOfDay}
	}))
	c.addStable(types.Time, types.TimeTZ, Implicit, adaptUnary(func(ctx *Context, timeOfDay int64) (datum, error) {
		today, _ := datetime.Split(ctx.toLocal(ctx.TransactionTime))
		return types.NewTimeTZ(timeOfDay, datetime.GetLocalOffset(today*datetime.Day+timeOfDay, ctx.Location)), nil
	}))
	c.add(types.TimeTZ, types.Time, Assignment, adaptPureUnary(datum.GetInt))
	c.add(types.Interval, types.Time, Assignment, adaptFallibleUnary(func(interval datetime.Interval) (int64, error) {
		if !interval.IsFinite() {
			return 0, sqlstate.Errorf(sqlstate.DatetimeFieldOverflow, "cannot convert infinite interval to time")
		}
		_, timeOfDay := datetime.Split(interval.Microseconds)
		return timeOfDay, nil
	}))
}

func (c casts) addJSONCasts() {
	c.add(types.JSON, types.JSONB, Assignment, adaptUnary((*Context).ParseJSONB))
	c.add(types.JSONB, types.JSON, Assignment, adaptPureUnary(jsonb.Value.String))
	newError := func(value jsonb.Value, target *sqlType) error {
		kind := value.GetKind().String()
		if value.GetKind() == jsonb.KindNumber {
			kind = "numeric"
		}
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "cannot cast jsonb %s to type %s", kind, target)
	}
	c.add(types.JSONB, types.Bool, Explicit, adaptFallibleUnary(func(value jsonb.Value) (bool, error) {
		if value.GetKind() != jsonb.KindBool {
			return false, newError(value, types.Bool)
		}
		return value == jsonb.True, nil
	}))
	for _, target := range []*sqlType{types.Int2, types.Int4, types.Int8, types.Float4, types.Float8, types.Numeric} {
		fromNumeric := c[[2]types.OID{types.Numeric.OID, target.OID}]
		c.add(types.JSONB, target, Explicit, adaptUnary(func(ctx *Context, value jsonb.Value) (datum, error) {
			if value.GetKind() != jsonb.KindNumber {
				return types.Null, newError(value, target)
			}
			return fromNumeric.apply(ctx, types.NewNumeric(value.GetNumber()))
		}))
	}
}
