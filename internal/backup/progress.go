package backup

import (
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

var errNoRound = errors.New("the backup store has not answered since the start of the node, or since its change")

// MeasureProgress is measureUploads with an unknown RestorableTime until the node has written its checkpoints of spans to the current store,
// without which a restore may report an incomplete backup.
func (u *Uploader) MeasureProgress(spans []keys.Span) (control.BackupProgress, error) {
	progress, err := u.measureUploads(spans)
	if err != nil {
		return progress, err
	}
	var writtenSpans []keys.Span
	if epoch := u.maintenance.checkpointEpoch.Load(); epoch != nil && slices.Contains(u.getCurrentStoreIDs(), epoch.storeID) {
		writtenSpans = slices.Clone(epoch.writtenSpans)
	}
	for _, unwritten := range keys.DatabasesSpan.Subtract(writtenSpans) {
		if slices.ContainsFunc(spans, unwritten.Overlaps) {
			progress.RestorableTime = 0
		}
	}
	return progress, nil
}

// getCurrentStoreIDs requires a round, but prefers the Setting, which may be newer.
func (u *Uploader) getCurrentStoreIDs() []uint64 {
	if cluster := u.config.Store.cluster; cluster != nil {
		return cluster.GetSetting().StoreIDs
	}
	return *u.storeIDs.Load()
}

// measureUploads reads the replicated backup state of the databases in spans. It fails unless the node leads those.
func (u *Uploader) measureUploads(spans []keys.Span) (control.BackupProgress, error) {
	progress := control.BackupProgress{RestorableTime: u.config.getTime()}
	if u.storeIDs.Load() == nil {
		return progress, errNoRound
	} else if err := u.GetRoundError(); errors.Is(err, errNoEpochMarker) {
		// The store may have been emptied.
		return progress, err
	}
	storeIDs := u.getCurrentStoreIDs()
	visitDatabase := func(name string, state message.BackupState) {
		// A database without a StoreID is new, and its first image has the time of its creation, or it predates the store.
		if !slices.Contains(storeIDs, state.StoreID) && (state.StoreID != 0 || state.PendingVersion == 0 || state.HasGap) {
			progress.Add(control.BackupProgress{OldestDatabase: name, PendingDatabaseCount: 1})
		} else if state.PendingVersion != 0 {
			progress.Add(control.BackupProgress{RestorableTime: state.PendingTime - 1, OldestDatabase: name, PendingDatabaseCount: 1})
		}
	}
	// Until the store has the tombstone, a restore returns the database without the changes that were pending at its deletion.
	visitDeletion := func(name string, databaseID kv.Version) {
		visitDatabase(name, u.queue.getDeletedState(databaseKey{name: name, id: databaseID}))
	}
	visitMissingTombstone := func(name string, _ kv.Version) {
		progress.Add(control.BackupProgress{OldestDatabase: name, PendingDatabaseCount: 1})
	}
	for _, span := range spans {
		if !u.node.IsLeader(span.Start) {
			return progress, control.ErrNotLeader
		}
		err := errors.Join(u.node.ListBackupWork(span, visitDatabase, visitDeletion), u.node.ListMissingTombstones(span, storeIDs, visitMissingTombstone))
		if err != nil {
			return progress, err
		}
	}
	return progress, nil
}

// MeasureOwnRestorableTime is the RestorableTime of measureUploads for all ranges that the node leads. It reads storage only for the
// irregular jobs.
func (u *Uploader) MeasureOwnRestorableTime() (int64, error) {
	startTime := u.config.getTime()
	if roundIDs := u.storeIDs.Load(); roundIDs == nil || !slices.Equal(*roundIDs, u.getCurrentStoreIDs()) {
		return 0, errNoRound
	} else if err := u.searchSpans(false); err != nil {
		return 0, err
	}
	var spans []keys.Span
	names, oldestTime := u.queue.summarizeProgress(startTime + 1)
	for _, name := range names {
		if homeKey := u.config.Client.OpenChangeLog(name).GetHomeKey(); u.node.IsLeader(homeKey) {
			spans = append(spans, keys.MakePrefixSpan(homeKey))
		}
	}
	progress, err := u.measureUploads(spans)
	if err != nil {
		return 0, err
	}
	return min(progress.RestorableTime, oldestTime-1), nil
}
