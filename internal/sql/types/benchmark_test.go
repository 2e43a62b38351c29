package types

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/types/decimal"
)

// BenchmarkFormats measures what a column costs between the wire and storage.
func BenchmarkFormats(b *testing.B) {
	settings, scratch := &Settings{}, make([]byte, 0, 256)
	for valueType, text := range map[*Type]string{Int8: "123456", Numeric: "1234.56", TimestampTZ: "2024-02-29 10:00:00.123+00",
		UUID: "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", JSONB: `{"plan": "pro", "seats": 12, "tags": ["a", "b"]}`} {
		value, err := valueType.ParseText(settings, text)
		require.NoError(b, err)
		stored := AppendValue(nil, value)
		b.Run(valueType.Name+"/input", func(b *testing.B) {
			for b.Loop() {
				parsed, _ := valueType.ParseText(settings, text)
				AppendValue(scratch, parsed)
			}
		})
		b.Run(valueType.Name+"/output", func(b *testing.B) {
			for b.Loop() {
				decoded, _, _ := valueType.DecodeValue(stored)
				valueType.AppendText(settings, scratch, decoded)
			}
		})
	}
}

func BenchmarkMultiplyAdd(b *testing.B) {
	price, quantity := NewNumeric(decimal.New(1999, 2)), NewNumeric(decimal.New(3, 0))
	sum := NewNumeric(decimal.Decimal{})
	for b.Loop() {
		product, _ := decimal.Multiply(price.GetNumeric(), quantity.GetNumeric())
		total, _ := decimal.Add(sum.GetNumeric(), product)
		sum = NewNumeric(total)
	}
}
