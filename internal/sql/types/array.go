package types

import (
	"math"
	"slices"

	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// MaxDimensions is the highest number of dimensions of an array.
	MaxDimensions = 6
	// MaxElementCount is the highest number of elements of an array.
	MaxElementCount = MaxValueSize / DatumSize
	// maxInputArraySize bounds the memory of an array that an input function builds, which no meter sees.
	maxInputArraySize = 64 << 20
)

func newArraySizeError() error {
	return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "array size exceeds the maximum allowed (%d)", MaxElementCount).MarkRestriction()
}

func newDimensionCountError() error {
	return sqlstate.Errorf(sqlstate.ProgramLimitExceeded,
		"number of array dimensions exceeds the maximum allowed (%d)", MaxDimensions)
}

// GetUpperBound returns the dimension's last subscript.
func (d Dimension) GetUpperBound() int { return d.LowerBound + d.Length - 1 }

// CountElements returns the number of elements of an array with the dimensions, or an error if it is too large.
func CountElements(dimensions []Dimension) (int, error) {
	if len(dimensions) > MaxDimensions {
		return 0, newDimensionCountError()
	}
	count := min(1, len(dimensions))
	for _, dimension := range dimensions {
		if count *= dimension.Length; dimension.Length < 0 || count > MaxElementCount {
			return 0, newArraySizeError()
		}
		if dimension.GetUpperBound() >= math.MaxInt32 {
			return 0, sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "array lower bound is too large: %d", dimension.LowerBound)
		}
	}
	return count, nil
}

// HasNull reports whether any element is NULL.
func (a *Array) HasNull() bool { return slices.ContainsFunc(a.Elements, Datum.IsNull) }

// findElement returns the index in Elements of the subscripts, or false if they are out of bounds.
func (a *Array) findElement(subscripts []int) (int, bool) {
	if len(subscripts) != len(a.Dimensions) || len(subscripts) == 0 {
		return 0, false
	}
	index := 0
	for i, dimension := range a.Dimensions {
		if subscripts[i] < dimension.LowerBound || subscripts[i] > dimension.GetUpperBound() {
			return 0, false
		}
		index = index*dimension.Length + subscripts[i] - dimension.LowerBound
	}
	return index, true
}

// GetElement returns the element at the subscripts, or NULL if they are out of bounds.
func (a *Array) GetElement(subscripts []int) Datum {
	if index, exists := a.findElement(subscripts); exists {
		return a.Elements[index]
	}
	return Null
}

// HasElement reports whether the subscripts are within bounds.
func (a *Array) HasElement(subscripts []int) bool {
	_, exists := a.findElement(subscripts)
	return exists
}

// SetElement replaces an element in place. HasElement must hold, and the caller must have the only reference to a and
// to its Elements.
func (a *Array) SetElement(subscripts []int, value Datum) {
	index, _ := a.findElement(subscripts)
	if a.elementsSize.Load() != 0 {
		a.elementsSize.Add(int64(value.GetMemorySize() - a.Elements[index].GetMemorySize()))
	}
	a.Elements[index] = value
}

// GetSlice returns a[lower:upper], with one bound of each kind per subscript. Bounds are clamped, so math.MinInt
// and math.MaxInt stand for omitted ones.
func (a *Array) GetSlice(lower, upper []int) Datum {
	if len(lower) > len(a.Dimensions) {
		return NewArray(nil)
	}
	dimensions := make([]Dimension, len(a.Dimensions))
	blocks, blockLength := [][]Datum{a.Elements}, len(a.Elements)
	for i, dimension := range a.Dimensions {
		first, last := dimension.LowerBound, dimension.GetUpperBound()
		if i < len(lower) {
			first, last = max(first, lower[i]), min(last, upper[i])
		}
		if first > last {
			return NewArray(nil)
		}
		dimensions[i], blockLength = Dimension{last - first + 1, 1}, blockLength/dimension.Length
		var selected [][]Datum
		for _, block := range blocks {
			block = block[(first-dimension.LowerBound)*blockLength : (last+1-dimension.LowerBound)*blockLength]
			if i == len(dimensions)-1 {
				selected = append(selected, block)
			} else {
				selected = slices.AppendSeq(selected, slices.Chunk(block, blockLength))
			}
		}
		blocks = selected
	}
	return NewShapedArray(slices.Concat(blocks...), dimensions)
}

// WithElement returns a copy of a with the element at the subscripts replaced. A nil a is an empty array.
// A one-dimensional array grows to hold the subscript.
func (a *Array) WithElement(subscripts []int, value Datum) (Datum, error) {
	if a == nil || len(a.Elements) == 0 {
		dimensions := make([]Dimension, len(subscripts))
		for i, subscript := range subscripts {
			dimensions[i] = Dimension{1, subscript}
		}
		_, err := CountElements(dimensions)
		return NewShapedArray([]Datum{value}, dimensions), err
	}
	if index, exists := a.findElement(subscripts); exists {
		elements := slices.Clone(a.Elements)
		elements[index] = value
		return NewShapedArray(elements, a.Dimensions), nil
	}
	if len(subscripts) != len(a.Dimensions) {
		return Null, sqlstate.Errorf(sqlstate.ArraySubscriptError, "wrong number of array subscripts")
	}
	if len(subscripts) > 1 {
		return Null, sqlstate.Errorf(sqlstate.ArraySubscriptError, "array subscript out of range")
	}
	old, subscript := a.Dimensions[0], subscripts[0]
	first := min(old.LowerBound, subscript)
	dimensions := []Dimension{{max(old.GetUpperBound(), subscript) - first + 1, first}}
	count, err := CountElements(dimensions)
	if err != nil {
		return Null, err
	}
	if subscript == old.GetUpperBound()+1 {
		return a.Extend([]Datum{value}, dimensions), nil
	}
	elements := make([]Datum, count)
	copy(elements[old.LowerBound-first:], a.Elements)
	elements[subscript-first] = value
	return NewShapedArray(elements, dimensions), nil
}

// WithSlice returns a copy of a with a slice replaced by the first elements of source. bounds alternates lower and
// upper bounds, as GetSlice takes them. A nil a is an empty array. A one-dimensional array grows to hold the slice.
func (a *Array) WithSlice(bounds []int, source *Array) (Datum, error) {
	if a == nil {
		a = &Array{}
	}
	slice, dimensions, err := a.resolveSlice(bounds)
	if err != nil {
		return Null, err
	}
	count, err := CountElements(dimensions)
	if err != nil {
		return Null, err
	}
	sliceCount, _ := CountElements(slice) // It lies within dimensions.
	if sliceCount > len(source.Elements) {
		return Null, sqlstate.Errorf(sqlstate.ArraySubscriptError, "source array too small")
	}
	result := &Array{Elements: make([]Datum, count), Dimensions: dimensions}
	if len(a.Elements) > 0 {
		copy(result.Elements[a.Dimensions[0].LowerBound-dimensions[0].LowerBound:], a.Elements)
	}
	subscripts := make([]int, len(slice))
	for ordinal, element := range source.Elements[:sliceCount] {
		for i, dimension := range slices.Backward(slice) {
			subscripts[i], ordinal = dimension.LowerBound+ordinal%dimension.Length, ordinal/dimension.Length
		}
		index, _ := result.findElement(subscripts)
		result.Elements[index] = element
	}
	return NewShapedArray(result.Elements, dimensions), nil
}

// resolveSlice returns the extent of an assigned slice, and that of the array afterwards.
func (a *Array) resolveSlice(bounds []int) (slice, dimensions []Dimension, err error) {
	fail := func(problem string) (_, _ []Dimension, _ error) {
		return nil, nil, sqlstate.Errorf(sqlstate.ArraySubscriptError, "%s", problem)
	}
	if len(a.Elements) == 0 {
		if slices.Contains(bounds, math.MinInt) || slices.Contains(bounds, math.MaxInt) {
			return fail("array slice subscript must provide both boundaries")
		}
		for pair := range slices.Chunk(bounds, 2) {
			slice = append(slice, Dimension{pair[1] - pair[0] + 1, pair[0]})
		}
		return slice, slice, nil
	}
	if len(bounds) > 2*len(a.Dimensions) {
		return fail("wrong number of array subscripts")
	}
	for i, old := range a.Dimensions {
		first, last := old.LowerBound, old.GetUpperBound()
		if 2*i < len(bounds) && bounds[2*i] != math.MinInt {
			first = bounds[2*i]
		}
		if 2*i < len(bounds) && bounds[2*i+1] != math.MaxInt {
			last = bounds[2*i+1]
		}
		lowerBound := min(first, old.LowerBound)
		grown := Dimension{max(last, old.GetUpperBound()) - lowerBound + 1, lowerBound}
		if first > last {
			return fail("upper bound cannot be less than lower bound")
		} else if grown != old && len(a.Dimensions) > 1 {
			return fail("array subscript out of range")
		}
		slice, dimensions = append(slice, Dimension{last - first + 1, first}), append(dimensions, grown)
	}
	return slice, dimensions, nil
}

// StackArrays returns ARRAY[a, b, ...] of arrays with equal dimensions. A NULL counts as an empty array.
func StackArrays(arrays []Datum) (Datum, error) {
	var inner []Dimension
	for i, item := range arrays {
		var dimensions []Dimension
		if !item.IsNull() {
			dimensions = item.GetArray().Dimensions
		}
		if i > 0 && !slices.Equal(inner, dimensions) {
			return Null, sqlstate.Errorf(sqlstate.ArraySubscriptError,
				"multidimensional arrays must have array expressions with matching dimensions")
		}
		inner = dimensions
	}
	if len(inner) == 0 {
		return NewArray(nil), nil
	}
	dimensions := append([]Dimension{{len(arrays), 1}}, inner...)
	count, err := CountElements(dimensions)
	if err != nil {
		return Null, err
	}
	elements := make([]Datum, 0, count)
	for _, item := range arrays {
		elements = append(elements, item.GetArray().Elements...)
	}
	return NewShapedArray(elements, dimensions), nil
}

// MapElements returns an array of a's shape with convert applied to each element that is not NULL.
func (a *Array) MapElements(convert func(Datum) (Datum, error)) (result Datum, err error) {
	elements, size := make([]Datum, len(a.Elements)), 0
	for i, element := range a.Elements {
		if !element.IsNull() {
			if elements[i], err = convert(element); err != nil {
				return Null, err
			}
			if size += elements[i].GetShallowSize(); size > MaxValueSize {
				return Null, NewValueSizeError()
			}
		}
	}
	return NewShapedArray(elements, a.Dimensions), nil
}
