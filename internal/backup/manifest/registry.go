package manifest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/backup/block"
	"github.com/baltra/baltradb/internal/codec"
)

const (
	// registryCopyCount is the number of generations of the registry that an update keeps.
	registryCopyCount = 3
	// The start of a log reads at most meanRegistryReadSize bytes of the registry on average. Each object counts registryRequestSize more.
	meanRegistryReadSize, registryRequestSize = 64 << 10, 4 << 10
)

// registry names every log from before its first segment, and so shows the loss of all objects of a log. It is the union of a few immutable
// objects. An update deletes only objects that it has repeated, so concurrent updates need no coordination.
type registry struct {
	// lengths holds the highest marked length of each log that an update has listed.
	lengths map[logID]uint64
	// The logs that expire until deletionHorizon may have been deleted, and are not in lengths.
	deletionHorizon int64
	// objectNames are in the order of their generations.
	objectNames []string
}

func listRegistry(ctx context.Context, bucket Bucket) (names []string, sizes []int64, err error) {
	err = bucket.ListKeys(ctx, registryPrefix, false, func(name string, size int64) { names, sizes = append(names, name), append(sizes, size) })
	return names, sizes, err
}

// HasRegistry reports whether a Writer has had WriterConfig.MayCreateRegistry. Its segments from then on follow the registry.
func HasRegistry(ctx context.Context, bucket Bucket) (bool, error) {
	names, _, err := listRegistry(ctx, bucket)
	return len(names) > 0, err
}

// loadRegistry skips corrupt objects, since they hold no record.
func loadRegistry(ctx context.Context, bucket Bucket) (*registry, error) {
	loaded := &registry{lengths: map[logID]uint64{}}
	for readNames := new(sync.Map); ; {
		names, sizes, err := listRegistry(ctx, bucket)
		if err != nil {
			return nil, err
		}
		var mutex sync.Mutex
		var isReplaced bool
		err = runConcurrently(ctx, len(names), func(ctx context.Context, index int) error {
			if _, isRead := readNames.Load(names[index]); isRead {
				return nil
			}
			encoded, err := bucket.ReadRange(ctx, registryPrefix+names[index], 0, sizes[index])
			mutex.Lock()
			defer mutex.Unlock()
			isReplaced = isReplaced || errors.Is(err, fs.ErrNotExist)
			if err == nil {
				loaded.addObject(encoded)
				readNames.Store(names[index], true)
			} else if !isDamage(err) {
				return err
			}
			return nil
		})
		isFinal := !isReplaced || slices.Equal(names, loaded.objectNames)
		loaded.objectNames = names
		if err != nil || isFinal {
			loaded.removeDeletedLogs()
			return loaded, err
		}
	}
}

func (r *registry) addObject(encoded []byte) {
	data, err := block.Read(block.NewSource(encoded), new([]byte))
	if err != nil {
		return
	}
	decoder := codec.NewDecoder(data)
	r.deletionHorizon = max(r.deletionHorizon, int64(decoder.ReadUint()))
	for decoder.HasMore() && decoder.Err() == nil {
		log := logID{nonce: decoder.ReadUint(), storeID: decoder.ReadUint(), expiryTime: int64(decoder.ReadUint())}
		r.lengths[log] = max(r.lengths[log], decoder.ReadUint())
	}
}

func (r *registry) removeDeletedLogs() {
	maps.DeleteFunc(r.lengths, func(log logID, _ uint64) bool { return log.expiryTime <= r.deletionHorizon })
}

func (r *registry) encodeObject() []byte {
	data := binary.AppendUvarint(nil, uint64(r.deletionHorizon))
	for log, length := range r.lengths {
		for _, field := range []uint64{log.nonce, log.storeID, uint64(log.expiryTime), length} {
			data = binary.AppendUvarint(data, field)
		}
	}
	return block.Append(nil, data)
}

func (r *registry) writeObject(ctx context.Context, bucket Bucket, generation uint64) error {
	data := r.encodeObject()
	digest := sha256.Sum256(data)
	return bucket.WriteObject(ctx, fmt.Sprintf("%s%016x.%x", registryPrefix, generation, digest[:8]), data)
}

// registerLog adds a log that has a marker. If every writer updated a large registry, the writers of N nodes that start together would
// each read N objects of N logs. So the chance of an update falls with its cost, and the other writers add an object with only their log.
// It does nothing if the store has no registry, unless mayCreate is set.
func registerLog(ctx context.Context, bucket Bucket, log logID, mayCreate bool) error {
	_, sizes, err := listRegistry(ctx, bucket)
	if err != nil || len(sizes) == 0 && !mayCreate {
		return err
	}
	var readSize uint64
	for _, size := range sizes {
		readSize += uint64(size) + registryRequestSize
	}
	if log.nonce%max(1, readSize) < meanRegistryReadSize {
		return updateRegistry(ctx, bucket, 0)
	}
	// The next update deletes generation 0 first, so the objects that it keeps are copies of the whole registry.
	return (&registry{lengths: map[logID]uint64{log: 0}}).writeObject(ctx, bucket, 0)
}

// updateRegistry adds every log that has a marker, and removes those that expire until deletionHorizon. If that is positive, it does
// nothing without a registry, or with one that has reached it.
func updateRegistry(ctx context.Context, bucket Bucket, deletionHorizon int64) error {
	updated, err := loadRegistry(ctx, bucket)
	if err != nil || 0 < deletionHorizon && (len(updated.objectNames) == 0 || deletionHorizon <= updated.deletionHorizon) {
		return err
	}
	lengths, err := listLengths(ctx, bucket, "")
	if err != nil {
		return err
	}
	for log, length := range lengths {
		updated.lengths[log] = max(updated.lengths[log], length)
	}
	updated.deletionHorizon = max(updated.deletionHorizon, deletionHorizon)
	updated.removeDeletedLogs()
	var generation uint64
	for _, name := range updated.objectNames {
		if numbers, _, isValid := cutNumbers(name, 1); isValid {
			generation = max(generation, numbers[0]+1)
		}
	}
	if err := updated.writeObject(ctx, bucket, generation); err != nil {
		return err
	}
	return runConcurrently(ctx, len(updated.objectNames)+1-registryCopyCount, func(ctx context.Context, index int) error {
		// The next update deletes a remaining object.
		_ = bucket.DeleteObject(ctx, registryPrefix+updated.objectNames[index])
		return nil
	})
}
