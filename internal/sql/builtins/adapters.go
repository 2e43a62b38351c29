package builtins

import (
	"fmt"
	"net/netip"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sql/types/textsearch"
)

// This file turns ordinary Go functions into Implementations. The conversions are chosen at registration.

type conversion[T any] struct {
	unwrap func(datum) T
	wrap   func(T) datum
}

// getConversion returns the conversions between a Datum and the Go type T.
func getConversion[T any]() conversion[T] {
	identity := func(d datum) datum { return d }
	for _, candidate := range []any{
		conversion[datum]{identity, identity},
		conversion[bool]{datum.Bool, types.NewBool},
		conversion[int64]{datum.Int, types.NewInt},
		conversion[int]{getInt, newInt},
		conversion[float64]{datum.Float, types.NewFloat},
		conversion[string]{datum.Text, types.NewText},
		conversion[[]byte]{datum.Bytes, types.NewBytes},
		conversion[decimal.Decimal]{datum.Numeric, types.NewNumeric},
		conversion[datetime.Interval]{datum.Interval, types.NewInterval},
		conversion[jsonb.Value]{datum.JSONB, types.NewJSONB},
		conversion[netip.Prefix]{datum.Network, types.NewNetwork},
		conversion[textsearch.Vector]{datum.TSVector, types.NewTSVector},
		conversion[*textsearch.Query]{datum.TSQuery, types.NewTSQuery},
		conversion[*types.Array]{unwrap: datum.Array},
	} {
		if match, isMatch := candidate.(conversion[T]); isMatch {
			return match
		}
	}
	panic(fmt.Sprintf("no Datum conversion for %T", *new(T)))
}

func getInt(d datum) int { return int(d.Int()) }

func newInt(value int) datum { return types.NewInt(int64(value)) }

func constant(value datum) Implementation {
	return scalar(func(*Context, []datum) (datum, error) { return value, nil })
}

func scalar(eval ScalarFunc) Implementation { return Implementation{Eval: eval} }

func rows(start RowsFunc) Implementation { return Implementation{Rows: start} }

func nullary[R any](compute func(*Context) (R, error)) Implementation {
	result := getConversion[R]()
	return scalar(func(ctx *Context, _ []datum) (datum, error) {
		value, err := compute(ctx)
		return result.wrap(value), err
	})
}

// unary and binary adapt a function that needs the context.
func unary[A, R any](compute func(*Context, A) (R, error)) Implementation {
	if direct, isDirect := any(compute).(func(*Context, datum) (datum, error)); isDirect {
		return Implementation{Unary: direct}
	}
	first, result := getConversion[A](), getConversion[R]()
	return Implementation{Unary: func(ctx *Context, a datum) (datum, error) {
		value, err := compute(ctx, first.unwrap(a))
		return result.wrap(value), err
	}}
}

func binary[A, B, R any](compute func(*Context, A, B) (R, error)) Implementation {
	if direct, isDirect := any(compute).(func(*Context, datum, datum) (datum, error)); isDirect {
		return Implementation{Binary: direct}
	}
	first, second, result := getConversion[A](), getConversion[B](), getConversion[R]()
	return Implementation{Binary: func(ctx *Context, a, b datum) (datum, error) {
		value, err := compute(ctx, first.unwrap(a), second.unwrap(b))
		return result.wrap(value), err
	}}
}

func ternary[A, B, C, R any](compute func(*Context, A, B, C) (R, error)) Implementation {
	first, second, third, result := getConversion[A](), getConversion[B](), getConversion[C](), getConversion[R]()
	return scalar(func(ctx *Context, args []datum) (datum, error) {
		value, err := compute(ctx, first.unwrap(args[0]), second.unwrap(args[1]), third.unwrap(args[2]))
		return result.wrap(value), err
	})
}

// fallible1 and fallible2 adapt a function that can fail and needs no context.
func fallible1[A, R any](compute func(A) (R, error)) Implementation {
	return unary(func(_ *Context, a A) (R, error) { return compute(a) })
}

func fallible2[A, B, R any](compute func(A, B) (R, error)) Implementation {
	return binary(func(_ *Context, a A, b B) (R, error) { return compute(a, b) })
}

// pure1 and pure2 adapt a function that cannot fail.
func pure1[A, R any](compute func(A) R) Implementation {
	return unary(func(_ *Context, a A) (R, error) { return compute(a), nil })
}

func pure2[A, B, R any](compute func(A, B) R) Implementation {
	return binary(func(_ *Context, a A, b B) (R, error) { return compute(a, b), nil })
}

var passThrough = pure1(func(d datum) datum { return d })

// swapArguments returns the commutator of a binary implementation.
func swapArguments(implementation Implementation) Implementation {
	return binary(func(ctx *Context, a, b datum) (datum, error) { return implementation.Binary(ctx, b, a) })
}

// negate returns the negator of a binary predicate.
func negate(implementation Implementation) Implementation {
	return binary(func(ctx *Context, a, b datum) (datum, error) {
		result, err := implementation.Binary(ctx, a, b)
		return types.NewBool(!result.Bool()), err
	})
}

// typedFunc evaluates a function of types.Any parameters. getType returns the type of args[index].
type typedFunc func(ctx *Context, args []datum, getType func(index int) *sqlType) (datum, error)

// variadicAny specializes a function whose last parameter is "variadic any".
func variadicAny(eval typedFunc) func(call *Call) Implementation {
	return func(call *Call) Implementation {
		last := len(call.ArgumentTypes) - 1
		getType := func(index int) *sqlType {
			if call.spreadsArray && index >= last {
				return call.ArgumentTypes[last].Element
			}
			return call.ArgumentTypes[index]
		}
		return scalar(func(ctx *Context, args []datum) (datum, error) {
			if call.spreadsArray {
				switch {
				case !args[last].IsNull():
					args = append(args[:last:last], args[last].Array().Elements...)
				case call.Function.Name == "format": // It alone takes NULL for an empty list.
					args = args[:last]
				default:
					return types.Null, nil
				}
			}
			return eval(ctx, args, getType)
		})
	}
}

// iterateIndexes returns an iterator over count rows, of which fill writes the one with the given index.
func iterateIndexes(count int, fill func(index int, row []datum) error) RowIterator {
	index := -1
	return func(row []datum) (bool, error) {
		if index++; index >= count {
			return false, nil
		}
		return true, fill(index, row)
	}
}

// iterateList is iterateIndexes for rows that come from a list of count entries, which it charges.
func iterateList(ctx *Context, count int, fill func(index int, row []datum) error) (RowIterator, error) {
	const entrySize = 32
	return iterateIndexes(count, fill), ctx.Meter.Grow(entrySize * count)
}

func iterateValues(values []datum) RowIterator {
	return iterateIndexes(len(values), func(index int, row []datum) error {
		row[0] = values[index]
		return nil
	})
}
