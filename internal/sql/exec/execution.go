package exec

import (
	"errors"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/explain"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// operator yields rows by writing registers.
//
// An operator that overwrites the registers of its input, as one that buffers rows does, must restore the input's
// last row before it asks for the next: the input may be a join that still depends on them.
type operator interface {
	// open starts or restarts the operator. rowGoal is the number of rows after which the consumer expects to stop,
	// or 0 if it reads all. It sizes storage requests, and does not limit the rows.
	open(rowGoal int) error
	// next reports whether it has written another row. It is not called again after it returns false.
	next() (bool, error)
}

// execution is one instance of a plan. It is built once and then serves one execution at a time.
type execution struct {
	statement  *plan.Statement // Nil for a standalone expression.
	binding    *plan.Binding
	registers  []types.Datum
	parameters []types.Datum
	// lockedTables are those whose rows the plan changes or locks after a scan.
	lockedTables []*catalog.Table

	// These are set from attach until detach.
	environment *Environment
	context     *builtins.Context
	meter       *admission.Meter
	// literalLocation and literalTime are the time zone and the transaction time with which the statement was parsed.
	literalLocation *time.Location
	literalTime     int64
	// literalPath resolves the names in the statement's literals, such as 't'::regclass.
	literalPath catalog.SearchPath
	// startRoleOID and startPath were the current user and the search path at attach.
	startRoleOID catalog.OID
	startPath    catalog.SearchPath
	// startCatalog is what the system relations show, whatever DDL runs before their scans open.
	startCatalog *catalog.Catalog
	// caller is the previous Environment.caller while this execution is the current one or calls it.
	caller *execution
	// suspension is nil unless Cursor.AllowSuspension has been called.
	suspension *suspension
	// inlinableFunctions caches isInlinable.
	inlinableFunctions map[*catalog.Function]bool
	// savepoint hides the statement's own writes from its reads.
	savepoint kv.Savepoint
	// candidatesSeenAt is kv.ReadOptions.SeenAt.
	candidatesSeenAt kv.Version
	reservedSize     int
	// storageCost sums the modelled cost of the reads.
	storageCost admission.Cost
	// hasReadingCall is set when a callMemo stores the result of a call that has read from storage.
	hasReadingCall bool
	// singleRunCounts has the number of completed runs of each subquery and function with HasSingleCalls.
	singleRunCounts []*int

	finishers []func() error
	closers   []func()
	mutations *mutationQueue
	// writtenTableOIDs has the targets of the statement's mutations.
	writtenTableOIDs []catalog.OID

	// These are used while the instance is built.
	observingCallCount   int // The calls of set functions for which isObservedBy holds, and the locks that refuse written rows.
	subqueries           map[*plan.Expr]evaluator
	quantifiedSubqueries map[*plan.Expr]*quantifiedSubquery
	callMemos            map[*plan.Expr]*callMemo
	commonTables         map[*plan.CommonTable]*commonTable
	lookaheads           map[*plan.Lookahead]*lookahead
	prefetchedResults    map[*plan.Scan]*prefetchedResults
	searchScans          map[*plan.SearchScan]*searchScan
	workTables           map[plan.ColumnID]*rowBuffer
	// skipsCaching is set where caching an expression's value for the execution cannot pay.
	skipsCaching bool

	// statistics is set for EXPLAIN ANALYZE.
	statistics map[plan.Node]*explain.NodeStatistics
}

func (e *execution) initialize(binding *plan.Binding) {
	values := e.newScratch(len(binding.Registers) + len(binding.ParameterTypes))
	e.binding = binding
	e.registers, e.parameters = values[:len(binding.Registers)], values[len(binding.Registers):]
}

func (e *execution) attach(environment *Environment, binding *plan.Binding) {
	e.environment, e.context, e.meter = environment, &environment.Context, environment.Meter
	e.literalLocation, e.literalTime = environment.Location, environment.TransactionTime
	e.startRoleOID, e.startPath, e.literalPath = environment.Access.RoleOID, environment.SearchPath, environment.SearchPath
	e.startCatalog = environment.Catalog
	if (len(binding.Tables) > 0 || binding.CallsUserFunctions) && environment.Txn != nil {
		e.savepoint = environment.Txn.Savepoint()
	}
	if binding.HasHiddenCandidates {
		environment.calls.deviationCount++
	}
	if environment.watchesRole && slices.ContainsFunc(binding.FunctionOIDs, environment.isPrivateFunction) {
		environment.calls.roleReadCount++
	}
	observer := environment.CatalogObserver
	if observer == nil {
		return
	}
	if len(binding.Tables)+len(binding.TypeTables) > 0 {
		observer.ReadTables(binding.Tables)
		observer.ReadTables(binding.TypeTables)
	}
	for _, access := range binding.Accesses {
		observer.RecordAccess(access)
	}
	for _, oid := range binding.FunctionOIDs {
		observer.ReadFunction(oid)
	}
	if len(binding.TypeDefinerOIDs) > 0 {
		observer.ReadTypes(binding.TypeDefinerOIDs)
	}
}

// detach drops every value and reference that belongs to the session, so that another can use the instance.
func (e *execution) detach() {
	for _, closer := range e.closers {
		closer()
	}
	e.release(e.reservedSize)
	e.environment, e.context, e.meter, e.savepoint, e.startCatalog, e.suspension = nil, nil, nil, 0, nil, nil
	e.startPath, e.literalPath, e.inlinableFunctions = catalog.SearchPath{}, catalog.SearchPath{}, nil
}

// addCloser registers a function that clears an operator's state at the end of every execution.
func (e *execution) addCloser(closer func()) { e.closers = append(e.closers, closer) }

// addFinisher registers a function that runs once every operator of a data-modifying statement is exhausted.
func (e *execution) addFinisher(finisher func() error) { e.finishers = append(e.finishers, finisher) }

// reserve charges size bytes to the meter until they are released or the execution ends.
func (e *execution) reserve(size int) error {
	if err := e.meter.Grow(size); err != nil {
		return err
	}
	e.reservedSize += size
	return nil
}

func (e *execution) release(size int) {
	if size != 0 {
		e.meter.Shrink(size)
		e.reservedSize -= size
	}
}

// isOutOfMemory reports whether err is the refusal of a reservation.
func isOutOfMemory(err error) bool {
	failure, ok := errors.AsType[*sqlstate.Error](err)
	return ok && (failure.Code == sqlstate.OutOfMemory || failure.Code == sqlstate.InsufficientResources)
}

// memoryCharge is the part of an execution's memory that one buffer holds.
type memoryCharge struct {
	execution *execution
	size      int
}

func (c *memoryCharge) grow(size int) error {
	if err := c.execution.reserve(size); err != nil {
		return err
	}
	c.size += size
	return nil
}

// adopt takes over size bytes that a function has charged to the meter.
func (c *memoryCharge) adopt(size int) {
	c.size += size
	c.execution.reservedSize += size
}

func (c *memoryCharge) shrink(size int) {
	c.execution.release(size)
	c.size -= size
}

func (c *memoryCharge) clear() { c.shrink(c.size) }

// holdMemory replaces the charge by that of the one value or row, of size bytes, that its owner now refers to.
func (c *memoryCharge) holdMemory(size int) error {
	const minChargedSize = 1024
	if c.size > 0 {
		c.clear()
	}
	if size < minChargedSize {
		return nil
	}
	if err := c.grow(size); err != nil {
		return err
	}
	return c.execution.meter.StepValue(size/minChargedSize, size)
}

func (e *execution) newMemoryCharge() *memoryCharge {
	memory := &memoryCharge{execution: e}
	e.addCloser(memory.clear)
	return memory
}

func (e *execution) listRegisterTypes(columns []plan.ColumnID) []*types.Type {
	registerTypes := make([]*types.Type, len(columns))
	for i, id := range columns {
		registerTypes[i] = e.binding.Registers[id].Type
	}
	return registerTypes
}

func (e *execution) loadRegisters(values []types.Datum, columns []plan.ColumnID) {
	for i, id := range columns {
		values[i] = e.registers[id]
	}
}

func (e *execution) storeRegisters(columns []plan.ColumnID, values []types.Datum) {
	for i, id := range columns {
		e.registers[id] = values[i]
	}
}

func (e *execution) clearRegisters(columns []plan.ColumnID) {
	for _, id := range columns {
		e.registers[id] = types.Null
	}
}

// newScratch returns a slice for intermediate values, which is cleared at the end of each execution.
func (e *execution) newScratch(length int) []types.Datum {
	values := make([]types.Datum, length)
	if length > 0 {
		e.addCloser(func() { clear(values) })
	}
	return values
}

// build instantiates a plan node.
func (e *execution) build(node plan.Node) operator {
	built := e.buildOperator(node)
	if e.statistics == nil {
		return built
	}
	return &countingOperator{built, e.getStatistics(node)}
}

func (e *execution) buildOperator(node plan.Node) operator {
	switch n := node.(type) {
	case *plan.Scan:
		return e.buildScan(n)
	case *plan.SearchScan:
		return e.getSearchScan(n)
	case *plan.SearchChoice:
		return e.buildSearchChoice(n)
	case *plan.SystemScan:
		return e.buildSystemScan(n)
	case *plan.Values:
		return e.buildValues(n)
	case *plan.FunctionScan:
		return e.buildFunctionScan(n)
	case *plan.CommonTableScan:
		return &commonTableScan{table: e.getCommonTable(n.Table), columns: n.Columns}
	case *plan.WorkTableScan:
		return &bufferScan{rows: e.workTables[n.Iteration], columns: n.Columns}
	case *plan.Filter:
		return e.buildFilter(n)
	case *plan.CountStarts:
		return &startCounter{operator: e.build(n.Input), execution: e, register: n.Counter}
	case *plan.Project:
		return e.newProject(n, e.build(n.Input))
	case *plan.NestedLoop:
		return e.buildNestedLoop(n)
	case *plan.LookupJoin:
		return e.buildLookupJoin(n)
	case *plan.Lookahead:
		return e.buildLookahead(n)
	case *plan.HashLookup:
		return e.buildAdaptiveLookup(n)
	case *plan.HashRightJoin:
		return e.buildHashRightJoin(n)
	case *plan.Aggregate:
		return e.buildAggregate(n)
	case *plan.Window:
		return e.buildWindow(n)
	case *plan.Sort:
		return e.buildSort(n)
	case *plan.Distinct:
		return &distinct{input: e.build(n.Input), keys: e.compileList(n.Keys), seen: e.newKeyTable(plan.ListTypes(n.Keys))}
	case *plan.Limit:
		return e.buildLimit(n)
	case *plan.LockRows:
		return e.buildLockRows(n)
	case *plan.MergeAppend:
		return e.buildMergeAppend(n)
	case *plan.SetOperation:
		return e.buildSetOperation(n)
	}
	return e.buildMutation(node)
}

// drain opens input and calls visit for each of its rows.
func drain(input operator, visit func() error) error {
	if err := input.open(0); err != nil {
		return err
	}
	for {
		if hasRow, err := input.next(); !hasRow {
			return err
		}
		if err := visit(); err != nil {
			return err
		}
	}
}

// dependencyTracker tells whether a result that was computed from some registers is still current.
type dependencyTracker struct {
	execution *execution
	columns   []plan.ColumnID
	values    []types.Datum
	isValid   bool
	// settings is nil unless the result also depends on run-time parameters that the statement can change.
	settings *settingsTracker
}

func (e *execution) newDependencyTracker(columns []plan.ColumnID) *dependencyTracker {
	tracker := &dependencyTracker{execution: e, columns: columns, values: e.newScratch(len(columns))}
	e.addCloser(func() { tracker.isValid = false })
	return tracker
}

// refresh reports whether the result must be computed again, and assumes that it then is.
func (t *dependencyTracker) refresh() bool {
	for i := 0; t.isValid && i < len(t.columns); i++ {
		t.isValid = types.AreIdentical(t.values[i], t.execution.registers[t.columns[i]])
	}
	if hasChanged := t.settings.refresh(); t.isValid && !hasChanged {
		return false
	}
	t.execution.loadRegisters(t.values, t.columns)
	t.isValid = true
	return true
}
