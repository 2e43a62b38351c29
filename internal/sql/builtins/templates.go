package builtins

import (
	"github.com/baltra/baltradb/internal/sql/builtins/template"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxTemplateLength bounds the work and memory of one call, which cannot be interrupted.
const maxTemplateLength = 16 << 10

func registerTemplates(r *registry) {
	add := func(signature string, eval func(ctx *Context, value datum, pattern string) (datum, error)) {
		r.add(signature+" stable", adaptBinary(func(ctx *Context, value datum, pattern string) (datum, error) {
			if len(pattern) > maxTemplateLength {
				return types.Null, sqlstate.Errorf(sqlstate.ProgramLimitExceeded,
					"a format template can hold at most %d bytes", maxTemplateLength).MarkRestriction()
			}
			return eval(ctx, value, pattern)
		}))
	}
	for _, t := range []*sqlType{types.TimestampTZ, types.Timestamp, types.Interval} {
		add("to_char("+t.Name+", text) text", func(ctx *Context, value datum, pattern string) (datum, error) {
			return formatMoment(ctx, t, value, pattern)
		})
	}
	for _, t := range []*sqlType{types.Numeric, types.Int4, types.Int8, types.Float4, types.Float8} {
		add("to_char("+t.Name+", text) text", func(ctx *Context, value datum, pattern string) (datum, error) {
			return formatNumber(ctx, t, value, pattern)
		})
	}
	add("to_date(text, text) date", func(_ *Context, input datum, pattern string) (datum, error) {
		date, err := template.ParseDate(input.GetText(), pattern)
		return types.NewInt(date), err
	})
	add("to_timestamp(text, text) timestamptz", func(ctx *Context, input datum, pattern string) (datum, error) {
		timestamp, err := template.ParseTimestamp(input.GetText(), pattern, ctx.Location)
		return types.NewInt(timestamp), err
	})
	add("to_number(text, text) numeric", func(ctx *Context, input datum, pattern string) (datum, error) {
		format, err := ctx.numberFormats.get(pattern, template.ParseNumberFormat)
		if err != nil || pattern == "" {
			return types.Null, err
		}
		value, err := format.Parse(input.GetText())
		return types.NewNumeric(value), err
	})
}

func formatMoment(ctx *Context, t *sqlType, value datum, pattern string) (datum, error) {
	var moment template.Moment
	switch {
	case pattern == "" || getInfinityDirection(t, value) != 0:
		return types.Null, nil
	case t == types.Interval:
		moment = template.NewIntervalMoment(value.GetInterval())
	default:
		moment = template.NewMoment(value.GetInt(), t == types.TimestampTZ, ctx.Location)
	}
	output, err := moment.Format(pattern)
	return types.NewBytes(output), err
}

// checkIntegerFormat fails if format scales an integer beyond its type. PostgreSQL 17 then wraps an integer around.
func checkIntegerFormat(format *template.NumberFormat, t *sqlType, value datum) error {
	if t == types.Numeric {
		return nil
	}
	scaled, err := format.Scale(decimal.New(value.GetInt(), 0))
	result, fitsBigint := scaled.Int64()
	switch {
	case err != nil:
		return err
	case t == types.Int8 && !fitsBigint:
		return sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "bigint out of range")
	case t != types.Int8 && (!fitsBigint || result != int64(int32(result))):
		return sqlstate.Unsupportedf("to_char of an integer that overflows under V").WithHint("Cast the value to numeric.")
	}
	return nil
}

func formatNumber(ctx *Context, t *sqlType, value datum, pattern string) (datum, error) {
	format, err := ctx.numberFormats.get(pattern, template.ParseNumberFormat)
	if err != nil {
		return types.Null, err
	}
	var output []byte
	switch t {
	case types.Float4:
		output, err = format.FormatFloat(value.GetFloat(), types.Float4Digits)
	case types.Float8:
		output, err = format.FormatFloat(value.GetFloat(), types.Float8Digits)
	default:
		if err := checkIntegerFormat(format, t, value); err != nil {
			return types.Null, err
		}
		output, err = format.Format(getExactValue(value, t != types.Numeric))
	}
	return types.NewBytes(output), err
}
