//go:build !linux

package raftlog

func readMountID(int) string { return "" }
