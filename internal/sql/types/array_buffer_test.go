package types

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedExtensionCopiesLinearly(t *testing.T) {
	const count = 10_000
	array, copiedCount := NewArray([]Datum{NewInt(0)}), 0
	for length := 2; length <= count; length++ {
		previous := array.GetArray()
		array = previous.Extend([]Datum{NewText("element")}, []Dimension{{length, 1}})
		if &array.GetArray().Elements[0] != &previous.Elements[0] {
			copiedCount += len(previous.Elements)
		}
	}
	require.Less(t, copiedCount, (bufferGrowthDivisor+2)*count)
	require.Equal(t, array.Clone().GetMemorySize(), array.GetMemorySize())
}
