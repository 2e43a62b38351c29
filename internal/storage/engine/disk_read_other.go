//go:build !linux

package engine

func tryReadCached(uintptr, []byte, int64) bool { return false }
