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
