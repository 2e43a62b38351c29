package admin

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/admin/tokens"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestRequestsAndRefusalRecordsAreRateLimited(t *testing.T) {
	const requestCount = 20 * scopedRequestBurst
	var log bytes.Buffer
	s := &server{Config: Config{
		ListTokens: func() []string { return []string{"admin"} }, Tokens: tokens.NewStore(storagetest.NewCluster(t), nil), Logger: slog.New(slog.NewTextHandler(&log, nil)),
	}}
	handler := s.auditResults(s.authenticate(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	countStatuses := func(secret string) map[int]int {
		counts := map[int]int{}
		for range requestCount {
			request, response := httptest.NewRequest(http.MethodGet, "/v1/status", nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+secret)
			handler.ServeHTTP(response, request)
			counts[response.Code]++
		}
		return counts
	}
	require.Equal(t, map[int]int{http.StatusOK: requestCount}, countStatuses("admin"))
	require.Empty(t, log.String(), "the reads of an admin token are not logged")

	require.Equal(t, map[int]int{http.StatusUnauthorized: requestCount}, countStatuses("invalid"))
	recordCount := strings.Count(log.String(), "stage=refused")
	require.GreaterOrEqual(t, recordCount, maxRefusalRecordsPerSecond)
	require.Less(t, recordCount, requestCount)

	for range 2 {
		_, secret, err := s.Tokens.Create(t.Context(), tokens.Token{Scope: adminapi.ReadOnlyScope})
		require.NoError(t, err)
		counts := countStatuses(secret)
		require.GreaterOrEqual(t, counts[http.StatusOK], scopedRequestBurst, "each token has a limit of its own")
		require.Positive(t, counts[http.StatusTooManyRequests])
	}
}
