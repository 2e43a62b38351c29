package concurrency

import (
	"encoding/binary"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// makeSnapshotSuffix places a snapshot below every row of its database, so that it stays in the home range.
func makeSnapshotSuffix(version kv.Version) []byte {
	return binary.BigEndian.AppendUint64([]byte{0}, uint64(version))
}

// makeHomeRecordSpan returns the cluster keys of a database's tasks and snapshots.
func makeHomeRecordSpan(databasePrefix []byte) keys.Span {
	return keys.MakePrefixSpan(keys.MakeSuccessor(databasePrefix))
}

// countSnapshots returns the number of applied snapshots, up to limit.
func (a *attempt) countSnapshots(limit int) (count int, err error) {
	err = mvcc.IterateSpace(a.server.config.Engine, keys.SnapshotSpace, makeHomeRecordSpan(a.tenant.prefix), func(_, _ []byte) (bool, error) {
		count++
		return count < limit, nil
	})
	return count, err
}

func (a *attempt) createSnapshot(create *message.CreateSnapshot) error {
	// This comes first, since a proposed snapshot can be applied during the count.
	a.tenant.mutex.Lock()
	proposedCount := 0
	for _, other := range a.view.proposals {
		if other.writesSnapshot {
			proposedCount++
		}
	}
	a.tenant.mutex.Unlock()
	if count, err := a.countSnapshots(kv.MaxSnapshotCount); err != nil {
		return err
	} else if count == kv.MaxSnapshotCount {
		return message.StatusTooLarge
	} else if count+proposedCount >= kv.MaxSnapshotCount {
		return message.StatusRetry
	}
	pending := &proposal{isLogged: true}
	return a.proposeForOperator(pending, func(version kv.Version) { a.writeSnapshot(pending, a.completeSnapshot(create.Snapshot, version)) })
}

// completeSnapshot gives snapshot the state before the command of version.
func (a *attempt) completeSnapshot(snapshot kv.Snapshot, version kv.Version) kv.Snapshot {
	snapshot.Version, snapshot.Incarnation = version-1, a.header.Incarnation
	return snapshot
}

func (a *attempt) writeSnapshot(pending *proposal, snapshot kv.Snapshot) {
	pending.writesSnapshot = true
	a.writer.Set(keys.SnapshotSpace, a.tenant.prefix, makeSnapshotSuffix(snapshot.Version), message.AppendSnapshot(nil, snapshot))
}

// describeSnapshotChange completes change if the request creates or deletes a snapshot.
func (a *attempt) describeSnapshotChange(change *message.Change) {
	switch body := a.request.Body.(type) {
	case *message.CreateSnapshot:
		change.Kind, change.Writes = message.ChangeSnapshot, message.AppendSnapshotChange(nil, a.completeSnapshot(body.Snapshot, change.Version), false)
	case *message.DeleteSnapshot:
		change.Kind, change.Writes = message.ChangeSnapshot, message.AppendSnapshotChange(nil, kv.Snapshot{Version: body.Version}, true)
	}
}

func (a *attempt) listSnapshots(*message.ListSnapshots) error {
	if a.header == nil {
		return message.StatusNotFound
	}
	details := a.getDetails()
	details.Databases = []kv.DatabaseInfo{{Header: *a.header}}
	err := mvcc.IterateSpace(a.server.config.Engine, keys.SnapshotSpace, makeHomeRecordSpan(a.tenant.prefix), func(_, value []byte) (bool, error) {
		snapshot, err := message.DecodeSnapshot(value)
		details.Snapshots = append(details.Snapshots, snapshot)
		return true, err
	})
	if err != nil {
		return err
	}
	return a.checkHeaderUnchanged()
}

func (a *attempt) deleteSnapshot(deletion *message.DeleteSnapshot) error {
	suffix := makeSnapshotSuffix(deletion.Version)
	if stored, err := mvcc.GetCopy(a.server.config.Engine, slices.Concat(keys.SnapshotSpace[:], a.tenant.prefix, suffix)); err != nil {
		return err
	} else if stored == nil {
		return message.StatusConditionFailed
	}
	// The logged change also makes the backup release the snapshot's extents, even if the database stays idle.
	return a.proposeForOperator(&proposal{isLogged: true}, func(kv.Version) { a.writer.Set(keys.SnapshotSpace, a.tenant.prefix, suffix, nil) })
}

// hasSnapshots includes the proposed ones.
func (a *attempt) hasSnapshots() (bool, error) {
	a.tenant.mutex.Lock()
	isAnyProposed := slices.ContainsFunc(a.view.proposals, func(other *proposal) bool { return other.writesSnapshot })
	a.tenant.mutex.Unlock()
	count, err := a.countSnapshots(1)
	return isAnyProposed || count > 0, err
}

// deleteAllSnapshots adds a range tombstone to the command. A later selectIncarnation discards it.
func (a *attempt) deleteAllSnapshots() {
	a.writer.DeleteSpaceSpan(keys.SnapshotSpace, makeHomeRecordSpan(a.tenant.prefix))
}
