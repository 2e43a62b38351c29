package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
)

const (
	// A StoreCoordinator looks for work every coordinationInterval, or initializationInterval while the cluster has no Setting.
	coordinationInterval, initializationInterval = time.Second, 50 * time.Millisecond
	// sealRetryInterval applies to a former store that may never answer again.
	sealRetryInterval = time.Minute
	// settlementInterval is how soon an identity marker that the store has lost is written again.
	settlementInterval = time.Minute
)

// StoreCoordinator initializes the Setting, and finishes its changes, while its node leads the system range. Each step can
// be repeated, also by two nodes at once.
type StoreCoordinator struct {
	*ClusterStore
	// fencedEpoch is the last whose predecessors this node has fenced in the written stores.
	fencedEpoch                      uint64
	lastSettlementTime, lastSealTime time.Time
	// hasFoundBundledStore is set once the epoch marker has existed since the start of the node.
	hasFoundBundledStore bool
	lastError            atomic.Pointer[error]
}

// GetLastError returns the failure of the last step, or nil.
func (c *StoreCoordinator) GetLastError() error { return *cmp.Or(c.lastError.Load(), new(error)) }

// Run returns when ctx ends.
func (c *StoreCoordinator) Run(ctx context.Context, node Node) {
	flagLog, failureLog := rate.Sometimes{Interval: time.Hour}, rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		_, changed := c.source.Cache.WatchSettings()
		setting, interval := c.GetSetting(), coordinationInterval
		if err := c.CheckFlags(); err != nil {
			flagLog.Do(func() { c.flags.Logger.Error("a flag differs from the cluster's backup setting", "error", err) })
		}
		isBundledStoreMissing := c.isBundledStoreMissing(ctx, setting)
		var err error
		if node.IsLeader(keys.SystemPrefix) {
			err = c.runStep(ctx, node, setting)
		}
		c.lastError.Store(&err)
		if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { c.flags.Logger.Error("cannot apply the backup setting, and will retry", "error", err) })
		} else if setting.Epoch == 0 && c.flags.Store != nil || isBundledStoreMissing {
			interval = initializationInterval
		}
		select {
		case <-changed:
		case <-clock.AfterAligned(interval):
		case <-ctx.Done():
		}
	}
}

func (c *StoreCoordinator) runStep(ctx context.Context, node Node, setting Setting) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		// A long copy ends with its change, or with the leadership.
		for clock.SystemRuntime.Sleep(ctx, coordinationInterval) == nil {
			if !reflect.DeepEqual(c.GetSetting(), setting) || !node.IsLeader(keys.SystemPrefix) {
				cancel()
			}
		}
	}()
	if setting.Epoch == 0 {
		return c.initializeSetting(ctx, node)
	} else if next, err := c.followBundledStore(ctx, setting); err != nil {
		return err
	} else if !reflect.DeepEqual(next, setting) {
		return c.replaceSetting(ctx, setting, next)
	}
	stores, err := c.openWrittenStores(ctx, setting)
	if err != nil {
		return err
	} else if err := c.settleEpoch(ctx, setting, stores); err != nil {
		return err
	}
	next := setting
	switch source, target := stores[len(stores)-1], stores[0]; {
	case setting.IsCopied:
		return c.switchStore(ctx, setting, source, target)
	case setting.NextURL != "":
		if err := checkEpochs(ctx, setting, stores); err != nil {
			return err
		} else if err := cmp.Or(copyStore(ctx, c.makeFencedStore(source), target), checkEpochs(ctx, setting, stores)); err != nil {
			return err
		}
		next.IsCopied = true
	case len(setting.UnsealedURLs) > 0 && time.Since(c.lastSealTime) > sealRetryInterval:
		c.lastSealTime = time.Now()
		next.UnsealedURLs = nil
		for _, url := range setting.UnsealedURLs {
			if !c.trySealing(ctx, setting, url) {
				next.addUnsealedURL(url)
			}
		}
	default:
		return c.fenceReplacedDirectory(ctx, setting, source)
	}
	return c.replaceSetting(ctx, setting, next)
}

// isBundledStoreMissing reports whether the current store is bundled, and was deleted before the start of the node.
func (c *StoreCoordinator) isBundledStoreMissing(ctx context.Context, setting Setting) bool {
	if !c.flags.IsBundled || c.hasFoundBundledStore || setting.Epoch == 0 || setting.URL != setting.BundledURL {
		return false
	}
	err := c.flags.Store.SelectCluster(c.clusterID).checkEpoch(ctx, setting)
	c.hasFoundBundledStore = err == nil
	return errors.Is(err, errNoEpochMarker)
}

// followBundledStore returns setting with the present path of a bundled store, and with a new identity if that is missing.
func (c *StoreCoordinator) followBundledStore(ctx context.Context, setting Setting) (Setting, error) {
	if !c.flags.IsBundled {
		return setting, nil
	}
	next := setting
	next.UnsealedURLs = slices.Clone(setting.UnsealedURLs)
	if index := slices.Index(next.UnsealedURLs, setting.BundledURL); index >= 0 {
		next.UnsealedURLs[index] = c.getFlagURL()
	}
	for _, url := range []*string{&next.URL, &next.NextURL} {
		if *url != "" && *url == setting.BundledURL {
			*url = c.getFlagURL()
		}
	}
	next.BundledURL = c.getFlagURL()
	if !c.isBundledStoreMissing(ctx, setting) {
		return next, nil
	}
	next = c.abandonStore(next.makeNextEpoch(), next.URL)
	err := c.writeEpochMarkers(ctx, &next)
	return next, err
}

// initializeSetting adopts the identity of a store from before the Setting. It creates none in a possible mount point of that store.
func (c *StoreCoordinator) initializeSetting(ctx context.Context, node Node) error {
	if c.flags.Store == nil {
		return nil
	}
	store := c.flags.Store.SelectCluster(c.clusterID)
	ids, err := store.listStoreIDs(ctx)
	if err != nil {
		return err
	}
	next := Setting{URL: store.location, Window: cmp.Or(c.flags.InitialWindow, DefaultWindow)}.makeNextEpoch()
	if c.flags.IsBundled {
		next.BundledURL = next.URL
	} else if len(ids) == 0 {
		if err := c.checkEmptyStore(ctx, store); err != nil {
			return err
		}
	}
	if next.StoreIDs, err = store.loadStoreIDs(ctx, c.flags.getTime()); err != nil {
		return err
	} else if err := c.writeEpochMarkers(ctx, &next); err != nil {
		return err
	}
	return c.replaceSetting(ctx, Setting{}, next)
}

// checkEmptyStore fails if store, which has no identity, may be the mount point of the store of storage format 3.
func (c *StoreCoordinator) checkEmptyStore(ctx context.Context, store *Store) error {
	if _, isDirectory := store.bucket.(*directoryBucket); !isDirectory || c.flags.IsFormat3Directory == nil {
		return nil
	}
	if wasUsed, err := c.flags.IsFormat3Directory(ctx, store.location); wasUsed || err != nil {
		return errors.Join(fmt.Errorf(`--backup-url %s lacks the cluster's backup; mount the store, or start a new backup with "baltradb backup set-store"`, store.location), err)
	}
	return nil
}

// settleEpoch makes the markers of the written stores agree with setting, once per epoch and settlementInterval.
func (c *StoreCoordinator) settleEpoch(ctx context.Context, setting Setting, stores []*Store) error {
	if c.fencedEpoch == setting.Epoch && time.Since(c.lastSettlementTime) < settlementInterval {
		return nil
	} else if err := checkEpochs(ctx, setting, stores); err != nil {
		return err
	}
	for _, store := range stores {
		if err := store.fenceEarlierEpochs(ctx, setting); err != nil {
			return err
		}
	}
	if err := stores[len(stores)-1].adoptIdentity(ctx, setting.StoreIDs); err != nil {
		return err
	}
	c.fencedEpoch, c.lastSettlementTime, c.lastSealTime = setting.Epoch, time.Now(), time.Time{}
	return nil
}

// adoptIdentity makes ids the only identities of the store, which may have been a former store or the target of a canceled copy.
func (s *Store) adoptIdentity(ctx context.Context, ids []uint64) error {
	listed, err := s.listStoreIDs(ctx)
	if err != nil || hasCommonID(listed, ids) {
		return err
	}
	obsoleteKeys := []string{s.clusterPrefix + incompleteMarkerName, s.clusterPrefix + sealedMarkerName}
	for _, id := range listed {
		obsoleteKeys = append(obsoleteKeys, s.makeIdentityKey(id))
	}
	for _, key := range slices.Backward(obsoleteKeys) {
		if err := s.deleteKey(ctx, key); ignoreMissingObject(err) != nil {
			return err
		}
	}
	return s.writeMarker(ctx, s.makeIdentityKey(ids[0]))
}

// switchStore seals source while it still gets every write, so a restore never accepts a store that lacks one.
func (c *StoreCoordinator) switchStore(ctx context.Context, setting Setting, source, target *Store) error {
	next := setting.makeNextEpoch()
	next.URL = setting.NextURL
	next.addUnsealedURL(setting.URL)
	if err := target.checkEpoch(ctx, setting); err != nil {
		return err
	} else if err := target.writeMarker(ctx, target.clusterPrefix+copiedMarkerName); err != nil {
		return err
	} else if err := target.deleteKey(ctx, target.clusterPrefix+incompleteMarkerName); ignoreMissingObject(err) != nil {
		return err
	} else if err := source.sealFormerStore(ctx, setting); err != nil {
		return err
	} else if err := c.writeEpochMarkers(ctx, &next); err != nil {
		return err
	}
	return c.replaceSetting(ctx, setting, next)
}

// trySealing reports no error, since an abandoned store may be lost. The status of the backup shows Setting.UnsealedURLs.
func (c *StoreCoordinator) trySealing(ctx context.Context, setting Setting, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	former, err := c.openStore(ctx, url)
	if err != nil {
		return false
	}
	// Two URLs can name one store.
	isCurrent, err := former.hasKey(ctx, former.makeEpochKey(setting))
	return isCurrent || err == nil && former.sealFormerStore(ctx, setting) == nil
}

// fenceReplacedDirectory starts an epoch in a copy that is mounted over a directory store, so that the original below it is refused.
func (c *StoreCoordinator) fenceReplacedDirectory(ctx context.Context, setting Setting, store *Store) error {
	if inode, err := store.getRootInode(ctx); err == nil && inode == setting.RootInode {
		return nil
	} else if err := store.checkEpoch(ctx, setting); err != nil {
		return err
	}
	next := setting.makeNextEpoch()
	if err := c.writeEpochMarkers(ctx, &next); err != nil {
		return err
	}
	return c.replaceSetting(ctx, setting, next)
}
