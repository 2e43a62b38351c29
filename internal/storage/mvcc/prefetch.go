package mvcc

import (
	"bytes"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// recentPrefetchCount is the number of a hint's last reads among which a repeated one is omitted.
	recentPrefetchCount = 16
	maxPrefetchKeySize  = 1024
	// prefetchRowCost is that of deriving one key.
	prefetchRowCost = admission.Cost(100)
)

// Prefetch appends the results of hints to prefetched, which is empty, until Cost exceeds options.MaxCost. The rows of
// sources must not be packed with their keys.
func (r *Reader) Prefetch(prefetched []kv.PrefetchedResult, hints []kv.PrefetchHint, sources []kv.Result, options ReadOptions) ([]kv.PrefetchedResult, error) {
	options.Selector, options.IsPacked = nil, false
	p := prefetcher{Reader: r, options: options, results: prefetched}
	for index := range hints {
		p.hint, p.hintIndex, p.firstResult = &hints[index], index, len(p.results)
		if p.hint.Source == 0 {
			for position := range sources {
				p.prefetchForRows(sources[position])
			}
		}
		for position := range p.firstResult {
			if p.results[position].HintIndex == p.hint.Source-1 {
				p.prefetchForRows(p.results[position].Result)
			}
		}
	}
	return p.results, p.err
}

// prefetcher is the state of one Prefetch.
type prefetcher struct {
	*Reader
	options ReadOptions
	results []kv.PrefetchedResult
	err     error

	hint *kv.PrefetchHint
	// firstResult is the position of hint's first result.
	hintIndex, firstResult int
}

func (p *prefetcher) prefetchForRows(source kv.Result) {
	for source.GetRowCount() > 0 && p.err == nil && p.Cost <= p.options.MaxCost {
		p.Cost += prefetchRowCost
		key, ok := p.makeKey(source.TakeRow())
		recent := p.results[max(p.firstResult, len(p.results)-recentPrefetchCount):]
		if !ok || slices.ContainsFunc(recent, func(other kv.PrefetchedResult) bool { return bytes.Equal(other.Start, key) }) {
			continue
		}
		key = p.retain(key)
		read := p.hint.MakeRead(key)
		if p.options.Bounds != nil && !(keys.Span{Start: read.Start, End: read.End}).IsWithin(*p.options.Bounds) {
			continue
		}
		if result, err := p.Read(read, p.options); err == nil {
			p.results = append(p.results, kv.PrefetchedResult{HintIndex: p.hintIndex, Start: key, Result: result})
		} else if !errors.Is(err, message.StatusWrongRange) {
			p.err = err
		}
	}
}

// makeKey returns the key that the hint derives from row, which is valid until the next read.
func (p *prefetcher) makeKey(row []byte) (_ []byte, ok bool) {
	p.storedKey, ok = p.storedKey[:0], true
	for _, part := range p.hint.Parts {
		p.storedKey = append(p.storedKey, part.Bytes...)
		if ok && part.Format != fields.KeyNone {
			p.storedKey, ok = fields.AppendFieldKey(p.storedKey, row, part.FieldID, part.Format)
		}
	}
	return p.storedKey, ok && len(p.storedKey) <= maxPrefetchKeySize && keys.RelativeSpan.Contains(p.storedKey)
}
