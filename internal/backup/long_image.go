package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/changefeed"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// segmentDuration is how long a large image reads one version, which lasts for at least 10 minutes.
	segmentDuration = 2 * time.Minute
	// minSpoolLimit is the least bound on the temporary file of a long image. The database's size raises it.
	minSpoolLimit = 1 << 30
)

// writeGapImage writes the image that ends a gap, however long that takes.
//
// A long image has segments of ascending versions, so it is no state by itself. An extent with all changes since the first
// segment follows it in the same archive. The two meet at a version and a time that no restore can select.
func (e *export) writeGapImage(ctx context.Context, extent message.Extent) error {
	if e.page.Usage.StorageBytes <= maxSmallDatabaseSize || !e.allowsLargeImage {
		return e.writeImage(ctx, extent, e.page.Header.Incarnation, extent.To, true)
	}
	image, version := e.startImage(extent), extent.To
	defer image.abort()
	segments := newSegmentWriter(ctx, image)
	defer segments.stop()
	resumeKey, err := e.writeSegment(ctx, segments, nil, version, nil, segmentDuration)
	if err == nil && resumeKey != nil {
		return e.continueLongImage(ctx, segments, resumeKey, version)
	} else if err == nil {
		image.entry.snapshotChanges, err = e.encodeSnapshots(ctx, version)
	}
	if err != nil {
		return err
	}
	return image.finish(ctx)
}

// writeExactImage finishes image with the state at version, however long that takes.
//
// Once its first segment has ended, it reads newer versions with preservedRows, and adds an extent with all changes since version.
// Even the version of an idle database expires, with the writes of its neighbors.
func (e *export) writeExactImage(ctx context.Context, image *extentWriter, version kv.Version) error {
	exact := e.newExactImage(ctx, image)
	defer exact.stop()
	extent, endTime, isFinished := image.entry.Extent, e.config.GetWallTime().Add(segmentDuration), false
	resumeKey, err := e.writeSegment(ctx, exact.segments, nil, version, nil, segmentDuration)
	if err == nil && resumeKey == nil {
		isFinished, err = exact.segments.finishImage(endTime)
	}
	if err != nil || isFinished {
		return err
	} else if err := exact.startChanges(); err != nil {
		return err
	}
	if e.config.Store.allowsJournals() {
		if exact.journal, err = e.startJournal(ctx, 0, 0); err != nil {
			return err
		} else if err := exact.journal.records.addChange(ctx, &message.Change{Kind: journalImageExtent, Writes: extent.Append(nil)}); err != nil {
			return err
		}
	}
	after, err := e.skipUnchangedVersions(ctx, version)
	if err != nil {
		return err
	}
	return exact.writeRemainingSegments(ctx, resumeKey, version, after)
}

// exactImage is the state of writeExactImage.
type exactImage struct {
	export    *export
	segments  *segmentWriter
	preserved *preservedRows
	// changes and spool are nil before startChanges. journal may be nil.
	changes *extentWriter
	spool   *os.File
	journal *imageJournal
}

// newExactImage requires a call of stop, before image.abort.
func (e *export) newExactImage(ctx context.Context, image *extentWriter) *exactImage {
	return &exactImage{export: e, segments: newSegmentWriter(ctx, image), preserved: newPreservedRows(e.log, e.page.Header.Incarnation)}
}

func (x *exactImage) stop() {
	x.segments.stop()
	x.preserved.values.Clear()
	if x.spool != nil {
		_ = x.spool.Close()
	}
	if x.journal != nil {
		x.journal.stop()
	}
}

func (x *exactImage) startChanges() (err error) {
	if x.changes, x.spool, err = x.export.startSpool(x.segments.image); err == nil {
		x.changes.observeChange = x.extendChanges
	}
	return err
}

func (x *exactImage) extendChanges(change *message.Change) error {
	extent := &x.changes.entry
	if extent.To == 0 {
		extent.From, extent.FirstVersion, extent.FirstTime = x.segments.image.entry.To, change.Version, change.Time
	}
	extent.To, extent.LastTime = change.Version, change.Time
	return nil
}

// writeRemainingSegments finishes the image from resumeKey on, which is nil if every row is written. It spools changes until the store has the image.
// x.preserved is complete for version, and no change lies between that and after.
func (x *exactImage) writeRemainingSegments(ctx context.Context, resumeKey []byte, version, after kv.Version) (err error) {
	e, preserved, duration := x.export, x.preserved, segmentDuration
	if x.journal != nil {
		duration, preserved.observePair = journalInterval, func(pair kv.Pair) error { return x.journal.addPreservedRow(ctx, pair) }
	}
	x.changes.observeChange = func(change *message.Change) error {
		err := errors.Join(x.extendChanges(change), preserved.addChange(ctx, change))
		if err != nil || x.journal == nil {
			return err
		}
		return x.journal.records.addChange(ctx, change)
	}
	for isFinished := false; err == nil && !isFinished; {
		preserved.version, preserved.remaining.Start = version, resumeKey
		if resumeKey == nil {
			preserved.remaining.Start = preserved.remaining.End
		}
		if version, err = e.spoolChanges(ctx, x.changes, after); err == nil {
			after, err = version, preserved.readKeys(ctx)
		}
		if err == nil && x.journal != nil {
			err = x.journal.endSegment(ctx, &x.changes.entry)
		}
		if err == nil && resumeKey != nil {
			resumeKey, err = e.writeSegment(ctx, x.segments, resumeKey, version, preserved, duration)
		} else if err == nil {
			isFinished, err = x.segments.finishImage(e.config.GetWallTime().Add(duration))
		}
	}
	if err != nil {
		return err
	}
	x.recordImage(ctx)
	x.changes.entry.header, e.advance.ResolvedVersion = message.AppendHeader(nil, e.page.Header), version
	return e.finishWithSpool(x.segments.ctx, x.segments.image, x.changes, x.spool)
}

// recordImage makes a finished image restorable while its changes are uploaded. The record of those repeats it, so a failure is not fatal.
func (x *exactImage) recordImage(ctx context.Context) {
	if x.segments.image.archive == nil {
		return
	} else if err := x.export.config.recordExports(ctx, exportedJob{export: x.export}); err != nil {
		x.export.config.Logger.Warn("cannot record a base image before its changes", "database", x.export.database.name, "error", err)
	}
}

// skipUnchangedVersions returns the version before the first change above version. The log of the skipped ones may have expired.
func (e *export) skipUnchangedVersions(ctx context.Context, version kv.Version) (kv.Version, error) {
	if _, err := e.log.LogEmptyChange(ctx, e.page.Header.Incarnation); err != nil {
		return 0, err
	}
	page, err := e.log.ReadChanges(ctx, aboveAllChanges)
	if err != nil {
		return 0, err
	} else if page.State.Cursor != e.advance.Cursor || page.State.PendingVersion == 0 {
		return 0, errSuperseded
	}
	// A two-phase commit above the resolved version may still lower PendingVersion.
	return max(version, min(page.State.PendingVersion-1, page.ResolvedVersion)), nil
}

// writeSegment adds the rows from startKey on at version, for duration. It returns the next key, or nil once the last is written.
// preserved may be nil.
func (e *export) writeSegment(
	ctx context.Context, segments *segmentWriter, startKey []byte, version kv.Version, preserved *preservedRows, duration time.Duration,
) (resumeKey []byte, _ error) {
	skipped, err := e.log.FinishCommits(ctx, e.page.Header.Incarnation, version)
	if err != nil {
		return nil, err
	} else if startKey != nil {
		skipped = append(skipped, keys.Span{Start: keys.RelativeSpan.Start, End: startKey})
	}
	state := e.log.ReadState(ctx, e.page.Header.Incarnation, version, skipped)
	if preserved != nil {
		state = preserved.replaceInState(state)
	}
	endTime, resumeKey := e.config.GetWallTime().Add(duration), startKey
	hasEnded := func() bool { return e.config.GetWallTime().After(endTime) }
	for pairs, err := range state {
		if err != nil {
			return nil, err
		} else if len(pairs) == 0 {
			continue
		} else if isIdle, err := segments.waitUntilIdle(hasEnded); !isIdle || err != nil {
			return resumeKey, err
		}
		resumeKey = keys.MakeSuccessor(pairs[len(pairs)-1].Key)
		segments.startPage(pairs)
		if hasEnded() {
			return resumeKey, nil
		}
	}
	if isIdle, err := segments.waitUntilIdle(hasEnded); !isIdle || err != nil {
		return resumeKey, err
	}
	return nil, nil
}

func (e *export) continueLongImage(ctx context.Context, segments *segmentWriter, resumeKey []byte, version kv.Version) error {
	image := segments.image
	changes, spool, err := e.startSpool(image)
	if err != nil {
		return err
	}
	defer spool.Close()
	version, err = e.spoolChanges(ctx, changes, version)
	for err == nil && resumeKey != nil {
		if resumeKey, err = e.writeSegment(ctx, segments, resumeKey, version, nil, segmentDuration); err == nil {
			version, err = e.spoolChanges(ctx, changes, version)
		}
	}
	if err != nil {
		return err
	}
	lastTime, err := e.readChangeTime(ctx, version)
	if err != nil {
		return err
	}
	// A snapshot's version is just below that of its own change, and the change of version is an empty one.
	image.entry.To, image.entry.LastTime, image.entry.header = version-1, lastTime, message.AppendHeader(nil, e.page.Header)
	changes.entry.Extent = message.Extent{From: version - 1, To: version, FirstVersion: version, FirstTime: lastTime, LastTime: lastTime, Size: changes.entry.Size}
	if image.entry.snapshotChanges, err = e.encodeSnapshots(ctx, version); err != nil {
		return err
	}
	e.advance.ResolvedVersion = version
	if err := errors.Join(changes.endBlock(ctx), image.endBlock(ctx)); err != nil {
		return err
	}
	changes.archive = image.archive
	if image.archive != nil {
		image.archive.addEntry(&image.entry)
	}
	return e.finishWithSpool(ctx, image, changes, spool)
}

// startSpool returns a writer for the changes during image, and its temporary file, which the caller closes.
func (e *export) startSpool(image *extentWriter) (*extentWriter, *os.File, error) {
	spool, err := createSpoolFile()
	if err != nil {
		return nil, nil, err
	}
	return &extentWriter{config: e.config, entry: entry{database: e.database, storeID: image.entry.storeID}, spool: spool}, spool, nil
}

// createSpoolFile returns a temporary file without a name.
func createSpoolFile() (*os.File, error) {
	spool, err := os.CreateTemp("", "baltradb-image-changes-")
	if err != nil {
		return nil, err
	} else if err := os.Remove(spool.Name()); err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	return spool, nil
}

// finishWithSpool finishes changes in changes.archive, or else in a new archive. That also gets image, unless it has one.
func (e *export) finishWithSpool(ctx context.Context, image, changes *extentWriter, spool *os.File) error {
	defer changes.abort()
	err := changes.endBlock(ctx)
	changes.base, changes.spool, changes.databaseSize = image, nil, changes.entry.Size
	if err == nil && changes.archive == nil {
		err = changes.startArchive(ctx)
	}
	if err != nil {
		return err
	}
	if _, err := io.Copy(changes.archive, io.NewSectionReader(spool, 0, changes.entry.Size)); err != nil {
		return err
	}
	e.extents = append(e.extents, changes)
	return changes.finish(ctx)
}

// spoolChanges logs an empty change, and adds the changes above after up to that one, whose version it returns.
func (e *export) spoolChanges(ctx context.Context, writer *extentWriter, after kv.Version) (kv.Version, error) {
	version, err := e.log.LogEmptyChange(ctx, e.page.Header.Incarnation)
	if err != nil {
		return 0, err
	}
	for after < version {
		page, err := changefeed.Open(e.log, e.database.id).Read(ctx, after)
		switch {
		case errors.Is(err, message.StatusNotFound):
			// The name may have another database by now.
			return 0, errSuperseded
		case err != nil:
			return 0, err
		case page.Header.Incarnation != e.page.Header.Incarnation || page.State.HasGap && !e.page.State.HasGap:
			return 0, errSuperseded
		case writer.entry.Size > max(minSpoolLimit, page.Usage.StorageBytes):
			return 0, fmt.Errorf("the changes during a base image of %q have %d bytes, more than the database", e.database.name, writer.entry.Size)
		}
		e.page.Header, e.page.State.WasSplit, after = page.Header, page.State.WasSplit, page.ResolvedVersion
		page.Changes = slices.DeleteFunc(page.Changes, func(change message.Change) bool { return change.Version > version })
		if err := e.addCommits(ctx, writer, page); err != nil {
			return 0, err
		}
	}
	return version, nil
}
