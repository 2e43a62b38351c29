package backup

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kvclient"
)

const (
	// DefaultWindow is how far back a database can be restored to any time.
	DefaultWindow = 7 * 24 * time.Hour
	// MinWindow is well above jobTimeout, so that no object is collected before the index has its extents.
	MinWindow = time.Hour
)

// Config is what a Reader, an Uploader and a Collector share. Store and Client are required.
type Config struct {
	Store  *Store
	Client *kvclient.Client
	// InitialWindow applies until the cluster has a Setting. Zero means DefaultWindow.
	InitialWindow time.Duration
	// OpenStore opens the stores of a Setting. It defaults to the function of that name.
	OpenStore func(ctx context.Context, url string) (*Store, error)
	// IsDisabled makes a node ignore the Setting.
	IsDisabled bool
	// RequiresFlagURL, while true, makes a node use no store if the Setting names another than Store. A ClusterStore clears it once
	// the Setting has named Store. It may be nil.
	RequiresFlagURL *atomic.Bool
	// IsBundled means that Store is a directory that is moved, copied and deleted with the data of all nodes.
	IsBundled bool
	// IsFormat3Directory reports whether any storage node has used the directory store at path before the Setting. It may be nil.
	IsFormat3Directory func(ctx context.Context, path string) (bool, error)
	// LastWrite is the last argument of SaveLastWrite before the start of the node.
	LastWrite     LastWrite
	SaveLastWrite func(LastWrite) error
	// GetWallTime defaults to time.Now.
	GetWallTime func() time.Time
	Logger      *slog.Logger
	// AskWitnesses asks some other storage nodes about their store. By default there are none.
	AskWitnesses func(context.Context, control.StoreQuery) []control.StoreReport
	// SaveReplicaVersions, if set, is control.Client.SaveReplicaVersions.
	SaveReplicaVersions func(ctx context.Context, name string) error
	// ReportCutOff, if set, learns in each round of an Uploader whether other nodes can use the store and this one cannot.
	ReportCutOff func(isCutOff bool)

	// getManifestWriter returns the writer of uploads and deletions.
	getManifestWriter func() *manifest.Writer
}

func (c Config) applyDefaults() *Config {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.OpenStore == nil {
		c.OpenStore = OpenStore
	}
	if c.GetWallTime == nil {
		c.GetWallTime = time.Now
	}
	if c.AskWitnesses == nil {
		c.AskWitnesses = func(context.Context, control.StoreQuery) []control.StoreReport { return nil }
	}
	c.getManifestWriter = sync.OnceValue(func() *manifest.Writer { return c.newManifestWriter(c.Client.GetHashKey(), ordinaryLogPeriodCount) })
	return &c
}

func (c *Config) getWindow() time.Duration {
	if cluster := cmp.Or(c.Store, new(Store)).cluster; cluster != nil {
		return cmp.Or(cluster.GetSetting().Window, c.InitialWindow, DefaultWindow)
	}
	return cmp.Or(c.InitialWindow, DefaultWindow)
}

// getUploadTimeout is far below the age at which the collector deletes an object that is unfinished or in no index.
func (c *Config) getUploadTimeout() time.Duration { return c.getWindow() / 2 }

// getTime returns the wall time in Unix microseconds.
func (c *Config) getTime() int64 { return c.GetWallTime().UnixMicro() }

func (c *Config) getWindowStart() int64 { return c.getTime() - c.getWindow().Microseconds() }
