package types

import (
	"slices"
	"sync/atomic"
)

const (
	// minBufferedElementCount is the length from which Extend leaves room for later calls.
	minBufferedElementCount = 32
	// bufferGrowthDivisor bounds that room, and so the memory that an array retains beyond its GetMemorySize.
	bufferGrowthDivisor = 8
)

// arrayBuffer is shared by immutable arrays whose elements are prefixes of its own.
type arrayBuffer struct {
	elements []Datum
	// usedCount is the length of the longest of those arrays. Only that one can be extended in place.
	usedCount       atomic.Int64
	maxElementsSize int
}

// getElementsSize measures a long array once, because a join may buffer it with each of its rows.
func (a *Array) getElementsSize() int {
	if len(a.Elements) < minBufferedElementCount {
		return GetRowMemorySize(a.Elements)
	}
	if a.elementsSize.Load() == 0 {
		a.elementsSize.Store(int64(GetRowMemorySize(a.Elements)))
	}
	return int(a.elementsSize.Load())
}

// Extend returns an array with the elements of a, then added, and the given dimensions. A loop that extends its previous
// result takes linear time.
func (a *Array) Extend(added []Datum, dimensions []Dimension) Datum {
	oldCount, count := len(a.Elements), len(a.Elements)+len(added)
	if oldCount < minBufferedElementCount {
		return NewShapedArray(slices.Concat(a.Elements, added), dimensions)
	}
	buffer, size := a.buffer, a.getElementsSize()+GetRowMemorySize(added)
	if buffer == nil || count > len(buffer.elements) || size > buffer.maxElementsSize || !buffer.usedCount.CompareAndSwap(int64(oldCount), int64(count)) {
		buffer = &arrayBuffer{elements: make([]Datum, count+count/bufferGrowthDivisor), maxElementsSize: size + size/bufferGrowthDivisor}
		buffer.usedCount.Store(int64(count))
		copy(buffer.elements, a.Elements)
	}
	copy(buffer.elements[oldCount:], added)
	result := NewShapedArray(buffer.elements[:count:count], dimensions)
	result.GetArray().buffer = buffer
	result.GetArray().elementsSize.Store(int64(size))
	return result
}
