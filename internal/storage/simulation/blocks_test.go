package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// The block workload runs interactive transactions, with filtered and projected scans, an index and savepoints, beside
// autocommit writers. Afterwards it executes them on a model, one at a time in the order of their commit versions.

const (
	itemIndexID, itemsByGroupIndexID = keys.FirstUserIndexID + 5, keys.FirstUserIndexID + 6
	patchedIndexID                   = keys.FirstUserIndexID + 8
	logIndexID                       = keys.FirstUserIndexID + 7
	itemCount, groupCount            = 12, 3
	groupFieldID, amountFieldID      = 1, 2
	blockSessionCount                = 5
	blockDuration                    = 15 * time.Second
)

var errItemExists = errors.New("the item exists")

// item is a row. No scan reads its note.
type item struct{ group, amount, note byte }

type itemTable map[byte]item

func (i item) encode() []byte {
	return []byte{fields.RowHeader, groupFieldID, fields.TagSmallInt + i.group, amountFieldID, fields.TagSmallInt + i.amount, 3, fields.TagSmallInt + i.note}
}

func decodeItem(row []byte) item {
	decoded := item{group: row[2] - fields.TagSmallInt, amount: row[4] - fields.TagSmallInt}
	if len(row) > 5 {
		decoded.note = row[6] - fields.TagSmallInt
	}
	return decoded
}

func makeItemKey(id byte) []byte { return makeRelativeKey(itemIndexID, int(id)) }

func makeEntryKey(group, id byte) []byte {
	return append(makeRelativeKey(itemsByGroupIndexID, int(group)), id)
}

// blockStep repeats one statement on the model, and reports whether it has the recorded result.
type blockStep func(table *itemTable) bool

type blockRecord struct {
	steps []blockStep
	// version is zero unless the block has committed writes. earliestVersion was acknowledged before it started.
	version, earliestVersion kv.Version
	trace                    []string
}

func (r *blockRecord) applyTo(table itemTable) (_ itemTable, isMatch bool) {
	table = maps.Clone(table)
	for _, step := range r.steps {
		if !step(&table) {
			return nil, false
		}
	}
	return table, true
}

type blockWorkload struct {
	*transactionCluster
	// hasFaults is set if nodes crash and pause. Otherwise no commit may fail, whatever happens to the ranges.
	hasFaults                 bool
	unadmittedRate, blindRate float64
	// locksOnlyReads makes most transactions not interactive, and call LockReads before one of their statements.
	locksOnlyReads      bool
	records             []*blockRecord
	acknowledgedVersion kv.Version
	// unknownAfter is below every commit whose outcome is unknown, or zero.
	unknownAfter kv.Version
	commitCount  int
	lastLogID    uint32
}

func TestRandomBlocks(t *testing.T) { runRandomBlocks(t, (*blockWorkload).changeRanges, 400, 1500) }

func TestRandomTransactionsThatLockOnlyReads(t *testing.T) {
	runBlockWorkload(t, true, (*blockWorkload).changeRanges, 400, 1500)
}

// runRandomBlocks calls changeRanges at one of the mean intervals.
func runRandomBlocks(t *testing.T, changeRanges func(w *blockWorkload, splitsDatabase bool), intervalMilliseconds ...int) {
	runBlockWorkload(t, false, changeRanges, intervalMilliseconds...)
}

func runBlockWorkload(t *testing.T, locksOnlyReads bool, changeRanges func(w *blockWorkload, splitsDatabase bool), intervalMilliseconds ...int) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newTransactionCluster(t, clusterOptions{seed: seed, nodeCount: replicaCount, logSegmentBytes: transactionLogSegmentBytes})
		c.runToCompletion("the databases exist", c.createDatabases)
		w, isRunning, runningCount := &blockWorkload{transactionCluster: c, hasFaults: seed%2 == 0, locksOnlyReads: locksOnlyReads}, true, blockSessionCount
		w.unadmittedRate, w.blindRate = drawElement(&c.scheduler, []float64{0, 0.5, 1, 1}), drawElement(&c.scheduler, []float64{0.2, 0.9})
		for range blockSessionCount {
			owner := &process{scheduler: &c.scheduler}
			client, runtime := c.newClient(owner)
			runtime.Go(func() {
				for database := c.openDatabase(client, &c.databases[0]); isRunning; {
					w.runBlock(runtime, database)
				}
				runningCount--
			})
			c.repeat(3*time.Second, func() bool {
				if w.hasFaults && c.drawBool(0.2) {
					owner.isPaused = true
					c.AfterFunc(c.drawDuration(2*time.Second), owner.resume)
				}
				return isRunning
			})
		}
		for _, n := range c.nodes {
			n.maxLogWriteDelay = c.drawMilliseconds(0, 5, 20)
		}
		splitsDatabase := c.drawBool(0.4)
		c.repeat(c.drawMilliseconds(intervalMilliseconds...), func() bool {
			changeRanges(w, splitsDatabase)
			return isRunning
		})
		c.runFor(blockDuration)
		isRunning = false
		c.waitUntil(2*settleTimeout, "the sessions end", func() bool { return runningCount == 0 })
		require.Greater(t, w.commitCount, 50)
		w.checkRecords()
	})
}

// changeRanges transfers, splits or merges a range of the database as placement does, or else crashes its leader.
func (w *blockWorkload) changeRanges(splitsDatabase bool) {
	key := keys.GetDatabasePrefix(w.databases[0].dataPrefix)
	if splitsDatabase && w.drawBool(0.5) {
		key = slices.Concat(w.databases[0].dataPrefix, drawElement(&w.scheduler, [][]byte{makeItemKey(0), makeItemKey(itemCount / 2), makeEntryKey(1, 0)}))
	}
	leader, status := w.findLeader(key)
	if leader == nil {
		return
	}
	operation := drawElement(&w.scheduler, []rangeOperation{
		w.splitAt(key), w.mergeRight, bindNode((*replica.Store).TransferLeadership, drawElement(&w.scheduler, w.nodes).id),
	})
	switch {
	case !w.hasFaults:
		leader.application.(*transactionApplication).HandOver([]kv.RangeID{status.Descriptor.RangeID},
			func(done func(error)) { operation(leader.store, status.Descriptor, done) }, func(error) {})
	case w.drawBool(0.3) && len(w.listRunningNodes()) == len(w.nodes):
		leader.kill()
		w.AfterFunc(w.drawDuration(time.Second), leader.start)
	default:
		operation(leader.store, status.Descriptor, func(error) {})
	}
}

type blockAttempt struct {
	blockRecord
	workload   *blockWorkload
	txn        kv.Txn
	hasCounted bool
}

func (w *blockWorkload) runBlock(runtime *clientRuntime, database kv.Database) {
	ctx, isInteractive := context.Background(), w.drawBool(0.75) && (!w.locksOnlyReads || w.drawBool(0.3))
	a := &blockAttempt{workload: w, txn: beginTransaction(database, isInteractive)}
	defer a.txn.Rollback()
	a.earliestVersion, a.trace = w.acknowledgedVersion, []string{fmt.Sprint("interactive ", isInteractive)}
	a.txn.StartStatement()
	class, isReadOnly := w.random.Uint32N(3), w.drawBool(0.2)
	if isInteractive && w.drawBool(w.unadmittedRate) {
		// A block that starts with SKIP LOCKED needs no admission, and so overlaps with the others.
		_, err := a.txn.Read(ctx, []kv.Read{{Start: makeItemKey(itemCount)}}, kv.ReadOptions{Lock: kv.LockSkipLocked})
		w.checkExpectedError(err)
	}
	for restartCount := 0; ; restartCount++ {
		err := a.runStatements(ctx, runtime, class, isInteractive, isReadOnly)
		if err == nil {
			if a.version, err = a.txn.Commit(ctx); err == nil {
				w.acknowledgedVersion, w.commitCount = max(w.acknowledgedVersion, a.version), w.commitCount+1
				w.records = append(w.records, &a.blockRecord)
				return
			}
			require.True(w.t, w.hasFaults || !isInteractive, "at %v the commit of %v failed: %v", w.now, a.trace, err)
		}
		w.checkExpectedError(err)
		if sqlstate.HasCode(err, sqlstate.StatementCompletionUnknown) {
			w.unknownAfter = min(cmp.Or(w.unknownAfter, a.earliestVersion+1), a.earliestVersion+1)
		}
		if isInteractive {
			// Whatever the client has seen must be consistent, even if the block fails.
			w.records = append(w.records, &a.blockRecord)
		}
		if isInteractive || !errors.Is(err, kv.ErrConflict) || restartCount == 10 || a.txn.RestartStatement(ctx) != nil {
			return
		}
		a.steps = nil
	}
}

func (a *blockAttempt) runStatements(ctx context.Context, runtime *clientRuntime, class uint32, isInteractive, isReadOnly bool) error {
	w := a.workload
	for position := range 1 + w.random.Uint32N(4) {
		writes := !isReadOnly && w.drawBool(0.5)
		if isInteractive {
			a.txn.StartStatement()
		} else if w.locksOnlyReads && w.drawBool(0.4) {
			a.txn.LockReads()
		}
		isBlind := writes && w.drawBool(w.blindRate)
		a.txn.DescribeStatement(kv.Statement{Shape: 1 + class + 4*position, Writes: writes && w.drawBool(0.9), IsVisible: !isBlind, IsReplayable: w.drawBool(0.5)})
		savepoint, stepCount, saved := a.txn.Savepoint(), len(a.steps), new(itemTable)
		a.steps = append(a.steps, func(table *itemTable) bool { *saved = maps.Clone(*table); return true })
		run, check := a.scanGroup, a.txn.Check
		switch {
		case isBlind && (a.hasCounted || w.drawBool(0.3)):
			run, check = a.appendLogEntry, a.txn.CheckWrite
		case isBlind:
			run, check, a.hasCounted = a.incrementCounter, a.txn.CheckWrite, true
		case writes:
			run = a.changeItem
		case w.drawBool(0.005):
			run = a.countLogEntries
		case w.drawBool(0.01):
			run = a.readCounter
		}
		err := run(ctx)
		if err == nil && (isInteractive || w.drawBool(0.3) || a.hasCondition()) {
			err = check(ctx)
		}
		if errors.Is(err, errItemExists) {
			insert := a.steps[len(a.steps)-1]
			a.steps[len(a.steps)-1] = func(table *itemTable) bool { return !insert(table) }
		} else if err != nil {
			a.steps = a.steps[:stepCount]
			return err
		}
		if err != nil || w.drawBool(0.15) {
			a.trace = append(a.trace, "rollback")
			a.txn.RollbackTo(savepoint)
			a.txn.ReleaseLocks(ctx)
			a.steps = append(a.steps, func(table *itemTable) bool { *table = *saved; return true })
		}
		a.txn.MarkIdle()
		if isInteractive {
			maxThinkTime := w.drawMilliseconds(1, 2, 5, 10)
			if w.drawBool(0.01) {
				maxThinkTime = 500 * time.Millisecond
			}
			_ = runtime.Sleep(ctx, w.drawDuration(maxThinkTime))
		}
	}
	if !isInteractive && isReadOnly {
		return a.txn.Check(ctx)
	}
	return nil
}

func (a *blockAttempt) hasCondition() bool { return a.trace[len(a.trace)-1] == "insert" }

// scanGroup reads the amounts of the first or last items of one group, from the table or through the index.
func (a *blockAttempt) scanGroup(ctx context.Context) error {
	w := a.workload
	group, limit := byte(w.random.IntN(groupCount)), w.random.IntN(3)
	tests := []fields.Test{{FieldID: groupFieldID, Passing: fields.Equal, Operand: []byte{fields.TagSmallInt + group}, EndsClause: true}}
	span := keys.MakeIndexSpan(itemIndexID)
	read := kv.Read{Reverse: w.drawBool(0.3), Limit: limit, IndexJoin: w.drawBool(0.4), Selection: &kv.Selection{
		Program: fields.AppendProgram(nil, tests, fields.Projection{FieldIDs: []uint64{groupFieldID, amountFieldID}}), IsPacked: true, RowSpan: span,
	}}
	if read.IndexJoin {
		span = keys.MakePrefixSpan(makeRelativeKey(itemsByGroupIndexID, int(group)))
	}
	read.Start, read.End, a.trace = span.Start, span.End, append(a.trace, fmt.Sprint("scan ", group))
	var amounts []byte
	for hasMore := true; hasMore && (limit == 0 || len(amounts) < limit); {
		results, err := a.txn.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
		if err != nil {
			return err
		}
		for hasMore = read.Advance(results[0]); results[0].GetRowCount() > 0; {
			if found := decodeItem(results[0].TakeRow()); found.group == group && (limit == 0 || len(amounts) < limit) {
				amounts = append(amounts, found.amount)
			}
		}
	}
	a.steps = append(a.steps, func(table *itemTable) bool {
		var expected []byte
		for _, id := range slices.Sorted(maps.Keys(*table)) {
			if (*table)[id].group == group {
				expected = append(expected, (*table)[id].amount)
			}
		}
		if read.Reverse {
			slices.Reverse(expected)
		}
		return slices.Equal(amounts, expected[:min(len(expected), cmp.Or(limit, itemCount))])
	})
	return nil
}

// changeItem inserts an item, or updates one field of it, or deletes it.
func (a *blockAttempt) changeItem(ctx context.Context) error {
	w := a.workload
	id, fresh := byte(w.random.IntN(itemCount)), item{byte(w.random.IntN(groupCount)), byte(w.random.IntN(100)), byte(w.random.IntN(100))}
	choice := w.random.IntN(6)
	if choice < 2 {
		a.trace = append(a.trace, "insert")
		a.steps = append(a.steps, func(table *itemTable) bool {
			_, exists := (*table)[id]
			(*table)[id] = fresh
			return !exists
		})
		if err := a.txn.Insert(ctx, makeItemKey(id), fresh.encode(), func() error { return errItemExists }); err != nil {
			return err
		}
		return a.txn.Create(makeEntryKey(fresh.group, id), makeItemKey(id))
	}
	a.trace = append(a.trace, fmt.Sprint("change ", id, " by ", choice))
	results, err := a.txn.Read(ctx, []kv.Read{{Start: makeItemKey(id)}}, kv.ReadOptions{Lock: kv.LockMode(min(1, w.random.IntN(5))), IsBlind: w.drawBool(0.5)})
	if err != nil {
		return err
	} else if len(results[0].Pairs) == 0 {
		a.steps = append(a.steps, func(table *itemTable) bool { _, exists := (*table)[id]; return !exists })
		return nil
	}
	old := decodeItem(results[0].Pairs[0].Value)
	changed := [...]item{2: {fresh.group, old.amount, old.note}, 3: {old.group, fresh.amount, old.note}, 4: {old.group, old.amount, fresh.note}, 5: old}[choice]
	a.steps = append(a.steps, func(table *itemTable) bool {
		stored, exists := (*table)[id]
		(*table)[id] = changed
		if choice == 5 {
			delete(*table, id)
		}
		return exists && stored == old
	})
	if choice == 5 {
		return errors.Join(a.txn.Delete(makeItemKey(id)), a.txn.Delete(makeEntryKey(old.group, id)))
	} else if changed.group != old.group {
		err = errors.Join(a.txn.Delete(makeEntryKey(old.group, id)), a.txn.Put(makeEntryKey(changed.group, id), makeItemKey(id)))
	}
	return errors.Join(err, a.txn.Put(makeItemKey(id), changed.encode()))
}

// checkRecords requires each writer to have seen the state just before its version, and every other block one state
// that is no older than its start.
func (w *blockWorkload) checkRecords() {
	slices.SortStableFunc(w.records, func(left, right *blockRecord) int { return cmp.Compare(left.version, right.version) })
	states, versions := []itemTable{{}}, []kv.Version{0}
	for _, record := range w.records {
		if record.version != 0 && (w.unknownAfter == 0 || record.version < w.unknownAfter) {
			next, isMatch := record.applyTo(states[len(states)-1])
			require.True(w.t, isMatch, "the block of version %d is not serializable: %v", record.version, record.trace)
			states, versions = append(states, next), append(versions, record.version)
		}
	}
	for _, record := range w.records {
		if first, _ := slices.BinarySearch(versions, record.earliestVersion); record.version == 0 && w.unknownAfter == 0 {
			require.True(w.t, slices.ContainsFunc(states[first:], func(state itemTable) bool {
				_, isMatch := record.applyTo(state)
				return isMatch
			}), "no state from version %d explains %v", record.earliestVersion, record.trace)
		}
	}
}
