package concurrency

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv/message"
)

func TestQueuedConditionsSeeTheCommitsAheadOfThem(t *testing.T) {
	s := newScript(t)
	sendCommit := func(name string, mutations ...message.Mutation) {
		request := &message.Request{Body: &message.Commit{Mutations: mutations}, Incarnation: scriptIncarnation, CommitID: message.CommitID{1, s.incrementCounter()}}
		s.sendRequest(name, scriptPrefix, request)
	}
	makeRow := func(key string) message.Mutation {
		return message.Mutation{Key: parseKey(key), Value: []byte{1}, IsWrite: true, Condition: message.ConditionAbsent}
	}
	reference := message.Mutation{Key: parseKey("parent"), Condition: message.ConditionExists}
	sendCommit("parent", makeRow("parent"))
	s.advanceClock(0)
	s.output.Reset()

	// Every commit reads its keys before the first gets the latch.
	database := s.server.tenants[string(scriptPrefix)]
	database.isWriting.Store(true)
	sendCommit("child", makeRow("a"), reference)
	sendCommit("duplicate", makeRow("a"))
	sendCommit("deletion", message.Mutation{Key: parseKey("parent"), IsWrite: true})
	sendCommit("orphan", makeRow("b"), reference)
	require.True(t, database.writeQueue[3].existences[1].IsPresent)
	database.drainWrites(s.server, nil)
	s.advanceClock(0)
	for _, expected := range []string{"child: ok", "duplicate: condition", "deletion: ok", "orphan: condition"} {
		require.Contains(t, s.output.String(), expected)
	}
}
