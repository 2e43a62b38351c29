package exec

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
)

// readSize approximates the memory of one kv.Read and its result, without the keys.
const readSize = 160

// spanBuilder turns the key constraints of a scan into storage reads.
type spanBuilder struct {
	node                  *plan.Scan
	matches, lower, upper exprList
	likePattern           evaluator // May be nil.
	likePrefix            string
	// combination holds one value for each match. It is nil unless a match is an array.
	combination    []types.Datum
	isPointLookup  bool
	followsEntries bool
	// keyBytes holds the keys of the reads since the last reset.
	keyBytes []byte
	memory   memoryCharge
}

func (e *execution) newSpanBuilder(node *plan.Scan) spanBuilder {
	b := spanBuilder{node: node, isPointLookup: node.IsPointLookup(), followsEntries: node.NeedsIndexJoin(),
		memory: memoryCharge{execution: e}}
	if node.HasArrayMatch() {
		b.combination = e.newScratch(len(node.Matches))
	}
	values := make([]*plan.Expr, len(node.Matches))
	for i, match := range node.Matches {
		values[i] = match.Value
	}
	b.matches = e.compileList(values)
	if node.Lower != nil {
		b.lower = e.compileList(node.Lower.Values)
	}
	if node.Upper != nil {
		b.upper = e.compileList(node.Upper.Values)
	}
	b.likePattern = e.compile(node.LikePattern)
	return b
}

// reset invalidates the reads built so far.
func (b *spanBuilder) reset() {
	b.keyBytes, b.likePrefix = resetSlice(b.keyBytes), ""
	b.memory.clear()
}

// appendReads appends the reads for the current registers, in the order of the scan.
func (b *spanBuilder) appendReads(reads []kv.Read) ([]kv.Read, error) {
	values, err := b.matches.evaluate()
	if err != nil {
		return reads, err
	}
	for i, value := range values {
		if value.IsNull() && !b.node.Matches[i].MatchesNull {
			return reads, nil
		}
	}
	for _, bound := range []*exprList{&b.lower, &b.upper} {
		if boundValues, err := bound.evaluate(); err != nil || len(boundValues) > 0 && boundValues[0].IsNull() {
			return reads, err
		}
	}
	if b.likePattern != nil {
		pattern, err := b.likePattern()
		if err != nil || pattern.IsNull() {
			return reads, err
		}
		b.likePrefix = builtins.ExtractLikePrefix(pattern.GetText())
	}
	if b.combination == nil {
		return b.appendChargedRead(reads, values, 0)
	}
	return b.appendArrayReads(reads, values)
}

func (b *spanBuilder) appendArrayReads(reads []kv.Read, values []types.Datum) ([]kv.Read, error) {
	first := len(reads)
	reads, err := b.appendCombinations(reads, values, 0, 0)
	if err != nil {
		return reads, err
	}
	added := reads[first:]
	compare := func(x, y kv.Read) int { return bytes.Compare(x.Start, y.Start) }
	if err := sortMetered(b.memory.execution.meter, added, compare); err != nil {
		return reads, err
	}
	added = slices.CompactFunc(added, func(x, y kv.Read) bool { return compare(x, y) == 0 })
	if b.node.Reverse {
		slices.Reverse(added)
	}
	return reads[:first+len(added)], nil
}

// appendCombinations appends a read for each combination of the values from position on. elementIndex is that of the
// previous array's current element.
func (b *spanBuilder) appendCombinations(reads []kv.Read, values []types.Datum, position, elementIndex int) (_ []kv.Read, err error) {
	for ; position < len(values) && !b.node.Matches[position].IsArray; position++ {
		b.combination[position] = values[position]
	}
	if position == len(values) {
		return b.appendChargedRead(reads, b.combination, readSize)
	}
	elements := values[position].GetArray().Elements
	start, end := 0, len(elements)
	if b.node.Matches[position].IsPaired {
		start, end = elementIndex, elementIndex+1
	}
	for index := start; index < end && err == nil; index++ {
		if !elements[index].IsNull() {
			b.combination[position] = elements[index]
			reads, err = b.appendCombinations(reads, values, position+1, index)
		}
	}
	return reads, err
}

// appendChargedRead charges the keys of one read, and overheadSize more bytes. A key can be as large as any value.
func (b *spanBuilder) appendChargedRead(reads []kv.Read, values []types.Datum, overheadSize int) ([]kv.Read, error) {
	const copyCount, stepsPerRead, bytesPerStep = 3, 8, 64
	size := len(b.likePrefix) + types.GetRowMemorySize(values) + types.GetRowMemorySize(b.lower.values) + types.GetRowMemorySize(b.upper.values)
	if err := b.memory.grow(overheadSize + copyCount*size); err != nil {
		return reads, err
	}
	return b.appendRead(reads, values), b.memory.execution.meter.Step(stepsPerRead + size/bytesPerStep)
}

func (b *spanBuilder) appendRead(reads []kv.Read, values []types.Datum) []kv.Read {
	node, start := b.node, len(b.keyBytes)
	b.keyBytes = table.AppendKeyPrefix(b.keyBytes, node.Index, values)
	prefix := slices.Clip(b.keyBytes[start:])
	read := kv.Read{Start: prefix, IndexJoin: b.followsEntries}
	if b.isPointLookup {
		return append(reads, read)
	}
	var span keys.Span
	switch {
	case node.Lower != nil || node.Upper != nil:
		span = b.makeRangeSpan(prefix)
	case b.likePrefix != "":
		span = table.MakeTextPrefixSpan(prefix, &node.Index.Keys[len(values)], b.likePrefix)
	default:
		span = keys.MakePrefixSpan(prefix)
	}
	if span.IsEmpty() {
		return reads
	}
	read.Start, read.End, read.Reverse = span.Start, span.End, node.Reverse
	return append(reads, read)
}

func (b *spanBuilder) makeRangeSpan(prefix []byte) keys.Span {
	columns := b.node.Index.Keys[len(b.node.Matches):]
	makeBound := func(bound *plan.KeyBound, values []types.Datum) table.Bound {
		if len(values) == 0 {
			return table.Bound{}
		}
		return table.Bound{Value: values[0], Inclusive: bound.Inclusive || len(values) > 1}
	}
	span := table.MakeRangeSpan(prefix, &columns[0], makeBound(b.node.Lower, b.lower.values),
		makeBound(b.node.Upper, b.upper.values))
	// The later fields of a row comparison narrow the span; its filter rejects the NULLs that remain inside.
	narrow := func(bound *plan.KeyBound, values []types.Datum, isStart bool) {
		if len(values) < 2 || hasNull(values) {
			return
		}
		key := prefix
		for i, value := range values {
			key = table.AppendKeyValue(key, &columns[i], value)
		}
		if isStart != bound.Inclusive {
			key = keys.MakePrefixEnd(key)
		}
		if isStart {
			span.Start = key
		} else {
			span.End = key
		}
	}
	narrow(b.node.Lower, b.lower.values, !columns[0].Descending)
	narrow(b.node.Upper, b.upper.values, columns[0].Descending)
	return span
}
