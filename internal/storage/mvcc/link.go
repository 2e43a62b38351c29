package mvcc

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
)

const (
	// recentLinkedCount is the number of a link's last reads among which a repeated one is omitted.
	recentLinkedCount = 16
	maxLinkedKeySize  = 1024
	// linkedRowCost is that of deriving one key.
	linkedRowCost = admission.Cost(100)
)

// ReadLinks appends the results of links to linked, which is empty, until Cost exceeds options.MaxCost. The rows of
// sources must not be packed with their keys.
func (r *Reader) ReadLinks(linked []kv.LinkedResult, links []kv.Link, sources []kv.Result, options ReadOptions) ([]kv.LinkedResult, error) {
	options.Selector, options.IsPacked = nil, false
	l := linker{Reader: r, options: options, results: linked}
	for index := range links {
		l.link, l.linkIndex, l.firstResult = &links[index], index, len(l.results)
		if l.link.Source == 0 {
			for position := range sources {
				l.followRows(sources[position])
			}
		}
		for position := range l.firstResult {
			if l.results[position].LinkIndex == l.link.Source-1 {
				l.followRows(l.results[position].Result)
			}
		}
	}
	return l.results, l.err
}

// linker is the state of one ReadLinks.
type linker struct {
	*Reader
	options ReadOptions
	results []kv.LinkedResult
	err     error

	link *kv.Link
	// firstResult is the position of link's first result.
	linkIndex, firstResult int
}

func (l *linker) followRows(source kv.Result) {
	for source.GetRowCount() > 0 && l.err == nil && l.Cost <= l.options.MaxCost {
		l.Cost += linkedRowCost
		key, ok := l.makeKey(source.TakeRow())
		recent := l.results[max(l.firstResult, len(l.results)-recentLinkedCount):]
		if !ok || slices.ContainsFunc(recent, func(other kv.LinkedResult) bool { return bytes.Equal(other.Start, key) }) {
			continue
		}
		key = l.retain(key)
		var result kv.Result
		if result, l.err = l.Read(l.link.MakeRead(key), l.options); l.err == nil {
			l.results = append(l.results, kv.LinkedResult{LinkIndex: l.linkIndex, Start: key, Result: result})
		}
	}
}

// makeKey returns the key that the link derives from row, which is valid until the next read.
func (l *linker) makeKey(row []byte) (_ []byte, ok bool) {
	l.storedKey, ok = l.storedKey[:0], true
	for _, part := range l.link.Parts {
		if l.storedKey = append(l.storedKey, part.Bytes...); ok && part.Format != fields.KeyNone {
			l.storedKey, ok = fields.AppendFieldKey(l.storedKey, row, part.FieldID, part.Format)
		}
	}
	return l.storedKey, ok && len(l.storedKey) <= maxLinkedKeySize && keys.RelativeSpan.Contains(l.storedKey)
}
