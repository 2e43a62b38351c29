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
// continues, so that repeated moves cannot starve an upload. It stops once per cursor if it has hardly a head start, since two long
// exports on one link take twice the time. The load of a clone often moves the leadership just after the start of its image.

const duplicateCheckInterval = 250 * time.Millisecond

// handoverDelay bounds that head start. The former leader also continues for so long, which finishes every export that a commit waits for.
const handoverDelay = 20 * time.Second

var errDuplicatedExport = errors.New("another node exports the same changes")

// exportUnlessDuplicated is exportChanges. A large export ends with errDuplicatedExport once another node has finished it,
// or has taken it over.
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
	startTime := u.config.GetWallTime()
	watcher.Go(func() {
		leadershipTime := startTime
		for clock.SystemRuntime.Sleep(ctx, duplicateCheckInterval) == nil {
			state, isFound := u.readBackupState(homeKey)
			if isFound && state.Cursor != first.Cursor {
				cancel(errDuplicatedExport)
			} else if now := u.config.GetWallTime(); u.node.IsLeader(homeKey) {
				leadershipTime = now
			} else if leadershipTime.Sub(startTime) < handoverDelay && now.Sub(leadershipTime) > handoverDelay {
				if cursor, _ := u.handedOverCursors.Swap(string(homeKey), first.Cursor); cursor != first.Cursor {
					cancel(errDuplicatedExport)
				}
			}
		}
	})
	err := exported.exportChanges(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errDuplicatedExport) {
		return errDuplicatedExport
	} else if err == nil {
		u.handedOverCursors.Delete(string(homeKey))
	}
	return err
}

// readBackupState reads this node's replica of a database's home range.
func (u *Uploader) readBackupState(homeKey []byte) (state message.BackupState, isFound bool) {
	visitDatabase := func(_ string, stored message.BackupState) { state, isFound = stored, true }
	err := u.node.ListBackupWork(keys.MakePrefixSpan(homeKey), visitDatabase, func(string, kv.Version) {})
	return state, isFound && err == nil
}
