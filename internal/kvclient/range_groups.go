package kvclient

import (
	"bytes"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// checkGroup is the part of a list of checks that one range holds.
type checkGroup struct {
	target
	checks []message.Check
}

func (g *checkGroup) listSpans() (spans []keys.Span) {
	for _, check := range g.checks {
		spans = append(spans, check.Span)
	}
	return spans
}

// readGroup is the reads that start in one range, clipped to it. They keep IndexJoin only if it holds their rows.
type readGroup struct {
	target
	reads           []kv.Read
	indexes         []int
	hasUnjoinedRead bool
}

// groupSpans is groupChecks for plain spans.
func (d *database) groupSpans(ctx context.Context, spans []keys.Span) ([]checkGroup, error) {
	checks := make([]message.Check, len(spans))
	for index := range spans {
		checks[index].Span = spans[index]
	}
	return d.groupChecks(ctx, checks)
}

// groupChecks divides checks at range boundaries. The first group is home's, even if it is empty.
func (d *database) groupChecks(ctx context.Context, checks []message.Check) ([]checkGroup, error) {
	home, err := d.locate(ctx, nil)
	if err != nil || home.bounds.ContainsSpan(keys.RelativeSpan) {
		return []checkGroup{{target: home, checks: checks}}, err
	}
	groups := []checkGroup{{target: home}}
	for _, check := range checks {
		for span := check.Span; span.Start != nil; {
			index := slices.IndexFunc(groups, func(group checkGroup) bool { return group.bounds.Contains(span.Start) })
			if index < 0 {
				destination, err := d.locate(ctx, span.Start)
				if err != nil {
					return nil, err
				}
				index, groups = len(groups), append(groups, checkGroup{target: destination})
			}
			group := &groups[index]
			if span.IsWithin(group.bounds) {
				check.Span, span = span, keys.Span{}
			} else {
				check.Span, span.Start = span.Intersect(group.bounds), group.bounds.End
			}
			group.checks = append(group.checks, check)
		}
	}
	return groups, nil
}

// groupReads divides reads among the ranges of a split database. The first group is home's, even if it is empty.
func (d *database) groupReads(ctx context.Context, home target, reads []kv.Read) ([]readGroup, error) {
	groups := []readGroup{{target: home}}
	for readIndex, read := range reads {
		var group *readGroup
		for key := read.Start; group == nil || (read.Reverse && bytes.Compare(key, read.End) < 0); key = group.bounds.End {
			index := slices.IndexFunc(groups, func(candidate readGroup) bool { return candidate.bounds.Contains(key) })
			if index < 0 {
				destination, err := d.locate(ctx, key)
				if err != nil {
					return nil, err
				}
				index, groups = len(groups), append(groups, readGroup{target: destination})
			}
			group = &groups[index]
		}
		if read.IndexJoin && (!read.Selection.UsesRows() || !group.bounds.ContainsSpan(read.Selection.RowSpan)) {
			if read.Selection.UsesRows() {
				read.Selection = nil
			}
			read.IndexJoin, group.hasUnjoinedRead = false, true
		}
		if read.End != nil {
			clipped := keys.Span{Start: read.Start, End: read.End}.Intersect(group.bounds)
			read.Start, read.End = clipped.Start, clipped.End
		}
		group.reads, group.indexes = append(group.reads, read), append(group.indexes, readIndex)
	}
	return groups, nil
}
