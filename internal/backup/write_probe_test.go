package backup

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// singleWriteBucket refuses the second write of a key.
type singleWriteBucket struct {
	bucket
	isWritten map[string]bool
}

func (b singleWriteBucket) startUpload(ctx context.Context, key string) (upload, error) {
	if b.isWritten[key] {
		return nil, fmt.Errorf("the key %s has been written already", key)
	}
	b.isWritten[key] = true
	return b.bucket.startUpload(ctx, key)
}

func TestWriteProbesShareNoKeyAndLeaveNoObject(t *testing.T) {
	t.Parallel()
	opened, err := OpenStore(t.Context(), t.TempDir())
	require.NoError(t, err)
	store := opened.SelectCluster("first")
	store.bucket = singleWriteBucket{bucket: store.bucket, isWritten: map[string]bool{}}
	for range 3 {
		require.NoError(t, store.probeWrite(t.Context()))
	}
	require.NoError(t, store.visitKeys(t.Context(), "", false, func(listed listedKey) error { return fmt.Errorf("the object %s remains", listed.name) }))
}
