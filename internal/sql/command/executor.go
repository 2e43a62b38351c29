// Package command executes a session's statements: it starts queries, runs utility statements and writes their results.
// Package transaction decides when, and how often, each one runs.
package command

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/activity"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/hotrow"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/pgcatalog"
	"github.com/baltra/baltradb/internal/sql/plpgsql"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Connection is what statements need from the client's connection.
type Connection interface {
	GetBackendPID() int32
	GetClientAddress() string
	// CheckBudget fails while the database is throttled or the node is overloaded.
	CheckBudget() error
	// PaceActivityQuery replaces CheckBudget for compiler.Statement.IsActivity.
	PaceActivityQuery()
	// RecordRepetition attributes the cost of a retry or a replay to an earlier statement than the client is executing.
	RecordRepetition(repeated *compiler.Statement, cost admission.Cost)
	// TimeRepetition gives such a statement a statement_timeout of its own, and stops the running one's until endRepetition.
	TimeRepetition() (endRepetition func())
	// RestartStatementTimer is as in transaction.Executor.
	RestartStatementTimer()
	// Interrupt makes the running statement fail with cause.
	Interrupt(cause *sqlstate.Error)
	// ListSessions returns the database's sessions on every query node that answers.
	ListSessions(ctx context.Context) (sessions []activity.Session, unreachableCount int)
	// SignalSession is as in activity.Monitor.
	SignalSession(ctx context.Context, processID int32, isTermination bool) (bool, error)
}

// Config connects an Executor to its session.
type Config struct {
	Connection Connection
	Database   *transaction.Database
	// Environment has the session's meter. NewExecutor fills in the rest.
	Environment *exec.Environment
	Output      *output.Buffer
	Caches      *compiler.Caches
	Quotas      *compiler.Quotas
	// HotRows is nil if every statement must commit by itself.
	HotRows *hotrow.Queues
	// Settings are the initial run-time parameters, and Schema the catalog that the login has read.
	Settings *settings.Values
	Schema   *schema.Snapshot
	// IsBuffered is set if the output must not be sent in the middle of a statement.
	IsBuffered bool
	// IsReadOnly is as in transaction.Config.
	IsReadOnly bool
}

// Executor executes the statements of one session. It is not safe for concurrent use.
type Executor struct {
	// ClientPortal is the portal that the client is executing, or nil.
	ClientPortal *portal.Portal

	Runner   *transaction.Runner
	Compiler *compiler.Compiler
	Portals  portal.Registry

	connection  Connection
	database    *transaction.Database
	environment *exec.Environment
	output      *output.Buffer
	isBuffered  bool
	routines    *plpgsql.Runtime
	hotRows     *hotrow.Queues
	claim       hotrow.Claim
	// repetitionStartCost and endRepetition belong to the execution of another portal than ClientPortal.
	repetitionStartCost admission.Cost
	endRepetition       func()
	// resetSettings is what RESET restores.
	resetSettings      *settings.Values
	unnamedCursorCount int
	activity           activityCache
	copyDescriptions   copyDescriptions
	tag                [32]byte
}

// NewExecutor returns the executor of a new session.
func NewExecutor(config Config) *Executor {
	environment := config.Environment
	e := &Executor{
		Portals: portal.MakeRegistry(config.Environment.Meter.GetMemoryAccount()), connection: config.Connection, database: config.Database,
		environment: environment, output: config.Output, isBuffered: config.IsBuffered, hotRows: config.HotRows,
		resetSettings: config.Settings, claim: hotrow.Claim{Queues: config.HotRows},
	}
	e.routines = plpgsql.NewRuntime((*host)(e))
	environment.Session, environment.Host, environment.SendNotice = (*host)(e), environment, e.addNotice
	environment.Names, environment.SystemTables = pgcatalog.NewObjectNames(environment), pgcatalog.SystemTables{}
	environment.BufferMeter = environment.Meter
	environment.CheckWritable = func(command string) error { return e.Runner.CheckWritable(command) }
	environment.Routines, environment.Triggers = e.routines, e.routines
	environment.CopyStream, _ = config.Output.Client.(exec.CopyStream)
	e.Runner = transaction.NewRunner(transaction.Config{
		Database: config.Database, Environment: environment, Output: config.Output, Portals: &e.Portals, Executor: e,
		Settings: config.Settings, Schema: config.Schema, IsReadOnly: config.IsReadOnly,
		SessionID: uint64(config.Connection.GetBackendPID()), Terminate: e.terminate,
	})
	e.Compiler = compiler.New(config.Caches, config.Quotas, environment, &e.Runner.Session, config.Connection.CheckBudget)
	environment.Variants = e.Compiler
	return e
}

// terminate ends the session. It is safe for concurrent use.
func (e *Executor) terminate(cause error) {
	fatal := *sqlstate.Convert(cause)
	fatal.Severity = output.SeverityFatal
	e.connection.Interrupt(&fatal)
}

// ExecutePortal implements transaction.Executor.
func (e *Executor) ExecutePortal(p *portal.Portal, options portal.Options) error {
	if p != e.ClientPortal {
		e.repetitionStartCost = e.environment.Meter.GetTotalCost()
		// The client has seen the statements of a replay end, so those count as part of the running one.
		if e.Runner.Client.CanStream() {
			e.endRepetition = e.connection.TimeRepetition()
		}
	}
	if p.Statement.EndsBlock() {
		if err := e.Runner.CheckCanEndBlock(options.IsLast, p.Statement.Node.GetTransactionStmt().Chain); err != nil {
			return err
		}
	}
	p.CanSuspend, p.IsLast = options.MaxRowCount > 0, options.IsLast
	if err := e.startPortal(p); err != nil {
		return err
	} else if err := e.readAhead(p); err != nil {
		return err
	}
	return e.executeWithStrategy(p, options, e.chooseWriteStrategy(p, options))
}

// EndExecution implements transaction.Executor.
func (e *Executor) EndExecution(p *portal.Portal, failure error) {
	e.claim.Release(failure)
	if endRepetition := e.endRepetition; endRepetition != nil {
		e.endRepetition = nil
		endRepetition()
	}
	if p != e.ClientPortal {
		e.connection.RecordRepetition(p.Statement, e.environment.Meter.GetTotalCost()-e.repetitionStartCost)
	}
}

// RestartStatementTimer implements transaction.Executor.
func (e *Executor) RestartStatementTimer() { e.connection.RestartStatementTimer() }

// ResumePortal implements transaction.Executor.
func (e *Executor) ResumePortal(p *portal.Portal, options portal.Options) error {
	if err := e.Runner.CheckUsable(); err != nil {
		return err
	}
	if !p.Result.ReturnsRows || p.HasUndeliveredRows {
		return portal.ErrNotRunnable
	}
	// Each batch is a statement of its own, as a FETCH is.
	if err := e.admitStatement(p); err != nil {
		return err
	}
	if err := e.Runner.Verifier.IgnoreExemptRefusal(p, e.prepareFetch()); err != nil {
		return err
	}
	p.HasUndeliveredRows = true
	return e.writeRows(p, options)
}

// checkNotFailed rejects a statement in a failed transaction block, unless it can end the failure.
func (e *Executor) checkNotFailed(candidate *compiler.Statement) error {
	if candidate == compiler.EmptyStatement || candidate.CanEndFailure() {
		return nil
	}
	return e.Runner.CheckNotFailed()
}

// admitStatement checks the transaction's state and the budget, except for a statement that starts or ends a
// transaction or a savepoint, that releases resources, or that has been admitted before it joined a batch.
func (e *Executor) admitStatement(p *portal.Portal) error {
	source := p.Statement
	if source == compiler.EmptyStatement || source.CanEndFailure() || e.Runner.Autocommit.IsInSharedTransaction() {
		return nil
	} else if source.DefinesOrReleasesSavepoint() || source.ClosesCursorOrPrepared() {
		// After an error of these, libraries report the commit of a block that they have rolled back.
		return e.Runner.CheckNotFailed()
	}
	// Pools leak the connection of a BEGIN that fails, and reuse one that has failed to release its locks.
	if err := e.Runner.CheckUsable(); err != nil || source.IsBegin() || source.IsUnlock() || source.ResetsSession() {
		return err
	} else if source.IsActivity() {
		e.connection.PaceActivityQuery()
	} else if err := e.checkBudget(p); err != nil {
		return err
	}
	return e.environment.Meter.StepStatement()
}

func (e *Executor) checkBudget(p *portal.Portal) error {
	meter := e.environment.Meter
	meter.SwitchStatement()
	if meter.NeedsName() {
		e.Compiler.NameStatement(p.Statement.Text, hashArguments(p.Arguments))
	}
	return e.connection.CheckBudget()
}

var argumentSeed = maphash.MakeSeed()

func hashArguments(arguments []compiler.Argument) (hash uint64) {
	for _, argument := range arguments {
		hash = maphash.Comparable(argumentSeed, [2]uint64{hash, maphash.Comparable(argumentSeed, argument)})
	}
	return hash
}

func canShareCheck(source *compiler.Statement) bool {
	return source.Command == "INSERT" || source.Command == "UPDATE" || source.Command == "DELETE" || source.IsCommit()
}

// startPortal runs a utility statement, or starts a query.
func (e *Executor) startPortal(p *portal.Portal) error {
	if err := e.admitStatement(p); err != nil {
		return err
	}
	// Only a write or the commit can share the check of earlier writes. Other statements can have lasting effects.
	if !canShareCheck(p.Statement) {
		if err := e.Runner.Verifier.CheckPostponed(); err != nil {
			return err
		}
	}
	p.IsStarted = true
	e.Runner.RecordPortalStart(p.Statement)
	if p.Statement.Command == "" {
		return e.startUtility(p)
	} else if p.OriginalText != "" {
		return e.startParameterizedQuery(p)
	}
	return e.bindAndStartQuery(p, p.Statement.Node, p.Statement.Command)
}

// startParameterizedQuery starts a portal whose literals have become parameters. Whenever the parameters could change
// the outcome, or an error would refer to them, it runs the client's own text instead.
func (e *Executor) startParameterizedQuery(p *portal.Portal) error {
	if compiled, err := e.planQuery(p, p.Statement, p.Statement.Node, p.Signature); err == nil && !compiler.NeedsConstants(compiled) {
		if parameters, err := p.DecodeArguments(&e.environment.Settings, compiled.ParameterTypes); err == nil {
			return e.startQuery(p, p.Statement.Command, compiled, parameters)
		}
	}
	original, err := e.Compiler.Parse(p.OriginalText)
	if err != nil {
		return err
	}
	p.Binding.Binding = compiler.Binding{Statement: &original.Statements[0], Signature: compiler.NoParameters}
	return e.bindAndStartQuery(p, p.Statement.Node, p.Statement.Command)
}

func (e *Executor) bindAndStartQuery(p *portal.Portal, node *pg.Node, command string) (err error) {
	var compiled *exec.Statement
	if p.Prepared != nil {
		compiled, p.Signature, err = e.planPrepared(p, p.Prepared, p.Statement, node, p.Arguments)
	} else {
		compiled, err = e.planQuery(p, p.Statement, node, p.Signature)
	}
	if err != nil {
		return err
	}
	if p.Statement.IsExemptQuery() && !hasCheapArguments(p, compiled) {
		if err := e.checkBudget(p); err != nil {
			return err
		}
	}
	parameters, err := p.DecodeArguments(&e.environment.Settings, compiled.ParameterTypes)
	if p.Prepared != nil && node == p.Statement.Node {
		err = cmp.Or(p.Prepared.CheckColumns(compiled.Columns, p.IsFirstUse), err)
	}
	if err != nil {
		return err
	}
	return e.startQuery(p, command, compiled, parameters)
}

// maxExemptArgumentSize bounds the arguments of an unlock query that the budget does not refuse.
const maxExemptArgumentSize = 4 << 10

// hasCheapArguments reports whether the arguments of p are integers, booleans or short strings.
func hasCheapArguments(p *portal.Portal, compiled *exec.Statement) bool {
	return p.GetArgumentSize() <= maxExemptArgumentSize && !slices.ContainsFunc(compiled.ParameterTypes, func(t *types.Type) bool {
		return t != nil && t.Family != types.FamilyInt && t.Family != types.FamilyBool && t.Family != types.FamilyText
	})
}

func (e *Executor) planQuery(p *portal.Portal, source *compiler.Statement, node *pg.Node, declared compiler.Signature) (*exec.Statement, error) {
	e.Runner.BeginQuery()
	if p.CanSuspend {
		return e.Compiler.GetCursorPlan(source, node, declared)
	}
	return e.Compiler.GetPlan(source, node, declared)
}

func isPermanent(table *catalog.Table) bool { return !catalog.IsTemporary(table.OID) }

// checkAccessMode rejects a statement that writes or locks rows of a permanent relation in a read-only transaction, whatever rows it matches.
func (e *Executor) checkAccessMode(command string, compiled *exec.Statement) error {
	if e.Runner.IsReadOnly() && (compiled.Explain == nil || compiled.Explain.Analyze) {
		if slices.ContainsFunc(compiled.TargetTables, isPermanent) {
			return e.Runner.CheckWritable(command)
		} else if slices.ContainsFunc(compiled.LockedTables, isPermanent) {
			return e.Runner.CheckWritable("SELECT FOR UPDATE")
		}
	}
	return nil
}

// checkCopyAccessMode is checkAccessMode for COPY.
func (e *Executor) checkCopyAccessMode(source *compiler.Statement, node *pg.CopyStmt) error {
	switch {
	case !e.Runner.IsReadOnly():
	case node.IsFrom:
		target := e.environment.Catalog.FindRelation(e.environment.SearchPath, node.Relation.Schemaname, node.Relation.Relname)
		if target.Table == nil || isPermanent(target.Table) {
			return e.Runner.CheckWritable("COPY FROM")
		}
	case node.Query != nil:
		compiled, err := e.Compiler.GetPlan(source, node.Query, compiler.NoParameters)
		if err != nil {
			return err
		}
		return e.checkAccessMode(getStatementName(node.Query), compiled)
	}
	return nil
}

func (e *Executor) startQuery(p *portal.Portal, command string, compiled *exec.Statement, parameters []types.Datum) (err error) {
	if err := e.checkAccessMode(command, compiled); err != nil {
		return err
	}
	if p.Statement.IsExemptQuery() && (compiled.CallsUserFunctions || len(compiled.TypeDefinerOIDs) > 0) {
		// The database defines a function or a type with one of the exempt names.
		if err := e.checkBudget(p); err != nil {
			return err
		}
	}
	e.Runner.DescribeStatement(p.Statement, compiled)
	p.Command, p.HasRowCount, p.Compiled = command, compiled.Explain == nil && command != "CALL", compiled
	p.Result = output.Result{ReturnsRows: compiled.ReturnsRows, Columns: compiled.Columns}
	if err := e.Portals.ChargePlan(p); err != nil {
		return err
	}
	p.Cursor, err = compiled.Start(e.environment, parameters)
	if prepared := cmp.Or(p.Executed, p.Prepared); prepared != nil && err == nil {
		p.Cursor.SetLiteralLocation(prepared.Location)
		p.Cursor.SetLiteralTime(prepared.LiteralTime)
	}
	if p.CanSuspend && err == nil && !compiled.ModifiesData && compiled.Explain == nil {
		p.RoleGuard, err = p.Cursor.AllowSuspension()
	}
	return err
}
