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
	// maxLinkCount bounds the links of one request.
	maxLinkCount = 16
	// maxLinkedSize is the memory of a scan's results after which an execution keeps no more. A larger join is better
	// served by its own batches and its index cache.
	maxLinkedSize          = 1 << 20
	minRememberedReadCount = 64
	// unknownLinkLimit bounds a linked scan whose consumer may stop early.
	unknownLinkLimit = 100
)

// linkedResults holds what storage has read for a scan together with an earlier scan's rows.
//
// A result is used only if the scan then builds the same read, so a wrong guess costs time and never a wrong row.
type linkedResults struct {
	byStart map[string]kv.Result
	memory  memoryCharge
	// missing is the part of a request that byStart does not answer.
	missing []kv.Read
	results []kv.Result
}

// getLinkedResults returns the results of node, which its source may reference before it is built.
func (e *execution) getLinkedResults(node *plan.Scan) *linkedResults {
	if !node.IsLinked || !e.isReadOnly() {
		return nil
	}
	if e.linkedResults[node] == nil {
		if e.linkedResults == nil {
			e.linkedResults = map[*plan.Scan]*linkedResults{}
		}
		linked := &linkedResults{memory: memoryCharge{execution: e}}
		e.linkedResults[node] = linked
		e.addCloser(linked.reset)
	}
	return e.linkedResults[node]
}

func (l *linkedResults) reset() {
	const maxRetainedCount = 64
	if len(l.byStart) > maxRetainedCount {
		l.byStart = nil
	}
	clear(l.byStart)
	l.missing, l.results = resetSlice(l.missing), resetSlice(l.results)
	l.memory.clear()
}

// add retains start.
func (l *linkedResults) add(start []byte, result *kv.Result) error {
	if l.byStart == nil {
		l.byStart = map[string]kv.Result{}
	}
	size, count := readSize+measureResult(result), len(l.byStart)
	if l.byStart[types.NewBytes(start).GetText()] = *result; len(l.byStart) == count {
		return nil
	}
	return l.memory.grow(size)
}

// addPointResults keeps the rows of a large batch of point reads, because the next batch often repeats their keys.
func (l *linkedResults) addPointResults(reads []kv.Read, results []kv.Result) (err error) {
	for i := 0; i < len(reads) && len(reads) >= minRememberedReadCount && !l.isFull() && err == nil; i++ {
		if reads[i].End == nil && len(results[i].Pairs) > 0 {
			err = l.add(results[i].Pairs[0].Key, &results[i])
		}
	}
	return err
}

func (l *linkedResults) isFull() bool { return l.memory.size >= maxLinkedSize }

func (l *linkedResults) find(read *kv.Read) (kv.Result, bool) {
	result, ok := l.byStart[string(read.Start)]
	return result, ok && !read.IsContinued
}

// read answers reads, and passes those that it has no result for to readMissing. The slice is valid until the next call.
func (l *linkedResults) read(reads []kv.Read, readMissing func([]kv.Read) ([]kv.Result, error)) (fetched []kv.Result, err error) {
	l.missing, l.results = l.missing[:0], l.results[:0]
	for i := range reads {
		if _, ok := l.find(&reads[i]); !ok {
			l.missing = append(l.missing, reads[i])
		}
	}
	if len(l.missing) > 0 {
		if fetched, err = readMissing(l.missing); err != nil {
			return nil, err
		}
	}
	for i, remaining := 0, fetched; i < len(reads); i++ {
		result, ok := l.find(&reads[i])
		if !ok {
			result, remaining = remaining[0], remaining[1:]
		}
		l.results = append(l.results, result)
	}
	return l.results, l.addPointResults(l.missing, fetched)
}

// linker requests the links of one scan, and those of their targets in turn.
type linker struct {
	// links is in preorder.
	links   []*compiledLink
	request kv.Links
	// targets parallels request.Requested.
	targets []*linkedResults
}

type compiledLink struct {
	*plan.Link
	// source is nil for a link of the scan itself.
	source  *compiledLink
	results *linkedResults
	// values has the operand of each match without a field.
	values        []operand
	count, offset evaluator
	parts         []kv.KeyPart
	// position is the kv.Link.Source that stands for this link in the current request, or 0 if that omits it.
	position int
}

// newLinker returns nil if the scan has no links to request.
func (e *execution) newLinker(node *plan.Scan) *linker {
	if len(node.Links) == 0 || !e.isReadOnly() {
		return nil
	}
	l := &linker{}
	l.addLinks(e, node, nil)
	e.addCloser(func() {
		l.request.Results = resetSlice(l.request.Results)
		for _, link := range l.links {
			for i := range link.parts {
				clear(link.parts[i].Bytes)
			}
		}
	})
	return l
}

func (l *linker) addLinks(e *execution, node *plan.Scan, source *compiledLink) {
	for _, link := range node.Links {
		if len(l.links) == maxLinkCount {
			return
		}
		compiled := &compiledLink{Link: link, source: source, results: e.getLinkedResults(link.Target),
			values: make([]operand, len(link.Fields)), parts: make([]kv.KeyPart, len(link.Fields))}
		for i, field := range link.Fields {
			if compiled.parts[i].FieldID, compiled.parts[i].Format = field.ColumnID, field.Format; field.Format == fields.KeyNone {
				compiled.values[i] = e.compileOperand(link.Target.Matches[i].Value)
			}
		}
		if limit := link.Limit; limit != nil && limit.Count.IsRepeatable() && limit.Offset.IsRepeatable() {
			compiled.count, compiled.offset = e.compile(limit.Count), e.compile(limit.Offset)
		}
		l.links = append(l.links, compiled)
		l.addLinks(e, link.Target, compiled)
	}
}

// prepare returns the links of the next request, whose consumer expects to need rowGoal rows, or nil.
func (l *linker) prepare(rowGoal int) *kv.Links {
	l.request.Requested, l.request.Results, l.targets = l.request.Requested[:0], l.request.Results[:0], l.targets[:0]
	for _, link := range l.links {
		if link.position = 0; link.source != nil && link.source.position == 0 || !link.isUseful() || !link.encodeParts() {
			continue
		}
		target := link.Target
		requested := kv.Link{Parts: link.parts, IsScan: !target.IsPointLookup(), Reverse: target.Reverse,
			Follow: target.FollowsEntries(), Limit: link.getLimit(rowGoal)}
		if link.source != nil {
			requested.Source = link.source.position
		}
		l.request.Requested, l.targets = append(l.request.Requested, requested), append(l.targets, link.results)
		link.position = len(l.targets)
	}
	if len(l.targets) == 0 {
		return nil
	}
	return &l.request
}

// distribute passes the results of the last request to their scans.
func (l *linker) distribute() error {
	for i := range l.request.Results {
		linked := &l.request.Results[i]
		if err := l.targets[linked.LinkIndex].add(linked.Start, &linked.Result); err != nil {
			return err
		}
	}
	return nil
}

func (c *compiledLink) isUseful() bool {
	return len(c.results.byStart) == 0 || !c.results.isFull() && slices.ContainsFunc(c.Fields, func(field plan.LinkField) bool { return field.Format != fields.KeyNone })
}

// encodeParts returns false if the scan would read nothing, or fail.
func (c *compiledLink) encodeParts() bool {
	index := c.Target.Index
	for i := range c.parts {
		part := &c.parts[i]
		if part.Bytes = part.Bytes[:0]; i == 0 {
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
func (c *compiledLink) getLimit(rowGoal int) int {
	if c.Limit == nil && (!c.IsJoined || rowGoal == 0) {
		return 0
	}
	if c.Limit != nil {
		count, countError := evaluateCount(c.count, unknownLinkLimit, "", "")
		offset, offsetError := evaluateCount(c.offset, 0, "", "")
		if rowGoal = unknownLinkLimit; countError == nil && offsetError == nil {
			rowGoal = int(max(min(count, maxLimitedBatchSize)+min(offset, maxLimitedBatchSize), 1))
		}
	}
	return getPairGoal(c.Target, rowGoal)
}
