package engine

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/blocking"
)

type readCounter struct{ count int }

func (c *readCounter) ObserveBlocking(int) { c.count++ }

func TestReadThatMayWaitNotifiesObservers(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "000001.sst"), make([]byte, 2*maxCachedReadSize)
	rand.Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := newNotifyingFS().Open(path)
	require.NoError(t, err)
	defer file.Close()
	var counter readCounter
	blocking.AddObserver(&counter)
	defer blocking.RemoveObserver()
	requireRead := func(offset, size, expectedSize int, expectedError error) {
		buffer := make([]byte, size)
		readSize, err := file.ReadAt(buffer, int64(offset))
		require.Equal(t, expectedError, err)
		require.Equal(t, content[offset:offset+expectedSize], buffer[:readSize])
	}

	requireRead(1, maxCachedReadSize+1, maxCachedReadSize+1, nil)
	requireRead(len(content)-10, 20, 10, io.EOF)
	require.Equal(t, 2, counter.count)

	// Not every filesystem has reads that do not wait.
	isCached := tryReadCached(file.Fd(), make([]byte, 1), 0)
	requireRead(5000, 8192, 8192, nil)
	require.Equal(t, isCached, counter.count == 2)
}
