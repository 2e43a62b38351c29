package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"
)

// maxConcurrentCopyCount bounds the memory of a copy, since an S3 upload buffers several parts.
const maxConcurrentCopyCount = 16

// copyStore gives target the cluster's objects in source, and the deletions and restores of all clusters. Every concurrent
// write must go to both stores. A repeated call skips the extents that target has.
func copyStore(ctx context.Context, source, target *Store) error {
	if err := copyTombstoneTimes(ctx, source, target); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCopyCount)
	var listError error
	for _, prefix := range []string{deletionTimePrefix, tombstonePrefix, restorePrefix, "disks/" + source.clusterID + "/", source.clusterPrefix} {
		listError = cmp.Or(listError, source.visitKeys(ctx, prefix, false, func(listed listedKey) error {
			// These markers describe source itself, which another leader may have sealed.
			name := strings.TrimPrefix(listed.name, source.clusterPrefix)
			if !strings.HasPrefix(listed.name, source.makeEpochPrefix()) && name != sealedMarkerName && name != copiedMarkerName {
				group.Go(func() error { return mirrorKey(ctx, source, target, listed.name) })
			}
			return ctx.Err()
		}))
	}
	return cmp.Or(group.Wait(), listError)
}

// copyTombstoneTimes records the modification times of the tombstones of storage format 2, which a copy does not preserve.
func copyTombstoneTimes(ctx context.Context, source, target *Store) (writeError error) {
	err := source.visitTombstones(ctx, "", func(found tombstone) {
		if found.clusterID == unknownClusterID && writeError == nil {
			writeError = target.writeMarker(ctx, fmt.Sprintf("%s%s.%d.%d", deletionTimePrefix, found.database.name, found.database.id, found.writeTime.UnixMicro()))
		}
	})
	return cmp.Or(err, writeError)
}

func (s *Store) isExtentKey(key string) bool {
	return strings.HasPrefix(key, s.makeArchivePrefix()) || strings.HasPrefix(key, s.clusterPrefix+"recent/")
}

// mirrorKey makes key in target equal to that in source, or absent. Its write can overtake that of a concurrent writer to
// both stores, so it repeats until source is unchanged afterwards.
func mirrorKey(ctx context.Context, source, target *Store, key string) error {
	// An object with extents is never replaced, so its size identifies it.
	isImmutable := source.isExtentKey(key)
	for {
		targetDigest, err := digestObject(ctx, target, key, isImmutable)
		if err != nil {
			return err
		}
		switch sourceDigest, readError := digestObject(ctx, source, key, isImmutable); {
		case readError != nil || bytes.Equal(sourceDigest, targetDigest):
			return readError
		case sourceDigest == nil:
			err = target.deleteKey(ctx, key)
		default:
			err = copyObject(ctx, source, target, key)
		}
		if ignoreMissingObject(err) != nil {
			return fmt.Errorf("copy %s to %s: %w", key, target.location, err)
		}
	}
}

// digestObject returns nil for an absent object.
func digestObject(ctx context.Context, source *Store, key string, usesSize bool) ([]byte, error) {
	digest := sha256.New()
	size, err := source.getSize(ctx, key)
	if err == nil && !usesSize {
		err = streamObject(ctx, source, key, size, digest)
	}
	if err != nil {
		return nil, ignoreMissingObject(err)
	}
	return fmt.Append(digest.Sum(nil), size), nil
}

func streamObject(ctx context.Context, source *Store, key string, size int64, output io.Writer) error {
	reader := &rangeReader{ctx: ctx, source: source.bucket, key: key, end: size}
	defer reader.close()
	_, err := io.CopyBuffer(struct{ io.Writer }{output}, reader, make([]byte, min(1+size, maxTransferSize)))
	return err
}

func copyObject(ctx context.Context, source, target *Store, key string) error {
	size, err := source.getSize(ctx, key)
	if err != nil {
		return err
	}
	object, err := target.startUpload(withExpectedSize(ctx, size), key)
	if err != nil {
		return hideMissingObject(err)
	}
	defer object.abort()
	if err := streamObject(ctx, source, key, size, object); err != nil {
		return err
	}
	return hideMissingObject(object.commit())
}

// hideMissingObject keeps a missing target bucket from counting as a deleted source object.
func hideMissingObject(err error) error {
	if isMissingObject(err) {
		return errors.New(err.Error())
	}
	return err
}
