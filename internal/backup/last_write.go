package backup

import (
	"cmp"
	"context"
	"slices"
	"strings"
)

// An outdated copy of a store has its identity and its epoch marker. So a storage node looks for the last object that it has
// written, and replaces the identity if that is missing. Every database and tombstone is then uploaded again.

// LastWrite names an object that lasts for at least half of a window from Time, in Unix microseconds.
type LastWrite struct {
	Key     string
	StoreID uint64
	Time    int64
}

// recordWrite follows a confirmed write. It ignores the objects without extents or tombstones, which may soon be deleted.
func (w *clusterWrite) recordWrite() {
	flags := w.cluster.flags
	if flags.SaveLastWrite == nil || w.setting.Epoch == 0 || !w.stores[0].isExtentKey(w.key) && !strings.HasPrefix(w.key, tombstonePrefix) {
		return
	}
	last := &LastWrite{Key: w.key, StoreID: w.setting.StoreIDs[0], Time: flags.getTime()}
	w.cluster.lastWrite.Store(last)
	// A full disk must not stop the backup.
	if err := flags.SaveLastWrite(*last); err != nil {
		flags.Logger.Debug("cannot save the key of the last write to the backup store", "key", w.key, "error", err)
	}
}

// checkLastWrite returns errNoEpochMarker after it has ended the epoch of setting.
func (c *ClusterStore) checkLastWrite(ctx context.Context, setting Setting, store *Store) error {
	last := cmp.Or(c.lastWrite.Load(), &c.flags.LastWrite)
	if !slices.Contains(setting.StoreIDs, last.StoreID) || c.flags.getTime()-last.Time > setting.Window.Microseconds()/2 {
		return nil
	} else if exists, err := store.hasKey(ctx, last.Key); exists || err != nil {
		return err
	} else if err := store.checkEpoch(ctx, setting); err != nil {
		return err
	}
	c.flags.Logger.Warn("the backup store lacks an object that this node has written, so it gets every database again", "key", last.Key)
	next := c.abandonStore(setting.makeNextEpoch(), setting.URL)
	if err := c.writeEpochMarkers(ctx, &next); err != nil {
		return err
	} else if err := c.replaceSetting(ctx, setting, next); err != nil {
		return err
	}
	return errNoEpochMarker
}
