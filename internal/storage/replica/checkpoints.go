package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/storage/engine"
)

// Checkpoint describes a Pebble checkpoint with the keys of a replica that a snapshot has replaced while they might have had no
// other copy. It consists of hard links, so it does not delay the snapshot. It has no vote, and only RecoverSpans reads it.
type Checkpoint struct {
	recovery.Copy
	Name             string
	ApplicationState []byte
	// IsQuarantined means that the checkpoint is corrupt, so no recovery reads it.
	IsQuarantined bool `json:",omitzero"`
	// SalvageVersion is that of the one plan that reads a quarantined checkpoint nevertheless, or zero.
	SalvageVersion kv.Version `json:",omitzero"`
}

// errCorruptCheckpoint is no failure of the engine, so the node stays in service.
var errCorruptCheckpoint = errors.New("corrupt checkpoint")

var checkpointPrefix = []byte{'a', checkpointKind}

func (c *Checkpoint) makeKey() []byte { return fmt.Appendf(nil, "%s%s", checkpointPrefix, c.Name) }

// getCheckpointPaths also returns a path that the next start deletes.
func (s *Store) getCheckpointPaths(checkpoint *Checkpoint) (path, temporaryPath string) {
	fs := s.config.Engine.FS
	return fs.PathJoin(s.config.Engine.Directory, checkpoint.Name), fs.PathJoin(s.getSnapshotDirectory(), checkpoint.Name)
}

// planCheckpoint returns nil unless r may have the only copy of a key from startKey on.
func (s *Store) planCheckpoint(r *replica, startKey []byte) *Checkpoint {
	if !r.isInitialized() || r.isQuarantined || !r.descriptor.Span.Contains(startKey) || !s.isNeededForRecovery(r, startKey, false) {
		return nil
	}
	return &Checkpoint{
		Copy: recovery.Copy{Descriptor: r.descriptor, IsCheckpoint: true, LastLogTerm: r.appliedTerm, LastLogIndex: r.appliedIndex},
		Name: fmt.Sprintf("checkpoint-%d-%d-%d", r.rangeID, r.id, r.appliedIndex), ApplicationState: r.applicationState,
	}
}

// saveCorruptReplica precedes the replacement of r by a forced recovery. The plan deletes its corrupt databases, which may have the only
// copy of some commits. ListCheckpoints omits its checkpoint, so only an operator reads or deletes that.
func (s *Store) saveCorruptReplica(r *replica) error {
	s.awaitBulkWrite()
	s.commitBatch()
	checkpoint := planCorruptCheckpoint(r)
	s.config.Logger.Warn("keeping the keys of a corrupt replica that a recovery replaces", "range_id", r.rangeID, "directory", checkpoint.Name)
	return s.createCheckpoint(checkpoint)
}

func planCorruptCheckpoint(r *replica) *Checkpoint {
	return &Checkpoint{
		Copy: recovery.Copy{Descriptor: r.descriptor, IsCheckpoint: true}, IsQuarantined: true,
		Name: fmt.Sprintf("corrupt-%d-%d-%d", r.rangeID, r.id, r.appliedIndex), ApplicationState: r.applicationState,
	}
}

// createCheckpoint does nothing if checkpoint is nil.
func (s *Store) createCheckpoint(checkpoint *Checkpoint) error {
	if checkpoint == nil {
		return nil
	}
	engine := s.config.Engine
	path, temporaryPath := s.getCheckpointPaths(checkpoint)
	storedSpans, listError := listClearedSpans(engine.DB, checkpoint.Descriptor.Span)
	spans := []pebble.CheckpointSpan{{Start: checkpointPrefix, End: keys.MakePrefixEnd(checkpointPrefix)}}
	for _, stored := range storedSpans {
		spans = append(spans, pebble.CheckpointSpan{Start: stored.Start, End: stored.End})
	}
	encoded, err := json.Marshal(checkpoint)
	// The engine has no write-ahead log, so the checkpoint needs the flush of SetDurably.
	if err := errors.Join(listError, err, engine.SetDurably(checkpoint.makeKey(), encoded)); err != nil {
		return err
	} else if err := engine.DB.Checkpoint(temporaryPath, pebble.WithRestrictToSpans(spans)); err != nil {
		return err
	}
	parent, err := engine.FS.OpenDir(engine.Directory)
	if err != nil {
		return err
	}
	return errors.Join(engine.FS.RemoveAll(path), engine.FS.Rename(temporaryPath, path), parent.Sync(), parent.Close())
}

// ListCheckpoints returns the complete checkpoints of intact replicas.
func (s *Store) ListCheckpoints() ([]*Checkpoint, error) {
	return s.listMatchingCheckpoints(func(checkpoint *Checkpoint) bool { return !checkpoint.IsQuarantined })
}

func (s *Store) listMatchingCheckpoints(matches func(*Checkpoint) bool) (checkpoints []*Checkpoint, err error) {
	scanError := scanSpan(s.config.Engine.DB, keys.MakePrefixSpan(checkpointPrefix), func(_, value []byte) bool {
		checkpoint := new(Checkpoint)
		err = json.Unmarshal(value, checkpoint)
		path, _ := s.getCheckpointPaths(checkpoint)
		if _, statError := s.config.Engine.FS.Stat(path); err == nil && matches(checkpoint) && !errors.Is(statError, os.ErrNotExist) {
			checkpoints = append(checkpoints, checkpoint)
		}
		return err == nil
	})
	return checkpoints, errors.Join(err, scanError)
}

// quarantineCheckpoints adds to the applier's batch the quarantine of each checkpoint that would lose keys by the patch of damage, through its hard link.
func (s *Store) quarantineCheckpoints(damage *engine.Damage) error {
	fs := s.config.Engine.FS
	checkpoints, err := s.ListCheckpoints()
	for _, checkpoint := range checkpoints {
		path, _ := s.getCheckpointPaths(checkpoint)
		_, statError := fs.Stat(fs.PathJoin(path, fs.PathBase(damage.Path)))
		if errors.Is(statError, os.ErrNotExist) || !slices.ContainsFunc(damage.ListClusterSpans(), checkpoint.Descriptor.Span.Overlaps) {
			continue
		}
		encoded, encodeError := s.markQuarantined(checkpoint)
		err = errors.Join(err, encodeError, s.applier.batch.Set(checkpoint.makeKey(), encoded, nil))
	}
	return err
}

// markQuarantined returns the record that the caller must store.
func (s *Store) markQuarantined(checkpoint *Checkpoint) ([]byte, error) {
	s.config.Logger.Error("a checkpoint is corrupt, so no recovery will read it", "directory", checkpoint.Name)
	checkpoint.IsQuarantined = true
	return json.Marshal(checkpoint)
}

// DeleteCheckpoint requires that each key of checkpoint has a newer copy.
func (s *Store) DeleteCheckpoint(checkpoint *Checkpoint) error {
	engine := s.config.Engine
	path, temporaryPath := s.getCheckpointPaths(checkpoint)
	if err := engine.FS.Rename(path, temporaryPath); err != nil {
		return err
	}
	return errors.Join(engine.DB.Delete(checkpoint.makeKey(), pebble.NoSync), engine.Flush(), engine.FS.RemoveAll(temporaryPath))
}

// readCheckpoint calls read with the newest checkpoint that contains span, if there is one.
func (s *Store) readCheckpoint(span keys.Span, read func(*Checkpoint, pebble.Reader) error) error {
	newest, err := s.findNewestCheckpoint(span)
	if newest == nil {
		return err
	}
	return s.openCheckpoint(newest, func(reader pebble.Reader) error { return read(newest, reader) })
}

// findNewestCheckpoint returns nil if no checkpoint contains span.
func (s *Store) findNewestCheckpoint(span keys.Span) (*Checkpoint, error) {
	checkpoints, err := s.ListCheckpoints()
	newest := &Checkpoint{Copy: recovery.Copy{Descriptor: new(kv.RangeDescriptor)}}
	for _, checkpoint := range checkpoints {
		if checkpoint.Descriptor.Span.ContainsSpan(span) && checkpoint.Descriptor.Generation >= newest.Descriptor.Generation {
			newest = checkpoint
		}
	}
	if err != nil || newest.Name == "" {
		return nil, err
	}
	return newest, nil
}

func (s *Store) openCheckpoint(checkpoint *Checkpoint, read func(pebble.Reader) error) error {
	path, _ := s.getCheckpointPaths(checkpoint)
	database, err := s.config.Engine.OpenCheckpoint(path)
	isCorrupt := pebble.IsCorruptionError(err)
	if err == nil {
		readError := read(database)
		isCorrupt, err = pebble.IsCorruptionError(readError), errors.Join(readError, database.Close())
	}
	if isCorrupt {
		return fmt.Errorf("%w in %s: %w", errCorruptCheckpoint, checkpoint.Name, err)
	}
	return err
}

// VerifyCheckpoint reads the keys of span from its newest checkpoint while ctx lasts, on the store's loop. It quarantines a corrupt
// checkpoint and passes an error to done, so it must precede the storage of a plan with that source.
func (s *Store) VerifyCheckpoint(ctx context.Context, span keys.Span, done func(error)) {
	s.postRecoveryTask(done, func() error {
		checkpoint, err := s.findNewestCheckpoint(span)
		if checkpoint == nil {
			return err
		}
		err = s.openCheckpoint(checkpoint, func(reader pebble.Reader) error {
			storedSpans, err := listStoredSpans(reader, keys.ReplicatedSpaces, span)
			for index := 0; err == nil && index < len(storedSpans); index++ {
				err = scanSpan(reader, storedSpans[index], func(_, _ []byte) bool { return ctx.Err() == nil })
			}
			return err
		})
		if !errors.Is(err, errCorruptCheckpoint) {
			return err
		}
		encoded, encodeError := s.markQuarantined(checkpoint)
		return errors.Join(err, encodeError, s.config.Engine.SetDurably(checkpoint.makeKey(), encoded))
	})
}

// loadCheckpoint writes the keys of span from its newest checkpoint, and returns their state. That is nil without a checkpoint.
func (s *Store) loadCheckpoint(span keys.Span) (applicationState []byte, err error) {
	err = s.readCheckpoint(span, func(checkpoint *Checkpoint, reader pebble.Reader) error {
		applicationState = checkpoint.ApplicationState
		storedSpans, err := listStoredSpans(reader, keys.ReplicatedSpaces, span)
		for _, stored := range storedSpans {
			if err == nil {
				err = s.copyStoredSpan(reader, stored)
			}
		}
		return err
	})
	s.commitBatch()
	return applicationState, err
}

// copyStoredSpan leaves the last of its writes in the applier's batch.
func (s *Store) copyStoredSpan(reader pebble.Reader, stored keys.Span) (err error) {
	scanError := scanSpan(reader, stored, func(key, value []byte) bool {
		err = s.applier.batch.Set(key, value, nil)
		if s.applier.batch.Len() > maxApplyBytes {
			s.commitBatch()
		}
		return err == nil
	})
	return cmp.Or(err, scanError)
}
