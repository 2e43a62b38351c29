// Package plpgsql runs user-defined routines: functions, procedures and triggers in PL/pgSQL or SQL, and DO blocks.
//
// A body is parsed once into a program, a tree of closures that sessions and tenants share through the plan cache.
// Its variables are slots of a frame, and each embedded SQL fragment receives that frame as its parameters. A fragment
// is planned when it first runs, because it may name a table that an earlier statement of the body creates.
package plpgsql

import (
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// programSizePerByte estimates the memory of a program and its plans from the length of its body. planSizePerByte is the
	// plans' part of that.
	programSizePerByte, planSizePerByte = 200, 150
)

// Host is what routines need from the session.
type Host interface {
	// GetPlanOptions returns the current catalog, search path and system functions.
	GetPlanOptions() plan.Options
	// LoadPlan returns the value cached under key for the current catalog and search path, or else caches what build
	// returns. Values are safe for concurrent use. Other databases receive them, so build may use only what key and that catalog determine.
	LoadPlan(key string, size int, build func(entry any) (any, error)) (any, error)
	// GrowPlan adds size bytes to the weight of the cache entry that build has received.
	GrowPlan(entry any, size int)
	// ExecuteUtility executes a statement that exec.Compile does not accept, within the current client statement.
	ExecuteUtility(node *pg.Node, arguments exec.Arguments) (tag string, err error)
	// Savepoint starts a subtransaction, and RollbackTo undoes its writes, schema changes, settings and deferred checks.
	Savepoint() (savepoint any, memorySize int)
	RollbackTo(savepoint any, cause error) error
	// ReleaseSavepoint ends a subtransaction that has succeeded.
	ReleaseSavepoint(savepoint any)
	// OpenCursor creates a cursor of the session from the rows that fill adds, and returns its name, which it generates
	// if name is empty.
	OpenCursor(name string, statement *exec.Statement, fill func(addRow func([]types.Datum) error) error) (string, error)
	// OpenStreamingCursor is OpenCursor for a cursor that takes over rows. It moves only forward unless isBuffered is set.
	OpenStreamingCursor(name string, statement *exec.Statement, rows *exec.Cursor, isBuffered bool) (string, error)
	MoveCursor(request *pg.FetchStmt) (CursorPosition, error)
	CloseCursor(name string) error
	// GetSessionSetting returns a run-time parameter without the effects of SET LOCAL.
	GetSessionSetting(name string) string
	// CheckAccessMode rejects a statement that writes or locks rows in a read-only transaction. command names it in the error.
	CheckAccessMode(command string, statement *exec.Statement) error
	// IsInBlock reports whether the statement is part of an explicit or implicit transaction block.
	IsInBlock() bool
	// EndTransaction computes the remaining rows of the cursors in loopCursorNames, commits or rolls back, and starts a
	// new transaction. If isChained is set, that has the same read-only mode.
	EndTransaction(isCommit, isChained bool, loopCursorNames []string) error
	// LockTables precedes the start of statement. It can replace the catalog, which outdates statement.
	LockTables(statement *exec.Statement) error
	// PaceTransaction precedes each query. The first one after EndTransaction may have to wait for the budget.
	PaceTransaction() error
}

// CursorPosition is the outcome of moving a cursor.
type CursorPosition struct {
	Columns  []plan.Column
	Row      []types.Datum // The last row that the cursor passed, or nil.
	RowCount int64
}

// Runtime implements exec.Routines and exec.TriggerRunner for one session.
type Runtime struct {
	host         Host
	triggerDepth int
	// innermost is the running routine, or nil.
	innermost *frame
	// protectedDepth counts the running blocks that have an EXCEPTION clause.
	protectedDepth int
	// atomicDepth counts the running routines within which the transaction cannot end.
	atomicDepth int
	// writingLoopDepth counts the running loops over a data-modifying statement.
	writingLoopDepth int
	// bufferedLoops are the running loops that must read their remaining rows before the transaction ends.
	bufferedLoops []*loopBuffer
	// loopCursorNames names the cursors of the running cursor FOR loops.
	loopCursorNames []string
	// stableSavepoint, unless zero, precedes the writes that the running functions must not see.
	stableSavepoint kv.Savepoint
}

// NewRuntime returns the runtime of a session.
func NewRuntime(host Host) *Runtime { return &Runtime{host: host} }

// CheckFunction returns the first syntax error or undefined declared type in the body of function. In an SQL function
// that is not polymorphic, it also checks the statements and the result type.
func CheckFunction(options plan.Options, function *catalog.Function) error {
	compiled, err := compileProgram(options, newSignature(options.Catalog, function, nil))
	if err != nil || compiled.checkResolved() != nil {
		return err
	}
	options.IsValidation = true
	return compiled.checkSQLStatements(options)
}

// ExecuteDo runs a DO block.
func (r *Runtime) ExecuteDo(environment *exec.Environment, statement *pg.DoStmt) error {
	function := &catalog.Function{Language: catalog.LanguagePLpgSQL, ReturnType: types.Void, Volatility: catalog.Volatile}
	for _, node := range statement.Args {
		if element := node.GetDefElem(); element.Defname == "as" {
			function.Body = element.Arg.GetString_().GetSval()
		} else if language := element.Arg.GetString_().GetSval(); language == catalog.LanguageSQL {
			return sqlstate.Errorf(sqlstate.FeatureNotSupported, `language "sql" does not support inline code execution`)
		} else if language != catalog.LanguagePLpgSQL {
			return sqlstate.Errorf(sqlstate.UndefinedObject, `language "%s" does not exist`, language)
		}
	}
	loaded, err := r.loadProgram("plpgsql do "+function.Body, function, func() signature { return newSignature(environment.Catalog, function, nil) })
	if err != nil {
		return err
	}
	return r.newFrame(environment, loaded).run()
}

// CallFunction implements exec.Routines.
func (r *Runtime) CallFunction(environment *exec.Environment, call *builtins.Call, args []types.Datum) (types.Datum, error) {
	f, err := r.callFunction(environment, call, args, nil)
	if err != nil {
		return types.Null, err
	}
	return f.convertVersion(f.result, call.Result)
}

// CallSetFunction implements exec.Routines.
func (r *Runtime) CallSetFunction(environment *exec.Environment, call *builtins.Call, args []types.Datum,
	canSuspend bool) ([]types.Datum, exec.SuspendedCall, error) {
	var suspended *suspendedCall
	if canSuspend {
		suspended = &suspendedCall{resultType: call.Result}
	}
	f, err := r.callFunction(environment, call, args, suspended)
	if suspended != nil && suspended.cursor != nil {
		if err == nil {
			return nil, suspended, nil
		}
		suspended.Close()
	}
	if err != nil {
		return nil, nil, err
	}
	for i := 0; i < len(f.resultSet) && err == nil; i++ {
		f.resultSet[i], err = f.convertVersion(f.resultSet[i], call.Result)
	}
	return f.resultSet, nil, err
}

// findCurrentFunction returns the current definition of bound, which a plan may have bound before a schema change.
func findCurrentFunction(environment *exec.Environment, bound *catalog.Function) (*catalog.Function, error) {
	current := environment.Catalog.GetFunction(bound.OID)
	if current == nil {
		return nil, sqlstate.Errorf(sqlstate.UndefinedFunction, `function "%s" was dropped while a statement was using it`, bound.Name)
	}
	return current, nil
}

func (r *Runtime) callFunction(environment *exec.Environment, call *builtins.Call, args []types.Datum, suspended *suspendedCall) (*frame, error) {
	bound, _ := call.Function.Definition.(*catalog.Function)
	function, err := findCurrentFunction(environment, bound)
	if err != nil {
		return nil, err
	}
	if function.ReturnType.Is(types.Trigger) {
		return nil, sqlstate.Errorf(sqlstate.FeatureNotSupported, "trigger functions can only be called as triggers")
	}
	if call.IsAtomic {
		r.atomicDepth++
		defer func() { r.atomicDepth-- }()
	}
	return r.runFunction(environment, function, makeCallKey(function, call),
		func() signature { return newSignature(environment.Catalog, describeRoutine(function), call) },
		func(f *frame) (err error) {
			f.suspended = suspended
			for i, slot := range f.program.inputSlots {
				if f.values[slot], err = f.convertVersion(args[i], f.variables[slot].declaredType); err != nil {
					return err
				}
			}
			if function.IsProcedure {
				f.clearOutputArguments(function)
			}
			return nil
		})
}

// CallTrigger implements exec.TriggerRunner.
func (r *Runtime) CallTrigger(environment *exec.Environment, call exec.TriggerCall) ([]types.Datum, error) {
	function, err := findCurrentFunction(environment, call.Function)
	if err != nil {
		return nil, err
	}
	table := environment.Catalog.GetTable(call.Table.OID)
	if table == nil {
		return nil, environment.Catalog.CheckUnaltered(call.Table)
	}
	r.triggerDepth++
	defer func() { r.triggerDepth-- }()
	transitionNames := [2]string{call.Trigger.OldTableName, call.Trigger.NewTableName}
	key := string(appendTypeKey(startKey(function), table.RowType)) + "\x00" + transitionNames[0] + "\x00" + transitionNames[1]
	f, err := r.runFunction(environment, function, key,
		func() signature {
			return signature{function: function, resultType: table.RowType, transitionNames: transitionNames}
		},
		func(f *frame) error { return f.setTriggerVariables(call) })
	if err != nil || f.result.IsNull() {
		return nil, err
	}
	result, err := f.convertVersion(f.result, call.Table.RowType)
	if err != nil {
		return nil, err
	}
	return result.GetRecord().Values, nil
}

// GetTriggerDepth implements exec.TriggerRunner.
func (r *Runtime) GetTriggerDepth() int { return r.triggerDepth }

// AddTriggerDepth implements exec.TriggerRunner.
func (r *Runtime) AddTriggerDepth(delta int) { r.triggerDepth += delta }

// SwapStableSavepoint implements exec.TriggerRunner.
func (r *Runtime) SwapStableSavepoint(savepoint kv.Savepoint) (previous kv.Savepoint) {
	previous, r.stableSavepoint = r.stableSavepoint, savepoint
	return previous
}

// startKey returns the start of the cache keys of a function's programs.
func startKey(function *catalog.Function) []byte {
	return strconv.AppendUint(append(make([]byte, 0, 64), "plpgsql "...), uint64(function.OID), 10)
}

func appendTypeKey(key []byte, t *types.Type) []byte {
	return strconv.AppendUint(append(key, ':'), uint64(t.GetCatalogOID()), 10)
}

// makeCallKey returns the cache key of a function's program. It covers all that newSignature reads from call.
func makeCallKey(function *catalog.Function, call *builtins.Call) string {
	key := appendTypeKey(startKey(function), call.Result)
	for _, column := range call.Columns {
		key = appendTypeKey(key, column.Type)
	}
	for i, argumentType := range call.ArgumentTypes {
		key = appendTypeKey(strconv.AppendInt(append(key, ' '), int64(call.ParameterIndexes[i]), 10), argumentType)
	}
	return string(append(key, call.Collation.String()...))
}

func (r *Runtime) loadProgram(key string, function *catalog.Function, makeSignature func() signature) (*program, error) {
	value, err := r.host.LoadPlan(key, len(function.Body)*programSizePerByte, func(entry any) (any, error) {
		compiled, err := compileProgram(r.host.GetPlanOptions(), makeSignature())
		if err != nil {
			return nil, err
		}
		compiled.cacheEntry = entry
		compiled.spareSize.Store(int64(len(function.Body) * planSizePerByte))
		return compiled, compiled.checkResolved()
	})
	loaded, _ := value.(*program)
	return loaded, err
}

// runFunction runs function under its SET clauses, in a frame whose arguments initialize sets.
func (r *Runtime) runFunction(environment *exec.Environment, function *catalog.Function, key string,
	makeSignature func() signature, initialize func(*frame) error) (_ *frame, err error) {
	environment.CatalogObserver.ReadFunction(function.OID)
	if function.SecurityDefiner {
		defer environment.SwitchToOwner(function)()
	}
	previousSettings, err := r.applySettings(environment.Session, function.Settings)
	defer r.restoreSettings(environment.Session, previousSettings, &err)
	if err != nil {
		return nil, err
	}
	loaded, err := r.loadProgram(key, function, makeSignature)
	if err != nil {
		return nil, err
	}
	if !function.IsProcedure || function.Language == catalog.LanguageSQL || function.SecurityDefiner || len(function.Settings) > 0 {
		r.atomicDepth++
		defer func() { r.atomicDepth-- }()
	}
	f := r.newFrame(environment, loaded)
	if err := initialize(f); err != nil {
		return nil, err
	}
	if err := f.run(); err != nil {
		return nil, err
	}
	return f, nil
}

// savedSetting is the state of a run-time parameter before a function's SET clause.
type savedSetting struct{ name, value, sessionValue string }

// applySettings applies name=value pairs until the end of the transaction. With an error, previous has those that it has applied.
func (r *Runtime) applySettings(session builtins.Session, assignments []string) (previous []savedSetting, err error) {
	for _, assignment := range assignments {
		name, value, _ := strings.Cut(assignment, "=")
		previousValue, _ := session.GetSetting(name)
		saved := savedSetting{name, previousValue, r.host.GetSessionSetting(name)}
		if _, err := session.SetSetting(name, value, true); err != nil {
			return previous, err
		}
		previous = append(previous, saved)
	}
	return previous, nil
}

// restoreSettings undoes applySettings, but keeps what the function has assigned with SET for the session. It also follows a
// call that has failed, because no rollback follows a speculative one. It stores its own error in callError, unless that is set.
func (r *Runtime) restoreSettings(session builtins.Session, previous []savedSetting, callError *error) {
	for _, saved := range previous {
		if sessionValue := r.host.GetSessionSetting(saved.name); sessionValue != saved.sessionValue {
			saved.value = sessionValue
		}
		if _, err := session.SetSetting(saved.name, saved.value, true); *callError == nil {
			*callError = err
		}
	}
}
