package process

import (
	"golang.org/x/sys/unix"
)

// reservedDescriptorCount costs 512 KiB of kernel memory.
const reservedDescriptorCount = 1 << 16

// ReserveDescriptors grows the process's table of file descriptors now. Linux otherwise doubles it on demand, and
// each time blocks the accepting thread for tens of milliseconds. A failure only leaves that behavior.
func ReserveDescriptors() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highest := int(min(limit.Cur, reservedDescriptorCount)) - 1
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil {
		_ = unix.Close(descriptor)
	}
}
