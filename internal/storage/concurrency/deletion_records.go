package concurrency

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// absentDatabaseID stands for any database that a backup has under a name that was deleted while this cluster had none.
const absentDatabaseID kv.Version = 0

// writeDeletion records a deletion for good. If needsTombstone is set, it also stores the obligation to upload one, with the
// deletion's time if listener is not nil.
func writeDeletion(writer *mvcc.Writer, listener BackupListener, databasePrefix []byte, databaseID kv.Version, needsTombstone bool) {
	suffix, value := makeBackupSuffix(databaseID), codec.AppendUint(nil, databaseID)
	writer.Set(keys.DeletedIDSpace, databasePrefix, suffix, value)
	if listener != nil {
		value = codec.AppendInt(value, listener.GetWallTime().UnixMicro())
	}
	if needsTombstone {
		writer.Set(keys.DeletionSpace, databasePrefix, suffix, value)
	}
}

// addPendingDeletion returns state with a deletion as its last pending change.
func addPendingDeletion(state message.BackupState, listener BackupListener) message.BackupState {
	if state.PendingVersion == 0 {
		state.PendingVersion, state.PendingTime = newVersion, listener.GetWallTime().UnixMicro()
	}
	return state
}

// checkNotDeleted refuses the creation of a database from a backup if this cluster has deleted it.
func (a *attempt) checkNotDeleted(create *message.Create) error {
	if create.Header.CreationVersion == 0 {
		return nil
	} else if _, _, err := a.getIndexedBackupState(); err != nil {
		return err
	}
	databaseIDs := []kv.Version{create.Header.CreationVersion}
	if !create.IgnoresDeletedName {
		databaseIDs = append(databaseIDs, absentDatabaseID)
	}
	for _, id := range databaseIDs {
		if stored, err := mvcc.GetCopy(a.server.config.Engine, slices.Concat(keys.DeletedIDSpace[:], a.tenant.prefix, makeBackupSuffix(id))); err != nil {
			return err
		} else if stored != nil {
			return message.StatusConditionFailed
		}
	}
	return nil
}

// deleteAbsentDatabase keeps a restore of the fleet from creating a database whose deletion has reached this cluster first.
// After any other deletion of the name, the request is a repetition of that one, unless a forced recovery may have lost a database
// since. The request then deletes its own version as an ID. That tombstone covers each earlier database of this cluster with the name,
// and no later one, nor any of another cluster.
func (a *attempt) deleteAbsentDatabase() error {
	if a.header != nil {
		return message.StatusExists
	}
	isRecorded := false
	err := mvcc.IterateSpace(a.server.config.Engine, keys.DeletedIDSpace, makeHomeRecordSpan(a.tenant.prefix), func(_, _ []byte) (bool, error) {
		isRecorded = true
		return false, nil
	})
	listener, name := a.server.config.Backup, keys.GetDatabaseName(a.tenant.prefix)
	// Without a listener, ListMissingTombstones finds the record once the node has a store, which may have the lost database.
	mayHaveLostDatabase := replica.HasBeenRecovered(a.view.leader.leadership.GetDescriptor())
	if err != nil {
		return err
	} else if isRecorded && !mayHaveLostDatabase {
		// The answer settles a delayed creation too.
		return a.withLock(a.useLifecycleTokenLocked)
	}
	pending := &proposal{changesExtents: true}
	return a.proposeForOperator(pending, func(version kv.Version) {
		var databaseIDs []kv.Version
		if !isRecorded {
			databaseIDs = append(databaseIDs, absentDatabaseID)
		}
		if mayHaveLostDatabase {
			databaseIDs = append(databaseIDs, version)
		}
		for _, id := range databaseIDs {
			writeDeletion(&a.writer, listener, a.tenant.prefix, id, listener != nil)
		}
		if listener != nil {
			state := addPendingDeletion(message.BackupState{}, listener)
			pending.reportToBackup = func() {
				for _, id := range databaseIDs {
					listener.ObserveDeletion(name, id, state)
				}
			}
		}
	})
}

// ListMissingTombstones calls visit for each deleted database in span whose tombstone is in no store with one of storeIDs, unless
// ListBackupWork has it. That store may be an earlier one of the cluster, and have the database. Even the first store needs the
// tombstone, because a forced recovery can use a replica that has missed the deletion.
func (s *Server) ListMissingTombstones(span keys.Span, storeIDs []uint64, visit func(name string, databaseID kv.Version)) (err error) {
	if span = span.Intersect(keys.DatabasesSpan); span.IsEmpty() {
		return nil
	}
	s.useEngine(func() {
		err = mvcc.IterateSpace(s.config.Engine, keys.DeletedIDSpace, span, func(clusterKey, record []byte) (_ bool, err error) {
			// A record has the StoreID of its last upload after the ID.
			decoder := codec.NewDecoder(record)
			id, isMissing := kv.Version(decoder.ReadUint()), false
			switch {
			case id == absentDatabaseID:
				// A deleted name means only the backups from before its deletion, which a later tombstone would not show.
			case decoder.HasMore():
				isMissing = !slices.Contains(storeIDs, decoder.ReadUint())
			default:
				isMissing, err = s.isDeletedWithoutStore(clusterKey, record)
			}
			if isMissing {
				visit(keys.GetDatabaseName(keys.GetDatabasePrefix(clusterKey)), id)
			}
			return true, cmp.Or(err, decoder.Err())
		})
	})
	return err
}

// isDeletedWithoutStore takes a record without a StoreID. It reads that again, because an upload may have ended the deletion meanwhile.
func (s *Server) isDeletedWithoutStore(clusterKey, record []byte) (bool, error) {
	if obligation, err := mvcc.GetCopy(s.config.Engine, keys.DeletionSpace.AppendKey(nil, clusterKey)); obligation != nil || err != nil {
		return false, err
	}
	current, err := mvcc.GetCopy(s.config.Engine, keys.DeletedIDSpace.AppendKey(nil, clusterKey))
	return bytes.Equal(current, record), err
}
