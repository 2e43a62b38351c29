package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/clusterconfig"
)

// storeProbeTimeout bounds the requests to another store while that of the Setting is valid. An outdated flag can name a silent one.
const storeProbeTimeout = 2 * time.Second

// DiscoverSetting serves the survivor of a forced recovery, which may have missed a change of the store, and has no system range
// to ask. If the store of the command line or of the Setting has a later epoch, this process continues with that one. It fails if the
// process knows only a former store.
func (c *ClusterStore) DiscoverSetting(ctx context.Context) error {
	known := c.getEffectiveSetting()
	store, err := c.openStore(ctx, known.URL)
	if err == nil {
		err = store.checkEpoch(ctx, known)
	}
	if err == nil && known.Epoch == 0 {
		err = store.CheckRestorable(ctx)
	}
	if err == nil && known.Epoch != 0 && c.checkFlagURL(known) == nil {
		return nil
	}
	for _, url := range []string{c.getFlagURL(), known.NextURL, known.URL} {
		probeContext, cancel := ctx, context.CancelFunc(func() {})
		if err == nil {
			probeContext, cancel = context.WithTimeout(ctx, storeProbeTimeout)
		}
		later, isFound := c.findLaterSetting(probeContext, known, url)
		cancel()
		// A copy of a store that still has its epoch is the target of a refused change. An abandoned store has another identity.
		if isFound && (err != nil || !hasCommonID(later.StoreIDs, known.StoreIDs)) {
			c.discovered.Store(&later)
			return nil
		}
	}
	if store != nil && errors.Is(store.CheckRestorable(ctx), ErrSealedStore) && err != nil {
		return fmt.Errorf("%s: %w; restart the node with the --backup-url of the current store, and repeat the command", known.URL, ErrSealedStore)
	}
	return err
}

// findLaterSetting reads the epoch and the identity of the store at url, which may be empty. The window is that of known.
func (c *ClusterStore) findLaterSetting(ctx context.Context, known Setting, url string) (later Setting, isFound bool) {
	if url == "" {
		return later, false
	}
	store, err := c.openStore(ctx, url)
	if err != nil || store.CheckRestorable(ctx) != nil {
		return later, false
	} else if known.Epoch != 0 && !errors.Is(store.checkEpoch(ctx, known), errNoEpochMarker) {
		return later, false
	}
	later = Setting{URL: url, Window: cmp.Or(known.Window, c.flags.InitialWindow, DefaultWindow), BundledURL: known.BundledURL}
	// Only the markers below the current epoch are deleted, so a higher one belongs to a refused change.
	listError := store.visitNames(ctx, store.makeEpochPrefix(), func(listed listedKey) bool {
		var marked Setting
		if _, err := fmt.Sscanf(listed.name, "%d.%x", &marked.Epoch, &marked.Nonce); err == nil && marked.Epoch > known.Epoch && (later.Epoch == 0 || marked.Epoch < later.Epoch) {
			later.Epoch, later.Nonce = marked.Epoch, marked.Nonce
		}
		return true
	})
	ids, identityError := store.listStoreIDs(ctx)
	later.StoreIDs = selectCurrentIDs(ids)
	for _, former := range append(slices.Clone(known.UnsealedURLs), known.URL) {
		if former != url {
			later.addUnsealedURL(former)
		}
	}
	later.RootInode, err = store.getRootInode(ctx)
	return later, later.Epoch != 0 && len(later.StoreIDs) > 0 && errors.Join(listError, identityError, err) == nil
}

// MakeDiscoveredChange returns the change that replicates the result of DiscoverSetting, or nil if none is needed.
func (c *ClusterStore) MakeDiscoveredChange() clusterconfig.Settings {
	settings := c.source.Cache.GetSettings().Merge(c.fetched.GetSettings())
	if discovered := c.discovered.Load(); discovered != nil && discovered.Epoch > SettingKey.Get(settings).Epoch {
		return SettingKey.MakeChange(settings, *discovered)
	}
	return nil
}
