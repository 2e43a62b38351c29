package backup

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/changefeed"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// maxExportedLogSize bounds the changes that one export holds in memory. A two-phase commit counts twoPhaseChangeSize
	// for its small chunks, and any change counts changeSize.
	maxExportedLogSize, twoPhaseChangeSize, changeSize = 16 << 20, 512, 96
	// A small export has extents of at most maxSmallExportSize compressed bytes, from a log of at most maxSmallLogSize.
	maxSmallExportSize, maxSmallLogSize = 64 << 10, 256 << 10
	// maxSmallDatabaseSize is the largest database whose base image does not wait for one of the few workers for large ones.
	maxSmallDatabaseSize = 1 << 20
	// A new base image is due when the replay cost exceeds half of the database's size by minReplayCost. Each extent adds
	// extentReplayCost for its request to the store.
	minReplayCost, extentReplayCost = 2 << 20, 16 << 10
	// A paced image pauses pauseRatio times as long as it works. It stops pausing after maxPacingDuration, since its version expires.
	pauseRatio, maxPacingDuration = 3, 2 * time.Minute
	// aboveAllChanges makes ReadChanges return no change, and the highest resolved version.
	aboveAllChanges = kv.Version(math.MaxInt64)
)

var (
	errLargeImage  = errors.New("base image needs a worker for large databases")
	errLargeExport = errors.New("export needs a worker for large changes")
	// errFormerIdentity means that a round has found the store emptied since the start of the export.
	errFormerIdentity = errors.New("export has a former identity of the backup store")
	// errSuperseded means that a concurrent change requires another export.
	errSuperseded = errors.New("database changed during the export")
)

// export turns what one database's backup lacks into extents. An extent is a true part of the database's history even if
// the index never gets it, since a restore without the cluster uses whatever the objects hold.
type export struct {
	config           *Config
	log              kvclient.ChangeLog
	database         databaseKey
	storeIDs         []uint64
	allowsLargeImage bool
	// isSmall makes the export fail with errLargeExport unless it is small.
	isSmall bool
	// checkpoint, if set, is recorded with the extents.
	checkpoint *manifest.Batch
	// isPaced is set if nothing waits for the export.
	isPaced bool

	// page is the first, with the changes and the resolved version of all.
	page    *kvclient.ChangePage
	extents []*extentWriter
	advance message.AdvanceBackup
	// hasMore is set if resolved changes remain. needsImageJob is set if exportImage is due.
	hasMore, needsImageJob bool
	// endsWithOptionalImage is set if an image that only shortens replays may be the last extent of the database.
	endsWithOptionalImage bool
	// journalPrefix is set if the store may have an imageJournal that the advance makes obsolete.
	journalPrefix string
	// isExpired is set once getRemainingLifetime has returned zero.
	isExpired bool
}

func (c *Config) newExport(name string, storeIDs []uint64, allowsLargeImage bool) *export {
	return &export{config: c, log: c.Client.OpenChangeLog(name), database: databaseKey{name: name}, storeIDs: storeIDs, allowsLargeImage: allowsLargeImage}
}

// measureSharedSize returns the bytes that await a shared object.
func (e *export) measureSharedSize() (size int) {
	for _, extent := range e.extents {
		size += len(extent.data)
	}
	return size
}

func (e *export) readFirstPage(ctx context.Context, after kv.Version) (err error) {
	if e.page, err = e.log.ReadChanges(ctx, after); err != nil {
		return err
	}
	e.database.id, e.extents, e.hasMore = e.page.Header.GetCreationVersion(), nil, false
	e.advance = message.AdvanceBackup{
		DatabaseID: e.database.id, Cursor: e.page.State.Cursor, ExpectedStoreID: e.page.State.StoreID,
		ResolvedVersion: e.page.ResolvedVersion, ReplayCost: e.page.State.ReplayCost,
	}
	return nil
}

// mayLackSequenceValues is true for an idle split database of storage format 2, which logged no nextval outside the home range.
func mayLackSequenceValues(state message.BackupState) bool {
	return state.WasSplit && state.PendingVersion == 0 && state.ReplayCost >= message.UntrustedReplayCost
}

// exportChanges continues the chain. If the history for that is gone, it starts a new one.
func (e *export) exportChanges(ctx context.Context) error {
	if err := e.readFirstPage(ctx, 0); err != nil {
		return err
	}
	if mayLackSequenceValues(e.page.State) {
		if _, err := e.log.LogEmptyChange(ctx, e.page.Header.Incarnation); err != nil {
			return err
		} else if err := e.readFirstPage(ctx, 0); err != nil {
			return err
		}
	}
	if !e.page.State.HasGap {
		if err := e.continueChain(ctx); !isHistoryLost(err) {
			return err
		}
	}
	failed := e.advance
	if err := e.readFirstPage(ctx, aboveAllChanges); err != nil {
		return err
	} else if !e.continuesFrom(&failed) {
		// The lost history is that of a deleted database, or another node has uploaded it.
		return e.exportChanges(ctx)
	}
	if err := e.resumeImage(ctx); !isHistoryLost(err) {
		return err
	} else if e.page.Usage.StorageBytes > maxSmallDatabaseSize && !e.allowsLargeImage {
		return errLargeImage
	}
	// The image ends at a change of its own, whose time separates the commits that it has from the pending ones.
	version, err := e.log.LogEmptyChange(ctx, e.page.Header.Incarnation)
	if err != nil {
		return err
	}
	lastTime, err := e.readChangeTime(ctx, version)
	if err != nil {
		return err
	} else if err := e.readFirstPage(ctx, aboveAllChanges); err != nil {
		return err
	}
	state := e.page.State
	if !e.continuesFrom(&failed) || state.PendingVersion == 0 || version < max(state.PendingVersion, e.page.Header.SchemaVersion) {
		return errSuperseded
	}
	e.advance.ClosesGap, e.advance.ResolvedVersion = true, version
	extent := message.Extent{From: state.Cursor, To: version, FirstVersion: state.PendingVersion, FirstTime: state.PendingTime, LastTime: lastTime}
	return e.writeGapImage(ctx, extent)
}

// isHistoryLost reports whether err means that the version of a read has expired, or that its incarnation has ended.
func isHistoryLost(err error) bool {
	return errors.Is(err, message.StatusTooOld) || errors.Is(err, kv.ErrConflict) ||
		sqlstate.HasCode(err, sqlstate.AdminShutdown) || sqlstate.HasCode(err, sqlstate.DatabaseDropped)
}

// continuesFrom reports whether e.page has the database and the cursor from which earlier starts.
func (e *export) continuesFrom(earlier *message.AdvanceBackup) bool {
	return e.advance.DatabaseID == earlier.DatabaseID && e.advance.Cursor == earlier.Cursor
}

// readChangeTime returns the time of the logged change of version, once that is resolved.
func (e *export) readChangeTime(ctx context.Context, version kv.Version) (int64, error) {
	for {
		if page, err := e.log.ReadLoggedChanges(ctx, version-1); err != nil {
			return 0, err
		} else if len(page.Changes) > 0 && page.Changes[0].Version == version {
			return page.Changes[0].Time, nil
		} else if page.ResolvedVersion >= version {
			return 0, errSuperseded
		} else if err := clock.SystemRuntime.Sleep(ctx, maxFlushPollDelay); err != nil {
			return 0, err
		}
	}
}

// exportImage adds a base image at the cursor, which shortens later replays. The chain may advance meanwhile.
func (e *export) exportImage(ctx context.Context) error {
	e.isPaced = true
	if err := e.readFirstPage(ctx, 0); err != nil {
		return err
	} else if !slices.Contains(e.storeIDs, e.page.State.StoreID) {
		return errSuperseded
	}
	e.endsWithOptionalImage = e.page.State.PendingVersion == 0
	return e.writeImageAtCursor(ctx)
}

func (e *export) continueChain(ctx context.Context) error {
	if err := e.readFurtherPages(ctx); err != nil {
		return err
	}
	changes, cursor := e.page.Changes, e.page.State.Cursor
	if len(changes) > 0 && changes[0].Kind.StartsIncarnation() {
		first := changes[0]
		extent := message.Extent{From: cursor, To: first.Version, FirstVersion: first.Version, FirstTime: first.Time, LastTime: first.Time}
		if first.Kind == message.ChangeEmptyIncarnation && cursor == 0 {
			e.startImage(extent)
		} else if err := e.writeImage(ctx, extent, first.Incarnation, first.Version, false); err != nil {
			return err
		}
		changes, cursor = changes[1:], first.Version
	} else if !slices.Contains(e.storeIDs, e.page.State.StoreID) {
		if err := e.writeImageAtCursor(ctx); err != nil {
			return err
		}
	} else if len(changes) > 0 && e.page.State.ReplayCost >= message.UntrustedReplayCost {
		// A snapshot of the first change has this version. An image at the cursor would replace one that earlier times need.
		first, version := changes[0], changes[0].Version-1
		extent := message.Extent{From: cursor, To: version, FirstVersion: version, FirstTime: first.Time, LastTime: first.Time}
		if err := e.writeImage(ctx, extent, first.Incarnation, version, true); err != nil {
			return err
		}
		cursor = version
	}
	// The second extent of a long image already has the changes.
	if len(changes) == 0 || len(e.extents) > 1 {
		return nil
	}
	if err := e.writeChanges(ctx, cursor, changes); err != nil || e.advance.ReplayCost <= minReplayCost+e.page.Usage.StorageBytes/2 {
		return err
	}
	// The chain is whole without this image, so it must not hold back the changes. That of a split database can be slow
	// at any current size, because it passes over many ranges and deleted rows.
	last, extentCount := changes[len(changes)-1], len(e.extents)
	e.allowsLargeImage, e.advance.ReplayCost = false, 0
	if e.page.State.WasSplit || e.writeImage(ctx, makeImageExtent(last.Version, last.Time), last.Incarnation, last.Version, true) != nil {
		e.extents, e.needsImageJob = e.extents[:extentCount], true
	}
	e.endsWithOptionalImage = !e.needsImageJob && !e.hasMore
	return nil
}

// readFurtherPages leaves the changes of one epoch and one incarnation in e.page, with ascending times.
func (e *export) readFurtherPages(ctx context.Context) error {
	all := e.page
	for size := measureChanges(all.Changes); all.HasMore && size < maxExportedLogSize; {
		if e.isSmall && size > maxSmallLogSize {
			return errLargeExport
		} else if !e.isSmall {
			admission.Yield()
		}
		next, err := e.log.ReadChanges(ctx, all.ResolvedVersion)
		if err != nil {
			return err
		} else if next.State.Cursor != all.State.Cursor || next.Header.GetCreationVersion() != e.database.id {
			return errSuperseded
		} else if next.State.HasGap || next.State.PendingVersion != all.State.PendingVersion || next.ResolvedVersion <= all.ResolvedVersion {
			break
		}
		size += measureChanges(next.Changes)
		all.Header, all.Changes, all.ResolvedVersion, all.HasMore = next.Header, append(all.Changes, next.Changes...), next.ResolvedVersion, next.HasMore
	}
	page := changefeed.MakePage(e.log, all)
	e.advance.ResolvedVersion, e.hasMore = page.ResolvedVersion, page.HasMore
	return nil
}

func measureChanges(changes []message.Change) (size int) {
	for index := range changes {
		size += changeSize + len(changes[index].Writes)
		if changes[index].Kind == message.ChangeTwoPhase {
			size += twoPhaseChangeSize
		}
	}
	return size
}

// makeImageExtent describes a base image that repeats the state at cursor, which lasts at least until time.
func makeImageExtent(cursor kv.Version, time int64) message.Extent {
	return message.Extent{From: cursor, To: cursor, FirstVersion: cursor, FirstTime: time, LastTime: time}
}

// writeImageAtCursor reads the latest version before the pending changes, which has the state of the cursor.
func (e *export) writeImageAtCursor(ctx context.Context) error {
	state, version, incarnation := e.page.State, e.page.ResolvedVersion, e.page.Header.Incarnation
	if state.PendingVersion != 0 {
		version = min(version, state.PendingVersion-1)
	}
	if changes := e.page.Changes; len(changes) > 0 && !changes[0].Kind.StartsIncarnation() {
		incarnation = changes[0].Incarnation
	} else if version < e.page.Header.SchemaVersion {
		// The incarnation of that version is unknown.
		return message.StatusTooOld
	}
	image := makeImageExtent(state.Cursor, cmp.Or(state.PendingTime, e.config.getTime()))
	replaced, isReplacing, err := e.findReplacedImage(ctx, image)
	if err != nil {
		return err
	}
	// Both have the same state, and earlier times may need it. For the first image of a database of storage format 1, another time
	// would mean a rollback. A repair needs a later time, so that no restore prefers a copy of the damaged image.
	if isReplacing && (state.Cursor == 0 || !slices.Contains(e.storeIDs, state.StoreID)) {
		image = makeImageExtent(state.Cursor, replaced.FirstTime)
	}
	if err := e.writeImage(ctx, image, incarnation, max(version, state.Cursor), true); err != nil || !replaced.Object.IsArchive {
		return err
	}
	return e.config.scheduleReview(ctx, replaced.Object)
}

// findReplacedImage returns the extent of the index that has the key of image.
func (e *export) findReplacedImage(ctx context.Context, image message.Extent) (replaced message.Extent, isFound bool, _ error) {
	if e.page.State.StoreID == 0 {
		return replaced, false, nil
	}
	index, err := e.log.ListExtents(ctx, &message.ListExtents{DatabaseID: e.database.id, Resume: image.AppendKey(nil)})
	if err != nil || len(index) == 0 || index[0].From != image.From || index[0].To != image.To {
		return replaced, false, err
	}
	return index[0], true, nil
}

func (e *export) startExtent(extent message.Extent, hasHeader bool) *extentWriter {
	started := &extentWriter{config: e.config, entry: entry{database: e.database, storeID: slices.Max(e.storeIDs), Extent: extent}, isSmall: e.isSmall}
	started.databaseSize = e.page.Usage.StorageBytes
	if hasHeader {
		started.entry.header = message.AppendHeader(nil, e.page.Header)
	}
	e.extents = append(e.extents, started)
	return started
}

func (e *export) startImage(extent message.Extent) *extentWriter {
	extent.IsBase, e.advance.StoreID, e.advance.ReplayCost = true, e.storeIDs[0], 0
	return e.startExtent(extent, true)
}

func (e *export) writeImage(ctx context.Context, extent message.Extent, incarnation, version kv.Version, mayHaveDrops bool) (err error) {
	if e.page.Usage.StorageBytes > maxSmallDatabaseSize && !e.allowsLargeImage {
		return errLargeImage
	}
	var drops []keys.Span
	if mayHaveDrops {
		if drops, err = e.log.FinishCommits(ctx, incarnation, version); err != nil {
			return err
		}
	}
	writer := e.startImage(extent)
	defer writer.abort()
	// A database of storage format 1 also has the cursor 0, until its first change.
	firstIncarnation := cmp.Or(e.page.Header.FirstIncarnation, e.page.Header.Incarnation)
	if isNewDatabase := extent.From == 0 && !mayHaveDrops && incarnation == firstIncarnation; !isNewDatabase {
		if writer.entry.snapshotChanges, err = e.encodeSnapshots(ctx, extent.To); err != nil {
			return err
		}
	}
	switch state := e.log.ReadState(ctx, incarnation, version, drops); {
	case e.isPaced:
		err = writer.addState(ctx, paceState(ctx, state))
	case e.page.Usage.StorageBytes > maxSmallDatabaseSize && incarnation == e.page.Header.Incarnation:
		return e.writeExactImage(ctx, writer, version)
	default:
		err = writer.addState(ctx, state)
	}
	if err != nil {
		return err
	}
	return writer.finish(ctx)
}

func paceState(ctx context.Context, state kv.State) kv.State {
	return func(yield func([]kv.Pair, error) bool) {
		resumedAt := time.Now()
		pacingEnd := resumedAt.Add(maxPacingDuration)
		for pairs, err := range state {
			if !yield(pairs, err) {
				return
			}
			// After a cancellation, the next read fails.
			_ = clock.SystemRuntime.Sleep(ctx, min(pauseRatio*time.Since(resumedAt), time.Until(pacingEnd)))
			resumedAt = time.Now()
		}
	}
}

// encodeSnapshots returns the existing snapshots that the changes up to version have created.
func (e *export) encodeSnapshots(ctx context.Context, version kv.Version) (encoded []byte, err error) {
	header, snapshots, err := e.config.Client.ListSnapshots(ctx, e.database.name)
	if errors.Is(err, kv.ErrDatabaseNotFound) || err == nil && header.GetCreationVersion() != e.database.id {
		return nil, errSuperseded
	}
	for _, snapshot := range snapshots {
		if snapshot.Version < version {
			encoded = message.AppendSnapshotChange(encoded, snapshot, false)
		}
	}
	return encoded, err
}

func (e *export) writeChanges(ctx context.Context, cursor kv.Version, changes []message.Change) error {
	first, last := &changes[0], &changes[len(changes)-1]
	extent := message.Extent{From: cursor, To: last.Version, FirstVersion: first.Version, FirstTime: first.Time, LastTime: last.Time}
	page := changefeed.MakePage(e.log, &kvclient.ChangePage{State: e.page.State, Changes: changes})
	writer := e.startExtent(extent, page.HasKind(message.ChangeSettings))
	if len(e.extents) > 1 {
		writer.base = e.extents[0]
	}
	defer writer.abort()
	if err := e.addCommits(ctx, writer, page); err != nil {
		return err
	}
	e.advance.ReplayCost += extentReplayCost
	return writer.finish(ctx)
}

func (e *export) addCommits(ctx context.Context, writer *extentWriter, page changefeed.Page) error {
	for index := range page.Changes {
		if change := &page.Changes[index]; change.Kind == message.ChangeSnapshot {
			writer.entry.snapshotChanges = append(writer.entry.snapshotChanges, change.Writes...)
		}
	}
	return page.VisitCommits(ctx, func(part *message.Change, _ bool) error {
		e.advance.ReplayCost += int64(len(part.Writes))
		return writer.addChange(ctx, part)
	})
}
