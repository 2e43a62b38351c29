package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// The first version of a long image expires, so the image keeps a journal in the store, from which any node can start it again.
// The journal has the encoding of an extent. It holds the changes since the first version, and these records of version zero:
const (
	// journalPreservedRows has the first version's values of the keys that those changes write or drop.
	journalPreservedRows = message.ChangeInline
	// journalImageExtent has the message.Extent of the image.
	journalImageExtent = message.ChangeIncarnation
	// journalSnapshotChanges has an addition to entry.snapshotChanges of the changes, and ends each segment.
	journalSnapshotChanges = message.ChangeSnapshot
)

const (
	// journalInterval replaces segmentDuration once an image has a journal, so that this is about as recent as an ordinary upload.
	journalInterval = 10 * time.Second
	// journalPartNameFormat has journalPart.from, to and time.
	journalPartNameFormat = "%d.%d.%d"
)

// journalPart is an object with the changes above from, which is zero for the first, up to the empty change with version to and time.
// Its content does not depend on which attempt has written the parts up to from.
type journalPart struct {
	from, to kv.Version
	time     int64
	size     int64
}

func (p journalPart) formatName() string {
	return fmt.Sprintf(journalPartNameFormat, p.from, p.to, p.time)
}

func (s *Store) makeJournalPrefix() string { return s.clusterPrefix + "image-journals/" }

// makeJournalPrefix is the same for all attempts at one image.
func (e *export) makeJournalPrefix() string {
	return fmt.Sprintf("%s%s.%d.%d.%d.", e.config.Store.makeJournalPrefix(), e.database.name, e.database.id, e.page.Header.Incarnation, e.advance.Cursor)
}

// allowsJournals is false while a node may run that would not collect them.
func (s *Store) allowsJournals() bool {
	return s.cluster == nil || s.cluster.source.Cache.IsActive(clusterconfig.ImageJournalVersion)
}

// imageJournal writes to a temporary file, and uploads that in the background. An image must not wait for the link between two versions.
type imageJournal struct {
	config  *Config
	prefix  string
	file    *os.File
	records extentWriter
	// snapshotChangeSize is the length of the snapshot changes in records.
	snapshotChangeSize int
	// ends holds the last end of a segment that the uploads have not taken. Its size is that of file.
	ends    chan journalPart
	cancel  context.CancelFunc
	stopped chan struct{}
}

// startJournal continues after the part that ends at from. It requires a call of stop.
func (e *export) startJournal(ctx context.Context, from kv.Version, snapshotChangeSize int) (*imageJournal, error) {
	file, err := createSpoolFile()
	if err != nil {
		return nil, err
	}
	journal := &imageJournal{
		config: e.config, prefix: e.makeJournalPrefix(), file: file, records: extentWriter{spool: file}, snapshotChangeSize: snapshotChangeSize,
		ends: make(chan journalPart, 1), stopped: make(chan struct{}),
	}
	ctx, journal.cancel = context.WithCancel(ctx)
	go journal.uploadParts(ctx, from)
	e.journalPrefix = journal.prefix
	return journal, nil
}

func (j *imageJournal) addPreservedRow(ctx context.Context, pair kv.Pair) error {
	return j.records.addChange(ctx, &message.Change{Kind: journalPreservedRows, Writes: message.AppendWrite(nil, pair.Key, pair.Value)})
}

// endSegment requires that the journal has every change of changes, and the preserved rows of those.
func (j *imageJournal) endSegment(ctx context.Context, changes *entry) error {
	err := j.records.addChange(ctx, &message.Change{Kind: journalSnapshotChanges, Writes: changes.snapshotChanges[j.snapshotChangeSize:]})
	if err := errors.Join(err, j.records.endBlock(ctx)); err != nil {
		return err
	}
	j.snapshotChangeSize = len(changes.snapshotChanges)
	select {
	case <-j.ends:
	default:
	}
	j.ends <- journalPart{to: changes.To, time: changes.LastTime, size: j.records.entry.Size}
	return nil
}

// uploadParts includes the records of a failed part in the next one.
func (j *imageJournal) uploadParts(ctx context.Context, from kv.Version) {
	defer close(j.stopped)
	for uploadedSize := int64(0); ; {
		select {
		case <-ctx.Done():
			return
		case end := <-j.ends:
			part := journalPart{from: from, to: end.to, time: end.time, size: end.size - uploadedSize}
			if err := j.uploadPart(ctx, part, uploadedSize); err == nil {
				from, uploadedSize = end.to, end.size
			} else {
				j.config.Logger.Debug("cannot upload the journal of a base image; the next segment retries", "key", j.prefix+part.formatName(), "error", err)
			}
		}
	}
}

func (j *imageJournal) uploadPart(ctx context.Context, part journalPart, offset int64) error {
	object, err := j.config.Store.startUpload(withExpectedSize(ctx, part.size), j.prefix+part.formatName())
	if err != nil {
		return err
	}
	defer object.abort()
	if _, err := io.Copy(object, io.NewSectionReader(j.file, offset, part.size)); err != nil {
		return err
	}
	return object.commit()
}

func (j *imageJournal) stop() {
	j.cancel()
	<-j.stopped
	_ = j.file.Close()
}

// listJournalParts returns the adjacent parts that reach the highest version, in order.
func (s *Store) listJournalParts(ctx context.Context, prefix string) (chain []journalPart, _ error) {
	var parts []journalPart
	err := s.visitNames(ctx, prefix, func(listed listedKey) bool {
		part := journalPart{size: listed.size}
		if _, err := fmt.Sscanf(listed.name, journalPartNameFormat, &part.from, &part.to, &part.time); err == nil && part.from < part.to && listed.name == part.formatName() {
			parts = append(parts, part)
		}
		return true
	})
	slices.SortFunc(parts, func(left, right journalPart) int { return cmp.Compare(left.to, right.to) })
	reachableByEnd, end := map[kv.Version]journalPart{}, kv.Version(0)
	for _, part := range parts {
		if _, isReachable := reachableByEnd[part.from]; isReachable || part.from == 0 {
			reachableByEnd[part.to], end = part, part.to
		}
	}
	for ; end != 0; end = reachableByEnd[end].from {
		chain = append(chain, reachableByEnd[end])
	}
	slices.Reverse(chain)
	return chain, err
}

// resumeImage writes the image at the cursor from its journal. It returns message.StatusTooOld unless the change log continues a journal.
func (e *export) resumeImage(ctx context.Context) error {
	if e.page.State.HasGap || !e.config.Store.allowsJournals() {
		return message.StatusTooOld
	}
	parts, err := e.config.Store.listJournalParts(ctx, e.makeJournalPrefix())
	if err != nil || len(parts) == 0 {
		return cmp.Or[error](err, message.StatusTooOld)
	} else if !e.allowsLargeImage {
		return errLargeImage
	}
	// A journal from before a rollback can end at a change that the log lacks.
	e.journalPrefix = e.makeJournalPrefix()
	last := parts[len(parts)-1]
	if page, err := e.log.ReadLoggedChanges(ctx, last.to-1); err != nil {
		return err
	} else if len(page.Changes) == 0 || page.Changes[0].Version != last.to || page.Changes[0].Time != last.time {
		return message.StatusTooOld
	}
	image := e.startImage(message.Extent{})
	defer image.abort()
	exact := e.newExactImage(ctx, image)
	defer exact.stop()
	if err := exact.startChanges(); err != nil {
		return err
	}
	for _, part := range parts {
		if err := exact.loadJournalPart(ctx, part); isDamagedObject(err) {
			return fmt.Errorf("%w: %w", message.StatusTooOld, err)
		} else if err != nil {
			return err
		}
	}
	if image.entry.snapshotChanges, err = e.encodeSnapshots(ctx, image.entry.To); err != nil {
		return err
	} else if exact.journal, err = e.startJournal(ctx, last.to, len(exact.changes.entry.snapshotChanges)); err != nil {
		return err
	}
	replaced, _, err := e.findReplacedImage(ctx, image.entry.Extent)
	if err == nil {
		err = exact.writeRemainingSegments(ctx, exact.preserved.remaining.Start, last.to, last.to)
	}
	if err != nil || !replaced.Object.IsArchive {
		return err
	}
	return e.config.scheduleReview(ctx, replaced.Object)
}

func (x *exactImage) loadJournalPart(ctx context.Context, part journalPart) error {
	reader := &rangeReader{ctx: ctx, source: x.export.config.Store.bucket, key: x.export.journalPrefix + part.formatName(), end: part.size}
	defer reader.close()
	var endVersion kv.Version
	err := visitChanges(reader, part.size, func(record *message.Change) error {
		switch {
		case record.Version != 0:
			x.export.advance.ReplayCost += int64(len(record.Writes))
			return x.changes.addChange(ctx, record)
		case record.Kind == journalImageExtent:
			decoder := codec.NewDecoder(record.Writes)
			x.segments.image.entry.Extent = message.ReadExtent(&decoder)
			return decoder.Err()
		case record.Kind == journalSnapshotChanges:
			x.changes.entry.snapshotChanges = append(x.changes.entry.snapshotChanges, record.Writes...)
			endVersion = x.changes.entry.To
			return nil
		}
		return message.VisitWrites(record.Writes, func(key, value []byte) error {
			return x.preserved.addPairs([]kv.Pair{{Key: key, Value: value}})
		})
	})
	if err == nil && endVersion != part.to {
		return fmt.Errorf("%w: %s ends at version %d", codec.ErrMalformed, reader.key, endVersion)
	}
	return err
}

// deleteJournalParts deletes the objects with prefix whose key isObsolete accepts.
func (s *Store) deleteJournalParts(ctx context.Context, prefix string, isObsolete func(key string) bool) error {
	return s.visitKeys(ctx, prefix, false, func(listed listedKey) error {
		if !isObsolete(listed.name) {
			return nil
		}
		return ignoreMissingObject(s.deleteKey(ctx, listed.name))
	})
}

// isExpiredJournalKey reports whether key is that of a journalPart whose time is at most maxTime.
func (s *Store) isExpiredJournalKey(key string, maxTime int64) bool {
	partTime, err := strconv.ParseInt(key[strings.LastIndexByte(key, '.')+1:], 10, 64)
	return strings.HasPrefix(key, s.makeJournalPrefix()) && err == nil && partTime <= maxTime
}
