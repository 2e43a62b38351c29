package backup

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"
)

// This file implements bucket for ClusterStore. No write succeeds, and no object counts as absent, in a store without the
// marker of the current epoch.

// openWrittenStores returns the stores of Setting.listWrittenURLs.
func (c *ClusterStore) openWrittenStores(ctx context.Context, setting Setting) (stores []*Store, _ error) {
	if err := c.checkRequiredFlagURL(setting); err != nil {
		return nil, err
	}
	for _, url := range setting.listWrittenURLs() {
		store, err := c.openStore(ctx, url)
		if err != nil {
			return nil, err
		}
		stores = append(stores, store)
	}
	return stores, nil
}

// checkRequiredFlagURL implements Config.RequiresFlagURL. setting may be a proposal, which does not end the requirement.
func (c *ClusterStore) checkRequiredFlagURL(setting Setting) error {
	isRequired := c.flags.RequiresFlagURL
	if isRequired == nil || !isRequired.Load() {
		return nil
	} else if current := c.GetSetting(); current.Epoch != 0 && current.Epoch <= setting.Epoch && current.URL == c.getFlagURL() {
		isRequired.Store(false)
		return nil
	}
	return c.checkFlagURL(setting)
}

// runInEpoch repeats attempt while it fails because its epoch has ended. The last of stores serves the reads.
func (c *ClusterStore) runInEpoch(ctx context.Context, attempt func(setting Setting, stores []*Store) error) error {
	for {
		setting := c.getEffectiveSetting()
		stores, err := c.openWrittenStores(ctx, setting)
		if err == nil {
			err = attempt(setting, stores)
		}
		if !errors.Is(err, errNoEpochMarker) || !c.hasNewerSetting(ctx, setting) {
			return err
		}
	}
}

func checkEpochs(ctx context.Context, setting Setting, stores []*Store) error {
	for _, store := range stores {
		if err := store.checkEpoch(ctx, setting); err != nil {
			return err
		}
	}
	return nil
}

// loadStoreIDs fails unless this node reaches the cluster's stores.
func (c *ClusterStore) loadStoreIDs(ctx context.Context) (ids []uint64, err error) {
	if err := c.waitForSetting(ctx); err != nil {
		return nil, err
	}
	err = c.runInEpoch(ctx, func(setting Setting, stores []*Store) error {
		ids = setting.StoreIDs
		if err := checkEpochs(ctx, setting, stores); err != nil {
			return err
		}
		return c.checkLastWrite(ctx, setting, stores[len(stores)-1])
	})
	return ids, err
}

func readObject[Result any](ctx context.Context, c *ClusterStore, read func(*Store) (Result, error)) (result Result, err error) {
	err = c.runInEpoch(ctx, func(setting Setting, stores []*Store) (err error) {
		source := stores[len(stores)-1]
		if result, err = read(source); isMissingObject(err) {
			if epochError := source.checkEpoch(ctx, setting); epochError != nil {
				return epochError
			}
		}
		return err
	})
	return result, err
}

func (c *ClusterStore) getSize(ctx context.Context, key string) (int64, error) {
	return readObject(ctx, c, func(source *Store) (int64, error) { return source.getSize(ctx, key) })
}

func (c *ClusterStore) openRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	return readObject(ctx, c, func(source *Store) (io.ReadCloser, error) { return source.openRange(ctx, key, offset, size) })
}

func (c *ClusterStore) visitKeys(ctx context.Context, prefix string, isShallow bool, visit func(listedKey) error) error {
	var source *Store
	err := c.runInEpoch(ctx, func(setting Setting, stores []*Store) error {
		source = stores[len(stores)-1]
		return source.checkEpoch(ctx, setting)
	})
	if err != nil {
		return err
	}
	return source.visitKeys(ctx, prefix, isShallow, visit)
}

// clusterWrite changes one key in the stores of setting. It implements upload.
type clusterWrite struct {
	ctx     context.Context
	cluster *ClusterStore
	key     string
	setting Setting
	stores  []*Store
	uploads []upload
}

// startWrite checks the directories, so that an empty mount point stays empty.
func (c *ClusterStore) startWrite(ctx context.Context, key string) (*clusterWrite, error) {
	write := &clusterWrite{ctx: ctx, cluster: c, key: key}
	return write, c.runInEpoch(ctx, func(setting Setting, stores []*Store) error {
		write.setting, write.stores = setting, stores
		return checkEpochs(ctx, setting, slices.DeleteFunc(slices.Clone(stores), func(store *Store) bool {
			_, isDirectory := store.bucket.(*directoryBucket)
			return !isDirectory
		}))
	})
}

// confirmWrite follows the change. If the epoch has ended meanwhile, the copy may have missed the key, so it is copied here.
func (w *clusterWrite) confirmWrite() error {
	return w.cluster.runInEpoch(w.ctx, func(setting Setting, stores []*Store) error {
		if w.setting.Epoch != 0 && !slices.Equal(setting.StoreIDs, w.setting.StoreIDs) {
			return errFormerIdentity
		}
		for _, store := range stores {
			if !slices.Contains(w.stores, store) {
				if err := mirrorKey(w.ctx, w.stores[len(w.stores)-1], store, w.key); err != nil {
					return err
				}
			}
		}
		return checkEpochs(w.ctx, setting, stores)
	})
}

func (w *clusterWrite) confirmCreation() error {
	err := w.confirmWrite()
	if err == nil {
		w.recordWrite()
	}
	return err
}

func (c *ClusterStore) writeMarker(ctx context.Context, key string) error {
	write, err := c.startWrite(ctx, key)
	for index := 0; err == nil && index < len(write.stores); index++ {
		err = write.stores[index].writeMarker(ctx, key)
	}
	if err != nil {
		return err
	}
	return write.confirmCreation()
}

// deleteKey starts with the source of the copy, which looks there again after each object.
func (c *ClusterStore) deleteKey(ctx context.Context, key string) error {
	write, err := c.startWrite(ctx, key)
	for index := len(write.stores) - 1; err == nil && index >= 0; index-- {
		err = ignoreMissingObject(write.stores[index].deleteKey(ctx, key))
	}
	if err != nil {
		return err
	}
	return write.confirmWrite()
}

func (c *ClusterStore) startUpload(ctx context.Context, key string) (upload, error) {
	write, err := c.startWrite(ctx, key)
	if err != nil {
		return nil, err
	}
	for _, store := range write.stores {
		started, err := store.startUpload(ctx, key)
		if err != nil {
			write.abort()
			return nil, err
		}
		write.uploads = append(write.uploads, started)
	}
	return write, nil
}

func (w *clusterWrite) Write(data []byte) (int, error) {
	for _, target := range w.uploads {
		if _, err := target.Write(data); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w *clusterWrite) commit() error {
	defer w.abort()
	for _, target := range w.uploads {
		if err := target.commit(); err != nil {
			return err
		}
	}
	return w.confirmCreation()
}

func (w *clusterWrite) abort() {
	for _, target := range w.uploads {
		target.abort()
	}
}

// deleteUnfinishedUploads omits the target of a copy, whose running uploads have the names of old objects.
func (c *ClusterStore) deleteUnfinishedUploads(ctx context.Context, prefix string, isAbandoned func(key string) bool) error {
	stores, err := c.openWrittenStores(ctx, c.getEffectiveSetting())
	if err != nil {
		return err
	}
	return stores[len(stores)-1].deleteUnfinishedUploads(ctx, prefix, isAbandoned)
}

// hasMatchingStore includes the former stores, whose last requests soon cease to be recent.
func (c *ClusterStore) hasMatchingStore(matches func(*Store) bool) (isFound bool) {
	for _, store := range c.storesByURL.Range {
		isFound = isFound || matches(store.(*Store))
	}
	return isFound
}

func (c *ClusterStore) hasStalledWithin(duration time.Duration) bool {
	return c.hasMatchingStore(func(store *Store) bool { return store.hasStalledWithin(duration) })
}

func (c *ClusterStore) isProgressing() bool { return c.hasMatchingStore((*Store).isProgressing) }

func (c *ClusterStore) close() (err error) {
	for _, store := range c.storesByURL.Range {
		err = errors.Join(err, store.(*Store).Close())
	}
	return err
}
