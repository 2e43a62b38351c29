// Package changefeed reads the commits of one database, whole and in version order, from its change log. The log is replicated, so a
// reader continues through changes of the leader, splits and merges, for as long as old versions last. See journal/change-feed.md.
package changefeed

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
)

// Feed has no position, and is safe for concurrent use. Its requests cost the database nothing.
type Feed struct {
	log        kvclient.ChangeLog
	databaseID kv.Version
}

// Open makes no request. databaseID is kv.Header.GetCreationVersion.
func Open(log kvclient.ChangeLog, databaseID kv.Version) Feed {
	return Feed{log: log, databaseID: databaseID}
}

// Read returns the first commits above after. If there is none, it waits for up to half a second, and may return an empty page. The next call
// passes the page's ResolvedVersion, which is at least after. The error is message.StatusTooOld if the log lacks a commit above after, and
// message.StatusNotFound once the database is deleted.
func (f Feed) Read(ctx context.Context, after kv.Version) (Page, error) {
	logged, err := f.log.FollowChanges(ctx, after)
	if err != nil {
		return Page{}, err
	} else if logged.Header.GetCreationVersion() != f.databaseID {
		return Page{}, message.StatusNotFound
	}
	// A deposed leader can be behind the one that has answered before.
	logged.ResolvedVersion = max(logged.ResolvedVersion, after)
	return MakePage(f.log, logged), nil
}

// Page is all commits in an interval of versions that ends with ResolvedVersion. Changes has one element for each, in one epoch and
// one incarnation, so only the first can start an incarnation. Their Writes are incomplete; VisitCommits has all.
type Page struct {
	*kvclient.ChangePage
	log kvclient.ChangeLog
}

// MakePage ends logged, which is within one epoch, before its second incarnation, and makes its times ascend.
func MakePage(log kvclient.ChangeLog, logged *kvclient.ChangePage) Page {
	for index := len(logged.Changes) - 1; index > 0; index-- {
		change := &logged.Changes[index]
		// A two-phase commit is dated at its decision, but precedes the commits that have overtaken it.
		logged.Changes[index-1].Time = min(logged.Changes[index-1].Time, change.Time)
		if change.Kind.StartsIncarnation() {
			logged.Changes, logged.ResolvedVersion, logged.HasMore = logged.Changes[:index], change.Version-1, true
		}
	}
	return Page{ChangePage: logged, log: log}
}

// HasKind reports whether one of the page's changes has kind.
func (p Page) HasKind(kind message.ChangeKind) bool {
	return slices.ContainsFunc(p.Changes, func(change message.Change) bool { return change.Kind == kind })
}

// VisitCommits passes each commit to visit in one or more parts, so that none must fit in memory. Only the first part has the Drops,
// and isLast marks the last. A part is valid during the call. A write may be a delta to the previous value of its key. The
// parts have only writes of rows, so the content of a message.ChangeSnapshot is only in Changes.
func (p Page) VisitCommits(ctx context.Context, visit func(part *message.Change, isLast bool) error) error {
	var remote remoteWrites
	if hasChunks := p.HasKind(message.ChangeTwoPhase); hasChunks || p.State.WasSplit && len(p.Changes) > 0 {
		if err := remote.load(ctx, p.log, &p.Changes[0], p.Changes[len(p.Changes)-1].Version, hasChunks, p.State.WasSplit); err != nil {
			return err
		}
	}
	for _, part := range p.Changes {
		chunks := remote.chunks[part.Version]
		remainingCount := 1 + len(chunks)
		visitPart := func(writes []byte) error {
			part.Writes, remainingCount = remote.replaceSequences(writes), remainingCount-1
			return visit(&part, remainingCount == 0)
		}
		if part.Kind == message.ChangeSnapshot {
			part.Writes = nil
		}
		err := visitPart(append(slices.Clip(part.Writes), remote.takeSequenceWrites(part.Version)...))
		part.Drops = nil
		if err == nil {
			err = visitChunks(ctx, p.log, part.Incarnation, chunks, visitPart)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
