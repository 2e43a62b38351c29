package kvclient

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// checkDrops replaces an unchecked task by a message.TaskReclaim of the spans that the catalog does not use.
func (d *database) checkDrops(ctx context.Context, task message.Task) error {
	unused, err := d.selectUnusedSpans(ctx, task.Spans)
	if sqlstate.HasCode(err, sqlstate.AdminShutdown) || sqlstate.HasCode(err, sqlstate.DatabaseDropped) {
		// Another task reclaims the whole incarnation.
		return d.updateTask(ctx, task.MakeKey(), nil, 0)
	} else if err != nil {
		return err
	}
	used := slices.DeleteFunc(slices.Clone(task.Spans), func(span keys.Span) bool { return slices.ContainsFunc(unused, span.Overlaps) })
	if len(used) > 0 {
		// The last base image may lack these spans, and the next change of the database gives it a new one.
		if _, err := (ChangeLog{client: d.client, prefix: d.prefix}).LogEmptyChange(ctx, d.incarnation); err != nil {
			return err
		}
	}
	measured, sign := unused, int64(-1)
	if task.Kind == message.TaskUncheckedReclaim {
		measured, sign = used, 1
	}
	size, err := d.measureSpans(ctx, measured)
	if err != nil {
		return err
	} else if len(unused) == 0 {
		return d.updateTask(ctx, task.MakeKey(), nil, sign*size)
	}
	task.Kind, task.Spans = message.TaskReclaim, unused
	return d.updateTask(ctx, task.MakeKey(), task.Encode(), sign*size)
}

func (d *database) selectUnusedSpans(ctx context.Context, drops []keys.Span) ([]keys.Span, error) {
	if d.client.config.FilterDrops == nil {
		return drops, nil
	}
	reader := d.client.newDatabase(d.prefix, d.incarnation)
	reader.operatorFlag = message.FlagOperator
	var catalogPairs []kv.Pair
	for pairs, err := range reader.readSpans(ctx, 0, []keys.Span{keys.CatalogSpan}, 0) {
		if err != nil {
			return nil, err
		}
		catalogPairs = append(catalogPairs, pairs...)
	}
	return d.client.config.FilterDrops(catalogPairs, drops)
}
