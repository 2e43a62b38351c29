package admin

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

func TestUncleanPathIsNotRedirected(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("DELETE "+databasePath, func(http.ResponseWriter, *http.Request) {})
	for path, expected := range map[string]int{
		"/v1/databases/shop":                   http.StatusOK,
		"/v1/databases/shop/snapshots/..":      http.StatusNotFound,
		"/v1/databases/blog/snapshots/../../a": http.StatusNotFound,
		"/v1/databases/./operator-login":       http.StatusNotFound,
		"/v1/databases//operator-login":        http.StatusNotFound,
	} {
		response := httptest.NewRecorder()
		ReportUnknownRoutes(mux).ServeHTTP(response, httptest.NewRequest(http.MethodDelete, path, nil))
		require.Equal(t, expected, response.Code, path)
	}
}

func TestClientAddressesOnlyTheNamedResource(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		http.Redirect(writer, request, "/v1/databases/shop", http.StatusTemporaryRedirect)
	}))
	defer server.Close()
	ctx, client := t.Context(), adminapi.NewClient([]string{server.URL}, "token", nil)
	for _, segment := range []string{"", ".", ".."} {
		for _, err := range []error{
			client.DeleteSnapshot(ctx, "shop", segment), client.DeleteSnapshot(ctx, segment, "1"),
			client.DeleteOperatorLogin(ctx, segment), client.DeleteDatabase(ctx, segment),
		} {
			require.True(t, adminapi.HasStatus(err, http.StatusNotFound), "segment %q gives %v", segment, err)
		}
	}
	require.Zero(t, requestCount.Load())

	require.True(t, adminapi.HasStatus(client.DeleteSnapshot(ctx, "shop", "1"), http.StatusTemporaryRedirect))
	require.EqualValues(t, 1, requestCount.Load())
}
