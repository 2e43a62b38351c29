package concurrency

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv/message"
)

// insertWithPanic sends a commit whose handler is evaluate, and returns the statuses of its replies.
func insertWithPanic(s *script, evaluate func(*attempt, *message.Commit) error) []message.Status {
	original := handlers[message.TypeCommit]
	defer func() { handlers[message.TypeCommit] = original }()
	handlers[message.TypeCommit] = newHandler(evaluate, original.traits)
	request, connection := makeInsert("a", 100, admission.StageCommit), &slowResponder{isDrained: true}
	request.CommitID = message.CommitID{0, s.incrementCounter()}
	s.server.Handle(scriptPrefix, request.Append(nil), connection)
	s.advanceClock(0)
	return connection.statuses
}

func TestPanicAfterAProposalReportsItsOutcome(t *testing.T) {
	statuses := insertWithPanic(newScript(t), func(a *attempt, commit *message.Commit) error { panic(a.commit(commit)) })
	require.Equal(t, []message.Status{message.StatusOK}, statuses)
}

func TestPanicBeforeAProposalDiscardsTheView(t *testing.T) {
	s := newScript(t)
	statuses := insertWithPanic(s, func(a *attempt, _ *message.Commit) error {
		a.view.headerBarrier = new(waitQueue)
		panic("a defect")
	})
	require.Equal(t, []message.Status{message.StatusInternal}, statuses)
	require.Equal(t, []message.Status{message.StatusOK}, insertWithPanic(s, (*attempt).commit))
}
