package settings

import (
	"fmt"
	"maps"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sqlstate"
)

func TestDefaultsAreValidAndCanonical(t *testing.T) {
	for _, parameter := range definitions {
		if parameter.assign != nil {
			values, err := Defaults.With(parameter.name, parameter.defaultText)
			require.NoError(t, err)
			require.Same(t, Defaults, values, parameter.name)
		}
	}
}

func TestSearchPathIsSplitAndUnquoted(t *testing.T) {
	values, err := Defaults.With("search_path", ` App ,"a,""b" , ""`)
	require.NoError(t, err)
	require.Equal(t, []string{"app", `a,"b`, ""}, values.SearchPath)
	for _, text := range []string{"a,", ",a", "a b", `"a`} {
		_, err = Defaults.With("search_path", text)
		require.True(t, sqlstate.HasCode(err, sqlstate.InvalidParameterValue), text)
	}
}

func TestListChangesReportsOnlyDifferences(t *testing.T) {
	values, err := Defaults.With("APPLICATION_NAME", "shop")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"application_name": "shop"}, maps.Collect(values.ListChanges(Defaults)))
}

func TestTotalSizeIsBounded(t *testing.T) {
	values, err := Defaults, error(nil)
	for index := 0; err == nil; index++ {
		require.Less(t, index, 1000)
		values, err = values.With(fmt.Sprintf("app.key%d", index), strings.Repeat("x", 1000))
	}
	require.True(t, sqlstate.HasCode(err, sqlstate.ProgramLimitExceeded))
}

func TestSeriesOfAssignmentsCopiesTheValuesOnce(t *testing.T) {
	var assignments []string
	for index := range 2000 {
		assignments = append(assignments, fmt.Sprintf("flag.feature_%d=on", index))
	}
	first, err := Defaults.With("flag.feature_7", "off")
	require.NoError(t, err)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	last := first.WithValidAssignments(append(assignments, "unknown=1", "statement_timeout=1s"))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(assignments)*16<<10))
	require.Equal(t, "flag.feature_7\x00off\x00", first.Encode())
	require.Len(t, last.assigned, len(assignments)+1)
}
