package backup

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/panics"
)

// Exports, the upload of a shared object, and the records of earlier objects all overlap. An object holds whatever has been exported
// during the upload of its predecessor, so its size, and with it the throughput, rises with the backlog. See journal/backup-throughput.md.

const (
	// A shared object is written when it has maxBatchSize bytes, has been open for maxBatchDelay, has got no extent for
	// maxBatchIdleTime, or has an urgent one.
	maxBatchSize                    = 16 << 20
	maxBatchDelay, maxBatchIdleTime = 2 * time.Second, 50 * time.Millisecond
	// maxQueuedSize bounds the memory of one writer's exports until their upload. Each counts exportOverheadSize beside its extents.
	maxQueuedSize, exportOverheadSize = 2 * maxBatchSize, 2 << 10
	// maxRecordCount bounds the concurrent requests that add one writer's extents to the index.
	maxRecordCount = 4096
	// Those start recordGroupSize at a time, so that they share a Raft entry, and one group per recordGroupInterval. A burst would
	// delay the tenants' requests.
	recordGroupSize, recordGroupInterval = 16, 2 * time.Millisecond
)

// Each writer uploads one shared object at a time. Small exports have their own, and so their own share of a slow link.
const (
	smallWriter = iota
	bulkWriter
	writerCount
)

// exportedJob is a job whose extents await a shared object.
type exportedJob struct {
	job
	export *export
	// queuedSize counts toward maxQueuedSize.
	queuedSize int64
}

// exportQueue holds the exports of one writer.
type exportQueue struct {
	exports chan *exportedJob
	memory  *semaphore.Weighted
}

func newExportQueue() exportQueue {
	return exportQueue{exports: make(chan *exportedJob, maxQueuedSize/exportOverheadSize), memory: semaphore.NewWeighted(maxQueuedSize)}
}

// addExport waits only while the queue is full, or until ctx ends.
func (q exportQueue) addExport(ctx context.Context, run job, exported *export) {
	exported.page.Changes = nil
	size := int64(min(maxQueuedSize, exportOverheadSize+exported.measureSharedSize()))
	if q.memory.Acquire(ctx, size) == nil {
		q.exports <- &exportedJob{job: run, export: exported, queuedSize: size}
	}
}

// collectBatch leaves no export in the queue unless the batch is full. flushRequests reports that a running job has become urgent.
func (q exportQueue) collectBatch(ctx context.Context, flushRequests <-chan struct{}, maxIdleTime time.Duration) (batch []exportedJob) {
	var deadline, idleTimeout <-chan time.Time
	for size, isDue := int64(0), false; size < maxBatchSize && (!isDue || len(q.exports) > 0); {
		select {
		case exported := <-q.exports:
			batch, size, isDue = append(batch, *exported), size+exported.queuedSize, isDue || exported.isUrgent
			idleTimeout = time.After(maxIdleTime)
			if deadline == nil {
				deadline = time.After(maxBatchDelay)
			}
		case <-flushRequests:
			isDue = true
		case <-idleTimeout:
			isDue = true
		case <-deadline:
			isDue = true
		case <-ctx.Done():
			return nil
		}
	}
	return batch
}

func (u *Uploader) writeBatches(ctx context.Context, writer int) {
	// An unavailable range holds its requests for 10 s, which must not delay the next object.
	var recorders sync.WaitGroup
	defer recorders.Wait()
	queue, recordSlots := u.exported[writer], semaphore.NewWeighted(maxRecordCount)
	for ctx.Err() == nil {
		batch := queue.collectBatch(ctx, u.queue.flushRequests[writer], min(maxBatchIdleTime, u.interval))
		if len(batch) == 0 {
			continue
		}
		err := u.runStoreStep(ctx, func(ctx context.Context) error { return u.writeSharedObject(ctx, batch) })
		for _, exported := range batch {
			queue.memory.Release(exported.queuedSize)
		}
		if err != nil {
			// The jobs are paused before the next batch.
			u.finishBatch(ctx, batch, err, &recorders, recordSlots)
			continue
		}
		recorders.Go(func() {
			err := u.runStoreStep(ctx, func(ctx context.Context) error { return u.config.recordExports(ctx, batch...) })
			u.finishBatch(ctx, batch, err, &recorders, recordSlots)
		})
	}
}

func (u *Uploader) runStoreStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, u.config.getUploadTimeout())
	defer cancel()
	return panics.Catch(func() error { return step(ctx) })
}

// finishBatch ends the jobs of batch, whose extents are in the store and in the manifest unless err is set.
func (u *Uploader) finishBatch(ctx context.Context, batch []exportedJob, err error, recorders *sync.WaitGroup, slots *semaphore.Weighted) {
	if err == nil {
		err = u.checkStoreOfBatch(ctx, batch)
	}
	if err != nil {
		if slices.ContainsFunc(batch, u.hasFormerIdentity) {
			err = errFormerIdentity
		} else {
			u.pauseJobs()
		}
		for _, exported := range batch {
			u.finishJob(ctx, exported.job, false, err)
		}
		return
	}
	slices.SortFunc(batch, compareRecordOrder)
	startTime := time.Now()
	for index, exported := range batch {
		if sleepUntil(ctx, startTime.Add(time.Duration(index/recordGroupSize)*recordGroupInterval)) != nil || slots.Acquire(ctx, 1) != nil {
			return
		}
		recorders.Go(func() {
			defer slots.Release(1)
			err := panics.Catch(func() error { return u.recordUpload(ctx, exported) })
			if e := exported.export; err == nil && e.endsWithOptionalImage {
				// Retention removes the changes before the image, whose time proves none to judgeTombstone. Without this one,
				// the operator decides about another cluster's tombstone.
				_, _ = e.log.LogEmptyChange(ctx, e.page.Header.Incarnation)
			}
			u.finishJob(ctx, exported.job, exported.export.hasMore, err)
		})
	}
}

// compareRecordOrder puts the urgent jobs first, and the others in key order.
func compareRecordOrder(left, right exportedJob) int {
	switch {
	case left.isUrgent == right.isUrgent:
		return bytes.Compare(left.export.log.GetHomeKey(), right.export.log.GetHomeKey())
	case left.isUrgent:
		return -1
	default:
		return 1
	}
}

// sleepUntil does not yield the processor if dueTime has passed. Work that is behind its schedule therefore catches up in one turn.
func sleepUntil(ctx context.Context, dueTime time.Time) error {
	if delay := time.Until(dueTime); delay > 0 {
		return clock.SystemRuntime.Sleep(ctx, delay)
	}
	return ctx.Err()
}

func (u *Uploader) hasFormerIdentity(exported exportedJob) bool {
	return u.IsOtherStore(exported.export.storeIDs[0])
}

// checkStoreOfBatch keeps extents out of the index that have gone to another store than that of their chain.
func (u *Uploader) checkStoreOfBatch(ctx context.Context, batch []exportedJob) error {
	var checkedID uint64
	for _, exported := range batch {
		if id := exported.export.storeIDs[0]; id != checkedID && len(exported.export.extents) > 0 {
			if err := u.config.Store.checkIdentity(ctx, id); err != nil {
				return err
			}
			checkedID = id
		}
	}
	return nil
}

// writeBatch makes the extents of batch part of the backup.
func (u *Uploader) writeBatch(ctx context.Context, batch []exportedJob) error {
	ctx, cancel := context.WithTimeout(ctx, u.config.getUploadTimeout())
	defer cancel()
	if err := u.writeSharedObject(ctx, batch); err != nil {
		return err
	}
	return u.config.recordExports(ctx, batch...)
}

func (u *Uploader) writeSharedObject(ctx context.Context, batch []exportedJob) error {
	var shared []*extentWriter
	for _, exported := range batch {
		for _, extent := range exported.export.extents {
			if extent.archive == nil {
				shared = append(shared, extent)
			} else if extent.base == nil || extent.base.archive != extent.archive {
				u.countObject(extent.archive)
			}
		}
	}
	if len(shared) == 0 {
		return nil
	}
	object, err := u.config.Store.startObject(ctx, u.config.getTime(), false, batch[0].export.log.GetHomeKey())
	if err != nil {
		return err
	}
	defer object.abort()
	var data []byte
	for _, extent := range shared {
		data, extent.data = append(data, extent.data...), nil
		object.addEntry(&extent.entry)
	}
	if _, err := object.Write(data); err != nil {
		return err
	} else if err := object.commit(); err != nil {
		return err
	}
	u.countObject(object)
	return nil
}

func (u *Uploader) countObject(object *objectWriter) {
	u.objectCount.Add(1)
	u.uploadedBytes.Add(object.size)
}
