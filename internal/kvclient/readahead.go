package kvclient

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// maxReadAheadCount bounds the scans of one transaction that are read ahead, such as both sides of a join.
	maxReadAheadCount = 4
	// maxWindowSize is the number of consecutive pieces of one scan that storage works on at a time.
	maxWindowSize = 4
	// pieceCostShare is the part of a full reply that a piece is sized for, so that few need a second request.
	pieceCostShare = 0.85
	// minExtrapolatedCost is the least work of a reply that the next pieces are sized by. After less, the keys may have
	// ended, and pieces of any size would be empty.
	minExtrapolatedCost = admission.Cost(90 * time.Microsecond)
	// minFullCost keeps a reply that ended at unresolved intents from making all later pieces as small.
	minFullCost = admission.Cost(500 * time.Microsecond)
)

// readAhead holds the next replies of a long scan, which storage produces in parallel while the executor consumes the
// current one. It divides the span by extrapolating the last reply's keys; a wrong guess only costs time.
type readAhead struct {
	// request and body are those of the read that the executor will make next.
	request message.Request
	body    message.Read
	// pieces is sorted and disjoint.
	pieces     []*scanPiece
	windowSize int
	// fullCost is that of the last reply that storage cut short.
	fullCost admission.Cost
	// stride is the width of the next pieces. Its zero value makes a piece reach as far as it can.
	stride keys.Stride
}

// scanPrefetcher reads the long scans of one transaction ahead.
type scanPrefetcher struct {
	txn *txn
	// readAheads has the scans that are being read ahead, oldest first.
	readAheads []*readAhead
}

type scanPiece struct {
	span     keys.Span
	isHome   bool
	requests *requestGroup
	response message.Response
}

// isLongScan reports whether body is a plain scan that continues without a limit.
func (p *scanPrefetcher) isLongScan(body *message.Read) bool {
	return len(body.Reads) == 1 && p.txn.snapshot != 0 && p.txn.dependency == 0 &&
		body.Reads[0].IsContinued && body.Reads[0].Limit == 0
}

// callLongScan is call for a request for which isLongScan holds. A reply that was read ahead may precede the current
// statement, so it does not count as contact with home.
func (p *scanPrefetcher) callLongScan(ctx context.Context, destination target, request *message.Request, body *message.Read, response *message.Response) error {
	t := p.txn
	request.Flags |= message.FlagLarge
	read, ahead := body.Reads[0], p.takeReadAhead(body)
	pieceEnd := read.End
	if piece := ahead.takePiece(); piece != nil {
		*response, pieceEnd = piece.response, piece.span.End
		t.costs.roundTripCount++
		t.costs.recordCost(piece.isHome, response.Cost)
	} else if err := t.call(ctx, destination.clusterKey, request, response); err != nil {
		return err
	}
	result := &response.Results[0]
	if result.Resume == nil && !bytes.Equal(pieceEnd, read.End) {
		result.Resume = pieceEnd
	} else {
		ahead.fullCost = max(response.Cost, minFullCost)
	}
	next := read
	if !next.Advance(*result) || isEmptyScan(next) {
		return nil
	}
	next.Start, next.End = bytes.Clone(next.Start), bytes.Clone(next.End)
	ahead.request = message.Request{Flags: request.Flags, Snapshot: t.snapshot, SchemaVersion: t.schemaVersion}
	ahead.body = message.Read{Reads: []kv.Read{next}, Program: bytes.Clone(body.Program), IsPacked: body.IsPacked}
	ahead.windowSize, ahead.stride = min(ahead.windowSize+1, maxWindowSize), keys.Stride{}
	if response.Cost >= minExtrapolatedCost && !read.Reverse && ahead.windowSize > 1 {
		growth := pieceCostShare * float64(ahead.fullCost) / float64(response.Cost)
		ahead.stride = keys.MakeStride(keys.Span{Start: read.Start, End: next.Start}, growth)
	}
	p.readAheads = append(p.readAheads[max(0, len(p.readAheads)+1-maxReadAheadCount):], ahead)
	return p.fillWindow(ctx, destination, ahead)
}

// takeReadAhead removes and returns the read-ahead that expects body, or else returns an empty one.
func (p *scanPrefetcher) takeReadAhead(body *message.Read) *readAhead {
	read := &body.Reads[0]
	for index, ahead := range p.readAheads {
		expected := &ahead.body.Reads[0]
		if bytes.Equal(expected.Start, read.Start) && bytes.Equal(expected.End, read.End) && expected.Reverse == read.Reverse &&
			expected.IndexJoin == read.IndexJoin && bytes.Equal(ahead.body.Program, body.Program) && ahead.body.IsPacked == body.IsPacked &&
			ahead.request.Snapshot == p.txn.snapshot && ahead.request.SchemaVersion == p.txn.schemaVersion {
			p.readAheads = slices.Delete(p.readAheads, index, index+1)
			return ahead
		}
	}
	return new(readAhead)
}

// takePiece waits for the first piece. It returns nil, and drops all pieces, unless that has succeeded.
func (a *readAhead) takePiece() *scanPiece {
	if len(a.pieces) == 0 || a.pieces[0].requests.wait() != nil {
		a.pieces = nil
		return nil
	}
	first := a.pieces[0]
	a.pieces = slices.Delete(a.pieces, 0, 1)
	return first
}

// fillWindow requests the pieces that are missing at the start of the scan's remaining span. A piece that storage cut
// short leaves such a gap.
func (p *scanPrefetcher) fillWindow(ctx context.Context, destination target, ahead *readAhead) error {
	t := p.txn
	read := ahead.body.Reads[0]
	for index, start := 0, read.Start; index < ahead.windowSize && bytes.Compare(start, read.End) < 0; index++ {
		gap := keys.Span{Start: start, End: read.End}
		if index < len(ahead.pieces) {
			gap.End = ahead.pieces[index].span.Start
		}
		if !gap.IsEmpty() {
			if index > 0 && len(ahead.pieces) >= 2*maxWindowSize {
				break
			}
			piece := &scanPiece{span: ahead.stride.Cut(gap), isHome: t.database.isHome(destination.clusterKey), requests: t.newRequestGroup()}
			ahead.pieces = slices.Insert(ahead.pieces, index, piece)
			request, body := ahead.request, ahead.body
			request.Body = &body
			body.Reads = []kv.Read{{Start: piece.span.Start, End: piece.span.End, Reverse: read.Reverse, IndexJoin: read.IndexJoin}}
			if err := piece.requests.start(func() error { return t.database.send(ctx, destination.clusterKey, &request, &piece.response) }); err != nil {
				return err
			}
		}
		start = ahead.pieces[index].span.End
	}
	return nil
}
