package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"
)

// ErrRefusedChange means that ClusterStore.ChangeStore has left the Setting as it was.
var ErrRefusedChange = errors.New("the backup store is unchanged")

var errConcurrentChange = fmt.Errorf("%w: another change was concurrent", ErrRefusedChange)

// ChangeMethod says how a new store gets the backup.
type ChangeMethod string

const (
	// ChangeByCopy writes to both stores while a storage node copies every object, and then seals the former.
	ChangeByCopy ChangeMethod = "copy"
	// ChangeByAbandoning uploads every database and tombstone again, under a new identity. It needs no former store.
	ChangeByAbandoning ChangeMethod = "abandon"
	// ChangeByMove requires the current store or a copy of it at the URL. It uploads everything again to a possible copy.
	ChangeByMove ChangeMethod = "moved"
)

// StoreChange is an operator's request. A zero URL or Window keeps the current one.
type StoreChange struct {
	URL    string
	Window time.Duration
	Method ChangeMethod
	// CheckNodes fails unless ClusterStore.CheckAccess succeeds on the live storage nodes.
	CheckNodes func(context.Context, Setting) error
}

// ChangeStore returns once the Setting has the change. A storage node finishes a copy, which the current URL cancels.
func (c *ClusterStore) ChangeStore(ctx context.Context, change StoreChange) error {
	current, err := c.FetchSetting(ctx)
	if err != nil {
		return err
	}
	next, err := c.prepareChange(ctx, current, change)
	if err == nil && next.Epoch != current.Epoch {
		if err = c.writeEpochMarkers(ctx, &next); err == nil {
			err = change.CheckNodes(ctx, next)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRefusedChange, err)
	}
	return c.replaceSetting(ctx, current, next)
}

// CheckAccess fails unless this node can write to the stores of setting, and finds their markers.
func (c *ClusterStore) CheckAccess(ctx context.Context, setting Setting) error {
	stores, err := c.openWrittenStores(ctx, setting)
	if err == nil {
		err = checkEpochs(ctx, setting, stores)
	}
	if err != nil {
		return err
	}
	return stores[0].probeWrite(ctx)
}

func (s Setting) makeNextEpoch() Setting {
	s.Epoch, s.Nonce, s.NextURL, s.IsCopied = s.Epoch+1, generateNonce(), "", false
	return s
}

func (c *ClusterStore) prepareChange(ctx context.Context, current Setting, change StoreChange) (Setting, error) {
	if current.Window = cmp.Or(change.Window, current.Window, DefaultWindow); current.Window < MinWindow {
		return current, fmt.Errorf("the restore window is %v, expected at least %v", current.Window, MinWindow)
	} else if change.URL == "" && current.Epoch == 0 {
		return current, errNoSetting
	}
	target, err := c.openStore(ctx, cmp.Or(change.URL, current.NextURL, current.URL))
	if err != nil {
		return current, err
	}
	next := current.makeNextEpoch()
	switch url := target.location; {
	case change.Method == ChangeByAbandoning || current.Epoch == 0:
		return c.abandonStore(next, url), nil
	case change.Method == ChangeByCopy && url == cmp.Or(current.NextURL, current.URL):
		return current, target.checkEpoch(ctx, current)
	case current.IsCopied || current.NextURL != "" && url != current.URL:
		return current, fmt.Errorf("the change to %s is in progress; wait for it, or cancel its copy with the URL %s", current.NextURL, current.URL)
	case change.Method == ChangeByMove || url == current.URL:
		if err := target.checkHoldsBackup(ctx, current); err != nil {
			return next, err
		} else if !c.isCurrentStore(ctx, target, current, next) {
			return c.abandonStore(next, url), nil
		}
		next.URL = url
		return next, nil
	default:
		next.NextURL = url
		return next, c.prepareCopy(ctx, target)
	}
}

// abandonStore gives next, which still has the former URL, the store at url and a new identity.
func (c *ClusterStore) abandonStore(next Setting, url string) Setting {
	if url != next.URL && next.URL != "" {
		next.addUnsealedURL(next.URL)
	}
	next.URL, next.StoreIDs = url, []uint64{makeStoreID(c.flags.getTime())}
	return next
}

// isCurrentStore reports whether a new marker in target appears at the URL of current. Otherwise target may be an outdated copy.
func (c *ClusterStore) isCurrentStore(ctx context.Context, target *Store, current, next Setting) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if target.location == current.URL {
		return !errors.Is(target.checkEpoch(ctx, current), errNoEpochMarker)
	}
	former, err := c.openStore(ctx, current.URL)
	return err == nil && cmp.Or(target.checkEpoch(ctx, current), target.writeMarker(ctx, target.makeEpochKey(next)), former.checkEpoch(ctx, next)) == nil
}

func (s *Store) checkHoldsBackup(ctx context.Context, setting Setting) error {
	if ids, err := s.listStoreIDs(ctx); err != nil {
		return err
	} else if !hasCommonID(ids, setting.StoreIDs) {
		return fmt.Errorf("%s has the identities %v, expected %v", s.location, ids, setting.StoreIDs)
	}
	return s.CheckRestorable(ctx)
}

// prepareCopy requires a target without objects of the cluster, since it cannot tell outdated ones from those of concurrent writes.
func (c *ClusterStore) prepareCopy(ctx context.Context, target *Store) error {
	if _, err := c.loadStoreIDs(ctx); err != nil {
		return fmt.Errorf("read the current store: %w", err)
	}
	err := target.visitKeys(ctx, target.clusterPrefix, false, func(listed listedKey) error {
		name := strings.TrimPrefix(listed.name, target.clusterPrefix)
		if name == incompleteMarkerName || strings.HasPrefix(name, probeName) || strings.HasPrefix(listed.name, target.makeEpochPrefix()) {
			return nil
		}
		return fmt.Errorf("%s already has %s; pass --moved if it is the current store, and otherwise use an empty one", target.location, listed.name)
	})
	if err != nil {
		return err
	}
	return target.writeMarker(ctx, target.clusterPrefix+incompleteMarkerName)
}

// writeEpochMarkers precedes the publication of next, and sets its RootInode.
func (c *ClusterStore) writeEpochMarkers(ctx context.Context, next *Setting) error {
	for _, url := range next.listWrittenURLs() {
		store, err := c.openStore(ctx, url)
		if err == nil {
			err = store.writeMarker(ctx, store.makeEpochKey(*next))
		}
		if err == nil {
			next.RootInode, err = store.getRootInode(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *ClusterStore) replaceSetting(ctx context.Context, current, next Setting) error {
	return c.updateSetting(ctx, func(stored *Setting) error {
		if !reflect.DeepEqual(*stored, current) && !reflect.DeepEqual(*stored, next) {
			return errConcurrentChange
		}
		*stored = next
		return nil
	})
}
