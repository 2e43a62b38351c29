package ascii

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCaseAgreesWithStrings(t *testing.T) {
	for _, text := range []string{"", "@AZ[`az{09", "Ärger", "\u212aelvin"} {
		require.Equal(t, strings.ToLower(text), ToLower(text))
		require.Equal(t, strings.ToUpper(text), ToUpper(text))
	}
}
