package concurrency

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// A forced recovery discards commits that query nodes, other ranges and the backup store have seen. The recovered range
// therefore issues none of their versions or IDs again, and invalidates what was derived from them.

const (
	// recoverySequenceGap exceeds the IDs that the lost replicas of the system range can have issued.
	recoverySequenceGap = 1_000_000
	// versionsPerID derives a lower bound on those IDs from a recovery's version. A survivor that has missed an earlier recovery
	// exceeds its version by recovery.VersionGap, and so its IDs by more than recoverySequenceGap. The bound stays below 2^37.
	versionsPerID = recovery.VersionGap >> 20
)

// DatabaseKey identifies one of the databases that have had a name.
type DatabaseKey struct {
	Name string
	ID   kv.Version
}

// DecodeDatabaseKey returns the key of the database with a pair of keys.HeaderSpace.
func DecodeDatabaseKey(prefix, storedHeader []byte) (DatabaseKey, error) {
	header, err := decodeHeader(storedHeader)
	return DatabaseKey{Name: keys.GetDatabaseName(prefix), ID: header.GetCreationVersion()}, err
}

// DecodeStoreID returns the message.BackupState.StoreID in a pair of keys.UsageSpace.
func DecodeStoreID(_, storedUsage []byte) (uint64, error) {
	_, backup, err := decodeUsage(storedUsage)
	return backup.StoreID, err
}

// DecodeExtentTime returns the message.Extent.LastTime in a pair of keys.ExtentSpace.
func DecodeExtentTime(storedExtent []byte) int64 {
	decoder := codec.NewDecoder(storedExtent)
	return message.ReadExtent(&decoder).LastTime
}

// ForcedRecovery describes the recovery of one range.
type ForcedRecovery struct {
	// Version is the lowest at which the range continues.
	Version kv.Version
	// WallTime starts the backup's gap of each database without an unsaved change.
	WallTime time.Time
	// IsDeleted is set for the databases whose deletion only the lost replicas had.
	IsDeleted map[DatabaseKey]bool
	// SystemSequenceIDs are the sequences of the system database, which may not exist yet.
	SystemSequenceIDs []uint32
}

// CounterRecord is a record of a database's catalog, whose format storage does not know. The zero value is none.
type CounterRecord struct {
	Key []byte
	// Advance returns the record's value after a recovery. Its argument is empty if the record is absent.
	Advance func(value []byte) ([]byte, error)
}

// MakeRecoveryCommand implements replica.MakeRecoveryCommand.
func (s *Server) MakeRecoveryCommand(forced ForcedRecovery, span keys.Span, state []byte) (*replica.Command, error) {
	watermarks := mvcc.DecodeWatermarks(state)
	rewriter := recoveryRewriter{ForcedRecovery: forced, server: s, version: max(forced.Version, watermarks.GetMaxVersion()+1)}
	// Only a home range issues versions.
	if !keys.IsInsideDatabase(span.Start) {
		watermarks.Add(rewriter.version)
	}
	err := rewriter.rewriteSpan(span)
	rewriter.command.Batch, rewriter.command.State = rewriter.writer.CopyBatch(), watermarks.Encode()
	return &rewriter.command, err
}

// FindLastUploadStart returns the latest wall time in the extent indexes of a local replica's span, in Unix microseconds. An extent
// is logged after that time, so the replica has every commit before it.
func (s *Server) FindLastUploadStart(span keys.Span) (lastTime int64, err error) {
	s.useEngine(func() {
		err = mvcc.IterateSpace(s.config.Engine, keys.ExtentSpace, span, func(_, value []byte) (bool, error) {
			decoder := codec.NewDecoder(value)
			extent := message.ReadExtent(&decoder)
			lastTime = max(lastTime, extent.LastTime, extent.Object.Time)
			return true, nil
		})
	})
	return lastTime, err
}

// recoveryRewriter builds the command of one recovered range, which takes effect at version.
type recoveryRewriter struct {
	ForcedRecovery
	server  *Server
	version kv.Version
	writer  mvcc.Writer
	command replica.Command
}

func (r *recoveryRewriter) rewriteSpan(span keys.Span) error {
	for index := 0; span.Contains(keys.SystemPrefix) && index < len(r.SystemSequenceIDs); index++ {
		if err := r.advanceSystemSequence(r.SystemSequenceIDs[index]); err != nil {
			return err
		}
	}
	return mvcc.IterateSpace(r.server.config.Engine, keys.HeaderSpace, span, func(prefix, value []byte) (bool, error) {
		header, err := decodeHeader(value)
		if err != nil {
			return false, err
		} else if r.IsDeleted[DatabaseKey{Name: keys.GetDatabaseName(prefix), ID: header.GetCreationVersion()}] {
			r.deleteDatabase(prefix, header)
			return true, nil
		}
		// A header that has missed a restore can name an incarnation whose catalog is in another range.
		hasCatalog := span.Contains(keys.AppendIncarnation(bytes.Clone(prefix), uint64(header.Incarnation)))
		if counter := r.server.config.RecoveryCounter; counter.Key != nil && hasCatalog && bytes.HasPrefix(span.End, prefix) {
			err = r.updateRecord(prefix, header.Incarnation, counter.Key, counter.Advance)
		}
		return true, cmp.Or(err, r.invalidateDatabase(prefix, header))
	})
}

func (r *recoveryRewriter) advanceSystemSequence(id uint32) error {
	return r.updateRecord(keys.SystemPrefix, systemHeader.Incarnation, keys.AppendIndexID(nil, id), func(value []byte) ([]byte, error) {
		state := kv.SequenceState{LastValue: recoverySequenceGap, IsCalled: true}
		if decoder := codec.NewDecoder(value); len(value) > 0 {
			state.LastValue += message.ReadSequenceState(&decoder).LastValue
		}
		state.LastValue = max(state.LastValue, int64(r.version/versionsPerID))
		return message.AppendSequenceState(nil, state), nil
	})
}

// updateRecord replaces the value of a relative key, which may be absent, by the result of update.
func (r *recoveryRewriter) updateRecord(prefix []byte, incarnation kv.Version, key []byte, update func(value []byte) ([]byte, error)) error {
	dataPrefix := keys.AppendIncarnation(bytes.Clone(prefix), uint64(incarnation))
	stored, err := mvcc.GetCopy(r.server.config.Engine, slices.Concat(keys.DataSpace[:], dataPrefix, key))
	if err != nil {
		return err
	}
	previous, err := mvcc.DecodeRecord(stored)
	if err != nil {
		return err
	}
	value, err := update(previous.Value)
	r.writer.SelectIncarnation(dataPrefix)
	r.writer.Commit(key, value, r.version, &previous)
	return err
}

// invalidateDatabase ends the database's transactions and cached catalogs by new versions in its header, and its chain of extents
// by a gap. The next base image then supersedes the extents of the lost commits.
func (r *recoveryRewriter) invalidateDatabase(prefix []byte, header kv.Header) error {
	usage, backup, err := loadUsage(r.server.config.Engine, prefix)
	header.SchemaVersion, header.RecoveryVersion, backup.HasGap = r.version, r.version, true
	if backup.PendingVersion == 0 {
		backup.PendingVersion, backup.PendingTime = r.version, r.WallTime.UnixMicro()
	}
	r.writer.Set(keys.HeaderSpace, prefix, nil, message.AppendHeader(nil, header))
	r.writer.Set(keys.UsageSpace, prefix, nil, usage.encode(&backup))
	return err
}

// deleteDatabase repeats a lost deletion. A load in progress ends with its lease.
func (r *recoveryRewriter) deleteDatabase(prefix []byte, header kv.Header) {
	task, databaseID := makeReclaimTask(header.Incarnation, r.version), header.GetCreationVersion()
	r.writer.Set(keys.HeaderSpace, prefix, nil, nil)
	r.writer.Set(keys.UsageSpace, prefix, nil, nil)
	r.writer.DeleteSpaceSpan(keys.SnapshotSpace, makeHomeRecordSpan(prefix))
	r.writer.Set(keys.TaskSpace, prefix, makeTaskSuffix(task.MakeKey()), task.Encode())
	writeDeletion(&r.writer, nil, prefix, databaseID, true)
	r.command.SizeDelta -= headerSize
	r.command.DatabaseCountDelta--
}

// recreateDatabase serves a message.Create with a RecoveryTime. The database continues its chain of extents with a base image.
func (a *attempt) recreateDatabase(create *message.Create) error {
	if err := cmp.Or(a.checkNotDeleted(create), a.checkContent(&create.Content)); err != nil {
		return err
	}
	hasSnapshots, err := a.hasSnapshots()
	if err != nil {
		return err
	}
	// Without a header, other ranges may still hold rows of the saved incarnation.
	pending, replacedIncarnation := &proposal{sizeDelta: headerSize, databaseCountDelta: 1}, create.Header.Incarnation
	if a.header != nil {
		pending, replacedIncarnation = new(proposal), a.header.Incarnation
	}
	return a.proposeHeader(pending, func(version kv.Version) *kv.Header {
		header := create.Header
		header.FirstIncarnation, header.RecoveryVersion = cmp.Or(header.FirstIncarnation, header.Incarnation), version
		header.Incarnation, header.SchemaVersion = a.writeContentLocked(pending, &create.Content, version), version
		a.reclaimIncarnation(pending, replacedIncarnation, version)
		if hasSnapshots {
			a.deleteAllSnapshots()
		}
		for _, snapshot := range create.Snapshots {
			a.writeSnapshot(pending, snapshot)
		}
		a.setBackupStateLocked(pending, message.BackupState{
			Cursor: create.BackupCursor, StoreID: a.view.backup.StoreID, HasGap: true, PendingVersion: version, PendingTime: create.RecoveryTime,
		})
		a.view.reportChangeWhenApplied(pending, create.RecoveryTime, a.view.backup.StoreID == 0)
		a.view.gapVersion, a.tenant.sequences = version, nil
		raiseBound(&a.view.leader.gapVersion, version)
		return &header
	})
}

// markBackupGap serves the home range of a database whose backup may have commits that the database lacks.
func (a *attempt) markBackupGap(*message.MarkBackupGap) error {
	if a.header == nil {
		return nil
	}
	pending := new(proposal)
	return a.propose(pending, newVersion, func(version kv.Version) {
		header, state := *a.header, a.view.backup
		header.RecoveryVersion, state.HasGap = version, true
		a.writeHeader(pending, &header)
		a.setBackupStateLocked(pending, state)
		a.view.gapVersion = version
		raiseBound(&a.view.leader.gapVersion, version)
	})
}

// checkRecoveryVersion refuses a snapshot from before a forced recovery. Validation would accept it, because a
// discarded commit leaves no version above it. A commit without reads repeats with the version of the response.
func (a *attempt) checkRecoveryVersion() error {
	if snapshot := a.request.Snapshot; snapshot == 0 || a.header == nil || snapshot >= a.header.RecoveryVersion {
		return nil
	}
	a.response.Version = a.appliedVersion
	return message.StatusTooOld
}
