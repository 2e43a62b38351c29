package textsearch

import (
	"cmp"
	"slices"
)

func compareLexemes(a, b *Query) int { return cmp.Compare(a.lexeme, b.lexeme) }

// sortOperands sorts by lexeme. ts_rank counts only the first of the operands with one lexeme, which may differ in
// isPrefix, so ties must end in PostgreSQL's order: that of Bentley and McIlroy's quicksort with a check for sorted input.
func sortOperands(meter Meter, operands []*Query) error {
	const minPartitionedCount = 7
	for len(operands) >= minPartitionedCount && !slices.IsSortedFunc(operands, compareLexemes) {
		if err := meter.Step(len(operands)); err != nil {
			return err
		}
		shorter, longer := partitionOperands(operands)
		if len(shorter) > len(longer) {
			shorter, longer = longer, shorter
		}
		if err := sortOperands(meter, shorter); err != nil {
			return err
		}
		operands = longer
	}
	slices.SortStableFunc(operands, compareLexemes)
	return nil
}

// choosePivot returns the index of the middle operand, of a median of three, or of a median of three such medians.
func choosePivot(operands []*Query) int {
	findMedian := func(a, b, c int) int {
		first, second, third := operands[a].lexeme, operands[b].lexeme, operands[c].lexeme
		switch {
		case first < second && second < third, first >= second && second > third:
			return b
		case (first < second) == (first < third):
			return c
		}
		return a
	}
	middle, last, stride := len(operands)/2, len(operands)-1, len(operands)/8
	switch {
	case len(operands) > 40:
		return findMedian(findMedian(0, stride, 2*stride), findMedian(middle-stride, middle, middle+stride),
			findMedian(last-2*stride, last-stride, last))
	case len(operands) > 7:
		return findMedian(0, middle, last)
	}
	return middle
}

// partitionOperands moves the operands that equal the pivot to their final positions, and returns the parts around them.
func partitionOperands(operands []*Query) (lesser, greater []*Query) {
	swap := func(i, j int) { operands[i], operands[j] = operands[j], operands[i] }
	swap(0, choosePivot(operands))
	pivot, count := operands[0].lexeme, len(operands)
	// The operands before equalEnd and from equalStart on equal the pivot. Those from left to right are unclassified.
	equalEnd, left, right, equalStart := 1, 1, count-1, count
	for left <= right {
		switch {
		case operands[left].lexeme == pivot:
			swap(equalEnd, left)
			equalEnd, left = equalEnd+1, left+1
		case operands[left].lexeme < pivot:
			left++
		case operands[right].lexeme == pivot:
			swap(right, equalStart-1)
			right, equalStart = right-1, equalStart-1
		case operands[right].lexeme > pivot:
			right--
		default:
			swap(left, right)
			left, right = left+1, right-1
		}
	}
	lesserCount, greaterCount := left-equalEnd, equalStart-left
	swapRuns := func(first, second, length int) {
		for offset := range length {
			swap(first+offset, second+offset)
		}
	}
	length := min(equalEnd, lesserCount)
	swapRuns(0, left-length, length)
	length = min(count-equalStart, greaterCount)
	swapRuns(left, count-length, length)
	return operands[:lesserCount], operands[count-greaterCount:]
}
