package builtins

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tphakala/simd/f32"

	"github.com/baltra/baltradb/internal/sql/types"
)

// sumInStoredOrder specifies the order of the additions with scalar operations.
func sumInStoredOrder(terms []float32) (sum float32) {
	for block := range slices.Chunk(terms, 2048) {
		for ; len(block) > 16; block = block[:(len(block)+1)/2] {
			for i := range len(block) / 2 {
				block[i] += block[(len(block)+1)/2+i]
			}
		}
		blockSum := float32(0)
		for _, term := range block {
			blockSum += term
		}
		sum += blockSum
	}
	return sum
}

// Indexes and generated columns store distances, so neither the processor nor the library's version may change a bit of them.
func TestVectorSumsEqualScalarSums(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, elementType := range vectorTypes {
		for _, count := range []int{1, 3, 16, 17, 31, 100, 768, 1536, 2049, types.MaxVectorDimensions} {
			drawVector := func() datum {
				elements := make([]float32, count)
				for i := range elements {
					elements[i] = float32(random.NormFloat64())
				}
				value, err := elementType.NewDenseVector(elements)
				require.NoError(t, err)
				return types.NewBytes(append([]byte{0}, value.GetBytes()...)[1:]) // A stored value is not aligned.
			}
			a, b := drawVector(), drawVector()
			var products, squares, magnitudes []float32
			right := elementType.GetVectorElements(b)
			for i, left := range elementType.GetVectorElements(a) {
				difference := left - right[i]
				products, squares = append(products, left*right[i]), append(squares, difference*difference)
				magnitudes = append(magnitudes, float32(math.Abs(float64(difference))))
			}
			require.Equal(t, float64(sumInStoredOrder(products)), elementType.sumTerms(a, b, f32.Mul))
			require.Equal(t, float64(sumInStoredOrder(squares)), elementType.sumTerms(a, b, computeSquaredDifferences))
			require.Equal(t, float64(sumInStoredOrder(magnitudes)), elementType.sumTerms(a, b, computeAbsoluteDifferences))
		}
	}
}
