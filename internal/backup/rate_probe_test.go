package backup

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCompressibleBacklogsStartARateProbe(t *testing.T) {
	t.Parallel()
	database, _, releaseLink := newSlowFixture(t)
	releaseLink()
	uploader := database.uploader.Load()
	uploader.roundError.Store(new(error))
	database.uploadRate.Store(25_000)
	require.Zero(t, uploader.uploadRate.Load())
	database.commitRows(makeRows(8, 0, 1, strings.Repeat("a", 60_000)))
	require.Eventually(t, func() bool { return uploader.uploadRate.Load() > 0 }, 10*time.Second, time.Millisecond)
}
