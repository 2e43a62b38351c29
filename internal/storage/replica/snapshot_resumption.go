package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// A receiver reports a resumePoint after each table that it has synced. After an outage or a restart of the receiver, the sender
// offers the same engine snapshot again with the last such point. See journal/large-ranges.md.

const (
	// SnapshotResumeTimeout is how long both nodes keep an interrupted snapshot.
	SnapshotResumeTimeout = 2 * time.Minute
	snapshotResumeTicks   = int(SnapshotResumeTimeout / tickInterval)
	// Snapshots from minLargeSnapshotBytes on have limits of their own, so that no small one waits for them.
	minLargeSnapshotBytes = 1 << 30

	snapshotDirectoryName   = "snapshots"
	incomingDirectoryPrefix = "incoming-"
)

// snapshotState is what a store's snapshots share.
type snapshotState struct {
	nextReadTime, nextWriteTime time.Duration
	// expiryTicks holds the interrupted incoming snapshots by the name of their directory.
	expiryTicks btree.Map[string, int]
	failures    transferFailures
}

// resumePoint describes durable tables that replace every stored key below NextKey, or else the first of the sender's tables
// with their Layers.
type resumePoint struct {
	DirectoryName string       `json:"directory_name"`
	TableNames    []string     `json:"table_names"`
	Layers        []int        `json:"layers"`
	Spaces        []keys.Space `json:"spaces"`
	NextKey       []byte       `json:"next_key"`
	ClearedSpan   keys.Span    `json:"cleared_span"`
}

func (o *snapshotOffer) isLarge() bool { return o.state.sizeBytes >= minLargeSnapshotBytes }

func (s *Store) getSnapshotDirectory() string {
	return s.config.Engine.FS.PathJoin(s.config.Engine.Directory, snapshotDirectoryName)
}

// resetSnapshotDirectory keeps only the interrupted snapshots.
func (s *Store) resetSnapshotDirectory() error {
	fs := s.config.Engine.FS
	if err := fs.MkdirAll(s.getSnapshotDirectory(), 0o700); err != nil {
		return err
	}
	names, err := fs.List(s.getSnapshotDirectory())
	for _, name := range names {
		if strings.HasPrefix(name, incomingDirectoryPrefix) {
			s.snapshots.expiryTicks.Set(name, snapshotResumeTicks)
		} else {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(s.getSnapshotDirectory(), name)))
		}
	}
	return err
}

// openSnapshotFiles returns nil if the offer continues tables that are gone, or cannot be used.
func (s *Store) openSnapshotFiles(offer *snapshotOffer, clearedSpan keys.Span) *snapshotFiles {
	point := resumePoint{DirectoryName: fmt.Sprintf("%s%016x", incomingDirectoryPrefix, offer.id), ClearedSpan: clearedSpan}
	if offer.resumePoint != nil {
		if point = *offer.resumePoint; !bytes.Equal(point.ClearedSpan.End, clearedSpan.End) {
			return nil
		} else if _, exists := s.snapshots.expiryTicks.Delete(point.DirectoryName); !exists {
			return nil
		}
		s.config.Logger.Info("resuming a snapshot", "range_id", offer.state.descriptor.RangeID, "table_count", len(point.TableNames))
	}
	return &snapshotFiles{
		resumePoint: point, copiesTables: offer.hasTables, engine: s.config.Engine, streamID: offer.id, maxTableBytes: s.config.SnapshotTableBytes,
		directory: s.config.Engine.FS.PathJoin(s.getSnapshotDirectory(), point.DirectoryName),
	}
}

// suspendIncomingSnapshot ends a stream that is not writing, and keeps its complete tables.
func (s *Store) suspendIncomingSnapshot(incoming *incomingSnapshot) {
	if !incoming.isResumable {
		s.discardIncomingSnapshot(incoming, incoming.data.discard)
		return
	}
	s.snapshots.expiryTicks.Set(incoming.data.DirectoryName, s.tickCount+snapshotResumeTicks)
	s.discardIncomingSnapshot(incoming, incoming.data.discardOpenTable)
}

func (s *Store) expireInterruptedSnapshots() {
	names, expiryTicks := s.snapshots.expiryTicks.KeyValues()
	for index, name := range names {
		if fs := s.config.Engine.FS; s.tickCount > expiryTicks[index] {
			s.snapshots.expiryTicks.Delete(name)
			s.removeSnapshotFiles(func() error { return fs.RemoveAll(fs.PathJoin(s.getSnapshotDirectory(), name)) })
		}
	}
}

// removeSnapshotFiles calls remove in the background. If that fails, the files expire after the next start.
func (s *Store) removeSnapshotFiles(remove func() error) {
	s.runInBackground(func() error {
		if err := remove(); err != nil {
			s.config.Logger.Warn("cannot remove the files of a snapshot", "error", err)
		}
		return nil
	}, func() {})
}

// CheckResumability calls done with whether this node is sending a snapshot of the range of which nodeID has saved a part.
func (s *Store) CheckResumability(rangeID kv.RangeID, nodeID kv.NodeID, done func(isResumable bool)) {
	s.postTask(func() {
		done(slices.ContainsFunc(s.outgoingSnapshots, func(outgoing *outgoingSnapshot) bool {
			return outgoing.leader.rangeID == rangeID && outgoing.nodeID == nodeID && outgoing.offer.resumePoint != nil
		}))
	})
}
