package devcluster

import "syscall"

// makeProcessAttributes keeps the terminal's Ctrl-C from the node, so that the launcher can stop nodes in order, and
// has the kernel kill the node if the launcher dies.
func makeProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
