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
		conversion[bool]{datum.GetBool, types.NewBool},
		conversion[int64]{datum.GetInt, types.NewInt},
		conversion[int]{getInt, newInt},
		conversion[float64]{datum.GetFloat, types.NewFloat},
		conversion[string]{datum.GetText, types.NewText},
		conversion[[]byte]{datum.GetBytes, types.NewBytes},
		conversion[decimal.Decimal]{datum.GetNumeric, types.NewNumeric},
		conversion[datetime.Interval]{datum.GetInterval, types.NewInterval},
		conversion[jsonb.Value]{datum.GetJSONB, types.NewJSONB},
		conversion[netip.Prefix]{datum.GetNetwork, types.NewNetwork},
		conversion[textsearch.Vector]{datum.GetTSVector, types.NewTSVector},
		conversion[*textsearch.Query]{datum.GetTSQuery, types.NewTSQuery},
		conversion[*types.Array]{unwrap: datum.GetArray},
	} {
		if match, isMatch := candidate.(conversion[T]); isMatch {
			return match
		}
	}
	panic(fmt.Sprintf("no Datum conversion for %T", *new(T)))
}

func getInt(d datum) int { return int(d.GetInt()) }

func newInt(value int) datum { return types.NewInt(int64(value)) }

func adaptConstant(value datum) Implementation {
	return adaptScalar(func(*Context, []datum) (datum, error) { return value, nil })
}

func adaptScalar(eval ScalarFunc) Implementation { return Implementation{Eval: eval} }

func adaptRows(start RowsFunc) Implementation { return Implementation{Rows: start} }

func adaptNullary[R any](compute func(*Context) (R, error)) Implementation {
	result := getConversion[R]()
	return adaptScalar(func(ctx *Context, _ []datum) (datum, error) {
		value, err := compute(ctx)
		return result.wrap(value), err
	})
}

// adaptUnary and binary adapt a function that needs the context.
func adaptUnary[A, R any](compute func(*Context, A) (R, error)) Implementation {
	if direct, isDirect := any(compute).(func(*Context, datum) (datum, error)); isDirect {
		return Implementation{Unary: direct}
	}
	first, result := getConversion[A](), getConversion[R]()
	return Implementation{Unary: func(ctx *Context, a datum) (datum, error) {
		value, err := compute(ctx, first.unwrap(a))
		return result.wrap(value), err
	}}
}

func adaptBinary[A, B, R any](compute func(*Context, A, B) (R, error)) Implementation {
	if direct, isDirect := any(compute).(func(*Context, datum, datum) (datum, error)); isDirect {
		return Implementation{Binary: direct}
	}
	first, second, result := getConversion[A](), getConversion[B](), getConversion[R]()
	return Implementation{Binary: func(ctx *Context, a, b datum) (datum, error) {
		value, err := compute(ctx, first.unwrap(a), second.unwrap(b))
		return result.wrap(value), err
	}}
}

func adaptTernary[A, B, C, R any](compute func(*Context, A, B, C) (R, error)) Implementation {
	first, second, third, result := getConversion[A](), getConversion[B](), getConversion[C](), getConversion[R]()
	return adaptScalar(func(ctx *Context, args []datum) (datum, error) {
		value, err := compute(ctx, first.unwrap(args[0]), second.unwrap(args[1]), third.unwrap(args[2]))
		return result.wrap(value), err
	})
}

// adaptFallibleUnary and adaptFallibleBinary adapt a function that can fail and needs no context.
func adaptFallibleUnary[A, R any](compute func(A) (R, error)) Implementation {
	return adaptUnary(func(_ *Context, a A) (R, error) { return compute(a) })
}

func adaptFallibleBinary[A, B, R any](compute func(A, B) (R, error)) Implementation {
	return adaptBinary(func(_ *Context, a A, b B) (R, error) { return compute(a, b) })
}

// adaptPureUnary and adaptPureBinary adapt a function that cannot fail.
func adaptPureUnary[A, R any](compute func(A) R) Implementation {
	return adaptUnary(func(_ *Context, a A) (R, error) { return compute(a), nil })
}

func adaptPureBinary[A, B, R any](compute func(A, B) R) Implementation {
	return adaptBinary(func(_ *Context, a A, b B) (R, error) { return compute(a, b), nil })
}

var passThrough = adaptPureUnary(func(d datum) datum { return d })

// swapArguments returns the commutator of a binary implementation.
func swapArguments(implementation Implementation) Implementation {
	return adaptBinary(func(ctx *Context, a, b datum) (datum, error) { return implementation.Binary(ctx, b, a) })
}

// negatePredicate returns the negator of a binary predicate.
func negatePredicate(implementation Implementation) Implementation {
	return adaptBinary(func(ctx *Context, a, b datum) (datum, error) {
		result, err := implementation.Binary(ctx, a, b)
		return types.NewBool(!result.GetBool()), err
	})
}

// typedFunc evaluates a function of types.Any parameters. getType returns the type of args[index].
type typedFunc func(ctx *Context, args []datum, getType func(index int) *sqlType) (datum, error)

// adaptVariadic specializes a function whose last parameter is "variadic any".
func adaptVariadic(eval typedFunc) func(call *Call) Implementation {
	return func(call *Call) Implementation {
		last := len(call.ArgumentTypes) - 1
		getType := func(index int) *sqlType {
			if call.spreadsArray && index >= last {
				return call.ArgumentTypes[last].Element
			}
			return call.ArgumentTypes[index]
		}
		return adaptScalar(func(ctx *Context, args []datum) (datum, error) {
			if call.spreadsArray {
				switch {
				case !args[last].IsNull():
					args = append(args[:last:last], args[last].GetArray().Elements...)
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
