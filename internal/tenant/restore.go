package tenant

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/rolepassword"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	maxLabelLength = 256
	// maxClockSkew is how far a timestamp may lie in the future, and then means now.
	maxClockSkew = 10 * time.Second
	// snapshotAttemptCount bounds the snapshots of one request that fall into a gap. The upload of each closes its gap.
	snapshotAttemptCount = 3
	// snapshotUploadTimeout bounds a snapshot's requests to the cluster and its wait for uploads. It excludes the check of the
	// earlier objects, whose number grows with the database.
	snapshotUploadTimeout = 30 * time.Second
)

var (
	// ErrNoHistory refuses snapshots and past states in a cluster without a backup.
	ErrNoHistory = errors.New("snapshots and restores need a backup, and the cluster has no --backup-url")
	// ErrSourceChanged means that a creation has had no effect.
	ErrSourceChanged = errors.New("the source was restored, or its old versions expired, while it was being copied")

	errSnapshotInGap = fmt.Errorf("%w: the snapshot's changes expired before their upload", kv.ErrHistoryUnavailable)
)

// History reads the past states of databases. id is the result of kv.Header.GetCreationVersion.
type History interface {
	// ReadVersion returns the state of a snapshot.
	ReadVersion(ctx context.Context, name string, id, version kv.Version) (kv.State, error)
	// ReadTime returns the state at a wall time.
	ReadTime(ctx context.Context, name string, id kv.Version, at time.Time) (kv.State, error)
	// Flush returns once the history no longer depends on the rows of the current incarnation.
	Flush(ctx context.Context, name string, id kv.Version) error
	// FlushVersion returns once the state at version no longer depends on the cluster's expiring change log.
	FlushVersion(ctx context.Context, name string, id, version kv.Version) error
	// FlushSnapshot returns once the history has the snapshot of version, or kv.ErrHistoryGap if it will never have its state.
	FlushSnapshot(ctx context.Context, name string, id, version kv.Version) error
	// FlushDeletions returns once no restore of the fleet can recreate a deleted database of that name.
	FlushDeletions(ctx context.Context, name string) error
}

// RestorePoint selects a state of a database by at most one of its fields. The zero value is the current state.
type RestorePoint struct {
	SnapshotID *string
	Timestamp  *time.Time
}

func (s *Service) checkHistory(ctx context.Context) error {
	if s.options.History == nil {
		return ErrNoHistory
	} else if s.options.CheckHistory == nil {
		return nil
	}
	return s.options.CheckHistory(ctx)
}

// CreateSnapshot records the current state of a database, and returns once the history holds the snapshot.
func (s *Service) CreateSnapshot(ctx context.Context, name, label string) (kv.Snapshot, error) {
	switch {
	case !IsValidName(name):
		return kv.Snapshot{}, kv.ErrDatabaseNotFound
	case len(label) > maxLabelLength:
		return kv.Snapshot{}, fmt.Errorf("%w: label has %d bytes, expected at most %d", ErrInvalidArgument, len(label), maxLabelLength)
	}
	uploadContext, cancel := context.WithTimeout(ctx, snapshotUploadTimeout)
	defer cancel()
	if err := s.checkHistory(uploadContext); err != nil {
		return kv.Snapshot{}, err
	}
	database, err := s.cluster.GetDatabase(uploadContext, name)
	if err != nil {
		return kv.Snapshot{}, err
	}
	// A new or emptied store first needs a base image, which must precede the snapshot.
	id := database.Header.GetCreationVersion()
	if err := s.options.History.FlushVersion(uploadContext, name, id, 1); err != nil {
		return kv.Snapshot{}, err
	}
	for attempt := 1; ; attempt++ {
		snapshot, err := s.recordSnapshot(uploadContext, name, label)
		if err != nil {
			return kv.Snapshot{}, err
		}
		// The change that records a snapshot follows its state.
		if err = s.options.History.FlushVersion(uploadContext, name, id, snapshot.Version+1); err == nil {
			err = s.flushSnapshot(ctx, name, id, snapshot)
		}
		if err == nil {
			return snapshot, nil
		}
		// If this fails too, an unacknowledged snapshot remains.
		_ = s.cluster.DeleteSnapshot(context.WithoutCancel(ctx), name, snapshot.Version)
		if !errors.Is(err, errSnapshotInGap) || attempt == snapshotAttemptCount {
			return kv.Snapshot{}, err
		}
	}
}

// recordSnapshot sends one request of a database at a time, because each voids the lifecycle token that the others hold.
func (s *Service) recordSnapshot(ctx context.Context, name, label string) (kv.Snapshot, error) {
	release, err := s.snapshotSlots.Acquire(ctx, name, 1)
	if err != nil {
		return kv.Snapshot{}, err
	}
	defer release()
	return s.cluster.CreateSnapshot(ctx, name, kv.Snapshot{CreatedAt: time.Now().UnixMicro(), Label: label})
}

// flushSnapshot does not pass on a gap, which would blame the request's arguments.
func (s *Service) flushSnapshot(ctx context.Context, name string, id kv.Version, snapshot kv.Snapshot) error {
	err := s.options.History.FlushSnapshot(ctx, name, id, snapshot.Version)
	if errors.Is(err, kv.ErrHistoryGap) || errors.Is(err, kv.ErrBeforeHistory) {
		return errSnapshotInGap
	}
	return err
}

// ListSnapshots returns a database's header and its snapshots, oldest first.
func (s *Service) ListSnapshots(ctx context.Context, name string) (kv.Header, []kv.Snapshot, error) {
	if !IsValidName(name) {
		return kv.Header{}, nil, kv.ErrDatabaseNotFound
	}
	return s.cluster.ListSnapshots(ctx, name)
}

func (s *Service) findSnapshot(ctx context.Context, name, id string) (kv.Header, kv.Snapshot, error) {
	header, snapshots, err := s.ListSnapshots(ctx, name)
	if err != nil {
		return header, kv.Snapshot{}, err
	}
	index := slices.IndexFunc(snapshots, func(snapshot kv.Snapshot) bool { return snapshot.FormatID() == id })
	if index < 0 {
		return header, kv.Snapshot{}, kv.ErrSnapshotNotFound
	}
	return header, snapshots[index], nil
}

// DeleteSnapshot deletes a snapshot.
func (s *Service) DeleteSnapshot(ctx context.Context, name, id string) error {
	_, snapshot, err := s.findSnapshot(ctx, name, id)
	if err != nil {
		return err
	}
	return s.cluster.DeleteSnapshot(ctx, name, snapshot.Version)
}

// readState returns a database's current header, and its state at point.
func (s *Service) readState(ctx context.Context, name string, point RestorePoint) (header kv.Header, state kv.State, err error) {
	switch {
	case point.SnapshotID != nil && point.Timestamp != nil:
		return header, nil, fmt.Errorf("%w: snapshot_id and timestamp exclude each other", ErrInvalidArgument)
	case point.Timestamp != nil && time.Until(*point.Timestamp) > maxClockSkew:
		return header, nil, fmt.Errorf("%w: timestamp %s is in the future", ErrInvalidArgument, point.Timestamp.Format(time.RFC3339))
	case !IsValidName(name):
		return header, nil, kv.ErrDatabaseNotFound
	case point == RestorePoint{}:
		header, _, state, err = s.cluster.ExportDatabase(ctx, name)
		return header, state, err
	}
	if err := s.checkHistory(ctx); err != nil {
		return header, nil, err
	} else if point.Timestamp != nil {
		database, err := s.cluster.GetDatabase(ctx, name)
		if err == nil {
			state, err = s.options.History.ReadTime(ctx, name, database.Header.GetCreationVersion(), *point.Timestamp)
		}
		return database.Header, state, err
	}
	header, snapshot, err := s.findSnapshot(ctx, name, *point.SnapshotID)
	if err == nil {
		state, err = s.options.History.ReadVersion(ctx, name, header.GetCreationVersion(), snapshot.Version)
	}
	return header, state, err
}

// RestoreDatabase replaces a database's schema and rows by those at point. It returns a snapshot of the replaced state.
func (s *Service) RestoreDatabase(ctx context.Context, name string, point RestorePoint) (kv.Snapshot, error) {
	if point == (RestorePoint{}) {
		return kv.Snapshot{}, fmt.Errorf("%w: expected snapshot_id or timestamp", ErrInvalidArgument)
	}
	header, state, err := s.readState(ctx, name, point)
	if err == nil {
		err = s.options.History.Flush(ctx, name, header.GetCreationVersion())
	}
	if err != nil {
		return kv.Snapshot{}, err
	}
	replaced := kv.Snapshot{Incarnation: header.Incarnation, CreatedAt: time.Now().UnixMicro(), Label: kv.ReplacedStateLabel}
	if replaced, err = rolepassword.RestoreDatabase(ctx, s.cluster, name, replaced, state); err != nil {
		return kv.Snapshot{}, err
	}
	return replaced, s.flushSnapshot(ctx, name, header.GetCreationVersion(), replaced)
}

// CloneDatabase is CreateDatabase with the schema and rows of sourceName at point.
func (s *Service) CloneDatabase(ctx context.Context, name string, settings Settings, sourceName string, point RestorePoint) (kv.Header, string, error) {
	header, password, err := s.makeHeader(ctx, name, settings)
	if err != nil {
		return kv.Header{}, "", err
	}
	_, state, err := s.readState(ctx, sourceName, point)
	if err == nil {
		header, err = s.cluster.CreateDatabaseFrom(ctx, name, header, rolepassword.ReplaceInState(s.checkRoleNames(state, name), nil))
	}
	if errors.Is(err, kv.ErrConflict) || sqlstate.HasCode(err, sqlstate.AdminShutdown) {
		err = ErrSourceChanged
	} else if errors.Is(err, kv.ErrDatabaseNotFound) || sqlstate.HasCode(err, sqlstate.DatabaseDropped) {
		err = fmt.Errorf("source %w", kv.ErrDatabaseNotFound)
	}
	return header, password, err
}

// checkRoleNames returns a state that fails at a role with the name of the owner or of the operator login of the database name. Those
// two have no record, and would shadow it.
func (s *Service) checkRoleNames(state kv.State, name string) kv.State {
	if s.options.DecodeRoleName == nil {
		return state
	}
	checkPairs := func(pairs []kv.Pair) error {
		for _, pair := range pairs {
			if !keys.CatalogSpan.Contains(pair.Key) {
				break
			} else if roleName, err := s.options.DecodeRoleName(pair); err != nil {
				return err
			} else if roleName == name || roleName == MakeOperatorName(name) {
				return fmt.Errorf("%w: name is %q, which reserves the name of the source's role %q; choose another name, or rename that role", ErrInvalidArgument, name, roleName)
			}
		}
		return nil
	}
	return func(yield func([]kv.Pair, error) bool) {
		for pairs, err := range state {
			if err == nil {
				err = checkPairs(pairs)
			}
			if !yield(pairs, err) || err != nil {
				return
			}
		}
	}
}
