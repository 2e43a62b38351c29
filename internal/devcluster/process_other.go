//go:build !linux

package devcluster

import "syscall"

// makeProcessAttributes keeps the terminal's Ctrl-C from the node, so that the launcher can stop nodes in order.
func makeProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
