package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
)

// SettingKey names the cluster's Setting.
const SettingKey clusterconfig.Key[Setting] = "backup"

// A node that finds no epoch marker reads the system range at most maxSettingFetchRate times per second.
const maxSettingFetchRate, maxSettingFetchBurst = 1, 16

var errNoSetting = errors.New(`the cluster has no backup store yet; start the storage nodes with --backup-url, or run "baltradb backup set-store"`)

// Setting is the backup store and the restore window of a cluster. The zero value means that it has no store.
type Setting struct {
	// Epoch grows whenever the set of written stores changes. Those have a marker with Epoch and Nonce, and a write counts only if
	// that exists afterwards. So the deletion of the marker fences every node with an earlier Setting.
	Epoch uint64
	Nonce uint32
	URL   string
	// StoreIDs is the identity under which the databases record their uploads. It moves with the objects. Only a store
	// whose nodes have created identities concurrently has more than one.
	StoreIDs []uint64
	Window   time.Duration
	// NextURL also gets every write, while the objects of URL are copied to it. IsCopied makes the change irrevocable.
	NextURL  string `json:",omitempty"`
	IsCopied bool   `json:",omitempty"`
	// UnsealedURLs are the former stores that may still lack their seal, or have an epoch marker.
	UnsealedURLs []string `json:",omitempty"`
	// RootInode is that of a directory store at the start of the epoch. A copy that takes its path starts another epoch.
	RootInode uint64 `json:",omitempty"`
	// BundledURL is the last known path of a store with Config.IsBundled. A copy of the cluster must not access that path.
	BundledURL string `json:",omitempty"`
}

func (s *Setting) addUnsealedURL(url string) {
	if !slices.Contains(s.UnsealedURLs, url) {
		s.UnsealedURLs = append(slices.Clip(s.UnsealedURLs), url)
	}
}

// listWrittenURLs puts URL last, so that NextURL has every object that a reader finds in URL, or gets it by the copy.
func (s Setting) listWrittenURLs() []string {
	if s.NextURL == "" {
		return []string{s.URL}
	}
	return []string{s.NextURL, s.URL}
}

// SettingSource connects a process to the replicated Setting.
type SettingSource struct {
	Cache *clusterconfig.Cache
	// Update is control.UpdateSetting for SettingKey.
	Update func(ctx context.Context, update func(*Setting) error) (clusterconfig.Settings, error)
}

// ClusterStore is the bucket that a cluster's Setting names at each moment. It is safe for concurrent use.
type ClusterStore struct {
	// flags has the store and the window of this process's command line.
	flags     *Config
	source    SettingSource
	clusterID string
	// fetched holds the results of source.Update, which can be ahead of source.Cache.
	fetched      *clusterconfig.Cache
	fetchLimiter *rate.Limiter
	// storesByURL holds a *Store for each URL that has been used.
	storesByURL sync.Map
	// discovered is the last result of DiscoverSetting. It applies while no replicated Setting has reached its epoch.
	discovered atomic.Pointer[Setting]
	// lastWrite is nil until it replaces flags.LastWrite.
	lastWrite atomic.Pointer[LastWrite]
}

// NewClusterStore makes no request. flags.Store and flags.InitialWindow only initialize the Setting.
func NewClusterStore(flags Config, clusterID string, source SettingSource) *ClusterStore {
	c := &ClusterStore{
		flags: flags.applyDefaults(), source: source, clusterID: clusterID,
		fetched: clusterconfig.NewCache(nil), fetchLimiter: rate.NewLimiter(maxSettingFetchRate, maxSettingFetchBurst),
	}
	if flags.Store != nil {
		c.storesByURL.Store(flags.Store.location, flags.Store.SelectCluster(clusterID))
	}
	return c
}

// ConnectClusterStore is NewClusterStore for a process that is no storage node.
func ConnectClusterStore(flags Config, client *control.Client) *ClusterStore {
	return NewClusterStore(flags, client.GetIdentity().ClusterID, SettingSource{Cache: client.GetSettingsCache(), Update: control.MakeSettingUpdater(client, SettingKey)})
}

// MakeStore returns nil if neither the command line nor the current Setting names a store, or if the former disables the backup.
func (c *ClusterStore) MakeStore(ctx context.Context) (*Store, error) {
	url := c.getEffectiveSetting().URL
	if url == "" || c.flags.IsDisabled {
		return nil, nil
	}
	first, err := c.openStore(ctx, url)
	if err != nil {
		return nil, err
	}
	return c.makeFencedStore(first), nil
}

// MakeAliasedStore is MakeStore for a process that reaches the current store as alias. It reaches a later store by the URL of the Setting.
func (c *ClusterStore) MakeAliasedStore(ctx context.Context, alias *Store) (*Store, error) {
	if alias.cluster == c {
		return alias, nil
	}
	waitContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := c.waitForSetting(waitContext); err != nil {
		return nil, err
	}
	setting, selected := c.GetSetting(), alias.SelectCluster(c.clusterID)
	c.storesByURL.Store(setting.URL, selected)
	fenced := c.makeFencedStore(selected)
	// A listing checks the epoch marker.
	_, err := fenced.listStoreIDs(ctx)
	return fenced, err
}

// MakeDeferredStore returns a store that works once the cluster has a Setting.
func (c *ClusterStore) MakeDeferredStore(filterDrops kv.DropFilter) *Store {
	return c.makeFencedStore(&Store{requestedSize: semaphore.NewWeighted(maxRequestedSize), FilterDrops: filterDrops})
}

// makeFencedStore returns a store with the options of template, and c as its bucket.
func (c *ClusterStore) makeFencedStore(template *Store) *Store {
	fenced := template.SelectCluster(c.clusterID)
	fenced.bucket, fenced.cluster = c, c
	return fenced
}

// GetSetting makes no request.
func (c *ClusterStore) GetSetting() Setting {
	setting := SettingKey.Get(c.source.Cache.GetSettings().Merge(c.fetched.GetSettings()))
	if discovered := c.discovered.Load(); discovered != nil && discovered.Epoch > setting.Epoch {
		return *discovered
	}
	return setting
}

// getEffectiveSetting has the URL of the command line, and no epoch, until the cluster has a Setting.
func (c *ClusterStore) getEffectiveSetting() Setting {
	setting := c.GetSetting()
	setting.URL = cmp.Or(setting.URL, c.getFlagURL())
	return setting
}

func (c *ClusterStore) getFlagURL() string {
	if c.flags.Store == nil {
		return ""
	}
	return c.flags.Store.location
}

// FetchSetting includes every change that was acknowledged before the call.
func (c *ClusterStore) FetchSetting(ctx context.Context) (Setting, error) {
	err := c.updateSetting(ctx, func(*Setting) error { return nil })
	return c.GetSetting(), err
}

func (c *ClusterStore) updateSetting(ctx context.Context, update func(*Setting) error) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	settings, err := c.source.Update(ctx, update)
	c.fetched.Merge(settings)
	return err
}

// waitForSetting returns once the cluster has a store.
func (c *ClusterStore) waitForSetting(ctx context.Context) error {
	for {
		_, cacheChanged := c.source.Cache.WatchSettings()
		_, fetchedChanged := c.fetched.WatchSettings()
		if c.GetSetting().Epoch != 0 || c.hasNewerSetting(ctx, Setting{}) {
			return nil
		}
		select {
		case <-cacheChanged:
		case <-fetchedChanged:
		case <-ctx.Done():
			return errNoSetting
		}
	}
}

// hasNewerSetting may ask the system range.
func (c *ClusterStore) hasNewerSetting(ctx context.Context, known Setting) bool {
	if c.GetSetting().Epoch == known.Epoch && c.fetchLimiter.Allow() {
		ctx, cancel := context.WithTimeout(ctx, maxAnswerDelay)
		defer cancel()
		_, _ = c.FetchSetting(ctx) // The caller reports the missing marker.
	}
	return c.GetSetting().Epoch != known.Epoch
}

// CheckFlags fails if this process's command line contradicts the Setting.
func (c *ClusterStore) CheckFlags() error {
	setting := c.GetSetting()
	if window := c.flags.InitialWindow; window != 0 && setting.Epoch != 0 && window != setting.Window {
		return errors.Join(c.checkFlagURL(setting), makeFlagError("--restore-window", window, setting.Window))
	}
	return c.checkFlagURL(setting)
}

func (c *ClusterStore) checkFlagURL(setting Setting) error {
	if url := c.getFlagURL(); url != "" && setting.Epoch != 0 && url != setting.URL && url != setting.NextURL {
		return makeFlagError("--backup-url", url, setting.URL)
	}
	return nil
}

func makeFlagError(name string, flagValue, settingValue any) error {
	return fmt.Errorf(`%s is %v, but the cluster's setting is %v; correct the flag, or run "baltradb backup set-store"`, name, flagValue, settingValue)
}

// openStore returns the cluster's part of the store at url, without any check of its markers.
func (c *ClusterStore) openStore(ctx context.Context, url string) (*Store, error) {
	if c.flags.IsBundled && url == c.GetSetting().BundledURL {
		url = c.getFlagURL()
	}
	if cached, isCached := c.storesByURL.Load(url); isCached {
		return cached.(*Store), nil
	}
	opened, err := c.flags.OpenStore(ctx, url)
	if err != nil {
		return nil, err
	}
	cached, _ := c.storesByURL.LoadOrStore(url, opened.SelectCluster(c.clusterID))
	return cached.(*Store), nil
}

// getSettingStoreIDs returns nil if s follows no Setting.
func (s *Store) getSettingStoreIDs() []uint64 {
	if s.cluster == nil {
		return nil
	}
	return s.cluster.GetSetting().StoreIDs
}

// watchSetting returns a channel that the next change of the settings closes, or nil if s follows none.
func (s *Store) watchSetting() (changed <-chan struct{}) {
	if cluster := s.cluster; cluster != nil {
		_, changed = cluster.source.Cache.WatchSettings()
	}
	return changed
}
