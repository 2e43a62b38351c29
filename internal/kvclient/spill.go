package kvclient

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/btree"
)

const (
	spillPattern = "baltradb-spill-*"
	// spillMemorySize is the cache of a spill store, which includes its memtables.
	spillMemorySize = 32 << 20
)

// spillStore is a temporary Pebble instance that maps each key to its versions, oldest first. Pebble's default merge
// operator concatenates them, so spilling never reads.
type spillStore struct {
	directory string
	engine    *pebble.DB
	meter     *admission.Meter
	// arena and versions hold what reads return.
	arena    []byte
	versions []version
}

// silentLogger drops Pebble's progress messages.
type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func openSpillStore(parent string, meter *admission.Meter) (*spillStore, error) {
	parent = cmp.Or(parent, os.TempDir())
	removeAbandonedSpills(parent)
	if err := meter.Grow(spillMemorySize); err != nil {
		return nil, err
	}
	store := &spillStore{meter: meter}
	options := &pebble.Options{
		DisableWAL: true, CacheSize: spillMemorySize, MemTableSize: 8 << 20, Logger: silentLogger{pebble.DefaultLogger},
		L0CompactionThreshold: 8, L0StopWritesThreshold: 64,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].BlockSize, options.FormatMajorVersion = 16<<10, pebble.FormatNewest
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	var err error
	if store.directory, err = os.MkdirTemp(parent, spillPattern); err == nil {
		store.engine, err = pebble.Open(store.directory, options)
	}
	if err != nil {
		store.close()
		return nil, err
	}
	return store, nil
}

// removeAbandonedSpills removes the stores of crashed processes, which are no longer locked.
func removeAbandonedSpills(parent string) {
	directories, _ := filepath.Glob(filepath.Join(parent, spillPattern))
	for _, directory := range directories {
		if info, err := os.Stat(directory); err != nil || time.Since(info.ModTime()) < time.Minute {
			continue
		}
		if lock, err := pebble.LockDirectory(directory, vfs.Default); err == nil {
			_ = os.RemoveAll(directory)
			_ = lock.Close()
		}
	}
}

func (s *spillStore) close() {
	s.meter.Shrink(min(spillMemorySize, s.meter.GetUsedSize()))
	go func() {
		if s.engine != nil {
			_ = s.engine.Close()
		}
		_ = os.RemoveAll(s.directory)
	}()
}

func (s *spillStore) addEntries(entries *btree.BTreeG[*bufferEntry]) (err error) {
	batch := s.engine.NewBatch()
	defer batch.Close()
	var value []byte
	entries.Scan(func(entry *bufferEntry) bool {
		value = appendChain(value[:0], &entry.newest)
		if err = batch.Merge(entry.key, value, nil); err == nil && batch.Len() > 64<<10 {
			err = s.commitBatch(batch)
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	return s.commitBatch(batch)
}

func (s *spillStore) commitBatch(batch *pebble.Batch) error {
	stepCount := int(batch.Count())
	err := batch.Commit(pebble.NoSync)
	batch.Reset()
	if err != nil {
		return err
	}
	return s.meter.Step(stepCount)
}

// appendChain appends the versions from the oldest to newest.
func appendChain(buffer []byte, newest *version) []byte {
	chain := make([]*version, 0, 4)
	for ; newest != nil; newest = newest.previous {
		chain = append(chain, newest)
	}
	for index := len(chain) - 1; index >= 0; index-- {
		buffer = codec.AppendBool(codec.AppendUint(buffer, chain[index].position), chain[index].isWrite)
		buffer = codec.AppendBytes(codec.AppendUint(buffer, chain[index].condition), chain[index].value)
	}
	return buffer
}

func (s *spillStore) decodeChain(value []byte) (newest *version, err error) {
	decoder := codec.NewDecoder(retain(&s.arena, value))
	for decoder.HasMore() {
		if len(s.versions) == cap(s.versions) {
			s.versions = make([]version, 0, 64)
		}
		s.versions = append(s.versions, version{
			position: kv.Savepoint(decoder.ReadUint()), isWrite: decoder.ReadBool(),
			condition: message.Condition(decoder.ReadUint()), value: decoder.ReadBytes(), previous: newest,
		})
		newest = &s.versions[len(s.versions)-1]
	}
	return newest, decoder.Err()
}

func (s *spillStore) findChain(key []byte) (*version, error) {
	value, closer, err := s.engine.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return s.decodeChain(value)
}

func (s *spillStore) iterate(span keys.Span, isReverse bool, visit func(key []byte, newest *version) (bool, error)) error {
	iterator, err := s.engine.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	defer iterator.Close()
	start, step := iterator.First, iterator.Next
	if isReverse {
		start, step = iterator.Last, iterator.Prev
	}
	for isValid := start(); isValid; isValid = step() {
		newest, err := s.decodeChain(iterator.Value())
		if err != nil {
			return err
		}
		if hasMore, err := visit(retain(&s.arena, iterator.Key()), newest); !hasMore || err != nil {
			return err
		}
	}
	return iterator.Error()
}
