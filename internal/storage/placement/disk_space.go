package placement

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/concurrency"
)

const (
	diskSampleInterval = 100 * time.Millisecond
	// A disk is full below maxFullDiskFreeBytes, or a quarter of a smaller one, and low below one and a half times that.
	maxFullDiskFreeBytes = 2 << 30
)

func getReservedBytes(usage vfs.DiskUsage) uint64 {
	return min(maxFullDiskFreeBytes, usage.TotalBytes/4)
}

// getMaxHistorySize leaves half of the reserve, and as much as the history for the log and for compactions. It may be negative.
func getMaxHistorySize(usage vfs.DiskUsage) int64 {
	return (int64(usage.AvailBytes) - int64(getReservedBytes(usage)/2)) / 2
}

func getDiskLevel(usage vfs.DiskUsage) concurrency.DiskLevel {
	switch reservedBytes := getReservedBytes(usage); {
	case usage.AvailBytes < reservedBytes:
		return concurrency.DiskFull
	case usage.AvailBytes < reservedBytes+reservedBytes/2:
		return concurrency.DiskLow
	}
	return concurrency.DiskAmple
}

// splitDiskLevel separates the first byte of a result of GetEncodedLoad, which may be empty, from the heartbeatPayload.
func splitDiskLevel(encoded []byte) (concurrency.DiskLevel, []byte) {
	if len(encoded) == 0 {
		return concurrency.DiskAmple, nil
	}
	return concurrency.DiskLevel(encoded[0]), encoded[1:]
}

// monitorDisks tells the server how full this node's and its peers' disks are, until ctx ends. It can block on a stalled disk.
func (c *Controller) monitorDisks(ctx context.Context) {
	for ; ctx.Err() == nil; <-clock.AfterAligned(diskSampleInterval) {
		level := concurrency.DiskAmple
		if usage, err := c.node.Engine.FS.GetDiskUsage(c.node.Engine.Directory); err == nil {
			level = getDiskLevel(usage)
			c.node.Server.SetMaxHistorySize(getMaxHistorySize(usage))
		}
		if previous := c.node.Server.GetDiskLevel(c.node.ID); level > previous {
			c.node.Logger.Warn("the disk is nearly full, so copies and writes are refused", "refuses_small_writes", level == concurrency.DiskFull)
		}
		levels := map[kv.NodeID]concurrency.DiskLevel{c.node.ID: level}
		for _, peer := range c.node.Store.ListPeers() {
			if peer.IsLive {
				levels[peer.NodeID], _ = splitDiskLevel(peer.Load)
			}
		}
		c.node.Server.SetDiskLevels(levels)
	}
}
