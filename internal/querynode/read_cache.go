package querynode

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/readcache"
)

func newReadCache(ctx context.Context, config Config, router readcache.Router, registerer prometheus.Registerer) *readcache.Cache {
	cache := readcache.New(ctx, readcache.Config{
		Router: router, Runtime: eventloop.Runtime, Mode: cmp.Or(config.ReadCacheMode, readcache.ModeAuto), Size: config.ReadCacheSize,
	})
	factory, statistics := promauto.With(registerer), &cache.Statistics
	addCounter := func(name, help string, count *atomic.Int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(count.Load()) })
	}
	addCounter("baltradb_read_cache_reads_total", "Read requests that the read cache has answered.", &statistics.ReadCount)
	addCounter("baltradb_read_cache_checks_total", "Freshness checks, each of which several reads can share.", &statistics.CheckCount)
	addCounter("baltradb_read_cache_loads_total", "Loads of a database into the read cache.", &statistics.LoadCount)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "baltradb_read_cache_bytes", Help: "Memory of the read cache."}, func() float64 {
		return float64(statistics.Size.Load())
	})
	return cache
}
