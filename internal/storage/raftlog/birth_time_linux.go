package raftlog

import "golang.org/x/sys/unix"

// readBirthTime returns the creation time of a file in Unix nanoseconds, or zero if the system does not tell it.
func readBirthTime(descriptor int) int64 {
	var status unix.Statx_t
	if unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
}
