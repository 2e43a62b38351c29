package builtins

import (
	"sync"

	"github.com/tphakala/simd/f32"
)

// A distance is immutable, so an index or a generated column can store it, and every node must compute the same bits.
// The library's reductions add in an order that depends on the processor. Only its element-wise functions are used here,
// whose results IEEE 754 defines, and the order of the additions depends only on the number of dimensions.

const (
	// vectorBlockLength elements of each operand are processed at a time. A change alters the stored sums.
	vectorBlockLength = 2048
	// sequentialSumLength is the number of terms up to which scalar additions are used. A change alters the stored sums.
	sequentialSumLength = 16
)

// vectorWorkspace holds one block of each operand, if that needs a conversion, and the terms of a sum.
type vectorWorkspace struct{ left, right, terms [vectorBlockLength]float32 }

var vectorWorkspaces = sync.Pool{New: func() any { return new(vectorWorkspace) }}

// termsFunc writes the term of each pair of elements.
type termsFunc func(terms, a, b []float32)

func computeSquaredDifferences(terms, a, b []float32) {
	f32.Sub(terms, a, b)
	f32.Mul(terms, terms, terms)
}

func computeAbsoluteDifferences(terms, a, b []float32) {
	f32.Sub(terms, a, b)
	f32.Abs(terms, terms)
}

// sumTerms adds the terms of two values of type t, which have the same number of dimensions.
func (t vectorType) sumTerms(a, b datum, computeTerms termsFunc) float64 {
	workspace, count, sum := vectorWorkspaces.Get().(*vectorWorkspace), t.CountVectorElements(a), float32(0)
	for start := 0; start < count; start += vectorBlockLength {
		end := min(start+vectorBlockLength, count)
		terms := workspace.terms[:end-start]
		computeTerms(terms, t.GetVectorRange(a, start, end, workspace.left[:]), t.GetVectorRange(b, start, end, workspace.right[:]))
		sum += sumPairwise(terms)
	}
	vectorWorkspaces.Put(workspace)
	return float64(sum)
}

// sumPairwise overwrites terms.
func sumPairwise(terms []float32) (sum float32) {
	for len(terms) > sequentialSumLength {
		half := len(terms) / 2
		keptCount := len(terms) - half
		f32.Add(terms[:half], terms[:half], terms[keptCount:])
		terms = terms[:keptCount]
	}
	for _, term := range terms {
		sum += term
	}
	return sum
}
