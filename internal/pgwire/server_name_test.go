package pgwire

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerNameIsReadBeforeHandshake(t *testing.T) {
	for _, expected := range []string{"", "shop.db.example.com"} {
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			client, server := net.Pipe()
			config := &tls.Config{ServerName: expected, MaxVersion: version, InsecureSkipVerify: true}
			go func() { _ = tls.Client(client, config).Handshake() }()
			c := &connection{socket: server}
			serverName, err := c.readServerName()
			require.NoError(t, err)
			require.Equal(t, expected, serverName)
			for end := 5; end < c.input.end; end++ {
				require.Contains(t, []string{"", expected}, findServerName(c.input.data[5:end]), "truncated at %d", end)
			}
			require.NoError(t, server.Close())
		}
	}
}
