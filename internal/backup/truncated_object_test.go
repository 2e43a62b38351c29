package backup

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestTruncatedObjectIsDamaged(t *testing.T) {
	for _, content := range []string{"", "short"} {
		directoryStore, err := OpenStore(t.Context(), t.TempDir())
		require.NoError(t, err)
		require.NoError(t, manifestBucket{directoryStore}.WriteObject(t.Context(), directoryStore.makeObjectKey(message.ObjectID{}), []byte(content)))
		s3Store := openMockS3Store(t, func(_ int64, writer http.ResponseWriter, request *http.Request) {
			http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(content))
		})
		for _, store := range []*Store{directoryStore, s3Store} {
			for _, offset := range []int64{0, 3, 5, 8} {
				_, err := store.readRange(t.Context(), message.ObjectID{}, offset, 10)
				require.ErrorIs(t, err, codec.ErrMalformed, "location %s, content %q, offset %d", store.location, content, offset)
			}
		}
	}
}

func TestBrokenConnectionIsNoDamage(t *testing.T) {
	const size = 10
	store := openMockS3Store(t, func(_ int64, writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", fmt.Sprint(size))
	})
	_, err := store.readRange(t.Context(), message.ObjectID{}, 0, size)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.False(t, isDamagedObject(err))
}

func TestEmptyDiskVersionCountsAsMissing(t *testing.T) {
	store := openMockS3Store(t, func(_ int64, writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
	})
	version, err := store.LoadDiskVersion(t.Context(), 1)
	require.NoError(t, err)
	require.Nil(t, version)
}
