package backup

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
)

// A storage node reads and overwrites its disk version every second. A bucket with versioning would keep each of those objects,
// and slow down on that key. So the writer deletes the object version that it has replaced. See journal/s3-behavior.md.

type replacedVersions struct {
	// idsByKey holds the version ID that the last read of each key with diskVersionPrefix returned.
	idsByKey sync.Map
	// isDeletionRejected is set if the credentials lack s3:DeleteObjectVersion, or the bucket locks its objects.
	isDeletionRejected atomic.Bool
}

func (b *s3Bucket) recordReadVersion(key string, reader *blob.Reader) {
	var response s3.GetObjectOutput
	if !strings.HasPrefix(key, diskVersionPrefix) || !reader.As(&response) {
		return
	}
	// While versioning is suspended, the next object also gets the ID "null".
	if id := aws.ToString(response.VersionId); id != "" && id != "null" {
		b.versions.idsByKey.Store(key, id)
	}
}

// prepareVersionDeletion precedes an upload to key, so the returned function cannot delete that upload. Call it after the commit.
func (b *s3Bucket) prepareVersionDeletion(ctx context.Context, key string) (deleteVersion func()) {
	id, isKnown := b.versions.idsByKey.LoadAndDelete(key)
	return func() {
		if !isKnown || b.versions.isDeletionRejected.Load() {
			return
		}
		// A failure leaves the version to the bucket's lifecycle rule.
		_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: new(b.keyPrefix + key), VersionId: new(id.(string))})
		if isRejectedRequest(err) {
			b.versions.isDeletionRejected.Store(true)
		}
	}
}
