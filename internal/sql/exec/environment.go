// Package exec runs compiled plans.
//
// A plan is instantiated as a tree of pull-style operators and a set of closures, one per expression node, that
// share one array of registers. Instances are pooled per statement, so a repeated execution compiles and allocates
// almost nothing. Every loop steps the meter, and every buffer is charged to it.
package exec

import (
	"context"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Environment is everything that an execution takes from its session. Executions read it on every use and never
// copy it, so a session keeps one and updates it between calls. Nested executions share it.
type Environment struct {
	// Context is passed to functions. Its Meter is required, and its Host must be this Environment.
	builtins.Context
	// StatementContext cancels the storage requests of the current statement or fetch.
	StatementContext context.Context
	Txn              kv.StatementTxn
	Catalog          *catalog.Catalog
	SearchPath       catalog.SearchPath
	Access           catalog.Access
	Identity         Identity
	SystemTables     SystemTables
	Routines         Routines
	Triggers         TriggerRunner
	Deferred         DeferredChecks
	CopyStream       CopyStream
	// CatalogObserver, if set, is told which parts of Catalog the executions use.
	CatalogObserver CatalogObserver
	// RecordRowChange, if set, is called before a statement updates or deletes a row, and after it inserts one. The key
	// is nil if it is generated, and would differ in another execution.
	RecordRowChange func(key []byte)
	// Statistics, if set, chooses plans by probes, which read in a transaction of BeginProbe.
	Statistics *Statistics
	BeginProbe func() kv.Txn
	// Variants is required with Statistics.
	Variants VariantCache
	// SettingsVersion grows with each change of a run-time parameter.
	SettingsVersion uint64
	// IsChangingSchema is set while DDL runs, and Catalog is then that statement's unfinished catalog.
	IsChangingSchema bool
	// ForbidsSchemaChange is set while that statement could not continue after DDL of a function that it calls.
	ForbidsSchemaChange bool
	// RewrittenTableOID, unless 0, is the table whose rows that statement is copying. A write to it would be lost.
	RewrittenTableOID catalog.OID
	// OIDFloor applies to the objects that DDL creates.
	OIDFloor catalog.OIDFloor
	// CheckWritable, if set, rejects the named command in a read-only transaction.
	CheckWritable func(command string) error
	// SendNotice sends a notice to the client.
	SendNotice func(*sqlstate.Error)

	domains     domainCache
	writeCounts writeCounts
	calls       callCounters
	// caller is nil, or the innermost running execution that can call routines.
	caller *execution
	// callBatch is nil unless routines are being called speculatively.
	callBatch *callBatch
	// forbidsEffects is set while a routine is called before any row needs its result.
	forbidsEffects bool
	// watchesRole is set while a RoleGuard counts the reads of the role.
	watchesRole bool
	// callerWrites is nil unless a suspended function is computing a row after a write of its caller.
	callerWrites *callerWrites
	// SessionReads is nil unless a result is being computed that a change of the session can outdate.
	SessionReads SessionReads
}

// CatalogObserver collects a transaction's reads of the catalog.
type CatalogObserver interface {
	// ReadTables is called at the start of each execution of a plan, with the relations that it uses.
	ReadTables(tables []*catalog.Table)
	// ReadFunction is called likewise for each user-defined function of the plan, and before a routine runs.
	ReadFunction(oid catalog.OID)
	// RecordAccess is called likewise for each of plan.Binding.Accesses, and for each privilege check outside a plan.
	RecordAccess(access plan.ObjectAccess)
	// ReadTypes is called likewise with the objects that define the types of the plan, or of the routine's variables.
	ReadTypes(definerOIDs []catalog.OID)
	// ReadCatalog is called before code runs that can look at any object.
	ReadCatalog()
	// RecordMembershipTest is called before pg_has_role tests whether memberOID is a member of roleOID.
	RecordMembershipTest(memberOID, roleOID catalog.OID)
}

// GetEnvironment returns the environment of the execution that called a function, which thereby reads the catalog.
func GetEnvironment(ctx *builtins.Context) *Environment {
	environment, _ := ctx.Host.(*Environment)
	if environment != nil && environment.CatalogObserver != nil {
		environment.CatalogObserver.ReadCatalog()
		environment.RecordIdentityRead()
	}
	return environment
}

// SystemTables computes the relations of pg_catalog and information_schema.
type SystemTables interface {
	// ScanSystemTable returns the rows of table, which the caller does not modify. equalities is empty or has one
	// element per column; a row whose column differs from a non-NULL element may be omitted.
	ScanSystemTable(environment *Environment, table *catalog.Table, equalities []types.Datum) ([][]types.Datum, error)
	// LookupFunctions is plan.Options.LookupSystemFunctions.
	LookupFunctions(name string) []*builtins.Function
}

// Routines runs user-defined functions. The function is the *catalog.Function in call.Function.Definition, and args
// has one value per input parameter, with defaults filled in and variadic arguments packed. The caller has checked
// EXECUTE, and handled the NULL arguments of a strict function. Neither method retains args.
type Routines interface {
	// CallFunction runs a function that returns one value, which is a record if there are several OUT parameters.
	CallFunction(environment *Environment, call *builtins.Call, args []types.Datum) (types.Datum, error)
	// CallSetFunction runs a set-returning function, and returns one such value per row. If canSuspend is set, it may
	// return a SuspendedCall instead.
	CallSetFunction(environment *Environment, call *builtins.Call, args []types.Datum, canSuspend bool) ([]types.Datum, SuspendedCall, error)
}

// SuspendedCall is a set-returning function that computes each row when it is read.
type SuspendedCall interface {
	// ReadRow is a builtins.RowIterator over rows of one value.
	ReadRow(row []types.Datum) (bool, error)
	// Close must be called exactly once.
	Close()
}
