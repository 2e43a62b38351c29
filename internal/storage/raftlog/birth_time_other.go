//go:build !linux

package raftlog

func readBirthTime(int) int64 { return 0 }
