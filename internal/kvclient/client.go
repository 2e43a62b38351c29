// Package kvclient coordinates transactions from a query node: it buffers writes, tracks reads, routes requests, and
// retries them through leader changes, splits and merges.
package kvclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/panics"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// unavailableTimeout is how long a request is retried while its range has no reachable leader.
	unavailableTimeout = 10 * time.Second
	maxBackoff         = 50 * time.Millisecond
	// maxStaleRouteDuration exceeds the time in which a leader rejects a request for a stale route.
	maxStaleRouteDuration = 500 * time.Millisecond
	// maxFailureDetectionDuration exceeds the time in which a silent node, or a leader without a majority, fails a request.
	maxFailureDetectionDuration = 3 * time.Second
	// maxCachedDatabaseCount bounds the shared handles.
	maxCachedDatabaseCount = 50_000
)

// Runtime lets a simulation run clients deterministically. Apart from its Sleep, a client blocks only in kv.Sender.
type Runtime = clock.Runtime

// recoveringRuntime ends only the background task that panics. Home expires the locks and finishes the commits that it leaves.
type recoveringRuntime struct{ Runtime }

func (r recoveringRuntime) Go(task func()) { r.Runtime.Go(func() { _ = panics.Run(task) }) }

// Config configures a Client.
type Config struct {
	Sender kv.Sender
	// HashKey is the cluster's key for keys.MakeDatabasePrefix.
	HashKey []byte
	// Runtime defaults to the process's own.
	Runtime Runtime
	// SpillDirectory holds the write buffers of large transactions. It defaults to the temporary directory.
	SpillDirectory string
	// SpillSize is the size above which a write buffer moves to disk. It defaults to 16 MiB.
	SpillSize int
	// MaxOnePhaseSize bounds, in buffered bytes, the commit that is one log entry. It defaults to 1 MiB.
	MaxOnePhaseSize int
	// FilterDrops is for StartTask. By default, every drop is taken as unused.
	FilterDrops kv.DropFilter
	// Flags are added to every request.
	Flags message.Flags
	// Settings defaults to those of clusterconfig.BaseVersion.
	Settings *clusterconfig.Cache
	// FetchSettings, if set, adds every acknowledged change to Settings.
	FetchSettings func(context.Context) (clusterconfig.Settings, error)
	// Rounds, if set, delays the requests of transactions that hold no lock.
	Rounds eventloop.Rounds
	// OpenCache, if set, returns the read cache of a database that sessions use, or nil.
	OpenCache func(CacheSource) DatabaseCache
}

// Client implements kv.Cluster.
type Client struct {
	config  Config
	runtime Runtime
	// databases lets the sessions of one database share their throttle state and statistics.
	databases *otter.Cache[string, *database]
	states    *otter.Cache[string, *cachedState]
}

// New returns a client.
func New(config Config) *Client {
	if config.Runtime == nil {
		config.Runtime = clock.SystemRuntime
	}
	config.Settings = cmp.Or(config.Settings, clusterconfig.NewCache(nil))
	config.SpillSize = cmp.Or(config.SpillSize, invariants.VaryValue("SpillSize", 16<<20, 32<<10))
	config.MaxOnePhaseSize = cmp.Or(config.MaxOnePhaseSize, invariants.VaryValue("MaxOnePhaseSize", 1<<20, 8<<10))
	return &Client{
		config: config, runtime: recoveringRuntime{config.Runtime}, states: newStateCache(),
		databases: otter.Must(&otter.Options[string, *database]{MaximumSize: maxCachedDatabaseCount}),
	}
}

// backoff paces the attempts of one operation.
type backoff struct {
	attemptCount int
	// startedAt is the time of the first failure, and failedAt that of the last.
	startedAt, failedAt time.Duration
}

// wait returns at once for the first two retries, which follow a redirect. It fails after unavailableTimeout.
func (b *backoff) wait(ctx context.Context, runtime Runtime, cause error) error {
	// A slower attempt has made progress or waited for a lock, until the range changed again. That is no outage.
	if hasStatus(cause, message.StatusWrongRange) && runtime.Now()-b.failedAt > maxStaleRouteDuration {
		b.attemptCount = 0
	}
	b.failedAt = runtime.Now()
	if b.attemptCount++; b.attemptCount == 1 {
		b.startedAt = b.failedAt
	}
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case runtime.Now()-b.startedAt > unavailableTimeout && hasStatus(cause, message.StatusBusy):
		return newOverloadError()
	case runtime.Now()-b.startedAt > unavailableTimeout:
		return sqlstate.Errorf(sqlstate.CannotConnectNow, "no majority of the database's replicas is reachable").
			WithDetail("The last attempt within %s failed: %v.", unavailableTimeout, cause)
	case b.attemptCount <= 2:
		return nil
	}
	limit := min(maxBackoff, 100*time.Microsecond<<min(b.attemptCount, 16))
	return runtime.Sleep(ctx, limit/2+time.Duration(runtime.Random()%uint64(limit/2)))
}

var requestPool = sync.Pool{New: func() any { return new([]byte) }}

// maxPooledRequestSize is the largest request buffer that is reused.
const maxPooledRequestSize = 1 << 20

// minTurnRequestSize is the size by which a request that awaits its turn is delayed at least.
const minTurnRequestSize = 8 << 20

// send delivers request to the leader of clusterKey. It returns a status other than StatusOK as the error.
//
// A commit is resent under the same ID until it has a definite outcome. Cancellation interrupts that only while no leader can have
// evaluated it.
func (c *Client) send(ctx context.Context, clusterKey []byte, request *message.Request, response *message.Response) error {
	cancelable, waitContext := ctx, ctx
	if request.GetType().IsCommit() {
		ctx = context.WithoutCancel(ctx)
		request.Flags &^= message.FlagResend
	} else if request.GetType() == message.TypeSetSequence {
		// Without a token, an abandoned request could move the sequence back after its statement has failed.
		ctx = context.WithoutCancel(ctx)
	}
	var retry backoff
	for {
		encodedSize, err := c.sendOnce(ctx, clusterKey, request, response)
		isResend := request.Flags&message.FlagResend != 0
		switch {
		case err == nil && isResend && (response.Status == message.StatusTooOld || response.Status == message.StatusInternal):
			return newUnknownOutcomeError(response.Status)
		case err == nil && response.Status != message.StatusAmbiguous && response.Status != message.StatusBusy:
			return getFailure(response)
		case err == nil:
			err = response.Status
		}
		if !errors.Is(err, kv.ErrNotDelivered) && !hasStatus(err, message.StatusBusy) {
			waitContext = ctx
			if request.GetType().IsCommit() {
				request.Flags |= message.FlagResend
			}
		}
		if hasStatus(err, message.StatusBusy) && request.Flags&message.FlagResend == 0 {
			delayedSize := encodedSize
			if response.Details != nil && response.Details.IsAwaitingTurn {
				// The node makes progress, so there is no timeout. Even a small request makes it read a huge row.
				retry, delayedSize = backoff{}, max(encodedSize, minTurnRequestSize)
			}
			if err := c.delayLargeRequest(cancelable, delayedSize); err != nil {
				return err
			}
		}
		// The limit on a commit stays, because no cancellation ends its resends.
		if hasReachedNode(err) && !request.GetType().IsCommit() && c.runtime.Now()-retry.failedAt > maxFailureDetectionDuration {
			retry = backoff{} // A leader has evaluated the request since the last failure, so that outage has ended.
		}
		if err := retry.wait(waitContext, c.runtime, err); err != nil {
			if request.Flags&message.FlagResend != 0 {
				return newUnknownOutcomeError(err)
			}
			return err
		}
	}
}

// hasReachedNode reports false if err, the failure of an attempt, may follow a slow lookup or connection attempt.
func hasReachedNode(err error) bool {
	return errors.Is(err, kv.ErrRedirected) || !errors.Is(err, kv.ErrNotDelivered)
}

// delayLargeRequest precedes the repetition of a request of encodedSize bytes that a busy node has not evaluated, and must receive
// again. The request has had no effect, so ctx can end the wait.
func (c *Client) delayLargeRequest(ctx context.Context, encodedSize int) error {
	const delayPerByte = 50 * time.Nanosecond
	delay := time.Duration(encodedSize) * delayPerByte
	if encodedSize > maxPooledRequestSize && c.runtime.Sleep(ctx, delay/2+time.Duration(c.runtime.Random()%uint64(delay))) != nil {
		return context.Cause(ctx)
	}
	return nil
}

func (c *Client) sendOnce(ctx context.Context, clusterKey []byte, request *message.Request, response *message.Response) (encodedSize int, err error) {
	buffer := requestPool.Get().(*[]byte)
	request.Flags |= c.config.Flags
	*buffer = request.Append((*buffer)[:0])
	encodedSize = len(*buffer)
	reply, err := c.config.Sender.Send(ctx, clusterKey, *buffer)
	if cap(*buffer) <= maxPooledRequestSize {
		requestPool.Put(buffer)
	}
	if err != nil {
		return encodedSize, err
	}
	return encodedSize, response.Decode(reply)
}

func getFailure(response *message.Response) error {
	switch response.Status {
	case message.StatusOK:
		return nil
	case message.StatusInternal:
		return fmt.Errorf("storage node failed: %s", response.Details.Message)
	case message.StatusOverloaded:
		return newOverloadError()
	case message.StatusUnsupported:
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "a storage node runs an older release that does not support this request").MarkRestriction().
			WithHint("Upgrade the storage nodes before the query nodes.")
	default:
		return response.Status
	}
}

func newOverloadError() error {
	return sqlstate.Errorf(sqlstate.InsufficientResources, "storage node is overloaded").WithHint("Retry the transaction after a short delay.")
}

func newUnknownOutcomeError(cause error) error {
	return sqlstate.Errorf(sqlstate.StatementCompletionUnknown, "the outcome of the commit is unknown").
		WithDetail("%s", sqlstate.Convert(cause).Message)
}

// hasStatus reports whether err, a result of send, is status. Statuses are never wrapped.
func hasStatus(err error, status message.Status) bool { return err != nil && errors.Is(err, status) }

// locate is Sender.Locate, which waits while no route is known, as after a start.
func (c *Client) locate(ctx context.Context, clusterKey []byte) (*kv.RangeDescriptor, error) {
	var retry backoff
	for {
		descriptor, err := c.config.Sender.Locate(ctx, clusterKey)
		if err == nil {
			return descriptor, nil
		}
		if err := retry.wait(ctx, c.runtime, err); err != nil {
			return nil, err
		}
	}
}

func (c *Client) newCommitID(recent kv.Version) message.CommitID {
	return message.CommitID{uint64(recent), c.runtime.Random()}
}
