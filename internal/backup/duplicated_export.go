package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// After a move of the leadership, both nodes export the same changes, and only the first to finish counts. The former leader
// continues, so that repeated moves cannot starve an upload.

const duplicateCheckInterval = 250 * time.Millisecond

var errDuplicatedExport = errors.New("another node exports the same changes")

// exportUnlessDuplicated is exportChanges. A large export ends with errDuplicatedExport once another node has finished it.
func (u *Uploader) exportUnlessDuplicated(ctx context.Context, exported *export) error {
	if exported.isSmall {
		return exported.exportChanges(ctx)
	}
	homeKey := exported.log.GetHomeKey()
	first, _ := u.readBackupState(homeKey)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watcher.Go(func() {
		for clock.SystemRuntime.Sleep(ctx, duplicateCheckInterval) == nil {
			state, isFound := u.readBackupState(homeKey)
			if isFound && state.Cursor != first.Cursor {
				cancel(errDuplicatedExport)
			}
		}
	})
	err := exported.exportChanges(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errDuplicatedExport) {
		return errDuplicatedExport
	}
	return err
}

// readBackupState reads this node's replica of a database's home range.
func (u *Uploader) readBackupState(homeKey []byte) (state message.BackupState, isFound bool) {
	visitDatabase := func(_ string, stored message.BackupState) { state, isFound = stored, true }
	err := u.node.ListBackupWork(keys.MakePrefixSpan(homeKey), visitDatabase, func(string, kv.Version) {})
	return state, isFound && err == nil
}
