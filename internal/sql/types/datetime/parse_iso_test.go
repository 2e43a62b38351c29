package datetime

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzParseISO requires that the fast path agrees with the general parser on what it accepts.
func FuzzParseISO(f *testing.F) {
	for _, text := range []string{
		"2024-02-29", "2023-02-29", "0001-01-01T00:00:00Z", "2024-01-02 23:59:59.999999-15:59", "2024-01-02 03:04:05.1234567",
		"2024-01-02 03:04:05.+05", "2024-13-02", "2024-01-02 24:00:00",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var fast, general parser
		if fast.parseISO(text) {
			require.NoError(t, general.parseTokens(text))
		}
		require.Equal(t, general, fast)
	})
}

func BenchmarkParseTimestamp(b *testing.B) {
	const text = "2024-01-02 03:04:05.678+00"
	b.Run("iso", func(b *testing.B) {
		for b.Loop() {
			require.True(b, new(parser).parseISO(text))
		}
	})
	b.Run("general", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, new(parser).parseTokens(text))
		}
	})
}
