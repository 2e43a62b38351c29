package builtins

import (
	cryptorand "crypto/rand"
	"math/big"
	"math/rand/v2"

	"github.com/google/uuid"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func registerRandom(r *registry) {
	r.add("gen_random_uuid() uuid volatile", randomUUID)
	r.add("random() float8 volatile", adaptNullary(func(ctx *Context) (float64, error) { return rand.New(ctx.getRandomSource()).Float64(), nil }))
	r.add("random_normal(mean float8 = 0, stddev float8 = 1) float8 volatile", adaptBinary(func(ctx *Context, mean, deviation float64) (float64, error) {
		return mean + deviation*rand.New(ctx.getRandomSource()).NormFloat64(), nil
	}))
	drawInteger := adaptBinary(func(ctx *Context, low, high int64) (int64, error) {
		value, err := drawNumeric(ctx, decimal.FromInt(low), decimal.FromInt(high))
		integer, _ := value.Int64() // It lies between two integers.
		return integer, err
	})
	r.add("random(min int4, max int4) int4 volatile", drawInteger)
	r.add("random(min int8, max int8) int8 volatile", drawInteger)
	r.add("random(min numeric, max numeric) numeric volatile", adaptBinary(drawNumeric))
	r.add("uuid_extract_timestamp(uuid) timestamptz", adaptPureUnary(func(value []byte) datum {
		const ticksPerMicrosecond, gregorianEpoch = 10, -152_384 * datetime.Day // 1582-10-15.
		parsed := uuid.UUID(value)
		if parsed.Variant() != uuid.RFC4122 || parsed.Version() != 1 {
			return types.Null
		}
		return types.NewInt(int64(parsed.Time())/ticksPerMicrosecond + gregorianEpoch)
	}))
	r.add("uuid_extract_version(uuid) int2", adaptPureUnary(func(value string) datum {
		if value[8]&0xc0 != 0x80 {
			return types.Null
		}
		return newInt(int(value[6] >> 4))
	}))
}

var randomUUID = adaptNullary(func(ctx *Context) ([]byte, error) { return ctx.chooseUUID(setUUIDVersion(drawBytes(16), 4)), nil })

func (ctx *Context) chooseUUID(generated []byte) []byte {
	if ctx.ChooseUUID == nil {
		return generated
	}
	return ctx.ChooseUUID(generated)
}

// DrawRandomSeed returns an unpredictable seed for Context.GetRandomSource.
func DrawRandomSeed() []byte { return drawBytes(32) }

// getRandomSource returns a cryptographically strong generator.
func (ctx *Context) getRandomSource() *rand.ChaCha8 {
	if ctx.GetRandomSource == nil {
		return rand.NewChaCha8([32]byte(DrawRandomSeed()))
	}
	return ctx.GetRandomSource()
}

// drawRepeatableBytes is drawBytes with the same result in a replay.
func (ctx *Context) drawRepeatableBytes(count int) []byte {
	value := make([]byte, count)
	_, _ = ctx.getRandomSource().Read(value) // It never fails.
	return value
}

func drawBytes(count int) []byte {
	value := make([]byte, count)
	_, _ = cryptorand.Read(value) // It never fails.
	return value
}

func setUUIDVersion(value []byte, version byte) []byte {
	value[6], value[8] = value[6]&0x0f|version<<4, value[8]&0x3f|0x80
	return value
}

// drawNumeric returns a uniformly distributed value from low to high, with the larger of their scales.
func drawNumeric(ctx *Context, low, high decimal.Decimal) (decimal.Decimal, error) {
	span, err := decimal.Subtract(high, low)
	switch {
	case err != nil:
		return span, err
	case !span.IsFinite():
		return span, sqlstate.Errorf(sqlstate.InvalidParameterValue, "lower and upper bounds must be finite")
	case span.Sign() < 0:
		return span, sqlstate.Errorf(sqlstate.InvalidParameterValue, "lower bound must be less than or equal to upper bound")
	}
	limit := big.NewInt(span.Small)
	if span.Big != nil {
		limit.Set(span.Big)
	}
	offset, err := cryptorand.Int(ctx.getRandomSource(), limit.Add(limit, big.NewInt(1)))
	if err != nil {
		return span, err
	}
	return decimal.Add(low, decimal.FromBig(offset, int(span.Scale)))
}
