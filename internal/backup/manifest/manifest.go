// Package manifest stores the backup's table of contents: a set of records, keyed by database, that many processes extend without coordination.
//
// Each Writer appends to a log of its own. A log consists of immutable, sorted segments with consecutive sequence numbers, so a reader
// notices a missing one. A segment's name has a filter of its keys, so a reader fetches only the segments of its span. A Checkpoint states
// that a log has a record for every database of some spans. The manifest is complete where a checkpoint exists and no segment is missing.
//
// The keys in a Bucket:
//
//	manifests/SHARD/LOG.LAST.FIRST.TIME.CHECKPOINTS.FILTER   a segment
//	manifest-logs/LOG.LENGTH                                 a length marker, which shows the loss of the newest segments
//	manifest-registry/GENERATION.DIGEST                      the names and lengths of all logs, which show the loss of a whole log
package manifest

import (
	"context"

	"github.com/baltra/baltradb/internal/keys"
)

const (
	segmentPrefix, markerPrefix, registryPrefix = "manifests/", "manifest-logs/", "manifest-registry/"
	// ShardCount is the number of prefixes that are listed concurrently, and that expire separately.
	ShardCount = 64
	// maxConcurrentRequestCount bounds the requests of one call.
	maxConcurrentRequestCount = 256
)

// Bucket is the part of an object store that belongs to one cluster.
type Bucket interface {
	// ListKeys visits the keys with prefix, without it, in order. If isShallow is set, a directory takes the place of its keys.
	ListKeys(ctx context.Context, prefix string, isShallow bool, visit func(name string, size int64)) error
	// ReadRange returns fs.ErrNotExist for a missing object.
	ReadRange(ctx context.Context, key string, offset, size int64) ([]byte, error)
	// WriteObject is atomic and durable.
	WriteObject(ctx context.Context, key string, data []byte) error
	// DeleteObject succeeds for a missing object.
	DeleteObject(ctx context.Context, key string) error
}

// Record is a fact about the database whose prefix is Key. Records of one key have no order, and may be repeated.
type Record struct{ Key, Value []byte }

// Checkpoint states that its segment describes every database in Spans.
type Checkpoint struct {
	Spans []keys.Span `json:"spans"`
	// WindowStart is a time in Unix microseconds. The segment repeats every older record that is still needed.
	WindowStart int64 `json:"window_start"`
	// RepairedGapIDs are the gaps that were known before the databases were read, and that therefore hide nothing in Spans.
	// They include those of LogListing.ListDeletionGapIDs.
	RepairedGapIDs []string `json:"repaired_gap_ids,omitempty"`
}

// Batch is the content of a segment.
type Batch struct {
	Records     []Record
	Checkpoints []Checkpoint
	// LastChangeTime is that of the newest change that Records mention, in Unix microseconds.
	LastChangeTime int64
}

// AddBatch appends the content of added.
func (b *Batch) AddBatch(added Batch) {
	b.Records, b.Checkpoints = append(b.Records, added.Records...), append(b.Checkpoints, added.Checkpoints...)
	b.LastChangeTime = max(b.LastChangeTime, added.LastChangeTime)
}

// MeasureRecords returns the uncompressed size of the records.
func (b *Batch) MeasureRecords() (size int) {
	for _, record := range b.Records {
		size += len(record.Key) + len(record.Value)
	}
	return size
}

// Gap is a reason for which the records of Spans may be incomplete.
type Gap struct {
	// ID names missing or corrupt segments, and starts with the name of their log. It is empty if Spans have no checkpoint.
	ID          string
	Description string
	Spans       []keys.Span
}
