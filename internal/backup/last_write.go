package backup

import (
	"cmp"
	"context"
	"slices"
)

// A copy of a store has its identity, but may lack the last objects. So a node looks for the last one that it has written,
// and replaces the identity if that is missing. Every database and tombstone is then uploaded again.

// LastWrite names an object that lasts for at least a window from Time, in Unix microseconds.
type LastWrite struct {
	Key     string
	StoreID uint64
	Time    int64
}

// recordWrite precedes the record of the object in its home range.
func (u *Uploader) recordWrite(key string, storeID uint64, writeTime int64) error {
	last := LastWrite{Key: key, StoreID: storeID, Time: writeTime}
	u.lastWrite.Store(&last)
	if u.config.SaveLastWrite == nil {
		return nil
	}
	return u.config.SaveLastWrite(last)
}

// checkLastWrite returns the store's identities, which it replaces if the store lacks the last write.
func (u *Uploader) checkLastWrite(ctx context.Context, storeIDs []uint64) ([]uint64, error) {
	last := cmp.Or(u.lastWrite.Load(), &u.config.LastWrite)
	if !slices.Contains(storeIDs, last.StoreID) || last.Time < u.config.getWindowStart()+jobTimeout.Microseconds() {
		return storeIDs, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, probeTimeout, errNoProgress)
	defer cancel()
	if _, err := u.config.Store.getSize(ctx, last.Key); !isMissingObject(err) {
		return storeIDs, err
	}
	u.config.Logger.Warn("the backup store lacks an object that this node has written, so it gets every database again", "key", last.Key)
	if err := u.config.Store.deleteStoreIDs(ctx, storeIDs); err != nil {
		return nil, err
	}
	return u.identity.loadIDs(ctx)
}
