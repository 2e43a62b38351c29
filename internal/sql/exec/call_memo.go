package exec

import (
	"cmp"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// maxUnusedMemoCount is the number of results without a hit after which a callMemo stops remembering calls that read nothing.
const maxUnusedMemoCount = 1024

// callCounters tells a callMemo what a call has done. The counts only grow.
type callCounters struct {
	effectCount, readCount, roleReadCount uint64
	// deviationCount counts the events after which a call in a RestrictedMode can give another result than outside it.
	deviationCount uint64
	// undoneSettingsCount is the part of Environment.SettingsVersion that calls without an effect have added, by SET clauses.
	undoneSettingsCount uint64
}

// RecordEffect precedes each action of a routine that a second call with the same arguments must repeat. STABLE routines can have
// those: generators of random IDs are often declared so. It fails in a speculative call.
func (e *Environment) RecordEffect() error {
	e.calls.effectCount++
	if e.callBatch != nil || e.forbidsEffects {
		return errSpeculativeEffect
	}
	return nil
}

// callMemo remembers the results of one call of a STABLE or IMMUTABLE routine during an execution, in which it sees one snapshot.
// Row security policies call such routines for each row, with few distinct arguments.
type callMemo struct {
	call    *builtins.Call
	results map[string]types.Datum
	// catalog, access and settingsVersion are those of the results.
	catalog         *catalog.Catalog
	access          catalog.Access
	settingsVersion uint64
	hasHit, hasRead bool
	// isCorrelated is set if an argument depends on a row.
	isCorrelated bool
	key          []byte
	memory       memoryCharge
}

// compileUserCall returns the implementation of a call of a user-defined function.
func (e *execution) compileUserCall(expr *plan.Expr) func(*builtins.Context, []types.Datum) (types.Datum, error) {
	call := expr.Call
	// A standalone expression has no snapshot of its own.
	if call.Function.Volatility == builtins.Volatile || e.statement == nil || e.skipsCaching || slices.ContainsFunc(expr.Args, hasAnonymousRecords) {
		return func(_ *builtins.Context, args []types.Datum) (types.Datum, error) {
			return e.callUserFunction(call, args)
		}
	}
	// A scan's filter and its selection share the results.
	memo := e.callMemos[expr]
	if memo == nil {
		memo = &callMemo{call: call, isCorrelated: expr.Contains((*plan.Expr).IsRegister), memory: memoryCharge{execution: e}}
		e.addCloser(memo.reset)
		if e.callMemos == nil {
			e.callMemos = map[*plan.Expr]*callMemo{}
		}
		e.callMemos[expr] = memo
	}
	return memo.callFunction
}

// hasAnonymousRecords reports whether two values of argument can differ in their field types alone, which a key omits.
func hasAnonymousRecords(argument *plan.Expr) bool {
	return cmp.Or(argument.Type.Element, argument.Type).Is(types.AnyRecord)
}

func (m *callMemo) reset() {
	if len(m.results) > 1 {
		m.results = nil
	}
	clear(m.results)
	m.catalog, m.hasHit, m.hasRead = nil, false, false
	m.memory.clear()
}

// encodeKey sets m.key, unless an argument is too large.
func (m *callMemo) encodeKey(args []types.Datum) (isEncoded bool) {
	m.key = m.key[:0]
	for _, value := range args {
		if !isMemoizable(value) {
			return false
		}
		m.key = types.AppendValue(m.key, value)
	}
	return true
}

func (m *callMemo) callFunction(_ *builtins.Context, args []types.Datum) (types.Datum, error) {
	e := m.memory.execution
	environment := e.environment
	before := environment.calls
	settingsVersion := environment.SettingsVersion - before.undoneSettingsCount
	if m.catalog != environment.Catalog || m.access != environment.Access || m.settingsVersion != settingsVersion || m.memory.size > maxMemoSize {
		m.reset()
		m.catalog, m.access, m.settingsVersion = environment.Catalog, environment.Access, settingsVersion
	}
	hasKey := (m.hasHit || m.hasRead || len(m.results) < maxUnusedMemoCount) && environment.callerWrites == nil && m.encodeKey(args)
	if hasKey {
		if result, isKnown := m.results[string(m.key)]; isKnown {
			m.hasHit = true
			return result, nil
		} else if environment.callBatch.isDeferred(m) {
			return types.Null, errDeferredRead
		}
	}
	result, err := e.callUserFunction(m.call, args)
	if environment.calls.effectCount != before.effectCount {
		return result, err
	}
	environment.calls.undoneSettingsCount = environment.SettingsVersion - settingsVersion
	if hasKey && errors.Is(err, errDeferredRead) {
		environment.callBatch.deferredCalls[deferredCall{m, string(m.key)}] = true
	}
	if err != nil || !hasKey || result.GetMemorySize() > maxMemoSize/16 {
		return result, err
	}
	if m.results == nil {
		m.results = map[string]types.Datum{}
	}
	m.results[string(m.key)] = result
	if environment.calls.readCount != before.readCount {
		m.hasRead = true
		e.hasReadingCall = e.hasReadingCall || m.isCorrelated
	}
	return result, m.memory.grow(memoEntrySize + len(m.key) + result.GetMemorySize())
}
