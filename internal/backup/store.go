// Package backup copies every database's change log to an object store, and rebuilds past states from there.
//
// A database's backup is a chain of extents: a base image, and then its changes. One object holds extents of many
// databases. The database's home range has an index of its extents, and each object ends with a directory of its own, from
// which a lost cluster is restored.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	_ "gocloud.dev/blob/s3blob" // Registers s3:// URLs.
	"gocloud.dev/gcerrors"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// The keys of a store:
//
//	deleted/NAME.ID                           tombstone, for every cluster and forever
//	clusters/CLUSTER/identity/STORE_ID        tells this store from another, or from itself before it was emptied
//	clusters/CLUSTER/recent/SHARD/OBJECT      extents of the restore window
//	clusters/CLUSTER/archives/OBJECT          older extents, and large ones
//	clusters/CLUSTER/reviews/SHARD/DUE.OBJECT an archive that may have become garbage
const (
	tombstonePrefix = "deleted/"
	clustersPrefix  = "clusters/"
	// objectNameFormat sorts by time.
	objectNameFormat = "%014x-%08x"
	// shardCount is the most nodes that share the collection of garbage.
	shardCount = 64
	// requestTimeout bounds a request to the store that transfers at most maxBatchSize bytes.
	requestTimeout = 30 * time.Second
)

// Store is the part of an object store that belongs to one cluster.
type Store struct {
	bucket *blob.Bucket
	// directory is set if the store is in the local filesystem.
	directory     string
	clusterPrefix string
}

// OpenStore opens an s3:// URL or a local directory, without a request.
func OpenStore(ctx context.Context, location string) (_ *Store, err error) {
	store := new(Store)
	switch scheme, _, isURL := strings.Cut(location, "://"); {
	case isURL && scheme == "s3":
		store.bucket, err = openS3Bucket(ctx, location)
	case isURL && scheme != "file":
		err = fmt.Errorf("scheme is %q, expected s3 or file", scheme)
	default:
		if store.directory, err = filepath.Abs(strings.TrimPrefix(location, "file://")); err == nil {
			options := &fileblob.Options{CreateDir: true, DirFileMode: 0o700, NoTempDir: true, Metadata: fileblob.MetadataDontWrite}
			store.bucket, err = fileblob.OpenBucket(store.directory, options)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the backup store: %w", err)
	}
	return store, nil
}

func openS3Bucket(ctx context.Context, location string) (*blob.Bucket, error) {
	parsed, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	// Blocks have their own checksums. A ranged response has none, which the SDK would print for each request.
	query := parsed.Query()
	query.Set("response_checksum_validation", "when_required")
	parsed.RawQuery = query.Encode()
	return blob.OpenBucket(ctx, parsed.String())
}

// SelectCluster returns the part of the store that belongs to clusterID.
func (s *Store) SelectCluster(clusterID string) *Store {
	return &Store{bucket: s.bucket, directory: s.directory, clusterPrefix: clustersPrefix + clusterID + "/"}
}

// Close also ends the results of SelectCluster.
func (s *Store) Close() error { return s.bucket.Close() }

// databaseKey identifies a database, across restores in place and across clusters.
type databaseKey struct {
	name string
	id   kv.Version
}

func (k databaseKey) formatTombstoneName() string { return fmt.Sprintf("%s.%d", k.name, k.id) }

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

// parseObjectName reports false for any other name, such as that of a local store's temporary file.
func parseObjectName(name string, isArchive bool) (id message.ObjectID, isValid bool) {
	_, err := fmt.Sscanf(name, objectNameFormat, &id.Time, &id.Nonce)
	id.IsArchive = isArchive
	return id, err == nil && name == formatObjectName(id)
}

// visitKeys calls visit, in order and until it returns false, with the rest of each key that has options.Prefix.
func (s *Store) visitKeys(ctx context.Context, options blob.ListOptions, visit func(name string, size int64) bool) error {
	pageSize := 1000
	for token := blob.FirstPageToken; len(token) > 0; {
		pageContext, cancel := context.WithTimeout(ctx, requestTimeout)
		page, nextToken, err := s.bucket.ListPage(pageContext, token, pageSize, &options)
		cancel()
		if err != nil {
			return err
		}
		for _, object := range page {
			if !visit(strings.TrimPrefix(object.Key, options.Prefix), object.Size) {
				return nil
			}
		}
		token = nextToken
		if s.directory != "" {
			// Each page walks the whole directory, and allocates all of its elements.
			pageSize = min(32*pageSize, 1<<20)
		}
	}
	return nil
}

// upload is an object that is being written. It appears, whole and durable, in commit.
type upload struct {
	*blob.Writer
	cancel context.CancelFunc
	// file is the temporary file of a local store, which the library does not sync.
	file *os.File
	// changedDirectories are those that get an entry, from the file's own up to the first that exists.
	changedDirectories []string
}

func (s *Store) startUpload(ctx context.Context, key string) (_ *upload, err error) {
	started := new(upload)
	for path := filepath.Dir(filepath.Join(s.directory, key)); s.directory != ""; path = filepath.Dir(path) {
		started.changedDirectories = append(started.changedDirectories, path)
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	ctx, started.cancel = context.WithCancel(ctx)
	started.Writer, err = s.bucket.NewWriter(ctx, key, &blob.WriterOptions{
		ContentType: "application/octet-stream", MaxConcurrency: 2,
		BeforeWrite: func(convert func(any) bool) error {
			convert(&started.file)
			return nil
		},
	})
	if err != nil {
		started.cancel()
		return nil, err
	}
	return started, nil
}

// abort does nothing after commit.
func (u *upload) abort() {
	u.cancel()
	if u.Writer != nil {
		_ = u.Close()
		u.Writer = nil
	}
}

func (u *upload) commit() error {
	defer u.abort()
	if u.file != nil {
		if err := u.file.Sync(); err != nil {
			return err
		}
	}
	err := u.Close()
	u.Writer = nil
	for index := 0; err == nil && index < len(u.changedDirectories); index++ {
		err = syncDirectory(u.changedDirectories[index])
	}
	return err
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// writeMarker writes an empty object.
func (s *Store) writeMarker(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if exists, err := s.bucket.Exists(ctx, key); exists || err != nil {
		return err
	}
	marker, err := s.startUpload(ctx, key)
	if err != nil {
		return err
	}
	return marker.commit()
}

func (s *Store) writeTombstone(ctx context.Context, database databaseKey) error {
	return s.writeMarker(ctx, tombstonePrefix+database.formatTombstoneName())
}

// generateNonce returns a number whose encoding has a fixed length, so that the sizes in a simulation depend only on its seed.
func generateNonce() uint32 { return rand.Uint32() | 1<<31 }

// loadStoreIDs returns the identities of the store, at least one. Nodes that find none at the same time each add one.
func (s *Store) loadStoreIDs(ctx context.Context) (ids []uint64, err error) {
	prefix := s.clusterPrefix + "identity/"
	err = s.visitKeys(ctx, blob.ListOptions{Prefix: prefix}, func(name string, _ int64) bool {
		if id, err := strconv.ParseUint(name, 10, 64); err == nil {
			ids = append(ids, id)
		}
		return true
	})
	if err != nil || len(ids) > 0 {
		return ids, err
	}
	id := uint64(generateNonce())
	return []uint64{id}, s.writeMarker(ctx, prefix+strconv.FormatUint(id, 10))
}

func (s *Store) openRange(ctx context.Context, id message.ObjectID, offset, size int64) (io.ReadCloser, error) {
	return s.bucket.NewRangeReader(ctx, s.makeObjectKey(id), offset, size, nil)
}

func (s *Store) readRange(ctx context.Context, id message.ObjectID, offset, size int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	reader, err := s.openRange(ctx, id, offset, size)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	data := make([]byte, size)
	_, err = io.ReadFull(reader, data)
	return data, err
}

func isMissingObject(err error) bool { return gcerrors.Code(err) == gcerrors.NotFound }

func (s *Store) deleteKey(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := s.bucket.Delete(ctx, key); !isMissingObject(err) {
		return err
	}
	return nil
}
