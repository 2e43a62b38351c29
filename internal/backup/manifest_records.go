package backup

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// The manifest gets each fact after the store has its object, and before the index or a client relies on it.

const (
	// logsPerWindow is how often per restore window a writer starts another log, and a leader writes another checkpoint.
	logsPerWindow = 7
	// A log expires after a number of such periods. One with removals outlasts every checkpoint that may still name the removed objects.
	ordinaryLogPeriodCount, removalLogPeriodCount = 1, 3
	// logExpiryMargin covers the skew between the clocks that date a log and its extents.
	logExpiryMargin = time.Hour
)

var errNoIdentity = errors.New("the backup store has no identity of the cluster")

// manifestBucket implements manifest.Bucket.
type manifestBucket struct{ store *Store }

func (b manifestBucket) ListKeys(ctx context.Context, prefix string, isShallow bool, visit func(name string, size int64)) error {
	prefix = b.store.clusterPrefix + prefix
	return b.store.visitKeys(ctx, prefix, isShallow, func(listed listedKey) error {
		visit(strings.TrimPrefix(listed.name, prefix), listed.size)
		return nil
	})
}

func (b manifestBucket) ReadRange(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	data, err := b.store.readKeyRange(ctx, b.store.clusterPrefix+key, offset, size)
	if isMissingObject(err) {
		return nil, fs.ErrNotExist
	}
	return data, err
}

func (b manifestBucket) WriteObject(ctx context.Context, key string, data []byte) error {
	object, err := b.store.startUpload(ctx, b.store.clusterPrefix+key)
	if err != nil {
		return err
	}
	defer object.abort()
	if _, err := object.Write(data); err != nil {
		return err
	}
	return object.commit()
}

func (b manifestBucket) DeleteObject(ctx context.Context, key string) error {
	return ignoreMissingObject(b.store.deleteKey(ctx, b.store.clusterPrefix+key))
}

// listCurrentStoreIDs returns the identities whose manifest logs count.
func (s *Store) listCurrentStoreIDs(ctx context.Context) ([]uint64, error) {
	ids, err := s.listStoreIDs(ctx)
	if err == nil && len(ids) == 0 {
		return nil, errNoIdentity
	}
	return selectCurrentIDs(ids), err
}

// getLogPeriod returns microseconds.
func (c *Config) getLogPeriod() int64 { return c.getWindow().Microseconds() / logsPerWindow }

func (c *Config) newManifestWriter(hashKey []byte, periodCount int64) *manifest.Writer {
	return manifest.NewWriter(manifest.WriterConfig{
		Bucket: manifestBucket{c.Store}, HashKey: hashKey, GetTime: c.getTime,
		GenerateNonce: func() uint64 { return uint64(generateNonce())<<32 | uint64(generateNonce()) },
		MayCreateRegistry: func() bool {
			return c.Store.cluster != nil && c.Store.cluster.source.Cache.IsActive(clusterconfig.ManifestRegistryVersion)
		},
		ScheduleLog: func() (rotationTime, expiryTime int64) {
			now, period := c.getTime(), c.getLogPeriod()
			return now + period, now + periodCount*period + logExpiryMargin.Microseconds()
		},
	})
}

func addRecords(batch *manifest.Batch, records ...message.ManifestRecord) {
	for _, record := range records {
		batch.Records = append(batch.Records, manifest.Record{Key: record.DatabasePrefix, Value: record.Append(nil)})
		for _, extent := range record.Extents {
			batch.LastChangeTime = max(batch.LastChangeTime, extent.LastTime)
		}
	}
}

func (c *Config) makeRecord(kind message.ManifestRecordKind, database databaseKey) message.ManifestRecord {
	return message.ManifestRecord{DatabasePrefix: keys.MakeDatabasePrefix(c.Client.GetHashKey(), database.name), Kind: kind, DatabaseID: database.id}
}

func (c *Config) makeUploadRecord(uploaded *entry) message.ManifestRecord {
	record := c.makeRecord(message.ManifestUpload, uploaded.database)
	record.Extents, record.Header, record.SnapshotChanges, record.StoreID = []message.Extent{uploaded.Extent}, uploaded.header, uploaded.snapshotChanges, uploaded.storeID
	return record
}

// recordExports adds the extents of exports, which are in the store, to the manifest. It omits the expired exports.
func (c *Config) recordExports(ctx context.Context, exports ...exportedJob) error {
	batches := map[uint64]*manifest.Batch{}
	for _, exported := range exports {
		if len(exported.export.extents) == 0 || c.getRemainingLifetime(exported.export) == 0 {
			continue
		}
		storeID := exported.export.storeIDs[0]
		if batches[storeID] == nil {
			batches[storeID] = new(manifest.Batch)
		}
		if checkpoint := exported.export.checkpoint; checkpoint != nil {
			batches[storeID].AddBatch(*checkpoint)
		}
		for _, extent := range exported.export.extents {
			addRecords(batches[storeID], c.makeUploadRecord(&extent.entry))
		}
	}
	for storeID, batch := range batches {
		if err := c.getManifestWriter().AppendBatch(ctx, storeID, *batch); err != nil {
			return err
		}
	}
	return nil
}

// recordDeletion keeps a deletion in effect in a copy of the store that lacks the tombstones.
func (c *Config) recordDeletion(ctx context.Context, storeID uint64, database databaseKey, deletionTime int64) error {
	if database.id == 0 {
		return nil
	}
	var batch manifest.Batch
	record := c.makeRecord(message.ManifestDeletion, database)
	record.DeletionTime = deletionTime
	addRecords(&batch, record)
	return c.getManifestWriter().AppendBatch(ctx, storeID, batch)
}

// recordAndMerge serves a writer that appends rarely, and has no background maintenance.
func (s *Store) recordAndMerge(ctx context.Context, writer *manifest.Writer, records []message.ManifestRecord) error {
	if len(records) == 0 {
		return nil
	}
	var batch manifest.Batch
	addRecords(&batch, records...)
	storeIDs, err := s.listCurrentStoreIDs(ctx)
	if err != nil {
		return err
	} else if err := writer.AppendBatch(ctx, slices.Max(storeIDs), batch); err != nil {
		return err
	}
	return writer.MergeSegments(ctx)
}
