package exec

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// callerWrites describes what a statement has written between two rows of a suspended VOLATILE function. In PostgreSQL, a scan that the
// function starts afterwards sees those writes, but not those of triggers and other functions. No savepoint selects just these.
type callerWrites struct {
	// savepoint precedes the latest of the writes.
	savepoint    kv.Savepoint
	tableOIDs    []catalog.OID
	functionName string
	// isPending is set until the first of the writes.
	isPending bool
}

// isObservedBy reports whether function, if it is suspended between two rows, must see the writes of the execution.
func (e *execution) isObservedBy(function *builtins.Function) bool {
	definition, isUserFunction := function.Definition.(*catalog.Function)
	return len(e.writtenTableOIDs) > 0 && isUserFunction && definition.Volatility == catalog.Volatile && definition.Language == catalog.LanguageSQL
}

// trackCallerWrites returns readRow with Environment.callerWrites set during its calls.
func (e *execution) trackCallerWrites(function *builtins.Function, readRow builtins.RowIterator) builtins.RowIterator {
	if !e.isObservedBy(function) {
		return readRow
	}
	environment := e.environment
	writes, suspendedAt := environment.callerWrites, environment.Txn.Savepoint()
	if writes == nil || writes.isPending {
		writes = &callerWrites{savepoint: suspendedAt, tableOIDs: e.writtenTableOIDs, isPending: true}
	}
	return func(row []types.Datum) (bool, error) {
		if environment.Txn.Savepoint() != suspendedAt {
			writes = &callerWrites{savepoint: suspendedAt, tableOIDs: e.writtenTableOIDs, functionName: function.Name}
		}
		previous := environment.callerWrites
		defer func() { environment.callerWrites = previous }()
		environment.callerWrites = writes
		hasRow, err := readRow(row)
		suspendedAt = environment.Txn.Savepoint()
		return hasRow, err
	}
}

// precedesCallerWrites reports whether the execution started before a write of Environment.callerWrites, which may be pending.
func (e *execution) precedesCallerWrites() bool {
	writes := e.environment.callerWrites
	return writes != nil && e.savepoint <= writes.savepoint
}

// missesCallerWrites reports whether such a write has been made.
func (e *execution) missesCallerWrites() bool {
	return e.precedesCallerWrites() && !e.environment.callerWrites.isPending
}

// findScan returns a scan of a written table in node, or nil.
func (w *callerWrites) findScan(node plan.Node) *plan.Scan {
	if search, isSearch := node.(*plan.SearchScan); isSearch {
		node = search.Rows
	}
	if scan, isScan := node.(*plan.Scan); isScan && slices.Contains(w.tableOIDs, scan.Table.OID) {
		return scan
	}
	for _, input := range node.GetStructure().Inputs {
		if scan := w.findScan(input); scan != nil {
			return scan
		}
	}
	return nil
}

func (w *callerWrites) newScanError(scan *plan.Scan) error {
	return sqlstate.Errorf(sqlstate.FeatureNotSupported, `a new scan of table "%s" in function "%s" after its caller has written that table is not supported`,
		scan.Table.Name, w.functionName).
		WithHint("Call the function in FROM or declare it STABLE, so that it reads the table as of the start of the statement.")
}

// scansCallerTable reports whether node reads a table that the caller can write between two of its rows.
func (e *execution) scansCallerTable(node plan.Node) bool {
	return e.precedesCallerWrites() && e.environment.callerWrites.findScan(node) != nil
}

// checkCallerWrites fails if a start of node, which may be nil, would miss rows that it returns in PostgreSQL.
func (e *execution) checkCallerWrites(node plan.Node) error {
	if node == nil || !e.missesCallerWrites() {
		return nil
	}
	if scan := e.environment.callerWrites.findScan(node); scan != nil {
		return e.environment.callerWrites.newScanError(scan)
	}
	return nil
}

// checkReads is checkCallerWrites for the reads that o has added. It accepts those whose results the writes have not changed.
// If the consumer has a rowGoal, a sole range is checked only as far as it is fetched.
func (o *scan) checkReads(rowGoal int) error {
	e, reader := o.execution, &o.reader
	if !e.missesCallerWrites() || !e.scansCallerTable(o.node) {
		return nil
	}
	startedAt := e.environment.Txn.Savepoint()
	if rowGoal > 0 && len(reader.reads) == 1 && reader.reads[0].End != nil && reader.lock == kv.LockNone {
		reader.checkFetched = func(fetched kv.Read) error { return o.compareReads([]kv.Read{fetched}, startedAt) }
		return nil
	}
	return o.compareReads(reader.reads, startedAt)
}

// compareReads fails if the writes until startedAt have changed what o takes from reads.
func (o *scan) compareReads(reads []kv.Read, startedAt kv.Savepoint) error {
	digestWithoutWrites, err := o.digestReads(reads, o.execution.savepoint)
	if err != nil {
		return err
	}
	digestWithWrites, err := o.digestReads(reads, startedAt)
	if err == nil && !bytes.Equal(digestWithoutWrites, digestWithWrites) {
		return o.execution.environment.callerWrites.newScanError(o.node)
	}
	return err
}

// digestReads returns a hash of the keys of reads and the columns that o uses, which does not depend on how storage divides them into replies.
func (o *scan) digestReads(reads []kv.Read, before kv.Savepoint) ([]byte, error) {
	e, digest := o.execution, sha256.New()
	slots := make([]plan.ColumnID, len(o.node.Columns))
	for position, id := range o.node.Columns {
		if id != 0 || o.node.ValueColumn != 0 {
			slots[position] = plan.ColumnID(position + 1)
		}
	}
	decoder, values := newDecoder(o.node, slots), make([]types.Datum, len(slots)+1)
	var encoded []byte
	for _, read := range reads {
		for hasMore := true; hasMore; {
			results, err := e.environment.Txn.Read(e.environment.StatementContext, []kv.Read{read}, kv.ReadOptions{Before: before})
			if err != nil {
				return nil, err
			}
			for _, pair := range results[0].Pairs {
				if decoder != nil {
					if err := decoder.Decode(pair.Value, values); err != nil {
						return nil, err
					}
				}
				encoded = types.AppendValue(types.AppendValue(encoded[:0], types.NewBytes(pair.Key)), types.NewBytes(pair.RowKey))
				for _, value := range values {
					encoded = types.AppendValue(encoded, value)
				}
				digest.Write(encoded)
			}
			if err := e.meter.Step(1 + len(results[0].Pairs)); err != nil {
				return nil, err
			}
			hasMore = read.Advance(results[0])
		}
	}
	return digest.Sum(nil), nil
}

// fetchChecked is fetch for a reader with checkFetched. It bypasses the caches, which would hide how far the scan has come.
func (r *pairReader) fetchChecked() error {
	read, state := &r.reads[0], &r.states[0]
	fetched, request := *read, *read
	request.Limit = r.batchSize
	results, err := r.execution.read([]kv.Read{request}, r.lock)
	if err != nil {
		return err
	}
	r.discard(state)
	*state = readState{Result: results[0], size: results[0].GetMemorySize(), isComplete: !read.Advance(results[0])}
	if err := r.memory.grow(state.size); err != nil {
		return err
	}
	if !state.isComplete && read.Reverse {
		fetched.Start = read.End
	} else if !state.isComplete {
		fetched.End = read.Start
	}
	r.growBatch()
	return r.checkFetched(fetched)
}
