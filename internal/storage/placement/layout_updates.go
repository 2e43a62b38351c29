package placement

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
)

// The system range's leader writes the layout, and gossips its version. The other nodes fetch it from each other, along
// a tree. Without the system range the layout stays as it is, and repair and balance continue.

const (
	// The layout changes once the members have been constant for layoutDelay intervals, so that nodes that join together
	// are assigned together, and at the latest after maxLayoutDelay intervals. One group needs no such batches.
	singleGroupLayoutDelay, layoutDelay, maxLayoutDelay = 1, 6, 20
	// fetchTreeFanout is the number of nodes that fetch a new layout from one node.
	fetchTreeFanout = 16
	// treeFetchAttemptCount is the number of attempts at the parent in the tree, before other nodes are tried.
	treeFetchAttemptCount = 4
)

// layoutKey is in the system database. The node's ID sequences use the two preceding index IDs.
var layoutKey = append(keys.AppendIndexID(nil, keys.FirstUserIndexID+2), 0)

// getLayoutProcedure returns the node's layout if it is newer than the requested version, and otherwise nil.
var getLayoutProcedure = control.Procedure[uint64, *layout]("GetLayout")

// layoutSchedule decides when the system range's leader recomputes the layout.
type layoutSchedule struct {
	// members is the latest input, and isApplied means that the stored layout was computed from it.
	members   []membership.Member
	isApplied bool
	// pendingSince is the time of the first change of members that is not applied, and changedAt that of the last.
	pendingSince, changedAt time.Duration
}

// isDue records the current members, and reports whether to compute their layout now.
func (s *layoutSchedule) isDue(config Config, joins *joinHistory, current *layout, members []membership.Member, now time.Duration) bool {
	if !slices.Equal(members, s.members) {
		if s.isApplied || s.members == nil {
			s.pendingSince = now
		}
		s.members, s.isApplied, s.changedAt = members, false, now
	}
	delay := layoutDelay * config.Interval
	if len(members) < 2*config.getGroupSize() {
		delay = singleGroupLayoutDelay * config.Interval
	}
	// Half an interval absorbs the jitter of the ticks.
	now += config.Interval / 2
	hasDelayEnded := now-s.changedAt >= delay || now-s.pendingSince >= maxLayoutDelay*config.Interval
	return !s.isApplied && len(members) > 0 && hasDelayEnded && !joins.defersLayout(config, current, members, now)
}

// listLayoutMembers returns, sorted by ID, the nodes of current that will stay and the available others. Only their IDs
// and failure domains are set.
func (p *planner) listLayoutMembers(current *layout) []membership.Member {
	nodeIDs := slices.DeleteFunc(slices.Concat(current.Groups...), func(nodeID kv.NodeID) bool {
		member := p.getMember(nodeID)
		return member.IsDraining || !member.IsLive && p.isDead(member)
	})
	for _, member := range p.topology.available {
		nodeIDs = append(nodeIDs, member.NodeID)
	}
	slices.Sort(nodeIDs)
	var members []membership.Member
	for _, nodeID := range slices.Compact(nodeIDs) {
		members = append(members, membership.Member{NodeID: nodeID, FailureDomain: p.getMember(nodeID).FailureDomain})
	}
	return members
}

// chooseLayoutTaskLocked returns the update or fetch of the layout that is due, or nil. One runs at a time.
func (c *Controller) chooseLayoutTaskLocked() (task func(context.Context) error) {
	p := &c.planner
	c.joins.recordNodeCount(c.config, p.topology.nodeCount, p.now)
	switch {
	case c.isLayoutTaskRunning:
	case c.leadsSystemRange:
		if c.layoutSchedule.isDue(c.config, &c.joins, p.layout, p.listLayoutMembers(p.layout), p.now) {
			task = c.updateLayout
		}
	case p.layout.Version < p.latestLayoutVersion:
		sourceID, version := c.chooseLayoutSourceLocked(), p.layout.Version
		task = func(ctx context.Context) error {
			fetched, err := callNode(ctx, c, getLayoutProcedure, sourceID, version)
			if fetched != nil {
				c.adoptLayout(fetched)
			}
			return err
		}
	}
	if !c.leadsSystemRange {
		c.layoutSchedule = layoutSchedule{}
	}
	c.isLayoutTaskRunning = c.isLayoutTaskRunning || task != nil
	return task
}

func (c *Controller) runLayoutTask(ctx context.Context, task func(context.Context) error) {
	if err := task(ctx); err != nil {
		c.node.Logger.Debug("cannot update or fetch the layout", "error", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isLayoutTaskRunning = false
}

// chooseLayoutSourceLocked returns the node's parent in a tree whose root is the node that announced the layout. After
// repeated attempts, it alternates between that node and random ones.
func (c *Controller) chooseLayoutSourceLocked() kv.NodeID {
	known := c.planner.topology
	c.layoutFetchCount++
	index := slices.IndexFunc(known.available, func(member membership.Member) bool { return member.NodeID == c.node.ID })
	switch isRetry := c.layoutFetchCount > treeFetchAttemptCount; {
	case !isRetry && index >= fetchTreeFanout:
		return known.available[index/fetchTreeFanout-1].NodeID
	case isRetry && c.layoutFetchCount%2 == 1 && len(known.available) > 0:
		return known.available[rand.IntN(len(known.available))].NodeID
	default:
		return c.layoutSourceID
	}
}

// observeLayoutVersionLocked records that a node has a layout of this version.
func (c *Controller) observeLayoutVersionLocked(nodeID kv.NodeID, version uint64) {
	if version > c.planner.latestLayoutVersion {
		c.planner.latestLayoutVersion, c.layoutSourceID = version, nodeID
	}
}

func (c *Controller) handleGetLayout(_ context.Context, knownVersion uint64) (*layout, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.planner.layout.Version <= knownVersion {
		return nil, nil
	}
	return c.planner.layout, nil
}

func (c *Controller) handleListSlotCells(context.Context, control.None) (slotCells []int, _ error) {
	c.mutex.Lock()
	current := c.planner.layout
	c.mutex.Unlock()
	for _, run := range current.listSlots(current.SlotCount) {
		slotCells = append(slotCells, run.GroupIndex*current.SlotCount+run.CellIndex)
	}
	return slotCells, nil
}

func (c *Controller) adoptLayout(adopted *layout) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if adopted.Version > c.planner.layout.Version {
		c.planner.setLayout(adopted)
		c.node.Store.SetFollowerOrder(c.planner.listPreferredFollowers())
		c.layoutFetchCount, c.pollDelay = 0, 0
		c.Wake()
	}
}

// updateLayout replaces the stored layout if the members require it. The transaction fails if a former leader of the
// system range does so concurrently.
func (c *Controller) updateLayout(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	txn := c.node.SystemDatabase.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
	defer txn.Rollback()
	current, err := readLayout(ctx, txn)
	if err != nil {
		return err
	}
	var members []membership.Member
	var latestVersion uint64
	c.withState(func() { members, latestVersion = c.planner.listLayoutMembers(current), c.planner.latestLayoutVersion })
	if len(members) == 0 {
		return nil
	}
	// The stored version is below latestVersion only if a forced recovery of the system range has lost a layout.
	if next := computeNextLayout(c.config, current, members); !next.hasSameAssignments(current) || current.Version < latestVersion {
		next.Version = max(current.Version, latestVersion) + 1
		if err := writeLayout(ctx, txn, next); err != nil {
			return err
		}
		c.node.Logger.Info("changed the layout", "version", next.Version, "node_count", len(members),
			"group_count", len(next.Groups), "slot_count", next.SlotCount)
		current = next
	}
	c.adoptLayout(current)
	c.withState(func() { c.layoutSchedule.members, c.layoutSchedule.isApplied = members, true })
	c.node.Gossip.UpdateLocal(func(local *membership.Member) { local.LayoutVersion = current.Version })
	return nil
}

func readLayout(ctx context.Context, txn kv.Txn) (*layout, error) {
	stored := &layout{}
	results, err := txn.Read(ctx, []kv.Read{{Start: layoutKey}}, kv.ReadOptions{})
	if err != nil || len(results[0].Pairs) == 0 {
		return stored, err
	}
	if err := json.Unmarshal(results[0].Pairs[0].Value, stored); err != nil {
		return nil, fmt.Errorf("the stored layout is malformed: %w", err)
	}
	return stored, nil
}

func writeLayout(ctx context.Context, txn kv.Txn, written *layout) error {
	encoded, err := json.Marshal(written)
	if err == nil {
		err = txn.Put(layoutKey, encoded)
	}
	if err == nil {
		_, err = txn.Commit(ctx)
	}
	return err
}
