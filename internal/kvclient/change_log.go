package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// changePollDelay replaces the wait at home below clusterconfig.ChangeFeedVersion.
const changePollDelay = 50 * time.Millisecond

// ChangeLog reads the change log of the database of one name, and maintains the index of its backup. Its requests cost the
// database nothing. Failures that storage reports are returned as a message.Status.
type ChangeLog struct {
	client *Client
	prefix []byte
}

// OpenChangeLog makes no request.
func (c *Client) OpenChangeLog(name string) ChangeLog {
	return ChangeLog{client: c, prefix: c.makePrefix(name)}
}

// GetHomeKey returns the cluster key of the database's header.
func (l ChangeLog) GetHomeKey() []byte { return l.prefix }

// LocateHome returns the cluster keys of the database's home range, according to the range cache.
func (l ChangeLog) LocateHome(ctx context.Context) (keys.Span, error) {
	descriptor, err := l.client.locate(ctx, l.prefix)
	if err != nil {
		return keys.Span{}, err
	}
	return descriptor.Span, nil
}

func (l ChangeLog) openIncarnation(incarnation kv.Version) *database {
	opened := l.client.newDatabase(l.prefix, incarnation)
	opened.operatorFlag = message.FlagOperator
	return opened
}

func (l ChangeLog) callHome(ctx context.Context, body message.Body) (*message.Response, error) {
	response := new(message.Response)
	return response, l.openIncarnation(0).call(ctx, l.prefix, &message.Request{Body: body}, response, nil)
}

// ChangePage answers message.ReadChanges.
type ChangePage struct {
	kv.DatabaseInfo
	State   message.BackupState
	Changes []message.Change
	// ResolvedVersion is the version up to which Changes is complete. HasMore is set if a higher one is resolved too.
	ResolvedVersion kv.Version
	HasMore         bool
}

// ReadChanges returns the first changes above after that the backup lacks.
func (l ChangeLog) ReadChanges(ctx context.Context, after kv.Version) (*ChangePage, error) {
	return l.readPage(ctx, &message.ReadChanges{After: after})
}

// ReadLoggedChanges returns the first changes above after, whatever the state of the backup.
func (l ChangeLog) ReadLoggedChanges(ctx context.Context, after kv.Version) (*ChangePage, error) {
	return l.readPage(ctx, &message.ReadChanges{After: after, IgnoresState: true})
}

// FollowChanges is ReadLoggedChanges that waits for a short time if there is none.
func (l ChangeLog) FollowChanges(ctx context.Context, after kv.Version) (*ChangePage, error) {
	follows := l.client.config.Settings.IsActive(clusterconfig.ChangeFeedVersion)
	page, err := l.readPage(ctx, &message.ReadChanges{After: after, IgnoresState: true, Follows: follows})
	if err == nil && !follows && len(page.Changes) == 0 && !page.HasMore {
		err = l.client.runtime.Sleep(ctx, changePollDelay)
	}
	return page, err
}

// LogEmptyChange returns the version of a new change without writes.
func (l ChangeLog) LogEmptyChange(ctx context.Context, incarnation kv.Version) (kv.Version, error) {
	var response message.Response
	err := l.openIncarnation(incarnation).call(ctx, l.prefix, &message.Request{Body: &message.LogEmptyChange{}}, &response, nil)
	return response.Version, err
}

func (l ChangeLog) readPage(ctx context.Context, read *message.ReadChanges) (*ChangePage, error) {
	response, err := l.callHome(ctx, read)
	if err != nil {
		return nil, err
	}
	decoder, result := codec.NewDecoder(response.Details.BackupState), response.Results[0]
	page := &ChangePage{
		DatabaseInfo: response.Details.Databases[0], State: message.ReadBackupState(&decoder), Changes: make([]message.Change, len(result.Pairs)),
		ResolvedVersion: response.Version, HasMore: result.Resume != nil,
	}
	for index, pair := range result.Pairs {
		if page.Changes[index], err = message.DecodeChange(pair.Value); err != nil {
			return nil, err
		}
	}
	return page, decoder.Err()
}

// FinishCommits resolves the intents of an incarnation's commits up to a resolved version. It returns the spans that those
// have dropped and that may still hold keys.
func (l ChangeLog) FinishCommits(ctx context.Context, incarnation, version kv.Version) (drops []keys.Span, err error) {
	response, err := l.callHome(ctx, &message.ListTasks{})
	if err != nil {
		return nil, err
	}
	for _, pair := range response.Results[0].Pairs {
		task, err := message.DecodeTask(pair.Value)
		switch {
		case err != nil || task.Incarnation != incarnation || task.Version == 0 || task.Version > version:
		case task.Kind == message.TaskResolve:
			err = l.openIncarnation(incarnation).resolveTask(ctx, task)
		case task.Kind == message.TaskMeasure || task.Kind == message.TaskReclaim:
			drops = append(drops, task.Spans...)
		}
		if err != nil {
			return nil, err
		}
	}
	return drops, nil
}

// ReadState reads an incarnation at version, apart from drops. It uses one of storage's processors at a time.
func (l ChangeLog) ReadState(ctx context.Context, incarnation, version kv.Version, drops []keys.Span) kv.State {
	return l.ReadSpans(ctx, incarnation, version, keys.ListRemainingSpans(drops))
}

// ReadSpans is ReadState for spans.
func (l ChangeLog) ReadSpans(ctx context.Context, incarnation, version kv.Version, spans []keys.Span) kv.State {
	const pageLimit = 4096
	return l.openIncarnation(incarnation).readSpans(ctx, version, spans, pageLimit)
}

// ReadKeys returns a pair for each of readKeys at version. That of an absent key has no value.
func (l ChangeLog) ReadKeys(ctx context.Context, incarnation, version kv.Version, readKeys [][]byte) ([]kv.Pair, error) {
	reader := l.openIncarnation(incarnation).beginStateRead(version)
	defer reader.Rollback()
	reads, pairs := make([]kv.Read, len(readKeys)), make([]kv.Pair, len(readKeys))
	for index, key := range readKeys {
		reads[index].Start, pairs[index].Key = key, key
	}
	results, err := reader.Read(ctx, reads, kv.ReadOptions{})
	for index, result := range results {
		if len(result.Pairs) > 0 {
			pairs[index].Value = bytes.Clone(result.Pairs[0].Value)
		}
	}
	return pairs, err
}

// VersionedPair is a logged chunk's first key and its writes, or a sequence's record.
type VersionedPair struct {
	Key, Value []byte
	Version    kv.Version
}

// callRange sends body to the range that holds a relative key.
func (d *database) callRange(ctx context.Context, key []byte, body message.Body) (kv.Result, error) {
	for retry := new(backoff); ; {
		var response message.Response
		destination, err := d.locate(ctx, key)
		if err == nil {
			err = d.call(ctx, destination.clusterKey, &message.Request{Body: body}, &response, nil)
		}
		if err == nil {
			return response.Results[0], nil
		} else if hasStatus(err, message.StatusWrongRange) {
			err = retry.wait(ctx, d.client.runtime, err)
		}
		if err != nil {
			return kv.Result{}, err
		}
	}
}

// callAllRanges sends a request to the first key of each known range in parallel, and returns the results by that key. After
// a split or a merge, they may leave gaps or overlap.
func (d *database) callAllRanges(ctx context.Context, makeBody func(start []byte) message.Body) (map[string]*kv.Result, error) {
	results, requests := map[string]*kv.Result{}, newRequestGroup(d.client.runtime, admission.NewUnlimitedMeter())
	var err error
	for next := keys.RelativeSpan.Start; err == nil && keys.RelativeSpan.Contains(next); {
		var destination target
		if destination, err = d.locate(ctx, next); err != nil {
			break
		}
		start, result := next, new(kv.Result)
		results[string(start)], next = result, destination.bounds.End
		err = requests.start(func() (err error) {
			*result, err = d.callRange(ctx, start, makeBody(start))
			return err
		})
	}
	return results, cmp.Or(requests.wait(), err)
}

// collectPages sends a paged request through all of an incarnation's ranges. Each key in its results ends with a version.
func (l ChangeLog) collectPages(ctx context.Context, incarnation kv.Version, makeBody func(start []byte) message.Body) (pairs []VersionedPair, err error) {
	source := l.openIncarnation(incarnation)
	firstPages, err := source.callAllRanges(ctx, makeBody)
	if err != nil {
		return nil, err
	}
	for page := (kv.Result{Resume: keys.RelativeSpan.Start}); page.Resume != nil; {
		if firstPage := firstPages[string(page.Resume)]; firstPage != nil {
			page = *firstPage
		} else if page, err = source.callRange(ctx, page.Resume, makeBody(page.Resume)); err != nil {
			return nil, err
		}
		for _, pair := range page.Pairs {
			length := len(pair.Key) - 8
			pairs = append(pairs, VersionedPair{Key: pair.Key[:length:length], Value: pair.Value, Version: kv.Version(binary.BigEndian.Uint64(pair.Key[length:]))})
		}
	}
	return pairs, nil
}

// ListChunks returns the chunks of the finished commits in [minVersion, maxVersion], which is within one epoch. A large
// chunk has no value.
func (l ChangeLog) ListChunks(ctx context.Context, incarnation, minVersion, maxVersion kv.Version) ([]VersionedPair, error) {
	return l.collectPages(ctx, incarnation, func(start []byte) message.Body {
		return &message.ReadLoggedChunks{Start: start, MinVersion: minVersion, MaxVersion: maxVersion}
	})
}

// ReadChunks returns the writes of some results of ListChunks, which it reads in parallel.
func (l ChangeLog) ReadChunks(ctx context.Context, incarnation kv.Version, chunks []VersionedPair) ([][]byte, error) {
	writes, requests := make([][]byte, len(chunks)), newRequestGroup(l.client.runtime, admission.NewUnlimitedMeter())
	for index, chunk := range chunks {
		writes[index] = chunk.Value
		if chunk.Value == nil {
			// wait returns the same error.
			_ = requests.start(func() (err error) {
				writes[index], err = l.readLargeChunk(ctx, incarnation, chunk)
				return err
			})
		}
	}
	return writes, requests.wait()
}

func (l ChangeLog) readLargeChunk(ctx context.Context, incarnation kv.Version, chunk VersionedPair) ([]byte, error) {
	key := codec.AppendFixedUint(chunk.Key, uint64(chunk.Version))
	result, err := l.openIncarnation(incarnation).callRange(ctx, key, &message.ReadLoggedChunks{Start: key, MinVersion: chunk.Version, IsPoint: true})
	if err != nil {
		return nil, err
	}
	return result.Pairs[0].Value, nil
}

// ListSequences returns the records of each sequence, from the newest back to that of minVersion.
func (l ChangeLog) ListSequences(ctx context.Context, incarnation, minVersion kv.Version) ([]VersionedPair, error) {
	return l.collectPages(ctx, incarnation, func(start []byte) message.Body { return &message.ReadSequences{Start: start, MinVersion: minVersion} })
}

// AdvanceBackup records an upload.
func (l ChangeLog) AdvanceBackup(ctx context.Context, advance *message.AdvanceBackup) error {
	_, err := l.callHome(ctx, advance)
	return err
}

// UpdateExtents changes the extent index.
func (l ChangeLog) UpdateExtents(ctx context.Context, update *message.UpdateExtents) error {
	_, err := l.callHome(ctx, update)
	return err
}

// ListExtents returns a page of the extent index, and prepares list for the next page or, after StatusUndecided, for
// another attempt. The last page leaves list.Resume nil.
func (l ChangeLog) ListExtents(ctx context.Context, list *message.ListExtents) ([]message.Extent, error) {
	response, err := l.callHome(ctx, list)
	if hasStatus(err, message.StatusUndecided) {
		list.FlushVersion = response.Version
	}
	if err != nil {
		return nil, err
	}
	extents := make([]message.Extent, len(response.Results[0].Pairs))
	for index, pair := range response.Results[0].Pairs {
		decoder := codec.NewDecoder(pair.Value)
		extents[index] = message.ReadExtent(&decoder)
		if decoder.Err() != nil {
			return nil, decoder.Err()
		}
	}
	list.Resume, list.FlushVersion = response.Results[0].Resume, 0
	return extents, nil
}

// ListDeletions returns the deleted databases whose tombstones the backup store may lack. Each ID maps to the deletion's time in
// Unix microseconds, or to zero if that is not recorded.
func (l ChangeLog) ListDeletions(ctx context.Context) (map[kv.Version]int64, error) {
	return l.listDeletions(ctx, 0)
}

// LoadDeletionTime returns the time of ListDeletions for one database, even if its tombstone has been uploaded.
func (l ChangeLog) LoadDeletionTime(ctx context.Context, databaseID kv.Version) (int64, error) {
	deletionTimes, err := l.listDeletions(ctx, databaseID)
	return deletionTimes[databaseID], err
}

func (l ChangeLog) listDeletions(ctx context.Context, finishedID kv.Version) (map[kv.Version]int64, error) {
	response, err := l.callHome(ctx, &message.ListDeletions{FinishedID: finishedID})
	if err != nil {
		return nil, err
	}
	deletionTimes := map[kv.Version]int64{}
	for _, pair := range response.Results[0].Pairs {
		decoder := codec.NewDecoder(pair.Value)
		databaseID := kv.Version(decoder.ReadUint())
		deletionTimes[databaseID] = 0
		if decoder.HasMore() {
			deletionTimes[databaseID] = decoder.ReadInt()
		}
	}
	return deletionTimes, nil
}
