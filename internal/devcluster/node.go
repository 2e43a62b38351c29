package devcluster

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// stopTimeout is how long a node gets between SIGTERM and SIGKILL.
const stopTimeout = 15 * time.Second

// Node is a node that can be started, stopped and paused. Its methods are not safe for concurrent use.
type Node struct {
	NodeInfo
	// Address is the cluster address of a storage node, and the SQL address of a query node.
	Address string
	// HTTPURL is the base URL of the node's health check and metrics, and of a query node's admin API.
	HTTPURL string
	LogPath string

	onExit func(*Node, error)
	run    *nodeRun
}

// nodeRun is one process of a node.
type nodeRun struct {
	process *os.Process
	// isExitExpected is set before the launcher ends the process.
	isExitExpected atomic.Bool
	// exited is closed once the process has been reaped.
	exited chan struct{}
}

// Start starts the node's process, and does not wait until it serves.
func (n *Node) Start() error {
	if n.IsRunning() {
		return fmt.Errorf("%s is already running as process %d", n.Name, n.ProcessID)
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, makeProcessAttributes()
	// The command line alone defines the node's settings, as the manifest promises.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "BALTRADB_") })
	if err := command.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	run := &nodeRun{process: command.Process, exited: make(chan struct{})}
	n.run, n.ProcessID = run, command.Process.Pid
	go func() {
		defer close(run.exited)
		// The process state describes the exit, whether or not Wait reports it as an error.
		_ = command.Wait()
		if !run.isExitExpected.Load() {
			n.onExit(n, fmt.Errorf("%s (pid %d) exited: %v", n.Name, run.process.Pid, command.ProcessState))
		}
	}()
	return nil
}

// IsRunning reports whether the node's process exists. A paused node is running.
func (n *Node) IsRunning() bool {
	if n.run == nil {
		return false
	}
	select {
	case <-n.run.exited:
		return false
	default:
		return true
	}
}

// Pause freezes the node with SIGSTOP.
func (n *Node) Pause() { n.sendSignal(syscall.SIGSTOP) }

// Resume continues a paused node.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

// Kill ends the node with SIGKILL, and waits for its exit.
func (n *Node) Kill() { n.terminate(syscall.SIGKILL) }

// Stop ends the node with SIGTERM, and waits for its exit.
func (n *Node) Stop() { n.terminate(syscall.SIGTERM) }

func (n *Node) terminate(signal syscall.Signal) {
	if !n.IsRunning() {
		return
	}
	n.run.isExitExpected.Store(true)
	n.sendSignal(signal)
	n.Resume()
	select {
	case <-n.run.exited:
	case <-time.After(stopTimeout):
		n.Kill()
	}
}

func (n *Node) sendSignal(signal syscall.Signal) {
	if n.run != nil {
		// Signalling a child fails only if it has exited.
		_ = n.run.process.Signal(signal)
	}
}

// ReadLogTail returns the last lines of the node's log, or the reason why it is unreadable.
func (n *Node) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}
