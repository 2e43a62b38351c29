package kvclient

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/panics"
)

// getOutcome returns a two-phase commit's version, or zero if it is aborted. If it is undecided, the result is
// StatusUndecided if it cannot become visible at snapshot, and StatusRetry after a wait.
func (d *database) getOutcome(ctx context.Context, id message.CommitID, snapshot kv.Version) (kv.Version, error) {
	var response message.Response
	err := d.send(ctx, d.prefix, &message.Request{Body: &message.GetOutcome{}, CommitID: id, Snapshot: snapshot}, &response)
	if hasStatus(err, message.StatusAborted) {
		return 0, nil
	}
	return response.Version, err
}

// clearIntent handles StatusBlocked, so that request can be sent again. Anyone may finish another transaction's
// commit, because its coordinator may be dead.
func (d *database) clearIntent(ctx context.Context, request *message.Request, response *message.Response) error {
	blocker := response.Details
	// Only a plain read may pass an undecided commit, and must then keep the snapshot that allows it.
	var snapshot kv.Version
	if request.IsPlainRead() {
		request.Snapshot, snapshot = response.Version, response.Version
	}
	version, err := d.getOutcome(ctx, blocker.CommitID, snapshot)
	switch {
	case hasStatus(err, message.StatusUndecided):
		request.IgnoredIntents = append(request.IgnoredIntents, blocker.CommitID)
		return nil
	case hasStatus(err, message.StatusRetry):
		return context.Cause(ctx)
	case err != nil:
		return err
	}
	return d.resolveBlocker(ctx, blocker, version)
}

func (d *database) resolveBlocker(ctx context.Context, blocker *message.Details, version kv.Version) error {
	return d.resolveSpans(ctx, message.Request{CommitID: blocker.CommitID}, version, []keys.Span{blocker.Span})
}

// resolveSpans commits at version, or removes if that is zero, the intents of request.CommitID in spans.
func (d *database) resolveSpans(ctx context.Context, request message.Request, version kv.Version, spans []keys.Span) error {
	_, err := d.processSpans(ctx, request, spans, func(remaining []keys.Span) message.Body {
		return &message.Resolve{Spans: remaining, Version: version}
	})
	return err
}

// clearEndedIntent is clearIntent for a commit that holds intents, and so must not wait. It returns StatusBlocked if the
// other commit is undecided.
func (d *database) clearEndedIntent(ctx context.Context, blocker *message.Details) error {
	const lowestSnapshot = 1
	version, err := d.getOutcome(ctx, blocker.CommitID, lowestSnapshot)
	if hasStatus(err, message.StatusUndecided) {
		return message.StatusBlocked
	} else if err != nil {
		return err
	}
	return d.resolveBlocker(ctx, blocker, version)
}

// processSpans sends a chunked request until it has covered spans, and returns the sum of the sizes.
func (d *database) processSpans(ctx context.Context, request message.Request, spans []keys.Span, makeBody func(remaining []keys.Span) message.Body) (size int64, err error) {
	var retry backoff
	for spans = slices.Clone(spans); len(spans) > 0; {
		destination, err := d.locate(ctx, spans[0].Start)
		if err != nil {
			return size, err
		}
		var response message.Response
		request.Body = makeBody(spans)
		err = d.call(ctx, destination.clusterKey, &request, &response, nil)
		if !d.isHome(destination.clusterKey) {
			d.budget.unreportedCost.Add(int64(response.Cost))
		}
		if hasStatus(err, message.StatusWrongRange) {
			err = retry.wait(ctx, d.client.runtime, err)
		} else if err == nil {
			retry, size, spans = backoff{}, size+response.Details.Size, spans[response.Details.Count:]
			if response.Details.Span.Start != nil {
				spans[0] = response.Details.Span
			}
		}
		if err != nil {
			return size, err
		}
	}
	return size, nil
}

// StartTask finishes a background task of a home range. Every step is idempotent.
func (c *Client) StartTask(ctx context.Context, databasePrefix []byte, task message.Task, done func(error)) {
	owner := c.newDatabase(databasePrefix, task.Incarnation)
	if task.IsOperator {
		owner.operatorFlag = message.FlagOperator
	}
	c.runtime.Go(func() { done(panics.Catch(func() error { return owner.runTask(ctx, task) })) })
}

func (d *database) runTask(ctx context.Context, task message.Task) (err error) {
	switch task.Kind {
	case message.TaskMeasure:
		return d.measureDrops(ctx, task)
	case message.TaskUncheckedMeasure, message.TaskUncheckedReclaim:
		return d.checkDrops(ctx, task)
	case message.TaskLoad:
		return d.abortLoad(ctx, &message.AbortLoad{RequiresExpiry: true})
	case message.TaskResolve:
		err = d.resolveTask(ctx, task)
	default:
		_, err = d.processSpans(ctx, message.Request{}, task.Spans, func(remaining []keys.Span) message.Body {
			return &message.Reclaim{Spans: remaining[:min(len(remaining), maxMeasuredSpanCount)], DroppedAt: task.Version}
		})
	}
	if err != nil {
		return err
	}
	return d.updateTask(ctx, task.MakeKey(), nil, 0)
}

// measureDrops takes dropped spans off the database's size, and leaves their reclamation for later unless they are empty.
func (d *database) measureDrops(ctx context.Context, task message.Task) error {
	size, err := d.measureSpans(ctx, task.Spans)
	if err != nil {
		return err
	} else if size == 0 {
		return d.updateTask(ctx, task.MakeKey(), nil, 0)
	}
	task.Kind = message.TaskReclaim
	return d.updateTask(ctx, task.MakeKey(), task.Encode(), -size)
}

func (d *database) resolveTask(ctx context.Context, task message.Task) (err error) {
	if task.Version == 0 {
		if task.Version, err = d.getOutcome(ctx, task.CommitID, 0); err != nil {
			return err
		}
	}
	return d.resolveSpans(ctx, message.Request{CommitID: task.CommitID}, task.Version, task.Spans)
}

func (d *database) updateTask(ctx context.Context, key, task []byte, sizeDelta int64) error {
	request := message.Request{Body: &message.UpdateTask{Key: key, Task: task, SizeDelta: sizeDelta}}
	return d.call(ctx, d.prefix, &request, new(message.Response), nil)
}
