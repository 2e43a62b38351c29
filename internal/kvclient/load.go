package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sort"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	loadRenewalInterval = time.Second
	// maxRestoreValidationCount bounds the commits that RestoreDatabaseIf attempts while the schema keeps changing.
	maxRestoreValidationCount = 100
)

// CreateDatabaseFrom implements kv.Cluster.
func (c *Client) CreateDatabaseFrom(ctx context.Context, name string, header kv.Header, state kv.State) (kv.Header, error) {
	return c.ImportDatabase(ctx, name, &message.Create{Header: header}, state)
}

// ImportDatabase is CreateDatabaseFrom with the header and the snapshots of create.
func (c *Client) ImportDatabase(ctx context.Context, name string, create *message.Create, state kv.State) (kv.Header, error) {
	header := create.Header
	version, err := c.loadState(ctx, name, &message.Request{Body: create}, &create.Content, state, c.sendLifecycle)
	if hasStatus(err, message.StatusConditionFailed) {
		return kv.Header{}, kv.ErrDatabaseDeleted
	} else if err != nil {
		return kv.Header{}, err
	}
	header.Incarnation, header.SchemaVersion = cmp.Or(create.Content.StagedIncarnation, version), version
	return header, nil
}

// RecreateDatabase sends a create with a RecoveryTime. replacedIncarnation is zero if the name has no database.
func (c *Client) RecreateDatabase(ctx context.Context, name string, replacedIncarnation kv.Version, create *message.Create, state kv.State) error {
	_, err := c.loadState(ctx, name, &message.Request{Body: create, Incarnation: replacedIncarnation}, &create.Content, state, c.sendLifecycle)
	if hasStatus(err, message.StatusConditionFailed) {
		return kv.ErrDatabaseDeleted
	}
	return err
}

// RestoreDatabase implements kv.Cluster.
func (c *Client) RestoreDatabase(ctx context.Context, name string, replaced kv.Snapshot, state kv.State) (kv.Snapshot, error) {
	return c.RestoreDatabaseIf(ctx, name, replaced, state, func() (kv.Version, error) { return 0, nil })
}

// RestoreDatabaseIf implements kv.Cluster.
func (c *Client) RestoreDatabaseIf(ctx context.Context, name string, replaced kv.Snapshot, state kv.State, validate func() (kv.Version, error)) (kv.Snapshot, error) {
	restore := &message.Restore{Replaced: replaced}
	commit := func(ctx context.Context, prefix []byte, request *message.Request) (response *message.Response, err error) {
		for range maxRestoreValidationCount {
			if restore.ExpectedSchemaVersion, err = validate(); err != nil {
				return nil, err
			} else if response, err = c.sendLifecycle(ctx, prefix, request); !hasStatus(err, message.StatusConditionFailed) {
				return response, err
			}
		}
		return nil, fmt.Errorf("%w: the schema kept changing during the restore", kv.ErrLoadAborted)
	}
	version, err := c.loadState(ctx, name, &message.Request{Body: restore, Incarnation: replaced.Incarnation}, &restore.Content, state, commit)
	replaced.Version = version - 1
	return replaced, err
}

// loadState sets content, which is a part of request, to state, and then passes request to commit.
func (c *Client) loadState(ctx context.Context, name string, request *message.Request, content *message.Content, state kv.State,
	commit func(ctx context.Context, prefix []byte, request *message.Request) (*message.Response, error)) (kv.Version, error) {
	l := &loader{client: c, prefix: c.makePrefix(name), replacedIncarnation: request.Incarnation, content: content}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := l.addState(ctx, state)
	var response *message.Response
	if err == nil {
		if response, err = commit(ctx, l.prefix, request); err == nil {
			return response.Version, nil
		}
	}
	if l.staged != nil {
		// If this fails, the lease expires.
		c.runtime.Go(func() { _ = l.staged.abortLoad(context.WithoutCancel(ctx), &message.AbortLoad{}) })
	}
	if hasStatus(err, message.StatusAborted) || hasStatus(err, message.StatusConflict) || hasStatus(err, message.StatusReplaced) {
		err = kv.ErrLoadAborted
	} else if hasStatus(err, message.StatusDiskFull) {
		err = kv.ErrDiskFull
	}
	return 0, err
}

// loader turns a state into a message.Content. It stages the rows unless they fit in one chunk.
type loader struct {
	client              *Client
	prefix              []byte
	replacedIncarnation kv.Version
	// content.Pairs are the unsent rows, and chunkSize is what they count toward a request.
	content   *message.Content
	chunkSize int
	lastKey   []byte

	// staged is nil until the first chunk is full.
	staged    *database
	requests  *requestGroup
	renewedAt atomic.Int64
}

func (l *loader) addState(ctx context.Context, state kv.State) (err error) {
	if state == nil {
		return nil
	}
	for pairs, readError := range state {
		if err = readError; err == nil {
			err = l.addPairs(ctx, pairs)
		}
		if err != nil {
			break
		}
	}
	if l.staged == nil {
		return err
	} else if err == nil {
		err = l.startChunk(ctx)
	}
	return cmp.Or(err, l.requests.wait())
}

func (l *loader) addPairs(ctx context.Context, pairs []kv.Pair) error {
	for _, pair := range pairs {
		if bytes.Compare(pair.Key, l.lastKey) <= 0 {
			return fmt.Errorf("key %x of the state does not follow %x", pair.Key, l.lastKey)
		}
		l.lastKey = pair.Key
		// Advisory locks belong to the sessions of the source.
		if pair.Key[0] == keys.AdvisoryLockIndexID {
			continue
		}
		size := versionOverhead + len(pair.Key) + len(pair.Value)
		if l.chunkSize > 0 && l.chunkSize+size > l.client.getMaxChunkSize() {
			if err := l.startChunk(ctx); err != nil {
				return err
			}
		}
		l.content.Pairs, l.chunkSize = append(l.content.Pairs, pair), l.chunkSize+size
	}
	return nil
}

func (l *loader) startChunk(ctx context.Context) error {
	if l.staged == nil {
		response, err := l.client.sendLifecycle(ctx, l.prefix, &message.Request{Body: &message.BeginLoad{}, Incarnation: l.replacedIncarnation})
		if err != nil {
			return err
		}
		l.staged, l.requests = l.client.newDatabase(l.prefix, response.Version), newRequestGroup(l.client.runtime, admission.NewUnlimitedMeter())
		l.staged.operatorFlag, l.content.StagedIncarnation = message.FlagOperator, response.Version
		l.renewedAt.Store(int64(l.client.runtime.Now()))
		l.client.runtime.Go(func() { l.keepLease(ctx) })
	}
	// A chunk of one huge row must not be one of many in memory.
	if l.chunkSize > l.client.config.MaxOnePhaseSize {
		if err := l.requests.waitUntilAtMost(1); err != nil {
			return err
		}
	}
	chunk := l.content.Pairs
	l.content.StagedSize += int64(l.chunkSize - len(chunk)*versionOverhead)
	l.content.Pairs, l.chunkSize = make([]kv.Pair, 0, len(chunk)), 0
	return l.requests.start(func() error { return l.sendChunk(ctx, chunk) })
}

// sendChunk divides pairs among ranges. A part never grows between its attempts, because storage recognizes a duplicate by
// its first key.
func (l *loader) sendChunk(ctx context.Context, pairs []kv.Pair) error {
	var retry backoff
	for count, needsRenewal := len(pairs), false; len(pairs) > 0; {
		if err := l.renewLease(ctx, needsRenewal); err != nil {
			return err
		}
		destination, err := l.staged.locate(ctx, pairs[0].Key)
		if err != nil {
			return err
		}
		count = sort.Search(count, func(index int) bool { return !destination.bounds.Contains(pairs[index].Key) })
		request := message.Request{Body: &message.LoadChunk{Pairs: pairs[:count]}, Snapshot: kv.Version(l.staged.knownVersion.Load())}
		err = l.staged.call(ctx, destination.clusterKey, &request, new(message.Response), nil)
		needsRenewal = hasStatus(err, message.StatusTooOld)
		if err == nil {
			pairs, count, retry = pairs[count:], len(pairs)-count, backoff{}
		} else if needsRenewal || hasStatus(err, message.StatusWrongRange) {
			err = retry.wait(ctx, l.client.runtime, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keepLease renews the lease until ctx ends, because a state can yield no row for long, as while it passes a dropped table.
func (l *loader) keepLease(ctx context.Context) {
	for l.client.runtime.Sleep(ctx, loadRenewalInterval) == nil {
		// If the load has ended, its next chunk or its commit fails.
		_ = l.renewLease(ctx, false)
	}
}

func (l *loader) renewLease(ctx context.Context, isRequired bool) error {
	now := l.client.runtime.Now()
	if !isRequired && now-time.Duration(l.renewedAt.Load()) < loadRenewalInterval {
		return nil
	}
	l.renewedAt.Store(int64(now))
	var response message.Response
	if err := l.staged.call(ctx, l.prefix, &message.Request{Body: &message.RenewLoad{}}, &response, nil); err != nil {
		return err
	}
	l.staged.ObserveVersion(response.Version)
	return nil
}

// abortLoad succeeds if the load of d has ended, in any way.
func (d *database) abortLoad(ctx context.Context, abort *message.AbortLoad) error {
	if err := d.call(ctx, d.prefix, &message.Request{Body: abort}, new(message.Response), nil); !hasStatus(err, message.StatusAborted) {
		return err
	}
	return nil
}
