package builtins

import (
	"testing"

	"github.com/stretchr/testify/require"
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
