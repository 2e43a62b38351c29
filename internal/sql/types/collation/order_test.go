package collation

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Indexes store these keys. If a new release of golang.org/x/text or of Go changes a digest, keep the old weights for the existing
// Order. Never update the digest.
func TestKeysNeverChange(t *testing.T) {
	for order, expected := range map[Order]string{
		LibcOrder: "667d375593ed57bfa30d4b894d545e49fcce06e94da60cfd5c9c50ac8c126bfd",
		ICUOrder:  "0c97537c93f3ac2667a9f37ce5ef4d3639893c8a3c76d567ed1b158caa372424",
	} {
		digest := sha256.New()
		var key []byte
		for character := rune(1); character <= unicode.MaxRune; character++ {
			key = order.AppendKey(key[:0], string(character)+"ก-É")
			require.Negative(t, bytes.IndexByte(key, 0), "U+%04X", character)
			digest.Write(key)
		}
		assert.Equal(t, expected, fmt.Sprintf("%x", digest.Sum(nil)), Locales[order])
	}
}

// PostgreSQL 17.10 with glibc 2.36 and ICU 78 gave these orders.
func TestOrders(t *testing.T) {
	for order, expected := range map[Order]string{
		LibcOrder: "-|- |--|😀|🙂|1-1|11|a😀|a$b|a€b|a-1|a1| ab|-ab|a\nb|a b|a+b|a,b|a- b|a--b|a-b|a.b|a_b|a😀b|a🙂b|ab|ab |ab-|a B|aB|A b|Ab|áb|a c|a-c|ac|z|中",
		ICUOrder:  " ab|-|- |--|-ab|😀|🙂|1-1|11|a\nb|a b|a B|A b|a c|a_b|a- b|a--b|a-1|a-b|a-c|a,b|a.b|a+b|a😀|a😀b|a🙂b|a$b|a€b|a1|ab|aB|Ab|áb|ab |ab-|ac|z|中",
	} {
		texts := strings.Split(expected, "|")
		for i := 1; i < len(texts); i++ {
			require.Equal(t, -1, order.Compare(texts[i-1], texts[i]), "%s: %q, %q", Locales[order], texts[i-1], texts[i])
		}
	}
}

func FuzzCompareAgreesWithKeys(f *testing.F) {
	f.Add("a-b", "ab")
	f.Add("e\u0301", "é")
	f.Add("aเก", "a\xff")
	f.Fuzz(func(t *testing.T, a, b string) {
		for order := range OrderCount {
			result := order.Compare(a, b)
			require.Equal(t, bytes.Compare(order.AppendKey(nil, a), order.AppendKey(nil, b)), result)
			require.Equal(t, a == b, result == 0)
		}
	})
}

func BenchmarkAppendKey(b *testing.B) {
	var key []byte
	for b.Loop() {
		key = LibcOrder.AppendKey(key[:0], "3f2b8c1e-9d4a-4b7e-8a55-0c6d1e2f3a4b")
	}
}
