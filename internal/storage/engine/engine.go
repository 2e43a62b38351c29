// Package engine opens a node's Pebble instance.
//
// Pebble's write-ahead log is disabled, because the Raft log already holds every replicated write. Writes must use
// pebble.NoSync. After a crash the engine holds a prefix of its batches: those that a flush covered.
package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/keys"
)

const (
	// FormatVersion makes the releases without a cluster version refuse the directory. This binary reads every version from 1 on.
	// The node's settings record the later formats.
	FormatVersion = 4

	statisticsRetryDelay   = 100 * time.Millisecond
	engineDirectoryName    = "engine"
	defaultCacheBytes      = 512 << 20
	defaultMemTableBytes   = 32 << 20
	maxMemTableCount       = 4
	congestedSublevelCount = 16
	// congestedFillFactor is twice the overlap depth of level 0 at which Pebble compacts it.
	congestedFillFactor = 2
	bloomBitsPerKey     = 10
	baseLevelBytes      = 256 << 20
	// maxTableBytes gives an engine of 1 TB about 20,000 tables, and bounds one compaction to about 25 of them.
	maxTableBytes = 64 << 20
	// An open table takes a descriptor and heap memory, so their number follows the size of the cache.
	minOpenTableCount, maxOpenTableCount = 1000, 32768
	cacheBytesPerOpenTable               = 8 << 10
)

var formatVersionKey = []byte("aformat")

// Options configures Open. Only Directory is required.
type Options struct {
	// Directory is the node's data directory.
	Directory string
	// MustExist makes a missing engine an error. A directory with tables always counts as an engine.
	MustExist bool
	// FS defaults to the operating system's filesystem.
	FS vfs.FS
	// CacheBytes is the block cache's capacity, in addition to the memtables. It is allocated on demand.
	CacheBytes int64
	// MemTableBytes is the size of one memtable. It bounds the log replay of a restart.
	MemTableBytes uint64
	// YieldsProcessor makes flushes and compactions share the processors with requests.
	YieldsProcessor bool
	Logger          *slog.Logger
}

// Engine is an open data directory.
type Engine struct {
	DB        *pebble.DB
	FS        vfs.FS
	Directory string

	options *pebble.Options
	failure *failureState
	monitor *monitoredFS
	gate    compactionGate

	// splitKeys holds the arguments of the running calls of SplitTablesAt, as strings.
	splitKeys sync.Map

	scrubbedBytes atomic.Int64
	// cleanInspectionCounts belongs to LocateDamage, and is keyed by path.
	cleanInspectionCounts map[string]int

	// flushSemaphore is held during a flush, and guards finishedFlushCount.
	flushSemaphore     chan struct{}
	startedFlushCount  atomic.Uint64
	finishedFlushCount uint64

	// reclaimMutex is only acquired with TryLock.
	reclaimMutex sync.Mutex
	// cancelReclaim ends the last compactPiecesLocked. A failing automatic compaction would precede its compaction until the repair.
	cancelReclaim atomic.Pointer[context.CancelFunc]
}

// Open opens or creates the engine, and locks its directory. It refuses a format version that it does not know, and
// raises an older one, so that an older binary refuses the directory from then on. It removes no table before
// EnableFileRemoval.
func Open(options Options) (*Engine, error) {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	engine := &Engine{
		FS: options.FS, Directory: options.Directory, failure: newFailureState(), flushSemaphore: make(chan struct{}, 1),
		cleanInspectionCounts: map[string]int{}, gate: compactionGate{tablesByPath: map[string]*unrepairableTable{}},
	}
	directory := options.FS.PathJoin(options.Directory, engineDirectoryName)
	if err := checkManifest(options.FS, directory, options.MustExist); err != nil {
		return nil, fmt.Errorf("open the storage engine in %q: %w", options.Directory, err)
	}
	if options.FS == vfs.Default {
		options.FS = newNotifyingFS()
	}
	engine.monitor = &monitoredFS{FS: options.FS, failure: engine.failure}
	options.FS = verifiedFS{engine.monitor}
	engine.options = makePebbleOptions(options, engine.failure)
	engine.options.Experimental.SpanPolicyFunc = engine.findTableEnd
	scheduler := newCompactionScheduler(&engine.gate)
	engine.options.Experimental.CompactionScheduler = scheduler
	engine.options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		engine.failure.suspects.add(info.Path)
		engine.gate.suspendCompaction(info.Path, scheduler.UpdateGetAllowedWithoutPermission)
	}
	engine.options.EventListener.CompactionBegin = engine.gate.recordCompaction
	var compactionErrors sync.Map
	engine.options.EventListener.CompactionEnd = func(info pebble.CompactionInfo) {
		if pebble.IsCorruptionError(info.Err) {
			compactionErrors.Store(info.Err, nil)
		}
	}
	engine.options.EventListener.BackgroundError = func(err error) {
		if !pebble.IsCorruptionError(err) {
			engine.failure.report(err)
			return
		}
		if scheduler.pause() {
			engine.failure.suspects.hasUnnamed.Store(true)
		}
		if cancel := engine.cancelReclaim.Load(); cancel != nil {
			(*cancel)()
		}
		// A compaction reports under Pebble's mutex. The collection of statistics holds none, and would retry at once.
		if _, isCompaction := compactionErrors.LoadAndDelete(err); !isCompaction {
			time.Sleep(statisticsRetryDelay)
		}
	}
	database, err := pebble.Open(directory, engine.options)
	if err != nil {
		return nil, fmt.Errorf("open the storage engine in %q: %w", options.Directory, err)
	}
	scheduler.start()
	engine.DB = database
	if err := engine.upgradeFormatVersion(); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return engine, nil
}

// LockDirectory takes the lock that an open engine holds. directory is Options.Directory.
func LockDirectory(fileSystem vfs.FS, directory string) (*pebble.Lock, error) {
	return pebble.LockDirectory(fileSystem.PathJoin(directory, engineDirectoryName), fileSystem)
}

func makePebbleOptions(options Options, failure *failureState) *pebble.Options {
	memTableBytes := cmp.Or(options.MemTableBytes, defaultMemTableBytes)
	result := &pebble.Options{
		FS:                 options.FS,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL:         true,
		// Pebble charges memtables to the cache.
		CacheSize:                   cmp.Or(options.CacheBytes, defaultCacheBytes) + 2*int64(memTableBytes),
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: maxMemTableCount,
		// Compacts at four sublevels. A flush of small writes spans all rows, so each compaction rewrites the base level.
		L0CompactionThreshold: 8,
		// A write stall stops every tenant, so IsCongested slows bulk writers long before this.
		L0StopWritesThreshold: 200,
		LBaseMaxBytes:         baseLevelBytes,
		TargetFileSizes:       [...]int64{2 << 20, 4 << 20, 8 << 20, 16 << 20, 32 << 20, maxTableBytes, maxTableBytes},
		MaxOpenFiles:          getMaxOpenFiles(cmp.Or(options.CacheBytes, defaultCacheBytes)),
		// A range tombstone in the memtable slows every iterator.
		FlushDelayDeleteRange:      30 * time.Second,
		CompactionConcurrencyRange: func() (int, int) { return 1, min(4, max(1, runtime.GOMAXPROCS(0)/2)) },
		Logger:                     pebbleLogger{logger: cmp.Or(options.Logger, slog.Default()), failure: failure},
	}
	if options.YieldsProcessor {
		result.FS = yieldingFS{options.FS}
	}
	result.Levels[0] = pebble.LevelOptions{
		BlockSize:      8 << 10,
		IndexBlockSize: 128 << 10,
		FilterPolicy:   bloom.FilterPolicy(bloomBitsPerKey),
	}
	result.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// Without a write-ahead log, an ingestion that is queued behind the memtables would not be durable on return.
	result.Experimental.DisableIngestAsFlushable = func() bool { return true }
	result.EnsureDefaults()
	return result
}

// getMaxOpenFiles leaves half of the process's descriptors to connections.
func getMaxOpenFiles(cacheBytes int64) int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(max(minOpenTableCount, min(maxOpenTableCount, uint64(cacheBytes/cacheBytesPerOpenTable), limit.Cur/2)))
}

// tableBoundaries are the first key bytes that no table file crosses. Every flush writes a few local, usage and outcome
// keys, which would otherwise make the files of a bulk load overlap, and have its chunks compacted with its rows.
var tableBoundaries = []byte{keys.DataSpace[0], keys.HeaderSpace[0], keys.ChunkSpace[0], keys.ChunkSpace[0] + 1, keys.CommitHistory}

func findTableBoundary(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	for index := range tableBoundaries {
		if boundary := tableBoundaries[index : index+1]; bytes.Compare(startKey, boundary) < 0 {
			return pebble.SpanPolicy{}, boundary, nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

func (e *Engine) upgradeFormatVersion() error {
	stored, err := e.Get(formatVersionKey)
	if err != nil {
		return err
	}
	if stored != nil {
		version, err := strconv.Atoi(string(stored))
		if err != nil || version < 1 || version > FormatVersion {
			return fmt.Errorf("data directory %q has format version %q, but this binary supports only versions 1 to %d",
				e.Directory, stored, FormatVersion)
		}
		if version == FormatVersion {
			return nil
		}
	}
	return e.SetDurably(formatVersionKey, []byte(strconv.Itoa(FormatVersion)))
}

// Get returns a copy of the value of key, or nil if there is none.
func (e *Engine) Get(key []byte) ([]byte, error) {
	value, closer, err := e.DB.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		if pebble.IsCorruptionError(err) {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil, fmt.Errorf("read key %q: %w", key, err)
	}
	return bytes.Clone(value), closer.Close()
}

// SetDurably writes one key and flushes. It is for rare writes.
func (e *Engine) SetDurably(key, value []byte) error {
	if err := e.DB.Set(key, value, pebble.NoSync); err != nil {
		return fmt.Errorf("write key %q: %w", key, err)
	}
	return e.Flush()
}

// Flush makes every earlier write durable. Unlike Pebble's, which retries forever, it returns if the disk fails.
// Concurrent calls share a flush, because each one queues a memtable, and maxMemTableCount of them stall every write.
func (e *Engine) Flush() error {
	earlierCount := e.startedFlushCount.Load()
	e.flushSemaphore <- struct{}{}
	defer func() { <-e.flushSemaphore }()
	if e.finishedFlushCount > earlierCount {
		return nil
	}
	number := e.startedFlushCount.Add(1)
	flushed, err := e.DB.AsyncFlush()
	if err != nil {
		return fmt.Errorf("flush the storage engine: %w", err)
	}
	select {
	case <-flushed:
		e.finishedFlushCount = number
		return nil
	case <-e.failure.reported:
		return e.GetFailure()
	}
}

// CreateTableFile creates the file of a table for ingestion.
func (e *Engine) CreateTableFile(path string) (vfs.File, error) {
	file, err := e.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// Syncing as it grows keeps one large sync from delaying the Raft log's.
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: e.options.BytesPerSync}), nil
}

// CreateTable creates a table file for ingestion. Closing the writer syncs it.
func (e *Engine) CreateTable(path string) (*sstable.Writer, error) {
	file, err := e.CreateTableFile(path)
	if err != nil {
		return nil, err
	}
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.options.MakeWriterOptions(0, e.DB.TableFormat())), nil
}

// IsCongested reports whether flushes or compactions are falling behind, long before Pebble would stall every write.
// It may wait for the disk.
func (e *Engine) IsCongested() bool {
	metrics := e.DB.Metrics()
	level0 := &metrics.Levels[0]
	// A chain of small tables has many sublevels and no debt. FillFactor is the overlap depth that no running compaction covers.
	return metrics.MemTable.Size >= (maxMemTableCount-1)*e.options.MemTableSize ||
		level0.Sublevels >= congestedSublevelCount && level0.FillFactor >= congestedFillFactor && uint64(level0.TablesSize) >= e.options.MemTableSize
}

// GetFailure returns the first I/O error that Pebble reported, or nil.
func (e *Engine) GetFailure() error {
	select {
	case <-e.failure.reported:
		return e.failure.err
	default:
		return nil
	}
}

// Close closes the engine. Unflushed writes are lost, and the next start replays them from the Raft log.
func (e *Engine) Close() error {
	e.gate.releaseTables(func(string) bool { return true })
	return e.DB.Close()
}
