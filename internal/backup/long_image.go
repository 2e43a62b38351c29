package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/clock"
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
	resumeKey, err := e.writeSegment(ctx, image, nil, version)
	if err == nil && resumeKey != nil {
		return e.continueLongImage(ctx, image, resumeKey, version)
	} else if err == nil {
		image.entry.snapshotChanges, err = e.encodeSnapshots(ctx, version)
	}
	if err != nil {
		return err
	}
	return image.finish(ctx)
}

// writeIdleSegments adds the state at version. While the database has no change, it moves to newer versions with the same state,
// because the writes of its neighbors make version expire too.
func (e *export) writeIdleSegments(ctx context.Context, image *extentWriter, version kv.Version) error {
	resumeKey, err := e.writeSegment(ctx, image, nil, version)
	for isIdle := true; err == nil && resumeKey != nil; {
		if isIdle {
			if version, isIdle = e.renewIdleVersion(ctx, version); isIdle {
				// The chain omits those empty changes, which may have expired by the next export.
				e.advance.ResolvedVersion = max(e.advance.ResolvedVersion, version)
			}
		}
		resumeKey, err = e.writeSegment(ctx, image, resumeKey, version)
	}
	return err
}

// renewIdleVersion logs an empty change, and returns its version if no other change follows version. Otherwise, or after a
// failure, it returns version.
func (e *export) renewIdleVersion(ctx context.Context, version kv.Version) (_ kv.Version, isRenewed bool) {
	renewed, err := e.log.LogEmptyChange(ctx, e.page.Header.Incarnation)
	for after := version; err == nil; {
		page, err := e.log.ReadLoggedChanges(ctx, after)
		if err != nil || page.ResolvedVersion <= after {
			break
		} else if len(page.Changes) > 0 && page.Changes[0].Version == renewed {
			return renewed, true
		} else if len(page.Changes) > 0 {
			break
		}
		after = page.ResolvedVersion
	}
	return version, false
}

// writeSegment adds the rows from startKey on at version, for segmentDuration. It returns the next key, or nil after the last.
func (e *export) writeSegment(ctx context.Context, image *extentWriter, startKey []byte, version kv.Version) (resumeKey []byte, _ error) {
	skipped, err := e.log.FinishCommits(ctx, e.page.Header.Incarnation, version)
	if err != nil {
		return nil, err
	} else if startKey != nil {
		skipped = append(skipped, keys.Span{Start: keys.RelativeSpan.Start, End: startKey})
	}
	endTime := e.config.GetWallTime().Add(segmentDuration)
	err = image.addState(ctx, func(yield func([]kv.Pair, error) bool) {
		for pairs, err := range e.log.ReadState(ctx, e.page.Header.Incarnation, version, skipped) {
			if !yield(pairs, err) {
				return
			} else if len(pairs) > 0 && e.config.GetWallTime().After(endTime) {
				resumeKey = keys.MakeSuccessor(pairs[len(pairs)-1].Key)
				return
			}
		}
	})
	return resumeKey, err
}

func (e *export) continueLongImage(ctx context.Context, image *extentWriter, resumeKey []byte, version kv.Version) error {
	spool, err := os.CreateTemp("", "baltradb-image-changes-")
	if err != nil {
		return err
	}
	defer spool.Close()
	changes := &extentWriter{config: e.config, entry: entry{database: e.database, storeID: image.entry.storeID}, spool: spool}
	if err = os.Remove(spool.Name()); err == nil {
		version, err = e.spoolChanges(ctx, changes, version)
	}
	for err == nil && resumeKey != nil {
		if resumeKey, err = e.writeSegment(ctx, image, resumeKey, version); err == nil {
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
	} else if err := errors.Join(changes.endBlock(ctx), image.endBlock(ctx)); err != nil {
		return err
	}
	changes.base, changes.archive, changes.spool = image, image.archive, nil
	if image.archive != nil {
		image.archive.addEntry(&image.entry)
	} else if err := changes.startArchive(ctx); err != nil {
		return err
	}
	if _, err := io.Copy(changes.archive, io.NewSectionReader(spool, 0, changes.entry.Size)); err != nil {
		return err
	}
	e.extents, e.advance.ResolvedVersion = append(e.extents, changes), version
	return changes.finish(ctx)
}

// spoolChanges logs an empty change, and adds the changes above after up to that one, whose version it returns.
func (e *export) spoolChanges(ctx context.Context, writer *extentWriter, after kv.Version) (kv.Version, error) {
	version, err := e.log.LogEmptyChange(ctx, e.page.Header.Incarnation)
	if err != nil {
		return 0, err
	}
	for after < version {
		page, err := e.log.ReadLoggedChanges(ctx, after)
		switch {
		case err != nil:
			return 0, err
		case page.Header.Incarnation != e.page.Header.Incarnation || page.State.HasGap && !e.page.State.HasGap:
			return 0, errSuperseded
		case writer.entry.Size > max(minSpoolLimit, page.Usage.StorageBytes):
			return 0, fmt.Errorf("the changes during a base image of %q have %d bytes, more than the database", e.database.name, writer.entry.Size)
		case page.ResolvedVersion <= after:
			// A two-phase commit is undecided.
			err = clock.SystemRuntime.Sleep(ctx, maxFlushPollDelay)
		}
		e.page.Header, e.page.State.WasSplit, after = page.Header, page.State.WasSplit, max(after, page.ResolvedVersion)
		changes := slices.DeleteFunc(page.Changes, func(change message.Change) bool { return change.Version > version })
		if len(changes) > 0 {
			err = e.addChanges(ctx, writer, changes)
		}
		if err != nil {
			return 0, err
		}
	}
	return version, nil
}
