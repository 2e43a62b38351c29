package rawio

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncWriterWritesAndReportsErrors(t *testing.T) {
	writer, err := NewSyncWriter()
	if err != nil {
		require.ErrorContains(t, err, "io_uring", "only a system without io_uring may refuse")
		return
	}
	defer writer.Close()
	write := func(file *os.File, text string, offset int64) error {
		result := make(chan error)
		require.NoError(t, writer.Start(file.Fd(), []byte(text), offset, func(err error) { result <- err }))
		return <-result
	}
	path := filepath.Join(t.TempDir(), "log")
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	readOnlyFile, err := os.Open(path)
	require.NoError(t, err)
	defer readOnlyFile.Close()

	require.NoError(t, write(file, "first", 0))
	require.ErrorIs(t, write(readOnlyFile, "refused", 0), syscall.EBADF)
	require.NoError(t, write(file, "second", 3))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "firsecond", string(content))
}
