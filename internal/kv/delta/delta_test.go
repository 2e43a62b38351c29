package delta

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeRandomBytes(random *rand.Rand, length, alphabetSize int) []byte {
	value := make([]byte, length)
	for index := range value {
		value[index] = byte(random.IntN(alphabetSize))
	}
	return value
}

func TestDeltasLeadToTheLastValueFromAnyOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		alphabetSize := 1 + random.IntN(1+random.IntN(40))
		values, deltas := [][]byte{makeRandomBytes(random, random.IntN(2000), alphabetSize)}, [][]byte(nil)
		for index := range 6 {
			next := slices.Clone(values[index])
			for range random.IntN(4) {
				start := random.IntN(len(next) + 1)
				next = slices.Replace(next, start, min(len(next), start+random.IntN(40)), makeRandomBytes(random, random.IntN(40), alphabetSize)...)
			}
			values, deltas = append(values, next), append(deltas, MakeChecked(values[index], next, 1<<20))
		}
		for _, value := range values {
			result, isValid := ApplyChecked(value, slices.Concat(deltas, deltas[2:]))
			require.True(t, isValid)
			require.Equal(t, values[len(values)-1], result)
		}
	}
}

func TestDeltaOmitsAShiftedRunAndDetectsAnotherBase(t *testing.T) {
	body := makeRandomBytes(rand.New(rand.NewPCG(1, 2)), 8000, 16)
	base, target := slices.Concat([]byte("draft"), body, []byte("monday")), slices.Concat([]byte("published"), body, []byte("friday"))
	checked := MakeChecked(base, target, 64)
	require.NotNil(t, checked)
	require.Nil(t, MakeChecked(base, target, 8))
	base[4000]++
	_, isValid := ApplyChecked(base, [][]byte{checked})
	require.False(t, isValid)
}
