package concurrency

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// follower is the responder of one message.ReadChanges. response is nil until the reply.
type follower struct {
	scriptResponder
	response *message.Response
}

func (f *follower) Reply(reply []byte, _ bool) {
	f.response = new(message.Response)
	require.NoError(f.script.t, f.response.Decode(bytes.Clone(reply)))
}

func (f *follower) listVersions() (versions []kv.Version) {
	require.NotNil(f.script.t, f.response, "the follower still waits")
	require.Equal(f.script.t, message.StatusOK, f.response.Status)
	for _, pair := range f.response.Results[0].Pairs {
		change, err := message.DecodeChange(pair.Value)
		require.NoError(f.script.t, err)
		versions = append(versions, change.Version)
	}
	return versions
}

func (s *script) followLog(after kv.Version) *follower {
	started := &follower{scriptResponder: scriptResponder{script: s}}
	request := message.Request{Body: &message.ReadChanges{After: after, IgnoresState: true, Follows: true}}
	s.server.Handle(scriptPrefix, request.Append(nil), started)
	s.advanceClock(0)
	return started
}

// logEmptyChange returns the proposed version.
func (s *script) logEmptyChange() kv.Version {
	s.sendRequest("change", scriptPrefix, &message.Request{Body: &message.LogEmptyChange{}})
	s.advanceClock(0)
	return s.server.tenants[string(scriptPrefix)].views[0].loggedAt
}

// newLoggingScript returns the version of the first logged change.
func newLoggingScript(t *testing.T) (*script, kv.Version) {
	s := newScript(t)
	s.server.config.Backup = idleBackupListener{}
	return s, s.logEmptyChange()
}

func TestFollowerGetsTheNextChangeFromMemoryOnceItIsApplied(t *testing.T) {
	s, first := newLoggingScript(t)
	waiting := s.followLog(first)
	s.isHolding = true
	version := s.logEmptyChange()
	require.Nil(t, waiting.response)
	require.Nil(t, s.followLog(first).response, "the change is only proposed")
	s.isHolding = false
	s.advanceClock(0)
	require.Equal(t, []kv.Version{version}, waiting.listVersions())
	require.Equal(t, version, waiting.response.Version)

	s.onEngineRead.Store(new(func() {}))
	require.Equal(t, []kv.Version{version}, s.followLog(first).listVersions())
	require.NotNil(t, s.onEngineRead.Load(), "the tail has answered")
	require.Equal(t, []kv.Version{first, version}, s.followLog(first-1).listVersions())
	require.Nil(t, s.onEngineRead.Load(), "the engine has answered")
}

func TestFollowerOfAnIdleDatabaseGetsAnEmptyPage(t *testing.T) {
	s, first := newLoggingScript(t)
	waiting := s.followLog(first)
	s.advanceClock(followTimeout)
	require.Empty(t, waiting.listVersions())
	require.Equal(t, first, waiting.response.Version)
}

func TestTailIsBoundedAndEndsWithoutFollowers(t *testing.T) {
	s, first := newLoggingScript(t)
	s.followLog(first)
	var expected, actual []kv.Version
	for range 2 * maxTailSize / tailEntrySize {
		expected = append(expected, s.logEmptyChange())
	}
	require.Positive(t, s.server.tails.size.Load())
	require.LessOrEqual(t, s.server.tails.size.Load(), int64(maxTailSize))
	for after := first; len(actual) < len(expected); {
		page := s.followLog(after)
		actual, after = append(actual, page.listVersions()...), page.response.Version
	}
	require.Equal(t, expected, actual)
	s.advanceClock(tailIdleTimeout + 2*maintenanceInterval)
	require.Zero(t, s.server.tails.size.Load())
	require.Empty(t, s.server.tails.views)
}

func TestTailOrdersALateDecisionByItsVersion(t *testing.T) {
	s, first := newLoggingScript(t)
	s.followLog(first)
	home := s.server.tenants[string(scriptPrefix)].views[0]
	for _, offset := range []kv.Version{1, 3, 2} {
		home.addToTailLocked(first+offset, []byte{byte(offset)})
	}
	changes, isComplete := home.tail.readChanges(first, first+2)
	require.True(t, isComplete)
	require.Equal(t, []kv.Pair{{Value: []byte{1}}, {Value: []byte{2}}}, changes)

	home.addToTailLocked(first+4, make([]byte, 1+maxTailSize))
	_, isComplete = home.tail.readChanges(first+3, first+4)
	require.False(t, isComplete, "the tail lacks a large change")
}
