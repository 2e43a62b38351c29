package kvclient

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// ListDatabaseNames returns the names of the databases whose headers are in span, which lies within keys.DatabasesSpan.
func (c *Client) ListDatabaseNames(ctx context.Context, span keys.Span) (names []string, _ error) {
	const pageLimit = 1000
	for start := span.Start; span.Contains(start); {
		var response message.Response
		if err := c.send(ctx, start, &message.Request{Body: &message.List{Limit: pageLimit}}, &response); err != nil {
			return nil, err
		}
		for _, database := range response.Details.Databases {
			if span.Contains(c.makePrefix(database.Name)) {
				names = append(names, database.Name)
			}
		}
		start = response.Details.Span.Start
	}
	return names, nil
}

// ReadSurvivingRows is ReadState for a span outside the home range, whose header may be missing or name another incarnation. It passes
// the intents that home cannot decide. Failures that storage reports are returned as a message.Status.
func (l ChangeLog) ReadSurvivingRows(ctx context.Context, incarnation, version kv.Version, span keys.Span) kv.State {
	return func(yield func([]kv.Pair, error) bool) {
		source := l.openIncarnation(incarnation)
		for remaining := span; !remaining.IsEmpty(); {
			result, err := source.readSurvivingPage(ctx, version, remaining)
			if !yield(result.Pairs, err) || err != nil {
				return
			}
			remaining.Start = result.Resume
		}
	}
}

// readSurvivingPage always sets the result's Resume.
func (d *database) readSurvivingPage(ctx context.Context, version kv.Version, span keys.Span) (kv.Result, error) {
	request := message.Request{Snapshot: version}
	for retry := new(backoff); ; {
		descriptor, err := d.client.locate(ctx, slices.Concat(d.dataPrefix, span.Start))
		if err != nil {
			return kv.Result{}, err
		}
		part := span.Intersect(keys.MakeRelativeSpan(descriptor.Span, d.dataPrefix))
		request.Body = &message.Read{Reads: []kv.Read{{Start: part.Start, End: part.End}}, SkipsPages: true}
		var response message.Response
		switch err = d.call(ctx, slices.Concat(d.dataPrefix, span.Start), &request, &response, nil); {
		case err == nil:
			result := response.Results[0]
			if result.Resume == nil {
				result.Resume = part.End
			}
			return result, nil
		case response.Status == message.StatusBlocked && (hasStatus(err, message.StatusNotFound) || hasStatus(err, message.StatusReplaced)):
			request.IgnoredIntents = append(request.IgnoredIntents, response.Details.CommitID)
		case !hasStatus(err, message.StatusWrongRange):
			return kv.Result{}, err
		default:
			if err := retry.wait(ctx, d.client.runtime, err); err != nil {
				return kv.Result{}, err
			}
		}
	}
}
