package clusterconfig

import (
	"sync"
	"sync/atomic"
)

// Cache is a node's copy of the settings, which only advances. It is safe for concurrent use.
type Cache struct {
	activeVersion atomic.Uint32

	mutex    sync.Mutex
	settings Settings
	changed  chan struct{}
}

// NewCache returns a cache of settings, which may be nil.
func NewCache(settings Settings) *Cache {
	c := &Cache{settings: settings, changed: make(chan struct{})}
	c.activeVersion.Store(uint32(settings.GetVersions().Active))
	return c
}

// GetSettings returns the current settings.
func (c *Cache) GetSettings() Settings {
	settings, _ := c.WatchSettings()
	return settings
}

// WatchSettings returns the current settings, and a channel that their next change closes.
func (c *Cache) WatchSettings() (Settings, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.settings, c.changed
}

// Merge adopts the newer entries of other.
func (c *Cache) Merge(other Settings) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.settings.Covers(other) {
		return
	}
	c.settings = c.settings.Merge(other)
	c.activeVersion.Store(uint32(c.settings.GetVersions().Active))
	close(c.changed)
	c.changed = make(chan struct{})
}

// IsActive reports whether this node may write and send the formats of version. It takes no lock.
func (c *Cache) IsActive(version Version) bool { return Version(c.activeVersion.Load()) >= version }
