package concurrency

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// TestScripts runs the files in testdata against a real Server, on one goroutine, with a fake clock and a fake replica.
// Each file starts with one range and an empty database at version 2. `go test -rewrite` updates the expected output,
// which lists replies as they arrive. The commands are:
//
//	send NAME TYPE [range=KEY] [incarnation=N] [FIELD=VALUE...]
//	    Sends a request to home, or to the range of KEY. TYPE and FIELD are the names in package message, as in
//	    `send c1 commit mutations=(a:1) is-schema-change`; parseValue has the syntax of values. The commands on the
//	    following lines run in the middle of the request, during its first read from the engine.
//	    With txn=NAME, which a register and its take-version get by default, the request has a Locker with that
//	    transaction's last token, and FIELD may also be one of the locker's.
//	hold                Holds all further proposals.
//	apply [COUNT]       Applies the first COUNT held proposals, or else all, and then holds no more.
//	advance DURATION    Advances the clock.
//	change-leader       Rejects the held proposals, and starts new leaderships.
//	restart             Is change-leader that also discards the server's memory.
//	store-locks         Prepares the transfer of home's leadership.
//	fail-handover       Ends that transfer without a new leadership.
//	split KEY           Starts a range at KEY.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := newScript(t)
		datadriven.RunTest(t, path, func(_ *testing.T, data *datadriven.TestData) string {
			s.output.Reset()
			s.runCommand(data.Cmd, data.CmdArgs, data.Input)
			return s.output.String()
		})
	})
}

const scriptIncarnation = 2

var (
	scriptPrefix     = keys.MakeDatabasePrefix([]byte("script"), "app")
	scriptDataPrefix = slices.Clip(keys.AppendIncarnation(slices.Clone(scriptPrefix), scriptIncarnation))
)

type script struct {
	disk   *vfs.MemFS
	t      *testing.T
	output strings.Builder
	clock  fakeClock
	engine *pebble.DB
	server *Server
	ranges []*fakeLeadership

	proposals []heldProposal
	isHolding bool
	// endHandover ends the operation of the last store-locks.
	endHandover func(error)
	// onEngineRead, if set, is called once from within the next read of the engine.
	onEngineRead atomic.Pointer[func()]
	// counter numbers commits and stands in for random numbers.
	counter   uint64
	commitIDs map[string]message.CommitID
	// tokens has the last lock token of each transaction.
	tokens map[uint64]uint64
}

func newScript(t *testing.T) *script {
	s := &script{t: t, commitIDs: map[string]message.CommitID{}, tokens: map[uint64]uint64{}}
	comparer := *pebble.DefaultComparer
	comparer.Split = func(key []byte) int {
		if interrupt := s.onEngineRead.Swap(nil); interrupt != nil {
			(*interrupt)()
		}
		return len(key)
	}
	var err error
	s.disk = vfs.NewMem()
	s.engine, err = pebble.Open("", &pebble.Options{
		FS: s.disk, Comparer: &comparer, DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatTableFormatV6,
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		s.server.Close()
		require.NoError(t, s.engine.Close())
	})
	s.startServer()
	s.ranges = []*fakeLeadership{s.startRange(keys.ClusterSpan, nil)}
	budget := admission.Budget{RUPerSecond: 1e9, BurstRU: 1e9, MaxStorageSize: 1 << 40}
	s.sendRequest("create", scriptPrefix, &message.Request{Body: &message.Create{Header: kv.Header{Budget: budget}}})
	s.advanceClock(0)
	return s
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func (s *script) startServer() {
	var err error
	s.server, err = NewServer(Config{
		Engine: s.engine, Clock: &s.clock, Scheduler: admission.NewScheduler(&s.clock, 4), Client: s,
		Logger: slog.New(slog.DiscardHandler), Random: s.incrementCounter,
	})
	require.NoError(s.t, err)
}

func (s *script) incrementCounter() uint64 {
	s.counter++
	return s.counter
}

// StartTask implements TaskRunner. The script itself sends a task's requests.
func (s *script) StartTask(_ context.Context, _ []byte, task message.Task, done func(error)) {
	fmt.Fprintf(&s.output, "task: %s version=%d\n", [...]string{"resolve", "measure", "reclaim"}[task.Kind], task.Version)
	s.clock.AfterFunc(0, func() { done(nil) })
}

func (s *script) runCommand(command string, arguments []datadriven.CmdArg, input string) {
	var duration time.Duration
	switch command {
	case "send":
		s.runSend(arguments, input)
		return
	case "hold":
		s.isHolding = true
	case "apply":
		count := len(s.proposals)
		if s.isHolding = len(arguments) > 0; s.isHolding {
			s.parseInto(&count, arguments[0].Key)
		}
		for range count {
			s.finishProposal()
		}
	case "advance":
		s.parseInto(&duration, arguments[0].Key)
	case "change-leader", "restart":
		s.replaceLeaderships(command == "restart", nil)
	case "store-locks":
		s.server.HandOver([]kv.RangeID{s.ranges[0].descriptor.RangeID}, func(done func(error)) { s.endHandover = done }, func(error) {})
	case "fail-handover":
		s.endHandover(replica.ErrReplicaBehind)
	case "split":
		s.replaceLeaderships(false, append(scriptDataPrefix, parseKey(arguments[0].Key)...))
	default:
		s.t.Fatalf("unknown command %q", command)
	}
	s.advanceClock(duration)
}

func (s *script) runSend(arguments []datadriven.CmdArg, input string) {
	name, clusterKey := arguments[0].Key, scriptPrefix
	request := &message.Request{Body: s.makeBody(arguments[1].Key), Incarnation: scriptIncarnation}
	if request.GetType() == message.TypeRegister || request.GetType() == message.TypeTakeVersion {
		s.setTransaction(request, name)
	}
	for _, argument := range arguments[2:] {
		switch argument.Key {
		case "txn":
			s.setTransaction(request, argument.Vals[0])
		case "incarnation":
			s.parseInto(&request.Incarnation, argument.Vals[0])
		case "range":
			clusterKey = append(scriptDataPrefix, parseKey(argument.Vals[0])...)
		default:
			s.setField(request, argument)
		}
	}
	if input != "" {
		s.onEngineRead.Store(new(func() {
			for line := range strings.Lines(input) {
				command, arguments, err := datadriven.ParseLine(line)
				require.NoError(s.t, err)
				s.runCommand(command, arguments, "")
			}
		}))
	}
	responder := s.sendRequest(name, clusterKey, request)
	s.advanceClock(0)
	require.Nil(s.t, s.onEngineRead.Load(), "request %s has not read the engine", name)
	if !responder.isAnswered {
		fmt.Fprintf(&s.output, "%s: pending\n", name)
	}
}

func (s *script) setTransaction(request *message.Request, name string) {
	request.TxnID = uint64(crc32.ChecksumIEEE([]byte(name)))
	if requestType := request.GetType(); requestType != message.TypeUnlock && requestType != message.TypeHeartbeat {
		request.Locker = &message.Locker{Token: s.tokens[request.TxnID], LocksReads: true}
	}
}

func (s *script) sendRequest(name string, clusterKey []byte, request *message.Request) *scriptResponder {
	if request.GetType().IsCommit() && request.CommitID == (message.CommitID{}) {
		request.CommitID = message.CommitID{0, s.incrementCounter()}
	}
	responder := &scriptResponder{script: s, name: name, txnID: request.TxnID}
	s.server.Handle(clusterKey, request.Append(nil), responder)
	return responder
}

// advanceClock runs everything that becomes due within duration.
func (s *script) advanceClock(duration time.Duration) {
	deadline := s.clock.now + duration
	for {
		if len(s.proposals) > 0 && !s.isHolding {
			s.finishProposal()
		} else if !s.clock.runNextTimer(deadline) {
			s.clock.now = deadline
			return
		}
	}
}

// finishProposal applies the first proposal, or rejects it if its leadership has ended.
func (s *script) finishProposal() {
	first := s.proposals[0]
	s.proposals = s.proposals[1:]
	if first.leadership.isStopped {
		first.done(replica.Rejected)
		return
	}
	batch := s.engine.NewBatch()
	defer batch.Close()
	if len(first.command.Batch) > 0 {
		require.NoError(s.t, batch.SetRepr(first.command.Batch))
	}
	if summary := first.command.Summary; summary.Key != nil {
		require.NoError(s.t, batch.Set(summary.Key, summary.Value, nil))
	}
	require.NoError(s.t, batch.Commit(pebble.NoSync))
	first.leadership.state = first.command.State
	first.done(replica.Applied)
}

func (s *script) startRange(span keys.Span, state []byte) *fakeLeadership {
	started := &fakeLeadership{script: s, state: state, descriptor: kv.RangeDescriptor{RangeID: kv.RangeID(s.incrementCounter()), Span: span}}
	s.server.StartLeadership(started, state)
	return started
}

// replaceLeaderships ends every leadership and starts new ones, with a boundary at splitKey unless that is nil.
func (s *script) replaceLeaderships(replacesServer bool, splitKey []byte) {
	ended := s.ranges
	for _, old := range ended {
		old.isStopped = true
		s.server.StopLeadership(old)
	}
	for len(s.proposals) > 0 {
		s.finishProposal()
	}
	if replacesServer {
		s.server.Close()
		s.startServer()
	}
	s.ranges, s.isHolding = nil, false
	for _, old := range ended {
		span := old.descriptor.Span
		if splitKey != nil && span.Contains(splitKey) {
			left, batch := keys.Span{Start: span.Start, End: splitKey}, s.engine.NewBatch()
			rightState, err := s.server.SplitData(left, old.state, batch)
			require.NoError(s.t, err)
			require.NoError(s.t, batch.Commit(pebble.NoSync))
			s.ranges = append(s.ranges, s.startRange(left, old.state))
			span.Start, old.state = splitKey, rightState
		}
		s.ranges = append(s.ranges, s.startRange(span, old.state))
	}
}

type scriptResponder struct {
	script     *script
	name       string
	txnID      uint64
	isAnswered bool
}

func (r *scriptResponder) Reply(reply []byte, _ bool) {
	var response message.Response
	require.NoError(r.script.t, response.Decode(bytes.Clone(reply)))
	if response.Status == message.StatusOK && response.Details != nil && response.Details.CommitID != (message.CommitID{}) {
		r.script.commitIDs[r.name] = response.Details.CommitID
	}
	if response.Token != 0 {
		r.script.tokens[r.txnID] = response.Token
	}
	r.printOutcome(formatResponse(&response))
}

func (*scriptResponder) DelegateConfirmation(kv.ConfirmingVoter) bool { return false }

func (r *scriptResponder) Redirect() { r.printOutcome("redirect") }

func (r *scriptResponder) printOutcome(outcome string) {
	require.False(r.script.t, r.isAnswered, "request %s is answered twice", r.name)
	r.isAnswered = true
	fmt.Fprintf(&r.script.output, "%s: %s\n", r.name, outcome)
}
