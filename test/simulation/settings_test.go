package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/baltra/baltradb/internal/readcache"
	"github.com/baltra/baltradb/internal/storage/placement"
)

// settings are the thresholds and switches of one cluster. Small values make a short run reach the code for large data.
type settings struct {
	Placement                                                        placement.Config
	SyncDelay                                                        time.Duration
	CacheSize                                                        int64
	LogSegmentBytes, MinBulkBytes, SnapshotChunkBytes, ScanCacheSize int
	DisablesRowBatching, DisablesInlineTasks                         bool
	ReadCacheMode                                                    readcache.Mode
	ReadCacheSize                                                    int64
}

// drawSettings uses zero for the production default.
func drawSettings(random *rand.Rand) settings {
	return settings{
		Placement: placement.Config{
			MaxRangeBytes:       chooseOne[int64](random, 128<<10, 512<<10, 0),
			MaxRangeDatabases:   chooseOne[int64](random, 4, 0),
			RangesPerNode:       chooseOne(random, -1, 1, 0),
			MergeDelay:          chooseOne(random, time.Second, 5*time.Second, 0),
			DeadNodeTimeout:     chooseOne(random, 3*time.Second, 30*time.Second),
			DegradedNodeTimeout: chooseOne(random, 3*time.Second, 0),
			HotRUPerSecond:      chooseOne[int64](random, 50, 0),
		},
		SyncDelay:           chooseOne(random, 100*time.Microsecond, time.Millisecond, 5*time.Millisecond),
		CacheSize:           chooseOne[int64](random, 24<<20, 128<<20),
		LogSegmentBytes:     chooseOne(random, 32<<10, 256<<10),
		MinBulkBytes:        chooseOne(random, 256, 0),
		SnapshotChunkBytes:  chooseOne(random, 4<<10, 0),
		ScanCacheSize:       chooseOne(random, 1, 8<<20),
		DisablesRowBatching: random.IntN(4) == 0,
		DisablesInlineTasks: random.IntN(4) == 0,
		ReadCacheMode:       chooseOne(random, readcache.ModeAlways, readcache.ModeAlways, readcache.ModeAuto, readcache.ModeNever),
		ReadCacheSize:       chooseOne[int64](random, 512<<10, 32<<20, 32<<20),
	}
}
