package builtins

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
)

func TestPiecesEndBetweenCharacters(t *testing.T) {
	ctx := &Context{Meter: admission.NewUnlimitedMeter()}
	for _, unit := range []string{"a", "aé", "ǆ𐐨ⱥ", strings.Repeat("é", pieceSize)} {
		count := 3*pieceSize/len(unit) + 2
		text, err := repeatText(ctx, unit, count)
		require.NoError(t, err)
		require.True(t, strings.Repeat(unit, count) == text)

		converted, err := ctx.joinInPieces(len(text), strings.ToUpper, "x", text)
		require.NoError(t, err)
		require.True(t, strings.ToUpper("x"+text) == converted)
	}
}
