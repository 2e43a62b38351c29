package kvclient

import (
	"bytes"
	"cmp"
	"context"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// OverlayTombstone is the value that hides a row of an Overlay's source.
var OverlayTombstone = []byte{0xff}

// Overlay is a prototype of a copy-on-write clone: a database of its own writes, over its source at one version. It does
// not store that reference or retain the source's old versions.
type Overlay struct {
	kv.Database
	client  *Client
	name    string
	header  kv.Header
	source  *database
	version kv.Version
}

// CreateOverlay clones sourceName without reading a row.
func (c *Client) CreateOverlay(ctx context.Context, name, sourceName string) (*Overlay, error) {
	header, version, _, err := c.ExportDatabase(ctx, sourceName)
	if err != nil {
		return nil, err
	}
	overlay := &Overlay{client: c, name: name, source: c.newDatabase(c.makePrefix(sourceName), header.Incarnation), version: version}
	overlay.header, err = c.CreateDatabaseFrom(ctx, name, kv.Header{Budget: header.Budget}, nil)
	overlay.Database = c.newDatabase(c.makePrefix(name), overlay.header.Incarnation)
	return overlay, err
}

// ReadOnce runs one read in a transaction of its own, at snapshot unless that is zero.
func ReadOnce(ctx context.Context, database kv.Database, snapshot kv.Version, read kv.Read) (kv.Result, error) {
	reader := database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()}).(*txn)
	defer reader.Rollback()
	reader.snapshot = snapshot
	reader.DescribeStatement(kv.Statement{IsReadOnly: true})
	results, err := reader.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
	if err != nil {
		return kv.Result{}, err
	}
	return results[0], nil
}

// Read asks both databases at once, and merges their forward results.
func (o *Overlay) Read(ctx context.Context, read kv.Read) (merged kv.Result, err error) {
	var inherited kv.Result
	sourceErrors := make(chan error)
	go func() {
		var err error
		inherited, err = ReadOnce(ctx, o.source, o.version, read)
		sourceErrors <- err
	}()
	own, err := ReadOnce(ctx, o.Database, 0, read)
	if err := cmp.Or(err, <-sourceErrors); err != nil {
		return merged, err
	}
	merged.Resume = inherited.Resume
	if own.Resume != nil && (merged.Resume == nil || bytes.Compare(own.Resume, merged.Resume) < 0) {
		merged.Resume = own.Resume
	}
	merged.Pairs = make([]kv.Pair, 0, len(own.Pairs)+len(inherited.Pairs))
	for len(own.Pairs)+len(inherited.Pairs) > 0 {
		next := &inherited
		if len(own.Pairs) > 0 && (len(inherited.Pairs) == 0 || bytes.Compare(own.Pairs[0].Key, inherited.Pairs[0].Key) <= 0) {
			next = &own
		}
		pair := next.Pairs[0]
		next.Pairs = next.Pairs[1:]
		if len(inherited.Pairs) > 0 && bytes.Equal(inherited.Pairs[0].Key, pair.Key) {
			inherited.Pairs = inherited.Pairs[1:]
		}
		if (merged.Resume == nil || bytes.Compare(pair.Key, merged.Resume) < 0) && !bytes.Equal(pair.Value, OverlayTombstone) {
			merged.Pairs = append(merged.Pairs, pair)
		}
	}
	return read.ApplyLimit(merged), nil
}

// DetachSource copies the inherited rows, which must precede the reclamation of a deleted source.
func (o *Overlay) DetachSource(ctx context.Context) error {
	_, err := o.client.RestoreDatabase(ctx, o.name, kv.Snapshot{Incarnation: o.header.Incarnation}, func(yield func([]kv.Pair, error) bool) {
		for read, hasMore := (kv.Read{Start: keys.RelativeSpan.Start, End: keys.RelativeSpan.End}), true; hasMore; {
			result, err := o.Read(ctx, read)
			hasMore = yield(result.Pairs, err) && err == nil && read.Advance(result)
		}
	})
	return err
}
