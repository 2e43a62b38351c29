package recovery

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// Copy is a replica, or the checkpoint of a removed one.
type Copy struct {
	Descriptor   *kv.RangeDescriptor
	IsCheckpoint bool `json:",omitempty"`
	// Version is Source.Version, and UncommittedVersions is that of a Step.
	Version                   kv.Version
	UncommittedVersions       []kv.Version `json:",omitempty"`
	LastLogTerm, LastLogIndex uint64
	IsLeader                  bool `json:",omitempty"`
	// IsSuspended means that the replica has valid keys but no vote.
	IsSuspended bool `json:",omitzero"`
	// CorruptSpans cover the unreadable or arbitrary keys. The copy is a source only for the databases outside them.
	CorruptSpans []keys.Span `json:",omitempty"`
	// IsSalvageable means that the copy can be a source with Source.IsCorrupt for the other databases.
	IsSalvageable bool `json:",omitempty"`
}

// ListCorruptDatabases returns the copy's keys of each database that overlaps CorruptSpans.
func (c Copy) ListCorruptDatabases() (spans []keys.Span) {
	for _, corrupt := range c.CorruptSpans {
		if corrupt.Overlaps(c.Descriptor.Span) {
			spans = append(spans, widenToDatabases(corrupt).Intersect(c.Descriptor.Span))
		}
	}
	return spans
}

// NodeSurvey is the state of a running storage node.
type NodeSurvey struct {
	Copies []Copy
	// VersionClock estimates the version clock that the lost nodes would have now.
	VersionClock kv.Version
	// AcceptsRanges means that the node serves and does not drain.
	AcceptsRanges, HasBackupStore bool
	// LostNodeIDs and FinishedVersion come from the last plans that the node knows to have started and to have ended.
	LostNodeIDs     []kv.NodeID
	FinishedVersion kv.Version
	// Plan is the last one that the node has stored, or nil.
	Plan *Plan
}

// Survey is the input of MakePlan.
type Survey struct {
	Nodes map[kv.NodeID]NodeSurvey
	// MemberIDs are the storage nodes that gossip lists, and Routes is the range map. Both may be outdated or incomplete.
	MemberIDs    []kv.NodeID
	Routes       []*kv.RangeDescriptor
	Time         time.Time
	SkipsRestore bool
}

// FindUnfinishedPlan returns the newest plan unless a node knows that it has ended, and otherwise nil.
func (s *Survey) FindUnfinishedPlan() (newest *Plan) {
	var finishedVersion kv.Version
	for _, node := range s.Nodes {
		finishedVersion = max(finishedVersion, node.FinishedVersion)
		if node.Plan != nil && (newest == nil || node.Plan.Version > newest.Version) {
			newest = node.Plan
		}
	}
	if newest == nil || newest.Version <= finishedVersion {
		return nil
	}
	return newest
}

// CheckBackupStores fails if a node of plan would miss the tombstones of a backup store. Only a coordinator without a store suspends
// the recovered databases, and one is chosen only if no survivor has a store.
func (s *Survey) CheckBackupStores(plan *Plan, isRequired bool) error {
	nodeIDs := slices.DeleteFunc(plan.ListActiveNodes(), func(nodeID kv.NodeID) bool { return s.Nodes[nodeID].HasBackupStore })
	if len(nodeIDs) == 0 || !isRequired && !s.Nodes[plan.CoordinatorID].HasBackupStore {
		return nil
	}
	return fmt.Errorf("the storage nodes %v ignore the cluster's backup store, and would return deleted databases; restart them with its --backup-url, "+
		"or, if that store is lost for good, restart all storage nodes with --backup-url none and pass --backup-store-lost", nodeIDs)
}

type locatedCopy struct {
	Copy
	nodeID kv.NodeID
}

// segment is a span inside which no known descriptor or corrupt database starts or ends.
type segment struct {
	span   keys.Span
	copies []locatedCopy
	// newest is the descriptor of span with the highest generation, or nil.
	newest *kv.RangeDescriptor
}

type planner struct {
	*Survey
	plan Plan
	// segments partition keys.ClusterSpan.
	segments   []segment
	stepCounts map[kv.NodeID]int
}

// MakePlan declares every known storage node outside survey.Nodes lost, and assigns each key that then has no majority to the node
// with its most advanced copy. The plan supersedes an unfinished one. It has no steps if every key has a majority.
func MakePlan(survey *Survey) (*Plan, error) {
	p := planner{Survey: survey, stepCounts: map[kv.NodeID]int{}}
	p.plan = Plan{Time: survey.Time, SkipsRestore: survey.SkipsRestore, SurvivorIDs: slices.Sorted(maps.Keys(survey.Nodes))}
	var copies []locatedCopy
	descriptors := survey.listDescriptors()
	for _, nodeID := range p.plan.SurvivorIDs {
		for _, held := range survey.Nodes[nodeID].Copies {
			copies = append(copies, locatedCopy{held, nodeID})
		}
		if p.plan.CoordinatorID == 0 || survey.Nodes[nodeID].HasBackupStore && !survey.Nodes[p.plan.CoordinatorID].HasBackupStore {
			p.plan.CoordinatorID = nodeID
		}
	}
	p.declareLostNodes(descriptors)
	p.chooseCounters(descriptors, copies)
	p.buildSegments(descriptors, copies)
	for index := range p.segments {
		if err := p.planSegment(index); err != nil {
			return nil, err
		}
	}
	return &p.plan, nil
}

func (p *planner) declareLostNodes(descriptors []*kv.RangeDescriptor) {
	nodeIDs := slices.Clone(p.MemberIDs)
	for _, node := range p.Nodes {
		nodeIDs = append(nodeIDs, node.LostNodeIDs...)
	}
	for _, descriptor := range descriptors {
		for _, member := range descriptor.Replicas {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	slices.Sort(nodeIDs)
	p.plan.LostNodeIDs = slices.DeleteFunc(slices.Compact(nodeIDs), func(nodeID kv.NodeID) bool { return slices.Contains(p.plan.SurvivorIDs, nodeID) })
}

// chooseCounters puts the plan's version, generation and replica ID above all that the lost nodes can have issued.
func (p *planner) chooseCounters(descriptors []*kv.RangeDescriptor, copies []locatedCopy) {
	plan, survivingGeneration := &p.plan, uint64(0)
	if unfinished := p.FindUnfinishedPlan(); unfinished != nil {
		plan.Version, plan.Generation, plan.ReplicaID = unfinished.Version, unfinished.Generation, unfinished.ReplicaID
		plan.InheritedSteps = slices.Concat(unfinished.InheritedSteps, unfinished.Steps)
	}
	for _, node := range p.Nodes {
		plan.Version = max(plan.Version, node.VersionClock, node.FinishedVersion)
	}
	for _, held := range copies {
		plan.Version, survivingGeneration = max(plan.Version, held.Version), max(survivingGeneration, held.Descriptor.Generation)
	}
	for _, descriptor := range descriptors {
		plan.Generation, plan.ReplicaID = max(plan.Generation, descriptor.Generation), max(plan.ReplicaID, descriptor.NextReplicaID)
	}
	plan.Generation += GenerationGap
	plan.ReplicaID += GenerationGap
	// Each plan that only the range map shows has added a VersionGap too.
	plan.Version += VersionGap * kv.Version(plan.Generation/GenerationGap-survivingGeneration/GenerationGap)
}

func (p *planner) buildSegments(descriptors []*kv.RangeDescriptor, copies []locatedCopy) {
	bounds := [][]byte{keys.ClusterSpan.Start, keys.DatabasesSpan.Start, keys.ClusterSpan.End}
	for _, descriptor := range descriptors {
		bounds = append(bounds, descriptor.Span.Start, descriptor.Span.End)
	}
	for _, held := range copies {
		for _, corrupt := range held.ListCorruptDatabases() {
			bounds = append(bounds, corrupt.Start, corrupt.End)
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	bounds = slices.CompactFunc(bounds, bytes.Equal)
	for index, end := range bounds[1:] {
		p.segments = append(p.segments, segment{span: keys.Span{Start: bounds[index], End: end}})
	}
	for _, descriptor := range descriptors {
		covered := p.listSegments(descriptor.Span)
		for index, part := range covered {
			if part.newest == nil || descriptor.Generation > part.newest.Generation {
				covered[index].newest = descriptor
			}
		}
	}
	for _, held := range copies {
		covered := p.listSegments(held.Descriptor.Span)
		for index := range covered {
			covered[index].copies = append(covered[index].copies, held)
		}
	}
}

func (p *planner) listSegments(span keys.Span) []segment {
	compareStart := func(part segment, key []byte) int { return bytes.Compare(part.span.Start, key) }
	start, _ := slices.BinarySearchFunc(p.segments, span.Start, compareStart)
	end, _ := slices.BinarySearchFunc(p.segments, span.End, compareStart)
	return p.segments[start:end]
}

// isCurrent reports whether descriptor, which may be nil, is the newest of all of its keys.
func (p *planner) isCurrent(descriptor *kv.RangeDescriptor) bool {
	return descriptor != nil && !slices.ContainsFunc(p.listSegments(descriptor.Span), func(part segment) bool { return part.newest != descriptor })
}

// canServe reports whether descriptor is current, and has a majority and intact keys on the running nodes.
func (p *planner) canServe(descriptor *kv.RangeDescriptor) bool {
	if !p.isCurrent(descriptor) {
		return false
	}
	var voterCount, replicaCount, emptyVoterCount int
	var hasLeader, hasKeys bool
	copies := p.listSegments(descriptor.Span)[0].copies
	for _, member := range descriptor.Replicas {
		if member.IsLearner {
			continue
		}
		voterCount++
		index := slices.IndexFunc(copies, func(held locatedCopy) bool { return held.nodeID == member.NodeID && !held.IsCheckpoint })
		if _, isRunning := p.Nodes[member.NodeID]; isRunning && index < 0 {
			emptyVoterCount++
		} else if isRunning && !copies[index].IsSuspended {
			replicaCount++
			hasLeader, hasKeys = hasLeader || copies[index].IsLeader, hasKeys || len(copies[index].ListCorruptDatabases()) == 0
		}
	}
	// A running voter without a replica either awaits its leader's snapshot, or was removed by a change that no survivor has.
	if hasLeader {
		replicaCount += emptyVoterCount
	}
	return hasKeys && 2*replicaCount > voterCount
}

func (p *planner) planSegment(index int) error {
	part := p.segments[index]
	if p.canServe(part.newest) {
		return nil
	}
	step := Step{Span: part.span}
	if p.isCurrent(part.newest) && bytes.Equal(part.newest.Span.Start, part.span.Start) {
		step.RangeID = part.newest.RangeID
	}
	if source, exists := chooseSource(part); exists {
		step.NodeID, step.UncommittedVersions = source.nodeID, source.UncommittedVersions
		step.Source = Source{RangeID: source.Descriptor.RangeID, Version: source.Version, IsCheckpoint: source.IsCheckpoint, IsCorrupt: source.isCorruptIn(part.span)}
	} else if keys.DatabasesSpan.Overlaps(part.span) && !p.Nodes[p.plan.CoordinatorID].HasBackupStore && !p.SkipsRestore {
		return fmt.Errorf("no replica of key %x answers, and the cluster has no backup store; --skip-restore gives up its databases", part.span.Start)
	} else if step.NodeID = p.chooseEmptyRangeNode(part); step.NodeID == 0 {
		return fmt.Errorf("no replica of key %x answers, and every running storage node drains or waits for its peers", part.span.Start)
	}
	for _, held := range part.copies {
		if held.nodeID == step.NodeID && p.isServingVoter(held) {
			return fmt.Errorf("the replica of range %d on node %d is still catching up with a split; repeat the command", held.Descriptor.RangeID, held.nodeID)
		}
	}
	if count := len(p.plan.Steps); count > 0 && p.segments[index-1].newest == part.newest && part.newest != nil {
		if last := &p.plan.Steps[count-1]; last.Source == step.Source && last.NodeID == step.NodeID {
			last.Span.End = part.span.End
			return nil
		}
	}
	p.plan.Steps = append(p.plan.Steps, step)
	p.stepCounts[step.NodeID]++
	return nil
}

// isServingVoter reports whether a range with a majority counts on held, which a step on its node would remove.
func (p *planner) isServingVoter(held locatedCopy) bool {
	current := p.listSegments(held.Descriptor.Span)[0].newest
	member, isMember := current.FindReplica(held.nodeID)
	return isMember && !member.IsLearner && current.RangeID == held.Descriptor.RangeID && !held.IsSuspended && !held.IsCheckpoint && p.canServe(current)
}

func (c Copy) isCorruptIn(span keys.Span) bool {
	return slices.ContainsFunc(c.ListCorruptDatabases(), span.Overlaps)
}

// chooseSource prefers an intact copy to a more advanced corrupt one. The system range never continues from a corrupt one.
func chooseSource(part segment) (source locatedCopy, exists bool) {
	copies := slices.DeleteFunc(slices.Clone(part.copies), func(held locatedCopy) bool { return held.isCorruptIn(part.span) })
	if len(copies) == 0 && keys.DatabasesSpan.Overlaps(part.span) {
		copies = slices.DeleteFunc(slices.Clone(part.copies), func(held locatedCopy) bool { return !held.IsSalvageable })
	}
	if len(copies) == 0 {
		return source, false
	}
	newest := slices.MaxFunc(copies, func(a, b locatedCopy) int { return cmp.Compare(a.Descriptor.Generation, b.Descriptor.Generation) }).Descriptor
	return slices.MaxFunc(slices.DeleteFunc(copies, func(held locatedCopy) bool { return held.Descriptor.RangeID != newest.RangeID }), compareProgress), true
}

// compareProgress orders two copies of one range ID. Only the logs of one Raft group are comparable, and a recovery starts another.
func compareProgress(a, b locatedCopy) int {
	return cmp.Or(
		cmp.Compare(a.Descriptor.Generation/GenerationGap, b.Descriptor.Generation/GenerationGap),
		cmp.Compare(a.LastLogTerm, b.LastLogTerm), cmp.Compare(a.LastLogIndex, b.LastLogIndex),
	)
}

// chooseEmptyRangeNode prefers a node without a corrupt replica of part, and then the one with the fewest steps. It may return zero.
func (p *planner) chooseEmptyRangeNode(part segment) (chosenID kv.NodeID) {
	getRank := func(nodeID kv.NodeID) int {
		if slices.ContainsFunc(part.copies, func(held locatedCopy) bool { return held.nodeID == nodeID }) {
			return len(p.segments)
		}
		return p.stepCounts[nodeID]
	}
	for _, nodeID := range p.plan.SurvivorIDs {
		if p.Nodes[nodeID].AcceptsRanges && (chosenID == 0 || getRank(nodeID) < getRank(chosenID)) {
			chosenID = nodeID
		}
	}
	return chosenID
}

// FindDescriptor returns the newest descriptor with a range ID, or nil.
func (s *Survey) FindDescriptor(rangeID kv.RangeID) (newest *kv.RangeDescriptor) {
	for _, descriptor := range s.listDescriptors() {
		if descriptor.RangeID == rangeID && (newest == nil || descriptor.Generation > newest.Generation) {
			newest = descriptor
		}
	}
	return newest
}

func (s *Survey) listDescriptors() []*kv.RangeDescriptor {
	descriptors := slices.Clone(s.Routes)
	for _, nodeID := range slices.Sorted(maps.Keys(s.Nodes)) {
		for _, held := range s.Nodes[nodeID].Copies {
			descriptors = append(descriptors, held.Descriptor)
		}
	}
	return descriptors
}
