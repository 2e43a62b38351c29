package storage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/concurrency"
)

// tombstoneReaderCount bounds the concurrent requests to the backup store.
const tombstoneReaderCount = 64

// selectOwnDeletions fails if only the operator can tell whether a tombstone is this cluster's.
func selectOwnDeletions(statuses map[concurrency.DatabaseKey]backup.DeletionStatus, clusterID string) (map[concurrency.DatabaseKey]bool, error) {
	isDeleted := map[concurrency.DatabaseKey]bool{}
	var ambiguousNames []string
	for database, status := range statuses {
		isDeleted[database] = status == backup.DeletedByCluster
		if status == backup.DeletedByUnknownCluster {
			ambiguousNames = append(ambiguousNames, fmt.Sprintf("%s.%d", database.Name, database.ID))
		}
	}
	if len(ambiguousNames) > 0 {
		slices.Sort(ambiguousNames)
		return nil, fmt.Errorf("the tombstones %v in deleted/ of the backup store name no cluster; rename each with the suffix .%s if this cluster "+
			"has deleted that database, or with the suffix .unknown to keep it, and repeat the command", ambiguousNames, clusterID)
	}
	return isDeleted, nil
}

// findDeletedDatabases returns the databases of a local replica that have a tombstone in the backup store.
func (n *node) findDeletedDatabases(ctx context.Context, span keys.Span) (map[concurrency.DatabaseKey]backup.DeletionStatus, error) {
	store := n.getBackupStore()
	if store == nil {
		return nil, nil
	}
	storeIDs, err := collectRecoverable(ctx, n, span, keys.UsageSpace, concurrency.DecodeStoreID)
	if err != nil {
		return nil, err
	}
	delete(storeIDs, 0)
	if err := store.RequireIdentity(ctx, slices.Collect(maps.Keys(storeIDs))); err != nil {
		return nil, err
	}
	return n.findTombstones(ctx, store, span)
}

// findTombstones is findDeletedDatabases for a store that is known to be this cluster's.
func (n *node) findTombstones(ctx context.Context, store *backup.Store, span keys.Span) (map[concurrency.DatabaseKey]backup.DeletionStatus, error) {
	candidates, err := collectRecoverable(ctx, n, span, keys.HeaderSpace, concurrency.DecodeDatabaseKey)
	if err != nil {
		return nil, err
	}
	findLastUploadTime := sync.OnceValues(func() (int64, error) { return n.findLastUploadTime(ctx, span) })
	var mutex sync.Mutex
	statuses := map[concurrency.DatabaseKey]backup.DeletionStatus{}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(tombstoneReaderCount)
	for database := range candidates {
		group.Go(func() error {
			status, err := store.LoadDeletionStatus(groupContext, database.Name, database.ID, findLastUploadTime)
			mutex.Lock()
			defer mutex.Unlock()
			if status != backup.NotDeleted {
				statuses[database] = status
			}
			return err
		})
	}
	err = group.Wait()
	return statuses, err
}

// findLastUploadTime returns the highest message.Extent.LastTime in a local replica.
func (n *node) findLastUploadTime(ctx context.Context, span keys.Span) (int64, error) {
	var lastTime int64
	scanError, err := awaitResult(ctx, func(done func(error)) {
		n.store.VisitRecoverablePairs(span, keys.ExtentSpace, func(_, value []byte) { lastTime = max(lastTime, concurrency.DecodeExtentTime(value)) }, done)
	})
	if err != nil {
		return 0, err
	}
	return lastTime, scanError
}

// collectRecoverable returns the results of decode for what a recovery of span can leave in space.
func collectRecoverable[T comparable](
	ctx context.Context, n *node, span keys.Span, space keys.Space, decode func(prefix, value []byte) (T, error),
) (map[T]bool, error) {
	collected := map[T]bool{}
	var decodeError error
	scanError, err := awaitResult(ctx, func(done func(error)) {
		n.store.VisitRecoverablePairs(span, space, func(prefix, value []byte) {
			decoded, err := decode(prefix, value)
			collected[decoded], decodeError = true, errors.Join(decodeError, err)
		}, done)
	})
	if err != nil {
		return nil, err
	}
	return collected, errors.Join(scanError, decodeError)
}
