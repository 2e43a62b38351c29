package engine

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// tryReadCached fills buffer, which is not empty, if the filesystem can do so without waiting. The ordinary read that follows a
// failure reports its cause.
func tryReadCached(descriptor uintptr, buffer []byte, offset int64) bool {
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	size, _, errorNumber := unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return errorNumber == 0 && int(size) == len(buffer)
}
