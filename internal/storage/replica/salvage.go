package replica

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/storage/engine"
)

// A step with recovery.Source.IsCorrupt takes its keys from a checkpoint in which the corrupt blocks are empty. The engine's own tables
// stay unpatched while other replicas may need keys in those blocks.

// hasIntactMetadata reports whether the corruption of r can hide only rows and history. An emptied block uncovers older values, and an
// older header would revive a deleted database.
func (s *Store) hasIntactMetadata(r *replica) bool {
	return !r.isQuarantined && !slices.ContainsFunc(s.damage.damages, func(damage *engine.Damage) bool {
		return isDamagedBy(r, damage) && !damage.IsSalvageable()
	})
}

// saveSalvage does nothing unless r is the corrupt source of a pending step. The engine holds the whole log of r.
func (s *Store) saveSalvage(r *replica, request *Recovery) error {
	if !slices.ContainsFunc(request.listPendingSteps(s.config.NodeID, r.descriptor.Span), func(step recovery.Step) bool { return step.Source.IsCorrupt }) {
		return nil
	}
	s.awaitBulkWrite()
	s.commitBatch()
	checkpoint := planCorruptCheckpoint(r)
	checkpoint.SalvageVersion = request.Plan.Version
	err := s.createCheckpoint(checkpoint)
	path, _ := s.getCheckpointPaths(checkpoint)
	for _, damage := range s.damage.damages {
		if err == nil && damage.IsSalvageable() {
			err = s.config.Engine.PatchCheckpoint(path, damage)
		}
	}
	return err
}

// patchAbandonedTables patches the damage in span, whose replicas a plan has removed. The range that then starts there has no peer
// that could supply a repair. A table stays corrupt if another replica has no source for it.
func (s *Store) patchAbandonedTables(span keys.Span) error {
	for _, damage := range slices.Clone(s.damage.damages) {
		if !slices.ContainsFunc(damage.ListClusterSpans(), span.Overlaps) || !s.commitRepair(damage, s.listAffectedReplicas(damage)) {
			continue
		} else if err := s.config.Engine.SaveDamagedTable(damage); err != nil {
			return err
		} else if err := s.patchTable(damage); err != nil {
			return err
		}
		s.damage.damages = slices.DeleteFunc(s.damage.damages, func(other *engine.Damage) bool { return other == damage })
		s.publishDamagedSpans()
	}
	return nil
}

// readSalvage calls read for each result of saveSalvage, with the part of span that it has. A zero version selects all plans.
func (s *Store) readSalvage(span keys.Span, version kv.Version, read func(*Checkpoint, pebble.Reader, keys.Span) error) error {
	checkpoints, err := s.listMatchingCheckpoints(func(checkpoint *Checkpoint) bool {
		return checkpoint.SalvageVersion != 0 && (version == 0 || checkpoint.SalvageVersion == version) && checkpoint.Descriptor.Span.Overlaps(span)
	})
	for _, checkpoint := range checkpoints {
		err = errors.Join(err, s.openCheckpoint(checkpoint, func(reader pebble.Reader) error {
			return read(checkpoint, reader, span.Intersect(checkpoint.Descriptor.Span))
		}))
	}
	return err
}

// loadSalvage is loadCheckpoint without the history. A block that was not known to be corrupt ends the copy of its space.
func (s *Store) loadSalvage(span keys.Span, version kv.Version) (applicationState []byte, err error) {
	err = s.readSalvage(span, version, func(checkpoint *Checkpoint, reader pebble.Reader, part keys.Span) error {
		applicationState = checkpoint.ApplicationState
		storedSpans, err := listClearedSpans(reader, part)
		for _, stored := range storedSpans {
			if !keys.DurableSpaces.Contains(stored.Start) {
				continue
			} else if copyError := s.copyStoredSpan(reader, stored); !pebble.IsCorruptionError(copyError) {
				err = errors.Join(err, copyError)
			}
		}
		return err
	})
	s.commitBatch()
	return applicationState, err
}
