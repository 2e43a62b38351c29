package backup

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

// The Setting can give the store another identity at any moment, but jobs use that of the last round. Until a round has tried
// the new one, jobs do not start, and commits wait for their database's image, whatever has happened to the former store.

const identityPollDelay = 10 * time.Millisecond

// roundSetting is what a round has seen of the Setting.
type roundSetting struct {
	storeIDs []uint64
	// changed is closed by the first change of the settings after the round's start.
	changed <-chan struct{}
}

// getUntriedStoreIDs returns the identities of the Setting if no round has ended with them, and otherwise nil.
func (u *Uploader) getUntriedStoreIDs() []uint64 {
	last := u.lastRoundSetting.Load()
	if last == nil {
		return nil
	}
	select {
	case <-last.changed:
		if ids := u.config.Store.getSettingStoreIDs(); !slices.Equal(ids, last.storeIDs) {
			return ids
		}
	default:
	}
	return nil
}

// waitUntilIdentityIsTried reports false if ctx has ended.
func (u *Uploader) waitUntilIdentityIsTried(ctx context.Context) bool {
	for u.getUntriedStoreIDs() != nil {
		if clock.SystemRuntime.Sleep(ctx, identityPollDelay) != nil {
			return false
		}
	}
	return true
}
