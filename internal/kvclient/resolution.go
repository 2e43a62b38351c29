package kvclient

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// These bound a database's backlog of acknowledged commits, per query node.
	maxSmallBacklogCount, maxStagedBacklogCount = 64, 2
	// stagedResolverCount is the number of requests that resolve a staged commit in one range at a time.
	stagedResolverCount = 6
	// resolutionGracePeriod lets a canceled commit release its locks and intents before its client gets the error.
	resolutionGracePeriod = 250 * time.Millisecond
)

// resolution is a coordinator's last step. It refers to no transaction, and so can outlive one.
type resolution struct {
	database *database
	// task has a Version of zero after an abort.
	task     message.Task
	isStaged bool
}

// startInBackground reports false, and does nothing, if the database's backlog is full.
func (r resolution) startInBackground(ctx context.Context) bool {
	count, maxCount := &r.database.smallBacklogCount, int32(maxSmallBacklogCount)
	if r.isStaged {
		count, maxCount = &r.database.stagedBacklogCount, maxStagedBacklogCount
	}
	if count.Add(1) > maxCount {
		count.Add(-1)
		return false
	}
	r.database.client.runtime.Go(func() {
		defer count.Add(-1)
		r.run(ctx)
	})
	return true
}

// runUntilCanceled waits at most resolutionGracePeriod after ctx ends. The resolution then continues in the background.
func (r resolution) runUntilCanceled(ctx context.Context) {
	runtime := r.database.client.runtime
	done, markDone := context.WithCancel(context.Background())
	runtime.Go(func() {
		defer markDone()
		r.run(context.WithoutCancel(ctx))
	})
	const cancellationCheckInterval = 20 * time.Millisecond
	for ctx.Err() == nil {
		if runtime.Sleep(done, cancellationCheckInterval) != nil {
			return
		}
	}
	_ = runtime.Sleep(done, resolutionGracePeriod)
}

func (r resolution) run(ctx context.Context) {
	abort := &message.Request{Body: &message.Abort{}, CommitID: r.task.CommitID}
	if r.task.Version == 0 && r.database.send(ctx, r.database.prefix, abort, new(message.Response)) != nil {
		return
	}
	groups, err := r.database.groupSpans(ctx, r.task.Spans)
	if err != nil {
		return
	}
	runtime, resolverCount := r.database.client.runtime, 1
	if r.isStaged {
		resolverCount = stagedResolverCount
	}
	request := message.Request{CommitID: r.task.CommitID}
	requests := newRequestGroup(runtime, admission.NewUnlimitedMeter())
	for _, group := range groups {
		for index := 0; index < resolverCount && len(group.checks) > 0; index++ {
			// A failure is also the result of wait.
			_ = requests.start(func() error { return r.database.resolveSpans(ctx, request, r.task.Version, group.listSpans()) })
		}
	}
	if requests.wait() == nil && (r.task.Version != 0 || r.isStaged) {
		runtime.Go(func() { _ = r.database.updateTask(ctx, r.task.MakeKey(), nil, 0) })
	}
}
