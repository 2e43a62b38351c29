package concurrency

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func makeInsert(key string, size int, stage admission.Stage) *message.Request {
	mutations := []message.Mutation{{Key: parseKey(key), Value: make([]byte, size), IsWrite: true}}
	return &message.Request{Body: &message.Commit{Mutations: mutations}, Incarnation: scriptIncarnation, Stage: stage}
}

func TestFullNodeShedsOnlyTheDatabaseThatFillsIt(t *testing.T) {
	s := newScript(t)
	s.server.config.RequestMemorySize, s.isHolding = 100<<10, true
	s.output.Reset()
	for index := range 5 {
		s.sendRequest(fmt.Sprint("large", index), scriptPrefix, makeInsert(fmt.Sprint(index), 30<<10, admission.StageCommit))
	}
	s.sendRequest("new", scriptPrefix, makeInsert("a", 1, admission.StageNew))
	s.sendRequest("begun", scriptPrefix, &message.Request{Body: &message.Read{}})
	s.sendRequest("neighbor", keys.MakeDatabasePrefix(nil, "neighbor"), &message.Request{Body: &message.Read{}, Stage: admission.StageNew})
	s.advanceClock(0)
	require.Equal(t, "large4: busy\nnew: overloaded\nbegun: ok version=2\nneighbor: ok version=2\n", s.output.String())

	s.runCommand("apply", nil, "")
	require.Zero(t, s.server.requestMemory.size.Load())
	require.Zero(t, s.server.requestMemory.tenantCount.Load())
}

func TestBacklogIsShedAfterASecond(t *testing.T) {
	s := newScript(t)
	s.output.Reset()
	for range 100 {
		s.sendRequest("scan", scriptPrefix, &message.Request{Body: &message.Read{}, Flags: message.FlagLarge, Stage: admission.StageNew})
	}
	// No slot has run yet.
	s.clock.now += 2 * time.Second
	for _, timer := range s.clock.timers {
		timer.deadline = max(timer.deadline, s.clock.now)
	}
	s.advanceClock(0)
	require.GreaterOrEqual(t, strings.Count(s.output.String(), "overloaded"), 100-minBacklogCount)
	s.output.Reset()
	s.sendRequest("scan", scriptPrefix, &message.Request{Body: &message.Read{}, Flags: message.FlagLarge, Stage: admission.StageNew})
	s.advanceClock(0)
	require.Equal(t, "scan: ok version=2\n", s.output.String())
}

func TestWaitForAHandoverShedsNothing(t *testing.T) {
	const requestCount = 2 * minBacklogCount
	s := newScript(t)
	s.runCommand("store-locks", nil, "")
	s.output.Reset()
	for index := range requestCount {
		request := &message.Request{Body: &message.Acquire{}, Incarnation: scriptIncarnation, Stage: admission.StageNew, TxnID: uint64(index + 1), Locker: &message.Locker{}}
		s.sendRequest("acquire", scriptPrefix, request)
	}
	s.advanceClock(2 * maxQueueTime)
	require.Empty(t, s.output.String())
	s.runCommand("fail-handover", nil, "")
	s.advanceClock(frozenLocksDelay)
	require.Equal(t, requestCount, strings.Count(s.output.String(), "acquire: ok"), s.output.String())
}

// slowResponder is a connection that has sent nothing until isDrained is set.
type slowResponder struct {
	statuses  []message.Status
	isDrained bool
}

func (r *slowResponder) Reply(reply []byte, _ bool) {
	var response message.Response
	if response.Decode(reply) == nil {
		r.statuses = append(r.statuses, response.Status)
	}
}

func (*slowResponder) DelegateConfirmation(kv.ConfirmingVoter) bool { return true }
func (*slowResponder) Redirect()                                    {}

func (r *slowResponder) GetBacklogSize() int {
	if r.isDrained {
		return 0
	}
	return math.MaxInt
}

func TestUnsentRepliesHoldBackOnlyTheReadsOfTheirDatabase(t *testing.T) {
	const rowSize, readCount = 1 << 20, 30
	s, connection := newScript(t), new(slowResponder)
	s.sendRequest("insert", scriptPrefix, makeInsert("a", rowSize, admission.StageCommit))
	s.advanceClock(0)
	read := &message.Request{Body: &message.Read{Reads: []kv.Read{{Start: parseKey("a")}}}, Incarnation: scriptIncarnation, Stage: admission.StageCommit}
	for range readCount {
		s.server.Handle(scriptPrefix, read.Append(nil), connection)
	}
	s.output.Reset()
	s.sendRequest("neighbor", keys.MakeDatabasePrefix(nil, "neighbor"), &message.Request{Body: read.Body})
	s.advanceClock(maxReplyHoldTime / 2)
	require.Len(t, connection.statuses, maxTenantReplySize/rowSize)
	require.Contains(t, s.output.String(), "neighbor: ok")

	connection.isDrained = true
	s.advanceClock(backlogPollInterval)
	require.Equal(t, slices.Repeat([]message.Status{message.StatusOK}, readCount), connection.statuses)
	require.Zero(t, s.server.requestMemory.replies.size.Load())
	require.Zero(t, s.server.requestMemory.proposedSize.Load())
}

func TestStalledConnectionHoldsBoundedReplies(t *testing.T) {
	const rowSize, readCount = 1 << 20, 60
	for _, body := range []message.Body{
		&message.Read{Reads: []kv.Read{{Start: keys.CatalogSpan.Start}}}, &message.Open{LoadsCatalog: true},
	} {
		s, stalled, healthy := newScript(t), new(slowResponder), &slowResponder{isDrained: true}
		s.server.config.RequestMemorySize = maxTenantReplySize
		insert := makeInsert("a", rowSize, admission.StageCommit)
		insert.Body.(*message.Commit).Mutations[0].Key = keys.CatalogSpan.Start
		s.sendRequest("insert", scriptPrefix, insert)
		s.advanceClock(0)
		request := (&message.Request{Body: body, Incarnation: scriptIncarnation, Stage: admission.StageCommit}).Append(nil)
		for range readCount {
			s.server.Handle(scriptPrefix, request, stalled)
		}
		s.advanceClock(10 * maxReplyHoldTime)
		require.Len(t, stalled.statuses, readCount)
		answered := slices.DeleteFunc(stalled.statuses, func(status message.Status) bool { return status == message.StatusBusy })
		require.LessOrEqual(t, len(answered), 2*maxTenantReplySize/rowSize)

		s.server.Handle(scriptPrefix, request, healthy)
		s.advanceClock(0)
		require.Equal(t, []message.Status{message.StatusOK}, healthy.statuses)
		stalled.isDrained = true
		s.advanceClock(2 * maxReplyHoldTime)
		require.Zero(t, s.server.requestMemory.replies.stalledSize.Load()+s.server.requestMemory.replies.size.Load())
	}
}

func TestCongestionDelaysLargeWritesAndRefusesHugeRows(t *testing.T) {
	s := newScript(t)
	s.server.config.IsCongested = func() bool { return true }
	s.output.Reset()
	s.sendRequest("huge", scriptPrefix, makeInsert("a", 2*maxReplacedSize, admission.StageCommit))
	s.sendRequest("large", scriptPrefix, makeInsert("b", 2*maxInlineRequestSize, admission.StageCommit))
	s.advanceClock(maxCongestionWait / 2)
	require.Empty(t, s.output.String())
	s.advanceClock(maxCongestionWait)
	require.Contains(t, s.output.String(), "huge: busy")
	require.Contains(t, s.output.String(), "large: ok")
}

func TestDatabasesTakeTurnsAtHugeWrites(t *testing.T) {
	server := newScript(t).server
	write := func(name string, now time.Duration) error {
		a := &attempt{operation: &operation{server: server, tenant: &tenant{prefix: []byte(name)}, isLarge: true}, now: now}
		defer a.releaseCommand(server)
		return a.admitCommand(maxHugeWriteRate)
	}
	require.NoError(t, write("heavy", 0))
	require.ErrorIs(t, write("heavy", time.Second/2), message.StatusBusy)
	require.NoError(t, write("heavy", time.Second))
	require.ErrorIs(t, write("light", time.Second), message.StatusBusy)
	require.ErrorIs(t, write("heavy", 2*time.Second), message.StatusBusy)
	require.ErrorIs(t, write("other", 2*time.Second), message.StatusBusy)
	require.NoError(t, write("light", 2*time.Second))
	require.ErrorIs(t, write("other", 3*time.Second), message.StatusBusy)
	require.NoError(t, write("other", 3*time.Second+hugeWriteTurnTimeout), "a database that has given up loses its turn")
}

func TestSmallNodeRefusesToReplaceHugeRowButDeletesIt(t *testing.T) {
	const rowSize = 14 << 20
	server := newScript(t).server
	server.config.RequestMemorySize = 20 << 20
	write := func(requestSize int64) error {
		return (&attempt{operation: &operation{server: server, tenant: new(tenant), isLarge: true, memorySize: requestSize}}).admitCommand(rowSize)
	}
	require.ErrorIs(t, write(rowSize), message.StatusRowExceedsMemory)
	server.config.RequestMemorySize = rowSize / 2
	require.NoError(t, write(operationSize))
}

func TestConcurrentAttemptsReserveTheirLargeCommands(t *testing.T) {
	server := newScript(t).server
	server.config.RequestMemorySize = 8 << 20
	first, second := &attempt{operation: &operation{server: server, isLarge: true}}, &attempt{operation: &operation{server: server, isLarge: true}}
	require.NoError(t, first.admitCommand(5<<20))
	require.ErrorIs(t, second.admitCommand(5<<20), message.StatusBusy)
	second.releaseCommand(server)
	first.releaseCommand(server)
	require.NoError(t, second.admitCommand(5<<20))
}
