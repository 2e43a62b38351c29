package builtins

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sqlstate"
)

func TestOverloadsHaveDistinctParameters(t *testing.T) {
	for _, overloadsByName := range []map[string][]*Function{catalogRegistry.functions, catalogRegistry.operators} {
		for name, overloads := range overloadsByName {
			for i, overload := range overloads {
				for _, earlier := range overloads[:i] {
					require.False(t, hasSameTypes(earlier.Parameters, overload.Parameters), "%s%v", name, overload.Parameters)
				}
			}
		}
	}
}

func TestMissingPostgresFunctionsAreUnsupported(t *testing.T) {
	for name, expected := range map[string]sqlstate.Code{
		"ts_stat": sqlstate.FeatureNotSupported, "range_agg": sqlstate.FeatureNotSupported, "points": sqlstate.UndefinedFunction,
	} {
		_, err := ResolveFunction(CallSite{Name: name}, LookupFunctions(name))
		require.True(t, sqlstate.HasCode(err, expected), err)
	}
	for _, function := range ListFunctions() {
		require.NotRegexp(t, unsupportedFunctions, function.Name)
	}
}
