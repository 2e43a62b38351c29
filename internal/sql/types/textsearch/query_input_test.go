package textsearch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnclosedParenthesesBuildOneError(t *testing.T) {
	text := strings.Repeat("(", maxNestingDepth-1)
	allocationCount := testing.AllocsPerRun(1, func() {
		_, err := ParseQuery(text)
		require.Error(t, err)
	})
	require.Less(t, allocationCount, 100.0)
}
