package textsearch

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The digest is that of PostgreSQL 17's lists, each sorted, in the order of otherConfigurations.
func TestStopWordsAreUnchanged(t *testing.T) {
	digest := sha256.New()
	for _, configuration := range otherConfigurations {
		for _, word := range configuration.stopWords {
			digest.Write([]byte(word + "\n"))
		}
	}
	require.Equal(t, "a4deb0ef0f953dfa990aa4a2601dd8139927fccdb4fa95900115a5b2d5be67bb", fmt.Sprintf("%x", digest.Sum(nil)))
}
