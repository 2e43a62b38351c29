package kvclient

import (
	"bytes"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// maxReadAheadCount bounds the scans of one transaction that are read ahead, such as both sides of a join.
const maxReadAheadCount = 4

// readAhead is the next reply of a long scan, which storage produces while the executor consumes the current one.
type readAhead struct {
	request  message.Request
	isHome   bool
	requests *requestGroup
	response message.Response
}

// isLongScan reports whether request is a plain scan that continues without a limit.
func (t *txn) isLongScan(request *message.Request) bool {
	return len(request.Reads) == 1 && request.Lock == kv.LockNone && t.snapshot != 0 && t.dependency == 0 &&
		request.Reads[0].IsContinued && request.Reads[0].Limit == 0
}

// callLongScan is call for a request for which isLongScan holds.
func (t *txn) callLongScan(ctx context.Context, destination target, request *message.Request, response *message.Response) error {
	request.Flags |= message.FlagLarge
	if !t.takeReadAhead(request, response) {
		if err := t.call(ctx, destination.clusterKey, request, response); err != nil {
			return err
		}
	}
	next := request.Reads[0]
	if !next.Advance(response.Results[0]) || isEmptyScan(next) {
		return nil
	}
	next.Start, next.End = bytes.Clone(next.Start), bytes.Clone(next.End)
	ahead := &readAhead{
		request: message.Request{
			Type: message.TypeRead, Flags: request.Flags, Snapshot: t.snapshot, SchemaVersion: t.schemaVersion,
			Reads: []kv.Read{next}, Program: bytes.Clone(request.Program), IsPacked: request.IsPacked,
		},
		isHome: t.database.isHome(destination.clusterKey), requests: t.newRequestGroup(),
	}
	t.readAheads = append(t.readAheads[max(0, len(t.readAheads)+1-maxReadAheadCount):], ahead)
	sent := ahead.request
	return ahead.requests.start(func() error { return t.database.send(ctx, destination.clusterKey, &sent, &ahead.response) })
}

// isSameScan reports whether two requests for one scan without a limit have the same reply at one snapshot.
func isSameScan(left, right *message.Request) bool {
	leftRead, rightRead := &left.Reads[0], &right.Reads[0]
	return bytes.Equal(leftRead.Start, rightRead.Start) && bytes.Equal(leftRead.End, rightRead.End) &&
		leftRead.Reverse == rightRead.Reverse && leftRead.Follow == rightRead.Follow &&
		bytes.Equal(left.Program, right.Program) && left.IsPacked == right.IsPacked
}

// takeReadAhead reports whether request has been answered already. Such a reply may precede the current statement, so
// it does not count as contact with home.
func (t *txn) takeReadAhead(request *message.Request, response *message.Response) bool {
	index := slices.IndexFunc(t.readAheads, func(ahead *readAhead) bool { return isSameScan(&ahead.request, request) })
	if index < 0 {
		return false
	}
	ahead := t.readAheads[index]
	t.readAheads = slices.Delete(t.readAheads, index, index+1)
	if ahead.request.Snapshot != t.snapshot || ahead.request.SchemaVersion != t.schemaVersion || ahead.requests.wait() != nil {
		return false
	}
	*response = ahead.response
	t.roundTripCount++
	t.recordCost(ahead.isHome, response.Cost)
	return true
}
