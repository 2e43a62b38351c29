package types

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sqlstate"
)

var fuzzedTypes = slices.Concat(testTypes, RangeTypes,
	[]*Type{JSON, JSONPath, Name, CIDR, VarBit, CIText, TSVector, TSQuery, RegClass, Int2Vector, JSONB.GetArrayType()})

// checkParsed requires a clean error, or a value whose output is a fixed point of input and output.
func checkParsed(t *testing.T, valueType *Type, value Datum, err error) {
	if err != nil {
		require.NotEqual(t, sqlstate.InternalError, sqlstate.Convert(err).Code, err)
		return
	}
	settings := &Settings{}
	expected := valueType.FormatText(settings, value)
	require.NoError(t, CheckEncoding(expected))
	decoded, _, err := valueType.DecodeValue(AppendValue(nil, value))
	require.NoError(t, err)
	require.True(t, AreIdentical(value, decoded))
	// The output of an extreme interval or POSIX zone offset is not always valid input, as in PostgreSQL.
	if valueType == TimeTZ && max(value.getExtra(), -value.getExtra()) >= 16*60*60 {
		return
	}
	if reparsed, err := valueType.ParseText(settings, expected); err == nil || valueType != Interval {
		require.NoError(t, err, expected)
		require.Equal(t, expected, valueType.FormatText(settings, reparsed))
	}
}

func FuzzParseText(f *testing.F) {
	for _, text := range []string{"-1_000.5e3", "0x1F", `\x00ff`, "2024-02-29T10:00:00.5+05:30 BC", "Feb 3, 24 1:02 pm Europe/Paris",
		"1 year -2.5 days 3:04 ago", "P1Y2MT3.5S", `[0:1]={"a\"",NULL}`, `("a,b",1.5,"{x}")`, `{"a": [1e2, "\ud83d\ude00"]}`,
		`strict $.a[1 to last] ? (@.b like_regex "x" && -@ > $v).size()`, "10.0.0.0/8", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
		`'a b':1A,2 c`, `!a:*B <2> ('b' | c) & d`, `(1,"5"]`, "[2024-02-29,infinity)"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if CheckEncoding(text) != nil {
			return
		}
		for _, valueType := range fuzzedTypes {
			value, err := valueType.ParseText(&Settings{}, text)
			checkParsed(t, valueType, value, err)
		}
	})
}

func FuzzParseBinary(f *testing.F) {
	for valueType, text := range map[*Type]string{Numeric: "-12.5", TextArray: "{{a},{NULL}}", testComposite: "(a,1,{b})",
		Interval: "1 day", TimeTZ: "10:00+02", Inet: "::1", JSONB: "[1]", Date: "2024-01-01", Timestamp: "2024-01-01",
		TSVector: "a:1A,2 b", TSQuery: "!a:* <2> (b | c)", RangeTypes[0]: "[1,5)"} {
		value, err := valueType.ParseText(&Settings{}, text)
		require.NoError(f, err)
		f.Add(valueType.AppendBinary(nil, value))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, valueType := range fuzzedTypes {
			value, err := valueType.ParseBinary(data)
			checkParsed(t, valueType, value, err)
		}
	})
}
