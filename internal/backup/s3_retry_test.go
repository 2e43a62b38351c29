package backup

import (
	"io"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/stretchr/testify/require"
)

func TestReadRetriesOutlastTheAttemptsOfTheSDK(t *testing.T) {
	const content = "content"
	store := openMockS3Store(t, func(number int64, writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == "/backup/missing":
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		case number > 1 && number <= 1+int64(retry.DefaultMaxAttempts):
			<-request.Context().Done()
		case number == 2+int64(retry.DefaultMaxAttempts):
			writer.Header().Set("Content-Length", "7") // The response ends before its first byte.
		default:
			_, _ = io.WriteString(writer, content)
		}
	})
	store.EnableReadRetries()
	for range 2 {
		data, err := store.readKeyRange(t.Context(), "key", 0, int64(len(content)))
		require.NoError(t, err)
		require.Equal(t, content, string(data))
	}
	_, err := store.readKeyRange(t.Context(), "missing", 0, 1)
	require.True(t, isMissingObject(err) && isRejectedRequest(err), "%v", err)
}
