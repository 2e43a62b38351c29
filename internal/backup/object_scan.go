package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/codec"
)

// A scan reads the directory of every object. It serves the backups of storage formats 2 and 3, which have no manifest, and salvages
// what an incomplete manifest omits.

// directoryReaderCount bounds the directories that are read at once.
const directoryReaderCount = 64

// listAllObjects returns the newest first, so that the extents before a base image are discarded as they are read.
func (s *Store) listAllObjects(ctx context.Context) (objects []storedObject, err error) {
	// Archives are listed last, so that a running collector cannot hide an extent: it would make a listed object disappear.
	for shard := range uint32(shardCount + 1) {
		prefix, isArchive := s.makeShardPrefix("recent", shard), shard == shardCount
		if isArchive {
			prefix = s.makeArchivePrefix()
		}
		listed, err := s.listObjects(ctx, prefix, isArchive, latestPosition.time)
		if err != nil {
			return nil, err
		}
		objects = append(objects, listed...)
	}
	slices.SortFunc(objects, func(left, right storedObject) int { return cmp.Compare(right.id.Time, left.id.Time) })
	return objects, nil
}

// visitEntries calls visit for one entry of objects at a time. It skips the corrupt directories, and returns their errors.
func (s *Store) visitEntries(ctx context.Context, objects []storedObject, visit func(entry)) (corruptions []string, err error) {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(directoryReaderCount)
	for _, object := range objects {
		group.Go(func() error {
			entries, err := s.readDirectory(ctx, object)
			mutex.Lock()
			defer mutex.Unlock()
			if errors.Is(err, codec.ErrMalformed) {
				corruptions, err = append(corruptions, err.Error()), nil
			}
			for _, listed := range entries {
				visit(listed)
			}
			return err
		})
	}
	err = group.Wait()
	return corruptions, err
}
