package backup

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"
)

// An outdated copy of a store has its identity and its epoch marker. So a storage node looks for the last object that it has
// written, and replaces the identity if that is missing. Every database and tombstone is then uploaded again.

// LastWrite names an object that lasts for at least half of Window from Time, in Unix microseconds.
type LastWrite struct {
	Key     string
	StoreID uint64
	Time    int64
	// Window is the shortest restore window that the node has seen since Time. It is zero in the record of an earlier release.
	Window time.Duration
}

// recordWrite follows a confirmed write. It ignores the objects without extents or tombstones, which may soon be deleted.
func (w *clusterWrite) recordWrite() {
	flags := w.cluster.flags
	if flags.SaveLastWrite == nil || w.setting.Epoch == 0 || !w.stores[0].isExtentKey(w.key) && !strings.HasPrefix(w.key, tombstonePrefix) {
		return
	}
	last := &LastWrite{Key: w.key, StoreID: w.setting.StoreIDs[0], Time: flags.getTime(), Window: w.setting.Window}
	w.cluster.lastWrite.Store(last)
	w.cluster.saveLastWrite(last)
}

func (c *ClusterStore) saveLastWrite(last *LastWrite) {
	// A full disk must not stop the backup.
	if err := c.flags.SaveLastWrite(*last); err != nil {
		c.flags.Logger.Debug("cannot save the key of the last write to the backup store", "key", last.Key, "error", err)
	}
}

// limitLastWrite returns the last write with a Window of at most window, under which the collector may have deleted its object.
func (c *ClusterStore) limitLastWrite(window time.Duration) LastWrite {
	stored := c.lastWrite.Load()
	last := *cmp.Or(stored, &c.flags.LastWrite)
	if last.Key != "" && (last.Window == 0 || window < last.Window) {
		last.Window = window
		if c.lastWrite.CompareAndSwap(stored, &last) {
			c.saveLastWrite(&last)
		}
	}
	return last
}

// checkLastWrite returns errNoEpochMarker after it has ended the epoch of setting.
func (c *ClusterStore) checkLastWrite(ctx context.Context, setting Setting, store *Store) error {
	last := c.limitLastWrite(setting.Window)
	if !slices.Contains(setting.StoreIDs, last.StoreID) || c.flags.getTime()-last.Time > last.Window.Microseconds()/2 {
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
