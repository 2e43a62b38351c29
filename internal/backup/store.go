// Package backup copies every database's change log to an object store, and rebuilds past states from there.
//
// A database's backup is a chain of extents: a base image, and then its changes. One object holds extents of many
// databases. The database's home range has an index of its extents, and each object ends with a directory of its own. The
// store's manifest lists every database and extent, so that the restore of a lost cluster knows what it must find.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"gocloud.dev/gcerrors"
	"golang.org/x/sync/semaphore"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/network"
)

// The keys of a store:
//
//	deleted/NAME.ID.CLUSTER                   tombstone, forever; storage format 2 has no CLUSTER
//	deletion-times/NAME.ID.CLUSTER.TIME       when that tombstone was written
//	deletion-times/NAME.ID.CLUSTER.recovery-V a forced recovery at version V preceded it
//	restores/CLUSTER.TARGET_CLUSTER           a restore of the fleet has started
//	disks/CLUSTER/NODE                        a storage node's disk version
//	clusters/CLUSTER/identity/STORE_ID        tells this store from another, or from itself before it was emptied
//	clusters/CLUSTER/epochs/EPOCH.NONCE       the nodes with that Setting may use this store
//	clusters/CLUSTER/incomplete               the copy to this store has not finished
//	clusters/CLUSTER/copied                   it has finished
//	clusters/CLUSTER/sealed                   the cluster has changed to another store
//	clusters/CLUSTER/probe*                   shows that a node can write, and how fast
//	clusters/CLUSTER/rollbacks/TIME           a node has started from an old disk
//	clusters/CLUSTER/rollbacks/recovery.*     a RangeRecovery
//	clusters/CLUSTER/gaps/NAME                that database needs a new base image after a recovery
//	clusters/CLUSTER/image-journals/NAME.*    a part of an imageJournal
//	clusters/CLUSTER/manifest*                see package manifest
//	clusters/CLUSTER/repairs/KIND.NAME        a verification has found damage
//	clusters/CLUSTER/recent/SHARD/OBJECT      extents of the restore window
//	clusters/CLUSTER/archives/OBJECT          older extents, and large ones
//	clusters/CLUSTER/reviews/SHARD/DUE.OBJECT an archive that may have become garbage
const (
	tombstonePrefix    = "deleted/"
	deletionTimePrefix = "deletion-times/"
	restorePrefix      = "restores/"
	clustersPrefix     = "clusters/"
	// objectNameFormat sorts by time.
	objectNameFormat = "%014x-%08x"
	// shardCount is the most nodes that share the collection of garbage.
	shardCount = 64
	// progressTimeout is how long a request to the store may transfer nothing. The attempts of an S3 request share it.
	progressTimeout = 30 * time.Second
	// maxRequestedSize bounds the bytes that a process awaits in calls of readRange, so that each progresses on a slow link.
	maxRequestedSize = 16 << 20
)

var errNoProgress = errors.New("the backup store does not answer")

// bucket is an object store. Its methods fail after progressTimeout without progress, and have no other timeout.
type bucket interface {
	// visitKeys calls visit for each key with prefix, in order within a directory, until it fails. If isShallow is set, a
	// directory takes the place of its keys.
	visitKeys(ctx context.Context, prefix string, isShallow bool, visit func(listedKey) error) error
	getSize(ctx context.Context, key string) (int64, error)
	openRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error)
	startUpload(ctx context.Context, key string) (upload, error)
	// writeMarker returns once the object of key is durable. It creates an empty one if there is none.
	writeMarker(ctx context.Context, key string) error
	deleteKey(ctx context.Context, key string) error
	// deleteUnfinishedUploads deletes the bytes of the uploads to keys with prefix that have neither been committed nor removed.
	deleteUnfinishedUploads(ctx context.Context, prefix string, isAbandoned func(key string) bool) error
	hasStalledWithin(duration time.Duration) bool
	isProgressing() bool
	close() error
}

type listedKey struct {
	name      string
	size      int64
	writeTime time.Time
}

// upload is an object that is being written. It appears, whole and durable, in commit. abort does nothing after commit.
type upload interface {
	io.Writer
	commit() error
	abort()
}

// Store is the part of an object store that belongs to one cluster.
type Store struct {
	bucket
	requestedSize            *semaphore.Weighted
	clusterID, clusterPrefix string
	// location is the URL, or the absolute path of a directory.
	location string
	// cluster is nil unless the store follows a Setting.
	cluster *ClusterStore
	// FilterDrops, if set, checks the drops of each replay against its catalog.
	FilterDrops kv.DropFilter
}

// OpenStore opens an s3:// URL or a local directory, without a request or an access to the directory.
func OpenStore(ctx context.Context, location string) (*Store, error) {
	return OpenStoreOnNetwork(ctx, network.System, location)
}

// OpenStoreOnNetwork is OpenStore with S3 connections that are opened by sockets.
func OpenStoreOnNetwork(ctx context.Context, sockets network.Network, location string) (_ *Store, err error) {
	store := &Store{requestedSize: semaphore.NewWeighted(maxRequestedSize), location: location}
	switch scheme, _, isURL := strings.Cut(location, "://"); {
	case isURL && scheme == "s3":
		store.bucket, err = openS3Bucket(ctx, sockets, location, progressTimeout/time.Duration(retry.DefaultMaxAttempts))
	case isURL && scheme != "file":
		err = fmt.Errorf("scheme is %q, expected s3 or file", scheme)
	default:
		directory := &directoryBucket{slots: semaphore.NewWeighted(maxFilesystemCallCount)}
		store.bucket = directory
		directory.root, err = filepath.Abs(strings.TrimPrefix(location, "file://"))
		store.location = directory.root
	}
	if err != nil {
		return nil, fmt.Errorf("open the backup store: %w", err)
	}
	return store, nil
}

// SelectCluster returns the part of the store that belongs to clusterID.
func (s *Store) SelectCluster(clusterID string) *Store {
	return &Store{
		bucket: s.bucket, requestedSize: s.requestedSize, location: s.location, cluster: s.cluster,
		clusterID: clusterID, clusterPrefix: clustersPrefix + clusterID + "/", FilterDrops: s.FilterDrops,
	}
}

// Close also ends the results of SelectCluster.
func (s *Store) Close() error { return s.close() }

// databaseKey identifies a database, across restores in place and across clusters.
type databaseKey struct {
	name string
	id   kv.Version
}

func (s *Store) makeShardPrefix(kind string, shard uint32) string {
	return fmt.Sprintf("%s%s/%02x/", s.clusterPrefix, kind, shard%shardCount)
}

func (s *Store) makeArchivePrefix() string { return s.clusterPrefix + "archives/" }

func (s *Store) makeObjectKey(id message.ObjectID) string {
	prefix := s.makeShardPrefix("recent", id.Nonce)
	if id.IsArchive {
		prefix = s.makeArchivePrefix()
	}
	return prefix + formatObjectName(id)
}

func formatObjectName(id message.ObjectID) string {
	return fmt.Sprintf(objectNameFormat, id.Time, id.Nonce)
}

// parseObjectName reports false for any other name.
func parseObjectName(name string, isArchive bool) (id message.ObjectID, isValid bool) {
	_, err := fmt.Sscanf(name, objectNameFormat, &id.Time, &id.Nonce)
	id.IsArchive = isArchive
	return id, err == nil && name == formatObjectName(id)
}

// visitNames calls visit, until it returns false, for each key that has prefix. The name is the rest of the key.
func (s *Store) visitNames(ctx context.Context, prefix string, visit func(listedKey) bool) error {
	err := s.visitKeys(ctx, prefix, false, func(listed listedKey) error {
		listed.name = strings.TrimPrefix(listed.name, prefix)
		if !visit(listed) {
			return errStopped
		}
		return nil
	})
	if errors.Is(err, errStopped) {
		return nil
	}
	return err
}

func writeEmptyObject(ctx context.Context, target bucket, key string) error {
	object, err := target.startUpload(ctx, key)
	if err != nil {
		return err
	}
	return object.commit()
}

// generateNonce returns a number whose encoding has a fixed length, so that the sizes in a simulation depend only on its seed.
func generateNonce() uint32 { return rand.Uint32() | 1<<31 }

// rangeReader reads a part of an object. It continues with another request after one that has failed with some progress.
// It returns codec.ErrMalformed if the object ends before that part does.
type rangeReader struct {
	ctx         context.Context
	source      bucket
	key         string
	offset, end int64
	// response is nil between requests. It has started at responseOffset.
	response       io.ReadCloser
	responseOffset int64
}

func (s *Store) newRangeReader(ctx context.Context, id message.ObjectID, offset, size int64) *rangeReader {
	return &rangeReader{ctx: ctx, source: s.bucket, key: s.makeObjectKey(id), offset: offset, end: offset + size}
}

func (r *rangeReader) Read(buffer []byte) (count int, err error) {
	if r.offset == r.end {
		return 0, io.EOF
	} else if r.response == nil {
		response, err := r.source.openRange(r.ctx, r.key, r.offset, r.end-r.offset)
		if isRangeBeyondEnd(err) {
			return 0, r.newTruncationError()
		} else if err != nil {
			return 0, err
		}
		r.response, r.responseOffset = response, r.offset
	}
	count, err = r.response.Read(buffer)
	if r.offset += int64(count); err != nil && r.offset > r.responseOffset {
		r.close()
		return count, nil
	} else if errors.Is(err, io.EOF) {
		// A broken connection gives io.ErrUnexpectedEOF instead.
		return 0, r.newTruncationError()
	}
	return count, err
}

// isRangeBeyondEnd reports whether S3 has refused a range that starts at or after the end of its object.
func isRangeBeyondEnd(err error) bool {
	httpError := new(awshttp.ResponseError)
	return errors.As(err, &httpError) && httpError.HTTPStatusCode() == http.StatusRequestedRangeNotSatisfiable
}

func (r *rangeReader) newTruncationError() error {
	return fmt.Errorf("%w: object size is at most %d bytes, expected at least %d", codec.ErrMalformed, r.offset, r.end)
}

func (r *rangeReader) close() {
	if r.response != nil {
		_ = r.response.Close()
		r.response = nil
	}
}

func (s *Store) readRange(ctx context.Context, id message.ObjectID, offset, size int64) ([]byte, error) {
	return s.readKeyRange(ctx, s.makeObjectKey(id), offset, size)
}

func (s *Store) readKeyRange(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	if err := s.requestedSize.Acquire(ctx, min(size, maxRequestedSize)); err != nil {
		return nil, err
	}
	defer s.requestedSize.Release(min(size, maxRequestedSize))
	reader, data := &rangeReader{ctx: ctx, source: s.bucket, key: key, offset: offset, end: offset + size}, make([]byte, size)
	defer reader.close()
	_, err := io.ReadFull(reader, data)
	return data, err
}

func isMissingObject(err error) bool {
	return gcerrors.Code(err) == gcerrors.NotFound || errors.Is(err, fs.ErrNotExist)
}

func ignoreMissingObject(err error) error {
	if isMissingObject(err) {
		return nil
	}
	return err
}
