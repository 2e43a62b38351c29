package placement

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// A range belongs to the group of the slot of its start key, which never changes. So while a cluster forms, a range moves
// once, straight to its final group, and only then splits off the ranges of other groups.

// slotLocation relates a descriptor's bounds to a layout. It is cached because an idle node plans for every range that
// it leads.
type slotLocation struct {
	descriptor            *kv.RangeDescriptor
	layout                *layout
	groupIndex, cellIndex int
	// splitKey is a boundary of slots strictly inside the range, or nil. It separates two cells if crossesCells.
	splitKey     []byte
	crossesCells bool
	// isEndProtected means that no merge removes the range's end.
	isEndProtected bool
	// isWithinDatabase means that the range holds no key outside one database, and isWholeDatabase that it holds all of it.
	isWithinDatabase, isWholeDatabase bool
}

func (p *planner) setLayout(current *layout) {
	p.layout, p.localGroupIndex = current, current.findGroup(p.localID)
	p.latestLayoutVersion = max(p.latestLayoutVersion, current.Version)
}

// hasCurrentLayout reports whether moves that follow the layout are allowed. An outdated one would undo other nodes' moves.
func (p *planner) hasCurrentLayout() bool {
	return p.layout.Version > 0 && p.layout.Version == p.latestLayoutVersion
}

func (p *planner) locateRange(led *ledRange) *slotLocation {
	if led.location.descriptor != led.descriptor || led.location.layout != p.layout {
		led.location = computeLocation(p.config, p.layout, led.descriptor)
	}
	return &led.location
}

func computeLocation(config Config, current *layout, descriptor *kv.RangeDescriptor) slotLocation {
	span := descriptor.Span
	location := slotLocation{descriptor: descriptor, layout: current, groupIndex: noGroup, isEndProtected: true}
	if prefix := keys.GetEnclosingDatabase(span); prefix != nil {
		location.isWithinDatabase, location.isWholeDatabase = true, span.ContainsSpan(keys.MakePrefixSpan(prefix))
	}
	if current.SlotCount == 0 {
		return location
	}
	endSlot := searchSlots(span.End, current.SlotCount)
	firstSlot, lastSlot := max(0, searchSlots(keys.MakeSuccessor(span.Start), current.SlotCount)-1), max(0, endSlot-1)
	firstRun, lastRun := current.findRun(firstSlot), current.findRun(lastSlot)
	location.groupIndex, location.cellIndex = current.Runs[firstRun].GroupIndex, current.Runs[firstRun].CellIndex
	location.isEndProtected = isProtectedBoundary(config, current.SlotCount, span.End)
	switch {
	case config.RangesPerNode < 0:
	case firstRun < lastRun:
		location.splitKey = keys.MakeHashBoundary(current.Runs[(firstRun+lastRun+1)/2].FirstSlot, current.SlotCount)
		location.crossesCells = true
	case firstSlot < lastSlot:
		location.splitKey = keys.MakeHashBoundary((firstSlot+lastSlot+1)/2, current.SlotCount)
	}
	return location
}

// isProtectedBoundary reports whether no merge removes the boundary at key. Without a layout, none is removed.
func isProtectedBoundary(config Config, slotCount int, key []byte) bool {
	return slotCount == 0 || bytes.Equal(key, keys.DatabasesSpan.Start) || bytes.Equal(key, keys.DatabasesSpan.End) ||
		config.RangesPerNode > 0 && bytes.Equal(key, keys.MakeHashBoundary(searchSlots(key, slotCount)%slotCount, slotCount))
}

// searchSlots returns the first slot that does not start below key.
func searchSlots(key []byte, slotCount int) int {
	return sort.Search(slotCount, func(slot int) bool { return bytes.Compare(keys.MakeHashBoundary(slot, slotCount), key) >= 0 })
}

// isUnpinned reports whether a range may be in any group: it is the system range, a part of a database, or a large or hot
// database. Such a range follows its leader.
func (p *planner) isUnpinned(led *ledRange) bool {
	location := p.locateRange(led)
	return led.isSystem() || location.isWithinDatabase && (!location.isWholeDatabase || p.isLarge(led) || p.now-led.coolSince < p.config.MergeDelay)
}

// getGroupIndex returns the group that a range belongs to, which is noGroup without a layout.
func (p *planner) getGroupIndex(led *ledRange) int {
	if p.localGroupIndex != noGroup && p.isUnpinned(led) {
		return p.localGroupIndex
	}
	return p.locateRange(led).groupIndex
}

// getGroup returns the nodes that a range belongs on, which are its present ones without a layout.
func (p *planner) getGroup(led *ledRange) []kv.NodeID {
	if index := p.getGroupIndex(led); index != noGroup {
		return p.layout.Groups[index]
	}
	return listVoters(led.descriptor)
}

// planRelocation takes one step toward a range's group and cell. The leadership moves first, so that a node of the group, which
// knows the loads there, chooses the other replicas. planRepair removes the surplus ones.
func (p *planner) planRelocation(led *ledRange) *action {
	if !p.hasCurrentLayout() || p.now < led.mergingUntil {
		return nil
	}
	group, voters := p.getGroup(led), listVoters(led.descriptor)
	outside := subtractNodes(voters, group)
	if len(voters) > p.topology.getReplicaTarget(p.config, led.descriptor) {
		return nil
	}
	planned := &action{kind: actionChangeReplicas, target: p.findMissingCellNode(led), reason: reasonRelocation}
	if len(outside) == 0 && planned.target == 0 {
		return nil
	}
	if !slices.Contains(group, p.localID) {
		if followers := subtractNodes(p.listAvailableFollowers(led), outside); len(followers) > 0 {
			return &action{kind: actionTransfer, target: slices.MinFunc(followers, p.compareScores), reason: reasonRelocation}
		}
		planned.source = p.localID
	}
	planned.target = cmp.Or(planned.target, p.chooseTarget(led, group, func(target kv.NodeID) bool {
		return p.hasHeadroom(led, target) && slices.ContainsFunc(outside, func(source kv.NodeID) bool { return p.keepsDiversity(voters, source, target) })
	}))
	if planned.target == 0 {
		return nil
	}
	return planned
}

// planSlotSplit splits a range that is in its group, or cannot move there. In that case only the keys of other cells
// are split off, so that they can leave.
func (p *planner) planSlotSplit(led *ledRange) *action {
	location := p.locateRange(led)
	if !p.hasCurrentLayout() || location.splitKey == nil || !location.crossesCells && location.groupIndex != p.localGroupIndex {
		return nil
	}
	return &action{kind: actionSplit, keys: [][]byte{location.splitKey}}
}
