package engine

import (
	"bytes"
	"context"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/keys"
)

// Pebble repeats a failed compaction from level 0 without end, and meanwhile starts no other of those keys. It does avoid the inputs of a
// running one: it compacts the other keys as usual, and merges the newer tables within level 0. So a compaction that has read an
// unrepairable block is suspended instead of failing. See journal/bugs/corrupt-last-copy-stalls-compactions.md.

// compactionFunction is on the stack of each read of a compaction. Pebble's event for a corrupt read does not name the reader.
const compactionFunction = "pebble/v2.(*DB).compactAndWrite("

// compactionGate suspends the compactions that have read an unrepairable table.
type compactionGate struct {
	mutex        sync.Mutex
	tablesByPath map[string]*unrepairableTable
	// At most one of the two counts is positive, because a manual compaction could wait for a suspended one.
	suspendedCount, manualCount int
}

type unrepairableTable struct {
	number pebble.TableNum
	// isFromLevel0 describes the table's last compaction. Pebble postpones any other after a failure, which pins no obsolete table.
	isFromLevel0 bool
	released     chan struct{}
}

// SuspendCompactions applies to those from level 0 that read corruption in the table of damage, until it is patched or the engine is closed.
// It must not overlap LocateDamage, and damage must come from the last call of that.
func (e *Engine) SuspendCompactions(damage *Damage) {
	gate := &e.gate
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if gate.tablesByPath[damage.Path] == nil {
		gate.tablesByPath[damage.Path] = &unrepairableTable{number: damage.table.FileNum, released: make(chan struct{})}
	}
}

// recordCompaction implements pebble.EventListener.CompactionBegin.
func (g *compactionGate) recordCompaction(info pebble.CompactionInfo) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, table := range g.tablesByPath {
		for _, level := range info.Input {
			if slices.ContainsFunc(level.Tables, func(input pebble.TableInfo) bool { return input.FileNum == table.number }) {
				table.isFromLevel0 = info.Input[0].Level == 0
			}
		}
	}
}

// releaseTables resumes the compactions of each table whose path isReleased.
func (g *compactionGate) releaseTables(isReleased func(path string) bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for path, table := range g.tablesByPath {
		if isReleased(path) {
			close(table.released)
			delete(g.tablesByPath, path)
		}
	}
}

// suspendCompaction follows a corrupt read of path, and returns at once unless that is a compaction's. It calls onSuspend without the mutex.
func (g *compactionGate) suspendCompaction(path string, onSuspend func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	table := g.tablesByPath[path]
	if table == nil || !table.isFromLevel0 || g.manualCount > 0 || !bytes.Contains(debug.Stack(), []byte(compactionFunction)) {
		return
	}
	g.suspendedCount++
	g.mutex.Unlock()
	onSuspend()
	<-table.released
	g.mutex.Lock()
	g.suspendedCount--
}

func (g *compactionGate) getSuspendedCount() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.suspendedCount
}

// compactSpan runs a manual compaction. It does nothing while a compaction is suspended.
func (e *Engine) compactSpan(ctx context.Context, span keys.Span) error {
	gate := &e.gate
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if gate.suspendedCount > 0 {
		return nil
	}
	gate.manualCount++
	gate.mutex.Unlock()
	err := e.DB.Compact(ctx, span.Start, span.End, false)
	gate.mutex.Lock()
	gate.manualCount--
	return err
}
