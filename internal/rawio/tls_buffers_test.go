package rawio

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// This fails if a release of Go changes the private fields of tls.Conn.
func TestCipherStatesOfBothDirectionsAreFound(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	connection, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	defer connection.Close()
	require.Len(t, listCipherStates(connection), 4)
}
