package exec

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/explain"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/planner"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Statement is an executable statement. It is safe for concurrent use by any sessions and tenants whose catalog it
// was compiled with.
type Statement struct {
	*plan.Statement
	cursors instancePool[Cursor]
	// id identifies a statement that has alternative plans in the process.
	id uint64
	// firstView is the first user-defined view among the tables, or nil.
	firstView *catalog.Table
}

// Arguments are the parameters and variables of a query inside a utility statement.
type Arguments struct {
	// Types and ResolveVariable are plan.Options.ParameterTypes and plan.Options.ResolveVariable.
	Types           []*types.Type
	ResolveVariable func(names []string) (plan.Variable, bool)
	Values          []types.Datum
}

var lastStatementID atomic.Uint64

// Compile binds and plans a SELECT, INSERT, UPDATE, DELETE, MERGE or EXPLAIN statement.
func Compile(options plan.Options, node *pg.Node) (*Statement, error) {
	planned, err := planner.Compile(options, node)
	if err != nil {
		return nil, err
	}
	compiled := &Statement{Statement: planned, id: lastStatementID.Add(1)}
	if index := slices.IndexFunc(planned.Tables, isUserView); index >= 0 {
		compiled.firstView = planned.Tables[index]
	}
	return compiled, nil
}

// ReadsSystemRelation reports whether s reads a relation of pg_catalog or information_schema.
func (s *Statement) ReadsSystemRelation() bool {
	return slices.ContainsFunc(s.Tables, func(table *catalog.Table) bool { return table.Kind == catalog.KindSystem })
}

func isUserView(table *catalog.Table) bool {
	return table.Kind == catalog.KindView && table.OID >= catalog.FirstUserOID
}

// Start begins an execution, which sees the transaction's writes so far and none made later. It reads no row until
// the first Next, except to choose a plan. parameters has one value per ParameterTypes; the slice is not retained.
func (s *Statement) Start(environment *Environment, parameters []types.Datum) (*Cursor, error) {
	if len(parameters) < len(s.ParameterTypes) {
		return nil, sqlstate.Errorf(sqlstate.UndefinedParameter, "there is no parameter $%d", len(parameters)+1)
	}
	if s.AccessError != nil {
		environment.calls.roleReadCount++
		return nil, new(*s.AccessError)
	}
	if err := s.checkViewAccess(environment); err != nil {
		return nil, err
	}
	if len(s.Tables) > 0 {
		environment.calls.roleReadCount++ // Its privileges and policies apply.
	}
	chosen, token, err := s.choosePlan(environment, parameters)
	if err != nil {
		return nil, err
	}
	cursor := chosen.cursors.takeInstance()
	if cursor == nil {
		cursor = chosen.newCursor()
	}
	cursor.attach(environment, &chosen.Binding)
	cursor.feedback = token
	copy(cursor.parameters, parameters)
	return cursor, nil
}

// checkViewAccess enforces restrict_nonsystem_relation_kind, which pg_dump sets.
func (s *Statement) checkViewAccess(environment *Environment) error {
	if s.firstView == nil {
		return nil
	}
	if kinds, _ := environment.Session.GetSetting("restrict_nonsystem_relation_kind"); strings.Contains(strings.ToLower(kinds), "view") {
		return sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, `access to non-system view "%s" is restricted`, s.firstView.Name)
	}
	return nil
}

// Cursor is one execution of a Statement. It holds no lock or goroutine, so it can stay suspended between calls.
type Cursor struct {
	execution
	pool     *instancePool[Cursor]
	root     operator
	feedback feedback
	// buffered holds the result of a statement that runs to completion before it returns a row.
	buffered *rowBuffer
	position int
	row      []types.Datum
	// rowMemory covers the client's encoding of row, whose columns may all refer to one large value.
	rowMemory *memoryCharge
	// patchBuilder is nil unless the statement is a plan.Patch.
	patchBuilder *patchBuilder
	rowGoal      int
	rowCount     int64
	state        cursorState
	// isRunning stays set after a panic in Next. Close then keeps the instance out of the pool, which tenants share.
	isRunning bool
}

type cursorState uint8

const (
	cursorNew cursorState = iota
	cursorStreaming
	cursorBuffered
	cursorExhausted
)

func (s *Statement) newCursor() *Cursor {
	c := &Cursor{pool: &s.cursors}
	c.statement = s.Statement
	c.initialize(&s.Binding)
	if s.Explain != nil && s.Explain.Analyze {
		c.statistics = map[plan.Node]*explain.NodeStatistics{}
	}
	c.root = c.build(s.Root)
	if patch := s.FindPatch(); patch != nil {
		c.patchBuilder = c.newPatchBuilder(patch)
	}
	for _, writer := range s.Writers {
		c.getCommonTable(writer)
	}
	c.row, c.rowMemory = c.newScratch(len(s.Columns)), c.newMemoryCharge()
	if s.ModifiesData || s.Explain != nil {
		c.buffered = c.newRowBuffer(len(s.Columns))
	}
	return c
}

// SetLiteralLocation sets, before the first Next, the time zone in which a prepared statement was parsed.
func (c *Cursor) SetLiteralLocation(location *time.Location) { c.literalLocation = location }

// SetLiteralTime sets, before the first Next, the value of the literal 'now'.
func (c *Cursor) SetLiteralTime(timestamp int64) { c.literalTime = timestamp }

// SetLiteralPath sets, before the first Next, the search path with which the statement was bound.
func (c *Cursor) SetLiteralPath(path catalog.SearchPath) { c.literalPath = path }

// ChargeParameters reserves the memory of the parameters until Close.
func (c *Cursor) ChargeParameters() error { return c.reserve(types.GetRowMemorySize(c.parameters)) }

// SetRowGoal announces, before the first Next, that the caller is likely to stop after rowCount rows.
func (c *Cursor) SetRowGoal(rowCount int) { c.rowGoal = rowCount }

// Next returns the next row, which is valid until the next call, or nil after the last and with an error. A statement that
// modifies data has done all its work when the first call returns. After an error, only Close may be called.
func (c *Cursor) Next() ([]types.Datum, error) {
	if c.suspension != nil {
		return c.resume()
	}
	return c.computeRow()
}

func (c *Cursor) computeRow() ([]types.Datum, error) {
	if triggers := c.environment.Triggers; triggers != nil && (c.statement.CallsUserFunctions || c.statement.ModifiesData) {
		// STABLE functions and triggers see neither the statement's writes nor those of its VOLATILE functions.
		defer triggers.SwapStableSavepoint(triggers.SwapStableSavepoint(c.savepoint))
		environment := c.environment
		c.caller, environment.caller = environment.caller, &c.execution
		defer func() { environment.caller, c.caller = c.caller, nil }()
	}
	c.isRunning = true
	row, err := c.produceRow()
	c.isRunning = false
	if err != nil {
		return nil, err
	}
	return row, nil
}

func (c *Cursor) produceRow() ([]types.Datum, error) {
	if c.state == cursorNew {
		if err := c.start(); err != nil {
			return nil, err
		}
	}
	switch {
	case c.state == cursorStreaming:
		hasRow, err := c.root.next()
		if !hasRow {
			c.state = cursorExhausted
			return nil, err
		}
		c.rowCount++
		c.loadRegisters(c.row, c.statement.Results)
		return c.row, c.rowMemory.holdMemory(types.GetRowMemorySize(c.row))
	case c.state == cursorBuffered && c.position < c.buffered.rowCount:
		c.position++
		return c.buffered.getRow(c.position - 1), c.meter.Step(1)
	}
	return nil, nil
}

func (c *Cursor) start() error {
	if c.buffered == nil {
		c.state = cursorStreaming
		return c.root.open(c.rowGoal)
	}
	c.state = cursorBuffered
	if c.statement.Explain != nil {
		return c.explain()
	}
	return c.runToCompletion(c.statement.ReturnsRows)
}

// runToCompletion exhausts the plan and its data-modifying common tables.
func (c *Cursor) runToCompletion(keepsRows bool) error {
	err := drain(c.root, func() error {
		c.rowCount++
		if !keepsRows {
			return nil
		}
		return c.buffered.appendRegisters(c.statement.Results)
	})
	if err != nil {
		return err
	}
	// A writer follows those that it reads, whose unread rows exhaust would discard.
	for _, writer := range slices.Backward(c.statement.Writers) {
		if err := c.getCommonTable(writer).exhaust(); err != nil {
			return err
		}
	}
	for _, finisher := range c.finishers {
		if err := finisher(); err != nil {
			return err
		}
	}
	return nil
}

// GetRowCount returns the number of rows so far: those affected by INSERT, UPDATE or DELETE, or else those returned.
func (c *Cursor) GetRowCount() int64 { return c.rowCount }

// Close releases the cursor's memory. It must be called exactly once, and the cursor must not be used afterwards.
func (c *Cursor) Close() {
	if c.feedback.statement != nil && c.storageCost > 0 {
		c.environment.Statistics.recordCost(c.feedback, c.storageCost)
	}
	c.feedback, c.storageCost = feedback{}, 0
	c.detach()
	c.state, c.position, c.rowGoal, c.rowCount = cursorNew, 0, 0, 0
	if !c.isRunning {
		c.pool.addInstance(c)
	}
}

// Evaluator evaluates a standalone expression. It is not safe for concurrent use.
type Evaluator struct {
	execution  execution
	expression *plan.Expression
	evaluate   evaluator
}

// NewEvaluator returns an evaluator of expression. Until the caller closes it, it computes the stable parts of the
// expression once, as a statement does.
func NewEvaluator(environment *Environment, expression *plan.Expression) *Evaluator {
	v := &Evaluator{expression: expression}
	v.execution.initialize(&expression.Binding)
	v.evaluate = v.execution.compile(expression.Root)
	v.attach(environment)
	return v
}

// attach makes a closed evaluator usable again.
func (v *Evaluator) attach(environment *Environment) {
	v.execution.attach(environment, &v.expression.Binding)
}

// Evaluate returns the expression's value for row, which has one value per plan.Expression.Inputs.
func (v *Evaluator) Evaluate(row []types.Datum) (types.Datum, error) {
	v.execution.storeRegisters(v.expression.Inputs, row)
	return v.evaluate()
}

// Close releases the evaluator's memory.
func (v *Evaluator) Close() { v.execution.detach() }
