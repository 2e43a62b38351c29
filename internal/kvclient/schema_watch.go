package kvclient

import (
	"context"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// schemaWatch lets a transaction that ignores schema changes learn, without another request, that there has been none.
type schemaWatch struct {
	// version is zero once home has answered.
	version     kv.Version
	isConfirmed bool
}

// WatchSchema implements kv.Txn.
func (t *txn) WatchSchema(version kv.Version) { t.schemaWatch = schemaWatch{version: version} }

// IsWatchedSchemaConfirmed implements kv.Txn.
func (t *txn) IsWatchedSchemaConfirmed() bool { return t.schemaWatch.isConfirmed }

// shouldWatchSchema excludes a version above the snapshot, at which home refuses to read.
func (t *txn) shouldWatchSchema(clusterKey []byte, request *message.Request) bool {
	version := t.schemaWatch.version
	return version != 0 && version <= t.snapshot && t.schemaVersion == 0 && request.IsPlainRead() && request.Flags&message.FlagSkipConfirm == 0 &&
		t.database.isHome(clusterKey)
}

// callWithSchemaWatch repeats the request without the watched version if that is outdated.
func (t *txn) callWithSchemaWatch(ctx context.Context, clusterKey []byte, request *message.Request, response *message.Response) error {
	t.schemaVersion, t.schemaWatch = t.schemaWatch.version, schemaWatch{}
	defer t.SetSchemaVersion(0)
	request.Flags &^= message.FlagKeepsSchema
	err := t.call(ctx, clusterKey, request, response)
	t.schemaWatch.isConfirmed = err == nil
	if !hasStatus(err, message.StatusSchemaChanged) {
		return err
	}
	t.schemaVersion, *response = 0, message.Response{}
	return t.call(ctx, clusterKey, request, response)
}
