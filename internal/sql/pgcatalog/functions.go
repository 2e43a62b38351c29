package pgcatalog

import (
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
)

// firstFunctionOID starts a range that neither package builtins nor PostgreSQL's catalogs use.
const firstFunctionOID = 15000

// functionStepCount is the metered work of one call, many of which parse and bind stored text.
const functionStepCount = 32

// registry holds the functions that read the catalog or the search path.
type registry struct {
	all    []*builtins.Function
	byName map[string][]*builtins.Function
}

var (
	registryOnce sync.Once
	functions    registry
)

func getRegistry() *registry {
	registryOnce.Do(func() {
		functions.byName = map[string][]*builtins.Function{}
		functions.defineNameFunctions()
		functions.defineDefinitionFunctions()
		functions.definePrivilegeFunctions()
		functions.defineStorageFunctions()
		functions.defineMetadataFunctions()
		functions.defineActivityFunctions()
		functions.defineStandardFunctions()
		functions.defineTextConversions()
	})
	return &functions
}

// LookupFunctions returns the introspection functions with the given name. The slice is read-only.
func LookupFunctions(name string) []*builtins.Function {
	return slices.Clip(getRegistry().byName[name])
}

// call is one invocation of an introspection function.
type call struct {
	*exec.Environment
	args []types.Datum
}

func (c call) getOID(index int) catalog.OID { return catalog.OID(c.args[index].GetInt()) }

func (c call) getText(index int) string { return c.args[index].GetText() }

// implementation returns a value that toDatum accepts.
type implementation func(call) (any, error)

func (r *registry) add(function *builtins.Function) *builtins.Function {
	function.OID, function.Volatility = firstFunctionOID+catalog.OID(len(r.all)), builtins.Stable
	r.all, r.byName[function.Name] = append(r.all, function), append(r.byName[function.Name], function)
	return function
}

// define adds a strict, stable scalar function.
func (r *registry) define(name string, result *types.Type, run implementation, parameters ...*types.Type) *builtins.Function {
	function := &builtins.Function{Name: name, Parameters: parameters, Result: result}
	function.Eval = func(ctx *builtins.Context, args []types.Datum) (types.Datum, error) {
		if err := ctx.Meter.Step(functionStepCount); err != nil {
			return types.Null, err
		}
		value, err := run(call{exec.GetEnvironment(ctx), args})
		if err != nil {
			return types.Null, err
		}
		return toDatum(value), nil
	}
	return r.add(function)
}

// defineSet adds a strict, stable set-returning function.
func (r *registry) defineSet(name string, columns []types.Field, list func(call) ([][]any, error), parameters ...*types.Type) *builtins.Function {
	function := &builtins.Function{Name: name, Kind: builtins.KindSetReturning, Parameters: parameters, Columns: columns,
		Result: choose(len(columns) > 1, types.AnyRecord, columns[0].Type)}
	function.Rows = func(ctx *builtins.Context, args []types.Datum) (builtins.RowIterator, error) {
		rows, err := list(call{exec.GetEnvironment(ctx), args})
		return func(row []types.Datum) (bool, error) {
			if len(rows) == 0 {
				return false, nil
			}
			copy(row, toDatums(rows[0]))
			rows = rows[1:]
			return true, nil
		}, err
	}
	return r.add(function)
}

func returnConstant(value any) implementation { return func(call) (any, error) { return value, nil } }
