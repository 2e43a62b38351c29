package process

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCollapseKeepsContentAndSkipsSparseRegions(t *testing.T) {
	mapping, err := unix.Mmap(-1, 0, 3*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	mappingAddress := uintptr(unsafe.Pointer(&mapping[0]))
	denseAddress := alignToHugePage(mappingAddress)
	regions, expected := mapping[denseAddress-mappingAddress:], bytes.Repeat([]byte("row"), hugePageSize/2)
	copy(regions, expected)
	// A system that always uses huge pages has made the rest resident too.
	require.NoError(t, unix.Madvise(regions[len(expected):], unix.MADV_DONTNEED))

	collapser := pageCollapser{collapsed: map[uintptr]bool{}}
	collapser.runPass()
	require.True(t, collapser.collapsed[denseAddress])
	require.False(t, collapser.collapsed[denseAddress+hugePageSize])
	require.True(t, bytes.HasPrefix(regions, expected))
}
