package readcache

import (
	"cmp"
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

const (
	// maxReadCost is the work of one Read, after which its statement may have to wait for a slot.
	maxReadCost = admission.Cost(admission.TimeSlice)
	// manyReadCount is the number of reads above which storage treats a request as long.
	manyReadCount = 48
	// maxResultSize bounds what a statement holds while it waits for that slot, which is before it is charged the memory. Only a large
	// row exceeds it. Home limits the replies with such rows that are in flight.
	maxResultSize = 512 << 10
	// maxPooledSize is the largest buffer that is kept for reuse.
	maxPooledSize = 1 << 20
)

// evaluator holds the buffers of one Read.
type evaluator struct {
	reader   mvcc.Reader
	selector fields.Selector
}

var evaluatorPool = sync.Pool{New: func() any { return new(evaluator) }}

// Read implements kvclient.DatabaseCache. It leaves any error for home to report.
func (d *database) Read(target kvclient.CacheTarget, body *message.Read) (response message.Response, isAnswered bool) {
	current := d.current.Load()
	if current == nil {
		return response, false
	}
	source := current.useState(target)
	if source.tree == nil {
		return response, false
	}
	e := evaluatorPool.Get().(*evaluator)
	e.reader.ResetToCopy(source.tree)
	err := e.executeReads(body, &response)
	response.Version, response.Cost = cmp.Or(target.Snapshot, source.lastVersion), e.reader.Cost
	if isAnswered = err == nil && tryCopyResults(&response); isAnswered {
		d.cache.Statistics.ReadCount.Add(1)
	}
	if e.reader.GetBufferedSize() <= maxPooledSize {
		evaluatorPool.Put(e)
	}
	return response, isAnswered
}

func (e *evaluator) executeReads(body *message.Read, response *message.Response) (err error) {
	maxCost := invariants.VaryValue("maxCachedReadCost", maxReadCost, admission.SeekCost)
	options := mvcc.ReadOptions{MaxCost: maxCost, IsLong: len(body.Reads) > manyReadCount}
	if body.Program != nil {
		options.Selector, options.IsPacked, err = &e.selector, body.IsPacked, e.selector.Load(body.Program)
	}
	response.Results = make([]kv.Result, 0, len(body.Reads))
	for index := 0; index < len(body.Reads) && err == nil && e.reader.Cost <= maxCost; index++ {
		response.Results = response.Results[:index+1]
		response.Results[index], err = e.reader.Read(body.Reads[index], options)
	}
	if err == nil && len(body.PrefetchHints) > 0 {
		options.MaxCost = e.reader.Cost + maxCost
		response.Prefetched, err = e.reader.Prefetch(nil, body.PrefetchHints, response.Results, options)
	}
	return err
}

// resultBuffer holds the results of one Read. A result that aliased a page would retain more memory than its statement is charged for.
type resultBuffer struct {
	data  []byte
	pairs []kv.Pair
}

func visitResults(response *message.Response, visit func(*kv.Result)) {
	for index := range response.Results {
		visit(&response.Results[index])
	}
	for index := range response.Prefetched {
		visit(&response.Prefetched[index].Result)
	}
}

// tryCopyResults returns false if the results exceed maxResultSize.
func tryCopyResults(response *message.Response) bool {
	size, pairCount := 0, 0
	visitResults(response, func(result *kv.Result) {
		size, pairCount = size+len(result.Packed)+len(result.JoinedKeys)+len(result.Resume), pairCount+len(result.Pairs)
		for index := range result.Pairs {
			pair := &result.Pairs[index]
			size += len(pair.Key) + len(pair.Value) + len(pair.RowKey)
		}
	})
	for index := range response.Prefetched {
		size += len(response.Prefetched[index].Start)
	}
	if size > maxResultSize {
		return false
	}
	buffer := resultBuffer{make([]byte, 0, size), make([]kv.Pair, 0, pairCount)}
	visitResults(response, buffer.copyResult)
	for index := range response.Prefetched {
		response.Prefetched[index].Start = buffer.copyBytes(response.Prefetched[index].Start)
	}
	return true
}

// copyBytes returns nil for an empty value, as a decoded reply has.
func (b *resultBuffer) copyBytes(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	b.data = append(b.data[len(b.data):], value...)
	return slices.Clip(b.data)
}

func (b *resultBuffer) copyResult(result *kv.Result) {
	b.pairs = b.pairs[len(b.pairs):]
	for _, pair := range result.Pairs {
		b.pairs = append(b.pairs, kv.Pair{Key: b.copyBytes(pair.Key), Value: b.copyBytes(pair.Value), RowKey: b.copyBytes(pair.RowKey)})
	}
	result.Pairs = nil
	if len(b.pairs) > 0 {
		result.Pairs = slices.Clip(b.pairs)
	}
	result.Packed, result.JoinedKeys, result.Resume = b.copyBytes(result.Packed), b.copyBytes(result.JoinedKeys), b.copyBytes(result.Resume)
}
