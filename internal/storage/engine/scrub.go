package engine

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// See journal/scrubbing.md.
const (
	// scrubBytesPerSecond reads 1 TB in 33 hours.
	scrubBytesPerSecond = 8 << 20
	scrubPassInterval   = 24 * time.Hour
	// scrubStartDelay leaves the disk to the first queries after a start.
	scrubStartDelay = 10 * time.Second
	scrubFileName   = "scrub-progress"
)

// scrubProgress lets a pass continue after a restart. It is not synced, because its loss only starts another pass.
type scrubProgress struct {
	PassStartTime time.Time `json:"pass_start_time"`
	// The rest of the pass covers the tables from NextFileNumber to LastFileNumber, inclusive.
	NextFileNumber uint64 `json:"next_file_number"`
	LastFileNumber uint64 `json:"last_file_number"`
}

func (e *Engine) loadScrubProgress() (progress scrubProgress) {
	if file, err := e.FS.Open(e.FS.PathJoin(e.Directory, scrubFileName)); err == nil {
		defer file.Close()
		_ = json.NewDecoder(file).Decode(&progress)
	}
	return progress
}

func (e *Engine) saveScrubProgress(progress scrubProgress) {
	if file, err := e.FS.Create(e.FS.PathJoin(e.Directory, scrubFileName), vfs.WriteCategoryUnspecified); err == nil {
		defer file.Close()
		_ = json.NewEncoder(file).Encode(progress)
	}
}

// GetScrubbedBytes returns the bytes that ScrubTables has read.
func (e *Engine) GetScrubbedBytes() int64 { return e.scrubbedBytes.Load() }

// ScrubTables verifies the checksum of every block once per scrubPassInterval, until ctx ends. A mismatch makes
// HasSuspectTables true, and a failed read is a failure of the engine.
func (e *Engine) ScrubTables(ctx context.Context) {
	progress := e.loadScrubProgress()
	for delay := scrubStartDelay; sleep(ctx, delay); delay = scrubPassInterval - time.Since(progress.PassStartTime) {
		if err := e.continueScrubPass(ctx, &progress); err != nil && ctx.Err() == nil {
			e.failure.report(err)
			return
		}
	}
}

func (e *Engine) continueScrubPass(ctx context.Context, progress *scrubProgress) error {
	levels, err := e.DB.SSTables()
	if err != nil {
		return err
	}
	// An open engine has a table with its format version.
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(left, right pebble.SSTableInfo) int { return cmp.Compare(left.BackingSSTNum, right.BackingSSTNum) })
	if age := time.Since(progress.PassStartTime); age < 0 || age >= scrubPassInterval && progress.NextFileNumber >= progress.LastFileNumber {
		*progress = scrubProgress{PassStartTime: time.Now(), LastFileNumber: uint64(tables[len(tables)-1].BackingSSTNum)}
	}
	paceRead := func(byteCount int) error {
		e.scrubbedBytes.Add(int64(byteCount))
		sleep(ctx, time.Duration(byteCount)*time.Second/scrubBytesPerSecond)
		return ctx.Err()
	}
	for index := range tables {
		table := &tables[index]
		if number := uint64(table.BackingSSTNum); number < progress.NextFileNumber || number > progress.LastFileNumber {
			continue
		}
		switch err := e.readTable(table, paceRead, (*sstable.Reader).ValidateBlockChecksums); {
		case pebble.IsCorruptionError(err):
			e.failure.suspects.add(e.getTablePath(table))
		case err != nil && !errors.Is(err, fs.ErrNotExist) && !isDescriptorShortage(err): // A compaction may have removed the table.
			return fmt.Errorf("scrub %q: %w", e.getTablePath(table), err)
		}
		// A restart must find an unrepaired table again.
		progress.NextFileNumber = uint64(table.BackingSSTNum) + 1
		if !e.HasSuspectTables() {
			e.saveScrubProgress(*progress)
		}
	}
	progress.NextFileNumber = progress.LastFileNumber + 1
	return nil
}
