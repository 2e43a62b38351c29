// Package recovery computes the plan by which a cluster continues after the permanent loss of a majority of some ranges' replicas.
// It does no I/O: control collects the Survey, and the storage nodes store and apply the Plan.
package recovery

import (
	"math"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	// GenerationGap is added to the highest known generation and replica ID. It exceeds the changes that only the lost nodes know, so
	// a recovered descriptor supersedes theirs in every range map.
	GenerationGap = 1 << 24
	// VersionGap, 4.8 hours of versions, covers the error of NodeSurvey.VersionClock.
	VersionGap kv.Version = 1 << 34
)

// Plan is immutable, and covers every key without a majority.
type Plan struct {
	// Version is the one at which the recovered ranges continue. It also identifies and orders plans.
	Version kv.Version
	Time    time.Time
	// LostNodeIDs includes those of earlier plans. Both lists are sorted.
	LostNodeIDs, SurvivorIDs []kv.NodeID
	// CoordinatorID is the survivor that stores the plan first, and drives it to its end.
	CoordinatorID kv.NodeID
	// Generation and ReplicaID are those of every recovered range.
	Generation uint64
	ReplicaID  kv.ReplicaID
	// Steps are disjoint and in key order.
	Steps []Step
	// InheritedSteps are those of superseded plans, whose databases are yet to be compared with the backup.
	InheritedSteps []Step `json:",omitempty"`
	// SkipsRestore keeps the surviving state even if the backup is newer.
	SkipsRestore bool `json:",omitempty"`
}

// Step makes a node the only replica of Span.
type Step struct {
	Span   keys.Span
	NodeID kv.NodeID
	// RangeID is that of the range that starts at Span.Start, or zero if it needs a new one.
	RangeID kv.RangeID
	Source  Source
	// UncommittedVersions are the ascending versions of the source's log entries above Source.Version. The step applies them, but
	// another leader may have replaced them.
	UncommittedVersions []kv.Version `json:",omitempty"`
}

// Source identifies a node's copy of some keys. The zero value is none, which gives an empty range.
type Source struct {
	RangeID kv.RangeID
	// Version is that of the last log entry that the copy knows to be committed. It has every commit up to that version.
	Version      kv.Version
	IsCheckpoint bool `json:",omitempty"`
	// IsCorrupt means that the step keeps only the rows outside the replica's corrupt blocks, which may be outdated or incomplete.
	IsCorrupt bool `json:",omitempty"`
}

// IsReplica reports whether the step keeps the keys of its node's replica.
func (s Source) IsReplica() bool { return s.RangeID != 0 && !s.IsCheckpoint && !s.IsCorrupt }

// ListSteps returns those of one node.
func (p *Plan) ListSteps(nodeID kv.NodeID) []Step {
	return slices.DeleteFunc(slices.Clone(p.Steps), func(step Step) bool { return step.NodeID != nodeID })
}

// ListActiveNodes returns the coordinator and the nodes with steps.
func (p *Plan) ListActiveNodes() []kv.NodeID {
	nodeIDs := []kv.NodeID{p.CoordinatorID}
	for _, step := range p.Steps {
		nodeIDs = append(nodeIDs, step.NodeID)
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

// GetStepTime returns the wall time of the first step that overlaps span. The steps' times differ, since the backup finds a
// step's record by the time at which a database's gap starts.
func (p *Plan) GetStepTime(span keys.Span) time.Time {
	index := slices.IndexFunc(p.Steps, func(step Step) bool { return step.Span.Overlaps(span) })
	return p.Time.Add(time.Duration(max(0, index)) * time.Microsecond)
}

// GetSurvivingVersion returns the Source.Version of a database's home, or the highest version if that has kept its majority.
func (p *Plan) GetSurvivingVersion(databasePrefix []byte) kv.Version {
	version := kv.Version(math.MaxInt64)
	for _, steps := range [][]Step{p.InheritedSteps, p.Steps} {
		for _, step := range steps {
			if step.Span.Contains(databasePrefix) {
				version = min(version, step.Source.Version)
			}
		}
	}
	return version
}

// ListAllSteps includes the inherited ones.
func (p *Plan) ListAllSteps() []Step { return slices.Concat(p.InheritedSteps, p.Steps) }

// LacksVersion reports whether the home of a database may lack a commit up to savedVersion. A later version in its log is no proof of
// the contrary, because a deposed leader appends those without the entries of its successor.
func (p *Plan) LacksVersion(databasePrefix []byte, savedVersion kv.Version) bool {
	lacksVersion := func(step Step) bool {
		return step.Span.Contains(databasePrefix) && step.Source.Version < max(savedVersion, 1) && !slices.Contains(step.UncommittedVersions, savedVersion)
	}
	return slices.ContainsFunc(p.InheritedSteps, lacksVersion) || slices.ContainsFunc(p.Steps, lacksVersion)
}

// ListNewerSpans returns the parts of span whose surviving keys may have a commit above savedVersion.
func (p *Plan) ListNewerSpans(span keys.Span, savedVersion kv.Version) []keys.Span {
	var olderSpans []keys.Span
	for _, step := range p.ListAllSteps() {
		if step.Span.Overlaps(span) && step.Source.Version <= savedVersion &&
			!slices.ContainsFunc(step.UncommittedVersions, func(version kv.Version) bool { return version > savedVersion }) {
			olderSpans = append(olderSpans, step.Span)
		}
	}
	return span.Subtract(olderSpans)
}

// ListFencedSpans returns the keys of every affected database, as disjoint spans in key order. They serve only the recovery until
// the plan has ended.
func (p *Plan) ListFencedSpans() []keys.Span {
	var spans []keys.Span
	for _, step := range p.ListAllSteps() {
		spans = append(spans, widenToDatabases(step.Span))
	}
	return keys.DatabasesSpan.Subtract(keys.DatabasesSpan.Subtract(spans))
}

// widenToDatabases returns all keys of the databases that overlap span.
func widenToDatabases(span keys.Span) keys.Span {
	if keys.IsInsideDatabase(span.Start) {
		span.Start = keys.GetDatabasePrefix(span.Start)
	}
	if keys.IsInsideDatabase(span.End) {
		span.End = keys.MakePrefixEnd(keys.GetDatabasePrefix(span.End))
	}
	return span
}

// ListSplitDatabases returns the sorted names of the databases of which a step has only a part. Their ranges may end at different commits.
func (p *Plan) ListSplitDatabases() (names []string) {
	for _, step := range p.ListAllSteps() {
		for _, key := range [][]byte{step.Span.Start, step.Span.End} {
			if keys.IsInsideDatabase(key) {
				names = append(names, keys.GetDatabaseName(keys.GetDatabasePrefix(key)))
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Outcome is what a plan has done with a database that does not simply continue from a surviving replica.
type Outcome string

const (
	// OutcomeRestored means that the database has the last state of its backup.
	OutcomeRestored Outcome = "restored"
	// OutcomeSuspended means that the database has its surviving rows, which are outdated or may hold parts of transactions.
	OutcomeSuspended Outcome = "suspended"
	// OutcomeLost means that the cluster no longer has the database.
	OutcomeLost Outcome = "lost"
)

// DatabaseReport describes one database's Outcome.
type DatabaseReport struct {
	Name    string
	Outcome Outcome
	// RestorePoint is the time of the last commit of a restored database.
	RestorePoint time.Time `json:",omitzero"`
	// CopyName is the suspended database with the replaced rows, if those may have commits that the backup lacks.
	CopyName string `json:",omitempty"`
	// Reason says why the database was not restored.
	Reason string `json:",omitempty"`
}

// Report is the result of a plan.
type Report struct {
	// Databases is sorted by name.
	Databases []DatabaseReport
	// BackupDefects describes the parts of the backup, or the keys without a copy, in which further databases may be missing.
	BackupDefects []string `json:",omitempty"`
}

// Status is what the coordinator of Plan knows about it.
type Status struct {
	// Plan is nil if the node has coordinated none.
	Plan *Plan
	// Report is nil until the plan has ended.
	Report *Report
	// LastError is the reason for which the last attempt has failed. The coordinator repeats it.
	LastError string `json:",omitempty"`
}
