package types

import (
	"bytes"
	"cmp"
	"math"
	"math/big"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
)

var (
	testEnum = NewEnumType(20000, 20001, "public", "mood",
		[]EnumLabel{{1, "sad", 1}, {2, "so so", 1.5}, {3, "null", 2}, {4, "", -1}})
	testComposite = NewCompositeType(20002, 20003, "public", "item",
		[]Field{{Name: "name", Type: Text}, {Name: "price", Type: Numeric}, {Name: "tags", Type: TextArray}})
	testTypes = []*Type{Bool, Int2, Int4, Int8, Oid, Float4, Float8, Numeric, Text, BPChar, Char, Bytea, UUID, Date, Time,
		TimeTZ, Timestamp, TimestampTZ, Interval, JSONB, Inet, testEnum, testComposite, TextArray, Numeric.GetArrayType(),
		Bytea.GetArrayType(), testEnum.GetArrayType(), testComposite.GetArrayType()}
)

func drawString(t *rapid.T) string {
	return rapid.StringOfN(rapid.RuneFrom([]rune("ab é\x01\"\\{},()'\n")), 0, 4, -1).Draw(t, "string")
}

func drawNumber(t *rapid.T) decimal.Decimal {
	coefficient := big.NewInt(rapid.Int64().Draw(t, "coefficient"))
	return decimal.FromBig(coefficient, rapid.IntRange(-25, 25).Draw(t, "scale")).Round(rapid.IntRange(0, 25).Draw(t, "padding"))
}

func drawJSONB(t *rapid.T, depth int) jsonb.Value {
	switch kind := jsonb.Kind(rapid.IntRange(0, min(5, 3+2*depth)).Draw(t, "kind")); kind {
	case jsonb.KindString:
		return jsonb.NewString(drawString(t))
	case jsonb.KindNumber:
		return jsonb.NewNumber(drawNumber(t))
	case jsonb.KindBool:
		return jsonb.NewBool(rapid.Bool().Draw(t, "bool"))
	case jsonb.KindArray, jsonb.KindObject:
		var elements []jsonb.Value
		var members []jsonb.Member
		for i := range rapid.IntRange(0, 3).Draw(t, "length") {
			elements = append(elements, drawJSONB(t, depth-1))
			members = append(members, jsonb.Member{Key: drawString(t), Value: elements[i]})
		}
		if kind == jsonb.KindArray {
			return jsonb.NewArray(elements)
		}
		return jsonb.NewObject(members)
	}
	return jsonb.Null
}

func drawNullable(t *rapid.T, valueType *Type) Datum {
	if rapid.IntRange(0, 7).Draw(t, "null") == 7 {
		return Null
	}
	return drawValue(t, valueType)
}

func drawValue(t *rapid.T, valueType *Type) Datum {
	drawInt := func(low, high int64) int64 { return rapid.Int64Range(low, high).Draw(t, "integer") }
	switch valueType.Family {
	case FamilyBool:
		return NewInt(drawInt(0, 1))
	case FamilyInt:
		return NewInt(drawInt(math.MinInt64>>(64-8*valueType.Length), math.MaxInt64>>(64-8*valueType.Length)))
	case FamilyOID:
		return NewInt(drawInt(0, math.MaxUint32))
	case FamilyFloat:
		special := rapid.SampledFrom([]float32{float32(math.NaN()), float32(math.Inf(1)), float32(math.Inf(-1))})
		return NewFloat(float64(rapid.OneOf(rapid.Float32(), special).Draw(t, "float")))
	case FamilyNumeric:
		if form := decimal.Form(drawInt(-1, 12)); form <= decimal.NaN && form != decimal.Finite {
			return NewNumeric(decimal.Decimal{Form: form})
		}
		return NewNumeric(drawNumber(t))
	case FamilyChar:
		return NewChar(byte(drawInt(0, 255)))
	case FamilyBytea:
		return NewBytes(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 200).Draw(t, "bytes"))
	case FamilyUUID:
		return NewBytes(rapid.SliceOfN(rapid.Byte(), uuidSize, uuidSize).Draw(t, "uuid"))
	case FamilyDate:
		return NewInt(drawInt(-2e6, 2e9))
	case FamilyTime:
		return NewInt(drawInt(0, datetime.Day))
	case FamilyTimeTZ:
		return NewTimeTZ(drawInt(0, datetime.Day), int(drawInt(-50000, 50000)))
	case FamilyTimestamp, FamilyTimestampTZ:
		return NewInt(drawInt(-2e17, 9e18))
	case FamilyInterval:
		return NewInterval(datetime.Interval{Microseconds: drawInt(-1e18, 1e18), Days: int32(drawInt(-1e9, 1e9)),
			Months: int32(drawInt(-1e9, 1e9))})
	case FamilyJSONB:
		return NewJSONB(drawJSONB(t, 2))
	case FamilyNetwork:
		address, _ := netip.AddrFromSlice(drawValue(t, UUID).GetBytes()[:4+12*drawInt(0, 1)])
		return NewNetwork(netip.PrefixFrom(address, int(drawInt(0, 32))))
	case FamilyEnum:
		return NewFloat(rapid.SampledFrom(valueType.Labels).Draw(t, "label").SortOrder)
	case FamilyArray:
		return drawArray(t, valueType.Element)
	case FamilyRecord:
		var values []Datum
		for _, field := range valueType.Fields {
			values = append(values, drawNullable(t, field.Type))
		}
		return NewRecord(valueType, values)
	}
	return NewText(drawString(t))
}

func drawArray(t *rapid.T, elementType *Type) Datum {
	dimensions := make([]Dimension, rapid.IntRange(0, 2).Draw(t, "dimensionCount"))
	for i := range dimensions {
		dimensions[i] = Dimension{rapid.IntRange(1, 2).Draw(t, "length"), rapid.IntRange(0, 1).Draw(t, "lowerBound")}
	}
	count, err := CountElements(dimensions)
	require.NoError(t, err)
	elements := make([]Datum, count)
	for i := range elements {
		elements[i] = drawNullable(t, elementType)
	}
	return NewShapedArray(elements, dimensions)
}

func checkEachType(t *testing.T, property func(t *rapid.T, valueType *Type)) {
	for _, valueType := range testTypes {
		t.Run(valueType.Name, rapid.MakeCheck(func(t *rapid.T) { property(t, valueType) }))
	}
}

func TestKeysAndHashesAgreeWithCompare(t *testing.T) {
	checkEachType(t, func(t *rapid.T, valueType *Type) {
		a, b := drawNullable(t, valueType), drawNullable(t, valueType)
		order := KeyOrder{rapid.Bool().Draw(t, "descending"), rapid.Bool().Draw(t, "nullsFirst")}
		expected := cmp.Compare(valueType.CompareNullable(a, b), 0)
		if hasNull := a.IsNull() || b.IsNull(); hasNull && order.NullsFirst || !hasNull && order.Descending {
			expected = -expected
		}
		aKey, bKey := valueType.AppendKey(nil, a, order), valueType.AppendKey(nil, b, order)
		require.Equal(t, expected, bytes.Compare(aKey, bKey))
		require.Equal(t, expected == 0, bytes.HasPrefix(aKey, bKey))
		require.Equal(t, expected == 0, valueType.Hash(1, a) == valueType.Hash(1, b))
		require.NotContains(t, []byte{0x00, 0xff}, aKey[0])
	})
}

func TestStoredValuesRoundTrip(t *testing.T) {
	checkEachType(t, func(t *rapid.T, valueType *Type) {
		expected := drawNullable(t, valueType)
		encoded := append(AppendValue(nil, expected), "rest"...)
		actual, rest, err := valueType.DecodeValue(encoded)
		require.NoError(t, err)
		require.True(t, AreIdentical(expected, actual.Clone()))
		require.Equal(t, "rest", string(rest))
		_, end := fields.LocatePayload(encoded)
		require.Equal(t, "rest", string(encoded[end:]))
		_, _, err = valueType.DecodeValue(encoded[:len(encoded)-len("rest")-1])
		require.Error(t, err)
	})
}

func TestWireFormatsRoundTrip(t *testing.T) {
	location, err := LoadTimeZone("america/st_johns")
	require.NoError(t, err)
	checkEachType(t, func(t *rapid.T, valueType *Type) {
		settings := &Settings{Location: location, IntervalStyle: IntervalStyle(rapid.IntRange(0, 1).Draw(t, "style"))}
		value := drawValue(t, valueType)
		expected := valueType.FormatText(settings, value)
		fromText, err := valueType.ParseText(settings, expected)
		require.NoError(t, err)
		fromBinary, err := valueType.ParseBinary(valueType.AppendBinary(nil, value))
		require.NoError(t, err)
		for _, actual := range []Datum{fromText, fromBinary} {
			require.Equal(t, expected, valueType.FormatText(settings, actual))
			require.Zero(t, valueType.Compare(value, actual))
		}
	})
}

func TestTextPrefixKeyStartsTheKeysOfLongerValues(t *testing.T) {
	for _, order := range []KeyOrder{{}, {Descending: true}} {
		prefix := AppendTextPrefixKey([]byte{7}, "ab", order)
		for text, expected := range map[string]bool{"ab": true, "abc": true, "a": false, "ac": false} {
			require.Equal(t, expected, bytes.HasPrefix(Text.AppendKey([]byte{7}, NewText(text), order), prefix), text)
		}
	}
}

func TestCommonValuesNeedNoAllocation(t *testing.T) {
	settings, scratch := &Settings{}, make([]byte, 0, 256)
	for valueType, text := range map[*Type]string{Int8: "-123456", Numeric: "1234.56", Text: "abc", Float8: "1.5",
		TimestampTZ: "2024-02-29 10:00:00.5+00", UUID: "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", JSONB: `{"a": [true]}`} {
		value, err := valueType.ParseText(settings, text)
		require.NoError(t, err)
		require.Zero(t, testing.AllocsPerRun(10, func() {
			stored := AppendValue(scratch, value)
			decoded, _, _ := valueType.DecodeValue(stored)
			valueType.AppendText(settings, valueType.AppendKey(stored, decoded, KeyOrder{}), decoded)
		}), valueType.Name)
	}
}

func TestRecordNestingIsBounded(t *testing.T) {
	for fieldCount, expected := range map[int]string{1: "stack depth limit exceeded (SQLSTATE 54001)", 2: NewValueSizeError().Error()} {
		require.PanicsWithError(t, expected, func() {
			for value := Null; ; {
				value = NewRecord(AnyRecord, slices.Repeat([]Datum{NewArray([]Datum{value})}, fieldCount))
			}
		})
	}
}
