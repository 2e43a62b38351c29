package app

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindRunawayKinds(t *testing.T) {
	kinds, err := FindRunawayKinds([]string{"regex", "all"})
	require.NoError(t, err)
	require.Len(t, kinds, 1+len(RunawayKinds))
	require.Equal(t, "regex", kinds[0].Name)

	_, err = FindRunawayKinds([]string{"scans"})
	require.ErrorContains(t, err, `unknown runaway kind "scans"`)
}
