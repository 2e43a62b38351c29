//go:build clients

package backup

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup/s3test"
)

func newFixtureInS3(t *testing.T) *fixture {
	// Outgoing loopback connections use 127.0.0.1, so none takes this address before MinIO does.
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return newFixtureInStore(t, fastInterval, s3test.StartServer(t, listener.Addr().String()).BucketURL, "first")
}

func TestRetentionInS3(t *testing.T) { checkRetention(t, newFixtureInS3(t)) }

func TestUnfinishedUploadsInS3(t *testing.T) { checkUnfinishedUploads(t, newFixtureInS3(t)) }
