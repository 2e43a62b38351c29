//go:build clients

package backup

import (
	"net"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup/s3test"
)

func startS3Server(t *testing.T) (bucketURL string) {
	// Outgoing loopback connections use 127.0.0.1, so none takes this address before MinIO does.
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return s3test.StartServer(t, listener.Addr().String()).BucketURL
}

func newFixtureInS3(t *testing.T) *fixture {
	return newFixtureInStore(t, fastInterval, startS3Server(t), "first")
}

func TestRetentionInS3(t *testing.T) { checkRetention(t, newFixtureInS3(t)) }

func TestUnfinishedUploadsInS3(t *testing.T) { checkUnfinishedUploads(t, newFixtureInS3(t)) }

func TestDiskVersionKeepsOneObjectVersionInS3(t *testing.T) {
	opened, err := OpenStore(t.Context(), startS3Server(t))
	require.NoError(t, err)
	store, bucket := opened.SelectCluster("first"), opened.bucket.(*s3Bucket)
	var lastValue byte
	for _, status := range []types.BucketVersioningStatus{"", types.BucketVersioningStatusEnabled, types.BucketVersioningStatusSuspended} {
		if status != "" {
			_, err := bucket.client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{Bucket: &bucket.name, VersioningConfiguration: &types.VersioningConfiguration{Status: status}})
			require.NoError(t, err)
		}
		for range 10 {
			lastValue++
			require.NoError(t, store.SaveDiskVersion(t.Context(), 1, []byte{lastValue}))
			loaded, err := store.LoadDiskVersion(t.Context(), 1)
			require.NoError(t, err)
			require.Equal(t, lastValue, loaded[0])
		}
		listing, err := bucket.client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &bucket.name})
		require.NoError(t, err)
		require.LessOrEqual(t, len(listing.Versions), 2, "versioning %q", status) // One is from before versioning was enabled.
	}
}
