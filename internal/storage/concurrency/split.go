package concurrency

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// A home range reclaims a replaced or deleted incarnation without raising its threshold, and refuses it by the header.
// After a split inside that database, the right side has no header. It still refuses the incarnation: by
// attempt.isSeparatedFromHeader if it holds all of it, and otherwise by the threshold that SplitData raises.

// SplitData implements replica.Application.
func (s *Server) SplitData(leftSpan keys.Span, state []byte, batch *pebble.Batch) (rightState []byte, err error) {
	isUnnamed, err := s.splitsUnnamedIncarnation(leftSpan)
	if isUnnamed {
		watermarks := mvcc.DecodeWatermarks(state)
		dataPrefixLength := min(len(leftSpan.End), len(keys.GetDatabasePrefix(leftSpan.End))+keys.IncarnationLength)
		watermarks.RaiseIncarnationThreshold(leftSpan.End[:dataPrefixLength], watermarks.GetMaxVersion())
		state = watermarks.Encode()
	}
	return state, cmp.Or(err, mvcc.SplitChunks(s.config.Engine, leftSpan, batch), markSplitDatabase(s.config.Engine, leftSpan, batch))
}

// splitsUnnamedIncarnation reports whether leftSpan is a database's home, and ends in an incarnation that its header does not name.
func (s *Server) splitsUnnamedIncarnation(leftSpan keys.Span) (bool, error) {
	prefix := keys.GetDatabasePrefix(leftSpan.End)
	if !keys.IsInsideDatabase(leftSpan.End) || !leftSpan.Contains(prefix) {
		return false, nil
	}
	stored, err := mvcc.GetCopy(s.config.Engine, keys.HeaderSpace.AppendKey(nil, prefix))
	if stored == nil {
		return true, err
	}
	header, err := decodeHeader(stored)
	return !bytes.HasPrefix(leftSpan.End[len(prefix):], keys.AppendIncarnation(nil, uint64(header.Incarnation))), err
}

// isSeparatedFromHeader reports whether the request's incarnation starts in another range than home, as no current one does.
// A forced recovery can return a header to such an incarnation, and then reads it to load it again.
func (a *attempt) isSeparatedFromHeader() bool {
	return !a.view.isHome && a.request.Flags&message.FlagRecovery == 0 && bytes.Compare(a.view.leader.span.Start, a.dataPrefix) <= 0
}
