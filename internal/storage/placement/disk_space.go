package placement

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/headroom"
)

const diskSampleInterval = 100 * time.Millisecond

// diskReport is what a node's heartbeats say about its disk.
type diskReport struct {
	level concurrency.DiskLevel
	// headroomBytes is headroom.Figure.Bytes.
	headroomBytes int64
}

func makeDiskReport(figure headroom.Figure) diskReport {
	report := diskReport{level: concurrency.DiskAmple, headroomBytes: figure.Bytes}
	if figure.IsFull() {
		report.level = concurrency.DiskFull
	} else if figure.IsLow() {
		report.level = concurrency.DiskLow
	}
	return report
}

// monitorDisks tells the server how full this node's and its peers' disks are, until ctx ends. It can block on a stalled disk.
func (c *Controller) monitorDisks(ctx context.Context) {
	for ; ctx.Err() == nil; <-clock.AfterAligned(diskSampleInterval) {
		figure := c.node.Store.GetHeadroomMeter().Measure()
		report := makeDiskReport(figure)
		c.node.Server.SetMaxHistorySize(figure.GetHistoryBytes())
		if previous := c.disk.Swap(&report); report.level > previous.level {
			c.node.Logger.Warn("the disk is nearly full, so copies and writes are refused",
				"refuses_small_writes", report.level == concurrency.DiskFull, "headroom_bytes", figure.Bytes)
		}
		levels := map[kv.NodeID]concurrency.DiskLevel{c.node.ID: report.level}
		for _, peer := range c.node.Store.ListPeers() {
			if peer.IsLive {
				levels[peer.NodeID] = readDiskLevel(peer.Load)
			}
		}
		c.node.Server.SetDiskLevels(levels)
	}
}

// sumReservedBytesLocked returns the size of the replicas that this node has accepted and not yet received.
func (c *Controller) sumReservedBytesLocked() (reservedBytes int64) {
	for key, reserved := range c.reservations {
		if !key.isLeadership {
			reservedBytes += max(0, reserved.SizeBytes)
		}
	}
	return reservedBytes
}

// hasHeadroom reports whether a node may accept a range for another reason than a repair. Only the node's own figure is current.
func (p *planner) hasHeadroom(led *ledRange, nodeID kv.NodeID) bool {
	disk, isKnown := p.disks[nodeID]
	return !isKnown || disk.level == concurrency.DiskAmple && disk.headroomBytes >= led.size.Bytes
}

// planSpaceMove moves a replica from a node without headroom, which holds back the range's heavy writers, to the node of the
// group that has the most.
func (p *planner) planSpaceMove(led *ledRange) *action {
	isAmple := func(nodeID kv.NodeID) bool { return p.disks[nodeID].level == concurrency.DiskAmple }
	sources := slices.DeleteFunc(listVoters(led.descriptor), isAmple)
	if len(sources) == 0 || led.isSystem() || !p.hasCurrentLayout() || p.now < led.mergingUntil {
		return nil
	}
	return p.chooseReplicaMove(led, sources, reasonRelocation, func(a, b kv.NodeID) int {
		return cmp.Compare(p.disks[b].headroomBytes, p.disks[a].headroomBytes)
	})
}
