package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAffinityPorts(t *testing.T) {
	var ports PortRange
	for _, text := range []string{"", "6000", "0-5", "7-6", "1-65536", "a-b"} {
		require.ErrorContains(t, ports.UnmarshalText([]byte(text)), "expected FIRST-LAST", text)
	}
	require.Equal(t, "db:5432", replacePort("db:5432", ports.findPort(nil, "shop")))

	require.NoError(t, ports.UnmarshalText([]byte("65533-65535")))
	addresses := map[string]bool{}
	for index := range 50 {
		addresses[replacePort("db:5432", ports.findPort(nil, fmt.Sprint("shop", index)))] = true
	}
	require.Equal(t, map[string]bool{"db:65533": true, "db:65534": true, "db:65535": true}, addresses)
}
