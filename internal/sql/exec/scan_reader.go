package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
)

const (
	// maxReadsPerRequest bounds the reads that share one round trip.
	maxReadsPerRequest = 1024
	// A scan that outlasts its row goal asks for batchGrowthFactor times as many rows each time, and past
	// maxLimitedBatchSize for as many as fit in a reply.
	batchGrowthFactor   = 4
	maxLimitedBatchSize = 4096
	// minSelectedPointCount is the number of point reads from which storage can filter and project their rows.
	minSelectedPointCount = 32
)

var lockModes = [...]kv.LockMode{plan.WaitBlock: kv.LockWait, plan.WaitSkip: kv.LockSkipLocked, plan.WaitError: kv.LockNoWait}

var lockStrengths = [...]kv.LockMode{
	plan.LockKeyShare: kv.ForKeyShare, plan.LockShare: kv.ForShare, plan.LockNoKeyUpdate: kv.ForNoKeyUpdate, plan.LockUpdate: kv.ForUpdate,
}

var candidateModes = [...]kv.LockMode{plan.WaitBlock: kv.LockNone, plan.WaitSkip: kv.LockCandidates, plan.WaitError: kv.LockNoneNoWait}

func getLockMode(lock plan.RowLock) kv.LockMode {
	if lock.Strength == plan.LockNone {
		return candidateModes[lock.Wait]
	}
	if lock.Wait == plan.WaitSkip {
		// No read lock protects the values of a candidate.
		lock.Strength = max(lock.Strength, plan.LockShare)
	}
	return lockModes[lock.Wait] | lockStrengths[lock.Strength]
}

// pairReader returns the pairs of a list of reads in order, and fetches them in as few round trips as it can.
type pairReader struct {
	execution   *execution
	lock        kv.LockMode
	cache       *indexCache        // Nil unless the scan is restarted with varying keys.
	selections  *selectionBuilder  // May be nil.
	substitute  *tableSubstitute   // May be nil.
	hintBuilder *hintBuilder       // May be nil.
	prefetched  *prefetchedResults // May be nil.
	// takeRows, if set, is offered the rows of each result. Those that it takes are not returned.
	takeRows func(result kv.Result) (isTaken bool, err error)
	// keyedTable is the result of findKeyedTable.
	keyedTable *catalog.Table
	// onFetch, if set, is called before each request.
	onFetch func()
	// checkFetched, if set until the next reset, receives each part of the sole read before its pairs are returned.
	checkFetched func(fetched kv.Read) error
	reads        []kv.Read
	states       []readState // Parallels reads.
	current      int         // The read whose pairs are being returned.
	batchSize    int         // The Limit of the next request's scans, or 0.
	// maxReadCount bounds the reads of the next request.
	maxReadCount int
	request      []kv.Read
	// fetchedCount is the number of rows that storage has returned in this execution.
	fetchedCount int
	// unpacked holds the current packed row.
	unpacked kv.Pair
	memory   memoryCharge
}

type readState struct {
	// Result holds the rows that are fetched and not yet returned.
	kv.Result
	cached     []packedEntry // The same, from the index cache.
	size       int           // The memory of the reply that the rows are a part of.
	isComplete bool
}

func (s *readState) isPending() bool { return !s.isComplete && s.GetRowCount() == 0 }

// reset drops the reads and their results.
func (r *pairReader) reset() {
	r.reads, r.states, r.request = resetSlice(r.reads), resetSlice(r.states), resetSlice(r.request)
	r.unpacked.Value, r.checkFetched = nil, nil
	if r.substitute != nil {
		r.substitute.reset()
	}
	r.memory.clear()
}

// start begins to return the pairs of r.reads. The caller expects to need pairGoal pairs of each; 0 means all.
func (r *pairReader) start(pairGoal int) {
	r.states = append(r.states, make([]readState, len(r.reads))...)
	r.current, r.batchSize, r.maxReadCount = 0, pairGoal, maxReadsPerRequest
}

// next returns the next pair of the reads before end, or nil. That of a packed row has only a value.
func (r *pairReader) next(end int) (*kv.Pair, error) {
	for r.current < end {
		state := &r.states[r.current]
		switch {
		case len(state.cached) > 0:
			r.unpacked.Value = r.cache.takeValue(state)
			return &r.unpacked, nil
		case r.substitute.isActive() && state.GetRowCount() > 0:
			var err error
			if r.unpacked.Value, err = r.substitute.takeValue(&state.Result); err != nil {
				return nil, err
			} else if r.unpacked.Value != nil {
				return &r.unpacked, nil
			}
		case state.PackedCount > 0:
			r.unpacked.Value = state.TakeRow()
			return &r.unpacked, nil
		case len(state.Pairs) > 0:
			pair := &state.Pairs[0]
			state.Pairs = state.Pairs[1:]
			return pair, nil
		case state.isComplete:
			r.skipTo(r.current + 1)
		default:
			if err := r.fetch(); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}

// skipTo abandons the reads before end.
func (r *pairReader) skipTo(end int) {
	for ; r.current < end; r.current++ {
		r.discard(&r.states[r.current])
	}
}

func (r *pairReader) discard(state *readState) {
	if state.size > 0 {
		r.memory.shrink(state.size)
		state.Result, state.size = kv.Result{}, 0
	}
}

// fetch continues the current read and the later ones that have nothing buffered.
func (r *pairReader) fetch() error {
	if r.checkFetched != nil {
		return r.fetchChecked()
	}
	window := r.states[r.current:min(r.current+r.maxReadCount, len(r.states))]
	if r.cache != nil && r.cache.isComplete {
		r.cache.answer(r.reads[r.current:], window)
		return r.execution.meter.Step(len(window))
	}
	if r.onFetch != nil {
		r.onFetch()
	}
	if r.substitute != nil && !r.substitute.isDecided && r.fetchedCount >= minSubstitutedJoinCount && r.batchSize == 0 &&
		len(r.reads) == 1 && r.reads[0].IsContinued {
		if err := r.substitute.substituteIfCheaper(&r.reads[0]); err != nil {
			return err
		}
	}
	r.request = r.request[:0]
	var selection *kv.Selection
	// Storage returns the rows of a few point reads whole, so their selection only narrows their locks. prefetchedResults
	// remembers only whole rows.
	selectsPoints := r.execution.environment.Txn.LocksReads() || len(window) >= minSelectedPointCount && r.prefetched == nil
	if selectsPoints || r.reads[r.current].End != nil {
		var err error
		if selection, err = r.getSelection(); err != nil {
			return err
		}
	}
	for i := range window {
		if window[i].isPending() {
			read := r.reads[r.current+i]
			if read.End != nil {
				read.Limit, read.Selection = r.batchSize, selection
			} else if selectsPoints {
				read.Selection = selection
			}
			r.request = append(r.request, read)
		}
	}
	results, err := r.read(r.request)
	if err != nil {
		return err
	}
	for i := range window {
		if state := &window[i]; state.isPending() {
			r.discard(state)
			result := results[0]
			results = results[1:]
			*state = readState{Result: result, size: result.GetMemorySize(), isComplete: !r.reads[r.current+i].Advance(result)}
			if err := r.memory.grow(state.size); err != nil {
				return err
			}
			if r.takeRows != nil {
				if isTaken, err := r.takeRows(result); err != nil {
					return err
				} else if isTaken {
					state.Result = kv.Result{}
				}
			}
			r.fetchedCount += result.GetRowCount()
		}
	}
	r.growBatch()
	return nil
}

// read answers reads from the results of hints, or else from storage.
func (r *pairReader) read(reads []kv.Read) ([]kv.Result, error) {
	if r.prefetched != nil && (len(r.prefetched.byStart) > 0 || len(reads) >= minRememberedReadCount) {
		return r.prefetched.read(reads, r.readFromStorage)
	}
	return r.readFromStorage(reads)
}

func (r *pairReader) readFromStorage(reads []kv.Read) (results []kv.Result, err error) {
	var hints *kv.PrefetchHints
	// A scan without a limit that needs several replies is too long for hints to pay.
	if r.hintBuilder != nil && len(reads) > 0 && (reads[0].Limit > 0 || !reads[0].IsContinued) && !r.substitute.isActive() {
		hints = r.hintBuilder.prepare(r.batchSize)
	}
	if r.cache != nil {
		results, err = r.cache.lookUp(reads, hints)
	} else {
		precedesRowLock := slices.Contains(r.execution.lockedTables, r.keyedTable)
		results, err = r.execution.readWithOptions(reads, kv.ReadOptions{Lock: r.lock, PrefetchHints: hints, PrecedesRowLock: precedesRowLock})
	}
	if err == nil && hints != nil {
		err = r.hintBuilder.distribute()
	}
	return results, err
}

func (r *pairReader) getSelection() (*kv.Selection, error) {
	if r.substitute.isActive() {
		return r.substitute.selections.getSelection()
	}
	if r.selections == nil {
		return nil, nil
	}
	return r.selections.getSelection()
}

// growBatch enlarges the next request. A locking one stays small, so that it locks few rows that are not needed.
func (r *pairReader) growBatch() {
	if r.lock.SkipsLocked() {
		return
	}
	r.maxReadCount = min(r.maxReadCount*batchGrowthFactor, maxReadsPerRequest)
	if r.batchSize *= batchGrowthFactor; r.batchSize > maxLimitedBatchSize {
		r.batchSize = 0
	}
}

// read executes reads as of the start of the statement.
func (e *execution) read(reads []kv.Read, lock kv.LockMode) ([]kv.Result, error) {
	return e.readWithOptions(reads, kv.ReadOptions{Lock: lock})
}

func (e *execution) readWithOptions(reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	environment := e.environment
	options.Before = e.savepoint
	environment.calls.readCount++
	if environment.callBatch != nil {
		return environment.callBatch.read(reads, options)
	}
	if options.Lock == kv.LockCandidates {
		options.PrefetchHints, options.SeenAt = nil, &e.candidatesSeenAt
	}
	startCost := environment.Txn.GetStorageCost()
	results, err := environment.Txn.Read(environment.StatementContext, reads, options)
	e.storageCost += environment.Txn.GetStorageCost() - startCost
	return results, err
}
