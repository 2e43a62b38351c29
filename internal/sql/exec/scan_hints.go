package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
)

const (
	// maxHintCount bounds the hints of one request.
	maxHintCount = 16
	// maxPrefetchedSize is the memory of a scan's results after which an execution keeps no more. A larger join is better
	// served by its own batches and its index cache.
	maxPrefetchedSize      = 1 << 20
	minRememberedReadCount = 64
	// unknownPrefetchLimit bounds a prefetched scan whose consumer may stop early.
	unknownPrefetchLimit = 100
)

// prefetchedResults holds what storage has read for a scan together with an earlier scan's rows.
//
// A result is used only if the scan then builds the same read, so a wrong guess costs time and never a wrong row.
type prefetchedResults struct {
	byStart map[string]kv.Result
	memory  memoryCharge
	// missing is the part of a request that byStart does not answer.
	missing []kv.Read
	results []kv.Result
}

// getPrefetchedResults returns the results of node, which its source may reference before it is built.
func (e *execution) getPrefetchedResults(node *plan.Scan) *prefetchedResults {
	if !node.IsPrefetched || !e.isReadOnly() {
		return nil
	}
	if e.prefetchedResults[node] == nil {
		if e.prefetchedResults == nil {
			e.prefetchedResults = map[*plan.Scan]*prefetchedResults{}
		}
		prefetched := &prefetchedResults{memory: memoryCharge{execution: e}}
		e.prefetchedResults[node] = prefetched
		e.addCloser(prefetched.reset)
	}
	return e.prefetchedResults[node]
}

func (r *prefetchedResults) reset() {
	const maxRetainedCount = 64
	if len(r.byStart) > maxRetainedCount {
		r.byStart = nil
	}
	clear(r.byStart)
	r.missing, r.results = resetSlice(r.missing), resetSlice(r.results)
	r.memory.clear()
}

// add retains start.
func (r *prefetchedResults) add(start []byte, result *kv.Result) error {
	if r.byStart == nil {
		r.byStart = map[string]kv.Result{}
	}
	size, count := readSize+result.GetMemorySize(), len(r.byStart)
	r.byStart[types.NewBytes(start).GetText()] = *result
	if len(r.byStart) == count {
		return nil
	}
	return r.memory.grow(size)
}

// addPointResults keeps the rows of a large batch of point reads, because the next batch often repeats their keys.
func (r *prefetchedResults) addPointResults(reads []kv.Read, results []kv.Result) (err error) {
	for i := 0; i < len(reads) && len(reads) >= minRememberedReadCount && !r.isFull() && err == nil; i++ {
		if reads[i].End == nil && len(results[i].Pairs) > 0 {
			err = r.add(results[i].Pairs[0].Key, &results[i])
		}
	}
	return err
}

func (r *prefetchedResults) isFull() bool { return r.memory.size >= maxPrefetchedSize }

func (r *prefetchedResults) find(read *kv.Read) (kv.Result, bool) {
	result, ok := r.byStart[string(read.Start)]
	return result, ok && !read.IsContinued
}

// read answers reads, and passes those that it has no result for to readMissing. The slice is valid until the next call.
func (r *prefetchedResults) read(reads []kv.Read, readMissing func([]kv.Read) ([]kv.Result, error)) (fetched []kv.Result, err error) {
	r.missing, r.results = r.missing[:0], r.results[:0]
	for i := range reads {
		if _, ok := r.find(&reads[i]); !ok {
			r.missing = append(r.missing, reads[i])
		}
	}
	if len(r.missing) > 0 {
		if fetched, err = readMissing(r.missing); err != nil {
			return nil, err
		}
	}
	for i, remaining := 0, fetched; i < len(reads); i++ {
		result, ok := r.find(&reads[i])
		if !ok {
			result, remaining = remaining[0], remaining[1:]
		}
		r.results = append(r.results, result)
	}
	return r.results, r.addPointResults(r.missing, fetched)
}

// hintBuilder requests the hints of one scan, and those of their targets in turn.
type hintBuilder struct {
	// hints is in preorder.
	hints   []*compiledHint
	request kv.PrefetchHints
	// targets parallels request.Requested.
	targets []*prefetchedResults
}

type compiledHint struct {
	*plan.PrefetchHint
	// source is nil for a hint of the scan itself.
	source  *compiledHint
	results *prefetchedResults
	// values has the operand of each match without a field.
	values        []operand
	count, offset evaluator
	parts         []kv.KeyPart
	// position is the kv.PrefetchHint.Source that stands for this hint in the current request, or 0 if that omits it.
	position int
}

// newHintBuilder returns nil if the scan has no hints to request.
func (e *execution) newHintBuilder(node *plan.Scan) *hintBuilder {
	if len(node.PrefetchHints) == 0 || !e.isReadOnly() {
		return nil
	}
	b := &hintBuilder{}
	b.addPrefetchHints(e, node, nil)
	e.addCloser(func() {
		b.request.Results = resetSlice(b.request.Results)
		for _, hint := range b.hints {
			for i := range hint.parts {
				clear(hint.parts[i].Bytes)
			}
		}
	})
	return b
}

func (b *hintBuilder) addPrefetchHints(e *execution, node *plan.Scan, source *compiledHint) {
	for _, hint := range node.PrefetchHints {
		if len(b.hints) == maxHintCount {
			return
		}
		compiled := &compiledHint{PrefetchHint: hint, source: source, results: e.getPrefetchedResults(hint.Target),
			values: make([]operand, len(hint.Fields)), parts: make([]kv.KeyPart, len(hint.Fields))}
		for i, field := range hint.Fields {
			compiled.parts[i].FieldID, compiled.parts[i].Format = field.ColumnID, field.Format
			if field.Format == fields.KeyNone {
				compiled.values[i] = e.compileOperand(hint.Target.Matches[i].Value)
			}
		}
		if limit := hint.Limit; limit != nil && limit.Count.IsRepeatable() && limit.Offset.IsRepeatable() {
			compiled.count, compiled.offset = e.compile(limit.Count), e.compile(limit.Offset)
		}
		b.hints = append(b.hints, compiled)
		b.addPrefetchHints(e, hint.Target, compiled)
	}
}

// prepare returns the hints of the next request, whose consumer expects to need rowGoal rows, or nil.
func (b *hintBuilder) prepare(rowGoal int) *kv.PrefetchHints {
	b.request.Requested, b.request.Results, b.targets = b.request.Requested[:0], b.request.Results[:0], b.targets[:0]
	for _, hint := range b.hints {
		hint.position = 0
		if hint.source != nil && hint.source.position == 0 || !hint.isUseful() || !hint.encodeParts() {
			continue
		}
		target := hint.Target
		requested := kv.PrefetchHint{Parts: hint.parts, IsScan: !target.IsPointLookup(), Reverse: target.Reverse,
			IndexJoin: target.NeedsIndexJoin(), Limit: hint.getLimit(rowGoal)}
		if hint.source != nil {
			requested.Source = hint.source.position
		}
		b.request.Requested, b.targets = append(b.request.Requested, requested), append(b.targets, hint.results)
		hint.position = len(b.targets)
	}
	if len(b.targets) == 0 {
		return nil
	}
	return &b.request
}

// distribute passes the results of the last request to their scans.
func (b *hintBuilder) distribute() error {
	for i := range b.request.Results {
		prefetched := &b.request.Results[i]
		if err := b.targets[prefetched.HintIndex].add(prefetched.Start, &prefetched.Result); err != nil {
			return err
		}
	}
	return nil
}

func (c *compiledHint) isUseful() bool {
	return len(c.results.byStart) == 0 || !c.results.isFull() && slices.ContainsFunc(c.Fields, func(field plan.PrefetchField) bool { return field.Format != fields.KeyNone })
}

// encodeParts returns false if the scan would read nothing, or fail.
func (c *compiledHint) encodeParts() bool {
	index := c.Target.Index
	for i := range c.parts {
		part := &c.parts[i]
		part.Bytes = part.Bytes[:0]
		if i == 0 {
			part.Bytes = keys.AppendIndexID(part.Bytes, index.ID)
		}
		if part.Format != fields.KeyNone {
			continue
		}
		value, err := c.values[i].get()
		if err != nil || value.IsNull() || value.GetShallowSize() > fields.MaxOperandSize {
			return false
		}
		part.Bytes = table.AppendKeyValue(part.Bytes, &index.Keys[i], value)
	}
	return true
}

// getLimit returns the number of pairs to read for each start of the target, or 0 for all.
func (c *compiledHint) getLimit(rowGoal int) int {
	if c.Limit == nil && (!c.IsJoined || rowGoal == 0) {
		return 0
	}
	if c.Limit != nil {
		count, countError := evaluateCount(c.count, unknownPrefetchLimit, "", "")
		offset, offsetError := evaluateCount(c.offset, 0, "", "")
		rowGoal = unknownPrefetchLimit
		if countError == nil && offsetError == nil {
			rowGoal = int(max(min(count, maxLimitedBatchSize)+min(offset, maxLimitedBatchSize), 1))
		}
	}
	return getPairGoal(c.Target, rowGoal)
}
