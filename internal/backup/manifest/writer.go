package manifest

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/keys"
)

// A writer merges mergeFanIn appended segments into one, and as many of those into a final one. It does the latter early once the
// records that it keeps in memory for this reach maxUnmergedSize before compression.
const mergeFanIn, maxUnmergedSize = 32, 16 << 20

// WriterConfig has no defaults. Times are Unix microseconds.
type WriterConfig struct {
	Bucket        Bucket
	HashKey       []byte
	GetTime       func() int64
	GenerateNonce func() uint64
	// ScheduleLog returns the time until which a new log takes records, and the Checkpoint.WindowStart from which it is obsolete.
	ScheduleLog func() (rotationTime, expiryTime int64)
	// MayCreateRegistry reports whether every process that deletes logs maintains the registry. An existing registry proves that too.
	MayCreateRegistry func() bool
}

// Writer appends to one log at a time. It is safe for concurrent use, and can stop at any point.
type Writer struct {
	config WriterConfig
	// appendSlot and mergeSlot each admit one caller.
	appendSlot, mergeSlot chan struct{}

	// mutex guards the following fields, and those of each openLog.
	mutex   sync.Mutex
	waiting []*appendRequest
	log     *openLog
}

type appendRequest struct {
	storeID uint64
	batch   Batch
	result  chan error
}

type openLog struct {
	id           logID
	rotationTime int64
	filter       keyFilter
	// isRegistered is set once the registry is known to have the log.
	isRegistered bool
	// The writes of the sequence numbers in [durableCount, attemptCount) have failed, but may have taken effect. The next segment replaces them.
	durableCount, attemptCount uint64
	// unmerged are the segments after the last final one. The first mergedCount of them result from a merge.
	unmerged    []writtenSegment
	mergedCount int
}

// getLastSegment requires durableCount > 0.
func (l *openLog) getLastSegment() *segment { return &l.unmerged[len(l.unmerged)-1].segment }

type writtenSegment struct {
	segment
	data       []byte
	recordSize int
}

// NewWriter makes no request.
func NewWriter(config WriterConfig) *Writer {
	return &Writer{config: config, appendSlot: make(chan struct{}, 1), mergeSlot: make(chan struct{}, 1)}
}

// AppendBatch returns once batch is durable in a log of storeID. Concurrent calls share a segment.
func (w *Writer) AppendBatch(ctx context.Context, storeID uint64, batch Batch) error {
	request := &appendRequest{storeID: storeID, batch: batch, result: make(chan error, 1)}
	w.mutex.Lock()
	w.waiting = append(w.waiting, request)
	w.mutex.Unlock()
	select {
	case err := <-request.result:
		return err
	case <-ctx.Done():
		w.takeRequests(func(other *appendRequest) bool { return other == request })
		return context.Cause(ctx)
	case w.appendSlot <- struct{}{}:
	}
	defer func() { <-w.appendSlot }()
	if len(request.result) == 0 {
		var shared Batch
		requests := w.takeRequests(func(other *appendRequest) bool { return other.storeID == storeID })
		for _, other := range requests {
			shared.AddBatch(other.batch)
		}
		err := w.appendSegment(ctx, w.selectLog(storeID), shared)
		for _, other := range requests {
			other.result <- err
		}
	}
	return <-request.result
}

func (w *Writer) takeRequests(isSelected func(*appendRequest) bool) (taken []*appendRequest) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, request := range w.waiting {
		if isSelected(request) {
			taken = append(taken, request)
		}
	}
	w.waiting = slices.DeleteFunc(w.waiting, isSelected)
	return taken
}

// selectLog requires appendSlot.
func (w *Writer) selectLog(storeID uint64) *openLog {
	if w.log != nil && w.log.id.storeID == storeID && w.config.GetTime() < w.log.rotationTime {
		return w.log
	}
	rotationTime, expiryTime := w.config.ScheduleLog()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.log = &openLog{id: logID{nonce: w.config.GenerateNonce(), storeID: storeID, expiryTime: expiryTime}, rotationTime: rotationTime}
	return w.log
}

// copyCurrentLog returns nil unless the last log has a segment, and is too new to be deleted.
func (w *Writer) copyCurrentLog() (log *openLog, state openLog) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.log == nil || w.log.durableCount == 0 || w.config.GetTime() >= w.log.id.expiryTime {
		return nil, state
	}
	return w.log, *w.log
}

// appendSegment requires appendSlot.
func (w *Writer) appendSegment(ctx context.Context, log *openLog, batch Batch) error {
	bucket := w.config.Bucket
	if log.attemptCount == 0 {
		if err := bucket.WriteObject(ctx, log.id.makeMarkerKey(0), nil); err != nil {
			return err
		}
	}
	mayCreateRegistry := w.config.MayCreateRegistry()
	if !log.isRegistered && (log.attemptCount == 0 || mayCreateRegistry) {
		if err := registerLog(ctx, bucket, log.id, mayCreateRegistry); err != nil {
			return err
		}
	}
	written, err := w.writeSegment(ctx, log, log.durableCount, log.attemptCount, batch)
	if err == nil {
		err = bucket.WriteObject(ctx, log.id.makeMarkerKey(log.attemptCount+1), nil)
	}
	if err == nil {
		// Readers take the highest length, and a remaining marker expires with its log.
		_ = bucket.DeleteObject(ctx, log.id.makeMarkerKey(log.durableCount))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	log.attemptCount, log.isRegistered = log.attemptCount+1, log.isRegistered || mayCreateRegistry
	if err == nil {
		log.durableCount, log.unmerged = log.attemptCount, append(log.unmerged, written)
	}
	return err
}

func (w *Writer) writeSegment(ctx context.Context, log *openLog, firstSequence, lastSequence uint64, batch Batch) (writtenSegment, error) {
	written := segment{log: log.id, firstSequence: firstSequence, lastSequence: lastSequence, lastChangeTime: batch.LastChangeTime, checkpointCount: len(batch.Checkpoints)}
	for _, record := range batch.Records {
		written.filter.setBit(getFilterBit(record.Key))
	}
	for _, checkpoint := range batch.Checkpoints {
		written.filter.addFilter(makeFilter(checkpoint.Spans...))
	}
	w.mutex.Lock()
	log.filter.addFilter(written.filter)
	logFilter := log.filter
	w.mutex.Unlock()
	data, err := encodeSegment(batch, w.config.HashKey, logFilter)
	if err == nil {
		written.size, err = int64(len(data)), w.config.Bucket.WriteObject(ctx, written.makeKey(), data)
	}
	return writtenSegment{segment: written, data: data, recordSize: batch.MeasureRecords()}, err
}

// RegisterCurrentLog registers a log of storeID whose last segment precedes MayCreateRegistry. Otherwise it makes no request.
func (w *Writer) RegisterCurrentLog(ctx context.Context, storeID uint64) error {
	log, state := w.copyCurrentLog()
	if log == nil || state.isRegistered || state.id.storeID != storeID || !w.config.MayCreateRegistry() {
		return nil
	}
	select {
	case w.appendSlot <- struct{}{}:
		defer func() { <-w.appendSlot }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err := registerLog(ctx, w.config.Bucket, log.id, true); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	log.isRegistered = true
	return nil
}

// FindLostTail returns the ID of a gap if the store of storeID has lost the newest segment, and then appends one whose footer bounds the keys of the gap.
func (w *Writer) FindLostTail(ctx context.Context, storeID uint64) (gapID string, _ error) {
	log, state := w.copyCurrentLog()
	if log == nil || state.id.storeID != storeID {
		return "", nil
	} else if _, err := w.config.Bucket.ReadRange(ctx, state.getLastSegment().makeKey(), 0, 1); !isDamage(err) {
		return "", err
	}
	return makeGapID(state.id, state.getLastSegment().lastSequence), w.AppendBatch(ctx, state.id.storeID, Batch{})
}

// MergeSegments makes the next merge if it is due and none is running. It does not delay AppendBatch.
func (w *Writer) MergeSegments(ctx context.Context) error {
	select {
	case w.mergeSlot <- struct{}{}:
		defer func() { <-w.mergeSlot }()
	default:
		return nil
	}
	log, state := w.copyCurrentLog()
	if log == nil {
		return nil
	}
	// The newest segment stays, for FindLostTail.
	state.unmerged = state.unmerged[:len(state.unmerged)-1]
	recordSize := 0
	for _, written := range state.unmerged {
		recordSize += written.recordSize
	}
	inputs, isFinal := state.unmerged[state.mergedCount:], recordSize >= maxUnmergedSize
	if !isFinal && len(inputs) < mergeFanIn {
		return nil
	} else if isFinal || state.mergedCount+1 == mergeFanIn {
		inputs, isFinal = state.unmerged, true
	}
	merged, err := w.writeMergedSegment(ctx, log, inputs)
	if err != nil {
		return err
	}
	var kept []writtenSegment
	if !isFinal {
		kept = append(slices.Clone(state.unmerged[:state.mergedCount]), merged)
	}
	w.mutex.Lock()
	log.unmerged, log.mergedCount = slices.Concat(kept, log.unmerged[len(state.unmerged):]), len(kept)
	w.mutex.Unlock()
	var deletions errgroup.Group
	for _, input := range inputs {
		if input.segment != merged.segment {
			deletions.Go(func() error { return w.config.Bucket.DeleteObject(ctx, input.makeKey()) })
		}
	}
	return deletions.Wait()
}

func (w *Writer) writeMergedSegment(ctx context.Context, log *openLog, inputs []writtenSegment) (writtenSegment, error) {
	if len(inputs) == 1 {
		return inputs[0], nil
	}
	var batch Batch
	for _, input := range inputs {
		opened := openedSegment{segment: input.segment, data: input.data}
		if err := opened.loadFooter(ctx); err != nil {
			return writtenSegment{}, err
		}
		records, err := opened.readRecords(ctx, keys.DatabasesSpan)
		if err != nil {
			return writtenSegment{}, err
		}
		batch.AddBatch(Batch{Records: records, Checkpoints: opened.Checkpoints, LastChangeTime: input.lastChangeTime})
	}
	return w.writeSegment(ctx, log, inputs[0].firstSequence, inputs[len(inputs)-1].lastSequence, batch)
}
