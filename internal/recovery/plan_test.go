package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

func TestUncommittedVersionProvesOnlyItsOwnEntry(t *testing.T) {
	lost := keys.Span{Start: makeModelKey(1), End: makeModelKey(2)}
	plan := Plan{Steps: []Step{{Span: lost, Source: Source{RangeID: 2, Version: 10}, UncommittedVersions: []kv.Version{12, 30}}}}
	for savedVersion, expected := range map[kv.Version]bool{9: false, 10: false, 12: false, 20: true, 30: false, 31: true} {
		require.Equal(t, expected, plan.LacksVersion(lost.Start, savedVersion), "saved version %d", savedVersion)
	}
	require.False(t, plan.LacksVersion(lost.End, 31))

	span := keys.Span{Start: lost.Start, End: makeModelKey(3)}
	require.Equal(t, []keys.Span{span}, plan.ListNewerSpans(span, 20))
	require.Equal(t, []keys.Span{{Start: lost.End, End: span.End}}, plan.ListNewerSpans(span, 30))
}
