package kvclient

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// database implements kv.Database.
type database struct {
	client      *Client
	incarnation kv.Version
	// prefix is also the cluster key that addresses the home range; dataPrefix adds the incarnation.
	prefix, dataPrefix []byte
	// cache may be nil.
	cache DatabaseCache

	// knownVersion is a version that home has applied, and so is below that of any future commit.
	knownVersion atomic.Uint64
	// knownVersionExpiresAt is the time from which knownVersion is too old for a commit.
	knownVersionExpiresAt atomic.Int64
	// recentSnapshotExpiresAt is the time from which a read with message.Read.NeedsRecentSnapshot must not use the cache.
	recentSnapshotExpiresAt atomic.Int64
	// contendedIndexes is the last message.Response.ContendedIndexes.
	contendedIndexes atomic.Uint64
	budget           budgetState
	commitLoad       commitLoad
	// operatorFlag is message.FlagOperator or zero.
	operatorFlag message.Flags
	// These count the acknowledged commits that this node is still resolving.
	smallBacklogCount, stagedBacklogCount atomic.Int32
	backlogWait                           backlogWait
}

func (c *Client) newDatabase(prefix []byte, incarnation kv.Version) *database {
	dataPrefix := keys.AppendIncarnation(slices.Clip(prefix), uint64(incarnation))
	opened := &database{client: c, incarnation: incarnation, prefix: prefix, dataPrefix: slices.Clip(dataPrefix)}
	opened.knownVersion.Store(uint64(incarnation))
	return opened
}

// target is a range as seen from one database.
type target struct {
	// clusterKey addresses the range.
	clusterKey []byte
	// bounds are the relative keys that the range holds.
	bounds keys.Span
}

func (d *database) isHome(clusterKey []byte) bool { return len(clusterKey) == len(d.prefix) }

// locate returns the range that holds a relative key, according to the range cache. A nil key denotes home.
func (d *database) locate(ctx context.Context, key []byte) (target, error) {
	clusterKey := d.prefix
	descriptor, err := d.client.locate(ctx, clusterKey)
	// Only the descriptor of the prefix identifies home. That of another key may be from before a split, and the cache
	// replaces it only after a request to that key.
	if err == nil && key != nil && bytes.HasPrefix(descriptor.Span.End, d.prefix) {
		if rowKey := append(d.dataPrefix, key...); !descriptor.Span.Contains(rowKey) {
			clusterKey = rowKey
			descriptor, err = d.client.locate(ctx, clusterKey)
		}
	}
	if err != nil {
		return target{}, err
	}
	located := target{clusterKey: clusterKey, bounds: keys.MakeRelativeSpan(descriptor.Span, d.dataPrefix)}
	if key == nil && located.bounds.IsEmpty() {
		// Home ends inside a later incarnation, and says why this one has ended.
		_, err = d.open(ctx, &message.Request{Body: &message.Open{}})
	}
	return located, err
}

// send addresses request to this incarnation, and passes on unreported cost.
func (d *database) send(ctx context.Context, clusterKey []byte, request *message.Request, response *message.Response) error {
	request.Incarnation, request.Flags = d.incarnation, request.Flags|d.operatorFlag
	if d.isHome(clusterKey) {
		d.budget.attachReports(request)
	}
	err := d.client.send(ctx, clusterKey, request, response)
	request.Cost, request.RefusedCount = 0, 0
	d.budget.observeLevel(response)
	d.budget.observeStorage(response)
	if hasStatus(err, message.StatusThrottled) {
		d.budget.selectRefusal(request, response).rememberDelay(request.Stage, response.Details.RetryDelay, d.client.runtime.Now())
	}
	return err
}

// call is send that also waits: for locks, and for the transactions whose intents are in the way.
func (d *database) call(ctx context.Context, clusterKey []byte, request *message.Request, response *message.Response, onTimeout func() error) error {
	for {
		err := d.send(ctx, clusterKey, request, response)
		switch {
		case hasStatus(err, message.StatusBlocked):
			err = d.clearIntent(ctx, request, response)
		case hasStatus(err, message.StatusFenced) && request.GetType() == message.TypeSetSequence:
			request.Body.(*message.SetSequence).Token, err = response.Token, context.Cause(ctx)
		case !hasStatus(err, message.StatusRetry):
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case response.IsOverBacklogLimit && request.GetType() != message.TypeAwaitBackup:
			if err = d.waitForBacklogLimit(ctx); err == nil && onTimeout != nil {
				err = onTimeout()
			}
		case onTimeout != nil:
			err = onTimeout()
		default:
			err = nil
		}
		if err != nil {
			return err
		}
	}
}

// convertError turns a status into what a caller of kv.Txn or kv.Database expects.
func (d *database) convertError(err error, response *message.Response) error {
	if err == nil {
		return nil
	}
	status, ok := errors.AsType[message.Status](err)
	if !ok {
		return err
	}
	switch status {
	case message.StatusConflict, message.StatusTooOld:
		return kv.ErrConflict
	case message.StatusSchemaChanged:
		return kv.ErrSchemaChanged
	case message.StatusSequenceExhausted:
		return kv.ErrSequenceExhausted
	case message.StatusNotFound:
		return sqlstate.Errorf(sqlstate.DatabaseDropped, "terminating connection because the database was deleted")
	case message.StatusReplaced:
		return kv.NewRestoredError()
	case message.StatusSuspended:
		return kv.NewSuspendedError()
	case message.StatusDeadlock:
		return sqlstate.Errorf(sqlstate.DeadlockDetected, "deadlock detected")
	case message.StatusIdleHolder:
		return newIdleHolderError()
	case message.StatusTerminated:
		return newTerminationError()
	case message.StatusLockUnavailable:
		return sqlstate.Errorf(sqlstate.LockNotAvailable, "could not obtain lock on row")
	case message.StatusStorageFull:
		return newStorageError(response)
	case message.StatusReservationLost:
		return sqlstate.Errorf(sqlstate.SerializationFailure, "could not commit because concurrent transactions have used up the storage ceiling").
			WithDetail("The transaction lost its reservation of storage, for example at a change of leader.").WithHint("Retry the transaction.")
	case message.StatusRowExceedsMemory:
		return sqlstate.Errorf(sqlstate.OutOfMemory, "row is too big for the memory of its storage node").
			WithHint("Store less in the row, or start the storage nodes with a --memory of at least 1GiB.")
	case message.StatusDiskFull:
		return newDiskFullError()
	case message.StatusThrottled:
		return admission.NewThrottleError("request unit", response.Details.RetryDelay)
	default:
		return err
	}
}

// OpenForOperator implements kv.Database.
func (d *database) OpenForOperator() kv.Database {
	opened := d.client.newDatabase(d.prefix, d.incarnation)
	opened.operatorFlag = message.FlagOperator
	return opened
}

func (d *database) open(ctx context.Context, request *message.Request) (*message.Response, error) {
	var response message.Response
	return &response, d.convertError(d.call(ctx, d.prefix, request, &response, nil), &response)
}

// LoadCatalog implements kv.Database.
func (d *database) LoadCatalog(ctx context.Context, cachedSchemaVersion kv.Version) (kv.Catalog, error) {
	response, err := d.open(ctx, &message.Request{Body: &message.Open{LoadsCatalog: true, CachedSchemaVersion: cachedSchemaVersion}})
	if err != nil {
		return kv.Catalog{}, err
	}
	return getCatalog(response), nil
}

// GetUsage implements kv.Database.
func (d *database) GetUsage(ctx context.Context) (kv.Usage, error) {
	response, err := d.open(ctx, &message.Request{Body: &message.Open{}})
	if err != nil {
		return kv.Usage{}, err
	}
	return response.Details.Databases[0].Usage, nil
}
