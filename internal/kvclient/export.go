package kvclient

import (
	"context"

	"github.com/maypok86/otter/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// maxCachedStateSize bounds the memory of one cachedState, and stateCacheSize that of all.
	maxCachedStateSize, stateCacheSize = 1 << 20, 16 << 20
	// pairMemorySize is the size of a kv.Pair.
	pairMemorySize = 72
)

// cachedState spares a template the reads of each creation. It is current while home returns the same token.
type cachedState struct {
	token uint64
	pairs []kv.Pair
	size  int
}

func newStateCache() *otter.Cache[string, *cachedState] {
	return otter.Must(&otter.Options[string, *cachedState]{
		MaximumWeight: stateCacheSize, Weigher: func(_ string, state *cachedState) uint32 { return uint32(state.size) },
	})
}

// add clears the token once the state is too large.
func (s *cachedState) add(pairs []kv.Pair) {
	for index := 0; index < len(pairs) && s.token != 0; index++ {
		s.pairs, s.size = append(s.pairs, pairs[index]), s.size+pairMemorySize+len(pairs[index].Key)+len(pairs[index].Value)
		if s.size > invariants.VaryValue("maxCachedStateSize", maxCachedStateSize, 1<<10) {
			*s = cachedState{}
		}
	}
}

// ExportDatabase implements kv.Cluster.
func (c *Client) ExportDatabase(ctx context.Context, name string) (kv.Header, kv.Version, kv.State, error) {
	prefix := c.makePrefix(name)
	response, err := c.sendLifecycle(ctx, prefix, &message.Request{Body: &message.BeginExport{}})
	if err != nil {
		return kv.Header{}, 0, nil, err
	}
	header := response.Details.Databases[0].Header
	return header, response.Version, func(yield func([]kv.Pair, error) bool) {
		if cached, isFound := c.states.GetIfPresent(name); isFound && cached.token == response.Token {
			yield(cached.pairs, nil)
			return
		}
		source, copied := c.newDatabase(prefix, header.Incarnation), &cachedState{token: response.Token, size: pairMemorySize + len(name)}
		source.operatorFlag = message.FlagOperator
		for pairs, err := range source.readSpans(ctx, response.Version, keys.ListRemainingSpans(response.Details.DroppedSpans), 0) {
			copied.add(pairs)
			if !yield(pairs, err) || err != nil {
				return
			}
		}
		if copied.token != 0 {
			c.states.Set(name, copied)
		}
	}, nil
}

// beginStateRead returns a transaction that reads at snapshot, without locks.
func (d *database) beginStateRead(snapshot kv.Version) *txn {
	reader := d.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter(), IsAdmitted: true}).(*txn)
	reader.snapshot = snapshot
	reader.DescribeStatement(kv.Statement{IsReadOnly: true})
	return reader
}

// readSpans reads sorted spans at snapshot, without locks. pageLimit is the kv.Read.Limit of all pages but a span's first;
// unless it is zero, none is read ahead.
func (d *database) readSpans(ctx context.Context, snapshot kv.Version, spans []keys.Span, pageLimit int) kv.State {
	return func(yield func([]kv.Pair, error) bool) {
		reader := d.beginStateRead(snapshot)
		defer reader.Rollback()
		for _, span := range spans {
			for read, hasMore := (kv.Read{Start: span.Start, End: span.End}), true; hasMore; {
				results, err := reader.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
				if err != nil {
					yield(nil, err)
					return
				} else if !yield(results[0].Pairs, nil) {
					return
				}
				hasMore = read.Advance(results[0])
				read.Limit = pageLimit
			}
		}
	}
}
