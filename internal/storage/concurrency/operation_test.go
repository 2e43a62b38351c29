package concurrency

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestBurstOfExpensiveScansLeavesTheConnectionGoroutine(t *testing.T) {
	const scanCount = 100
	s := newScript(t)
	s.sendRequest("insert", scriptPrefix, makeInsert("a", 70<<10, admission.StageCommit))
	s.advanceClock(0)
	countInlineReplies := func(read kv.Read) int {
		connection := &slowResponder{isDrained: true}
		request := &message.Request{Body: &message.Read{Reads: []kv.Read{read}}, Incarnation: scriptIncarnation, Stage: admission.StageCommit}
		for range scanCount {
			s.server.Handle(scriptPrefix, request.Append(nil), connection)
		}
		inlineCount := len(connection.statuses)
		s.advanceClock(0)
		require.Equal(t, slices.Repeat([]message.Status{message.StatusOK}, scanCount), connection.statuses)
		return inlineCount
	}
	scan := kv.Read{Start: parseKey("a"), End: parseKey("c")}
	require.Less(t, countInlineReplies(scan), scanCount/5)
	require.Equal(t, scanCount, countInlineReplies(kv.Read{Start: parseKey("b")}), "a read of one key needs no credit")
	require.Zero(t, countInlineReplies(scan))
	s.advanceClock(time.Second)
	require.Positive(t, countInlineReplies(scan))
}

// clockAdvancingResponder makes each request hold its slot for a millisecond.
type clockAdvancingResponder struct {
	slowResponder
	clock *fakeClock
}

func (r *clockAdvancingResponder) Reply(reply []byte, attachRanges bool) {
	r.clock.now += time.Millisecond
	r.slowResponder.Reply(reply, attachRanges)
}

func TestExportDoesNotQueueBehindTheScansOfItsDatabase(t *testing.T) {
	const scanCount = 100
	for _, body := range []message.Body{&message.ListTasks{}, &message.ReadLoggedChunks{Start: parseKey("a")}, &message.ReadSequences{Start: parseKey("a")}} {
		s := newScript(t)
		scans, export := &clockAdvancingResponder{slowResponder{isDrained: true}, &s.clock}, &slowResponder{isDrained: true}
		scan := &message.Request{Body: &message.Read{}, Incarnation: scriptIncarnation, Flags: message.FlagLarge | message.FlagSkipConfirm, Stage: admission.StageCommit}
		for range scanCount {
			s.server.Handle(scriptPrefix, scan.Append(nil), scans)
		}
		s.server.Handle(scriptPrefix, (&message.Request{Body: body, Incarnation: scriptIncarnation}).Append(nil), export)
		for len(export.statuses) == 0 {
			require.True(t, s.clock.runNextTimer(s.clock.now+time.Second))
		}
		require.Equal(t, []message.Status{message.StatusOK}, export.statuses)
		require.Less(t, len(scans.statuses), scanCount/5, "%T", body)
		s.advanceClock(time.Second)
	}
}
