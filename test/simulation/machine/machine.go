package machine

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/clock"
)

// Machine has an IP address and a disk, and runs one process at a time.
type Machine struct {
	network *Network
	address netip.Addr

	disk          *vfs.MemFS
	syncDelay     time.Duration
	isOff         bool
	process       *Process
	listeners     map[uint16]*listener
	packetSockets map[uint16]*packetSocket
	dialCount     uint16
}

// AddMachine returns a machine with an empty disk. Its address is a loopback address, so that nodes accept plaintext.
func (n *Network) AddMachine() *Machine {
	m := &Machine{network: n, disk: vfs.NewCrashableMem(), listeners: map[uint16]*listener{}, packetSockets: map[uint16]*packetSocket{}}
	n.applyChange(func() {
		m.address = netip.AddrFrom4([4]byte{127, 0, 77, byte(len(n.machines) + 1)})
		n.machines[m.address] = m
	})
	return m
}

// FormatAddress returns the machine's address with port.
func (m *Machine) FormatAddress(port uint16) string {
	return netip.AddrPortFrom(m.address, port).String()
}

// Process is one run of a program. It implements network.Network and clock.Clock.
//
// Go cannot stop goroutines, so those of a killed process continue until they notice the cancellation of Context. By then their
// sockets are closed and their filesystem is a detached copy, so they have no effect.
type Process struct {
	Context context.Context
	// Terminate cancels Context, as SIGTERM does.
	Terminate context.CancelFunc
	FS        vfs.FS

	machine            *Machine
	isPaused, isKilled bool
}

// StartProcess turns the machine on. Its previous process must have been killed.
func (m *Machine) StartProcess() *Process {
	p := &Process{machine: m}
	p.Context, p.Terminate = context.WithCancel(context.Background())
	m.network.applyChange(func() { m.process, m.isOff, p.FS = p, false, delayingFS{m.disk, p} })
	return p
}

// KillProcess closes the sockets of the process, as SIGKILL does. The disk keeps every write.
func (m *Machine) KillProcess() {
	m.network.applyChange(func() { m.killProcessLocked(100) })
}

// CutPower kills the process without notice to its peers. Each unsynced block and directory entry survives with survivalPercent.
func (m *Machine) CutPower(survivalPercent int) {
	m.network.applyChange(func() {
		m.isOff = true
		m.resetConnectionsLocked()
		m.killProcessLocked(survivalPercent)
	})
}

func (m *Machine) killProcessLocked(survivalPercent int) {
	m.process.isKilled, m.process.isPaused = true, false
	for connection := range m.network.connections {
		if connection.process == m.process {
			connection.closeLocked()
		}
	}
	for _, listener := range m.listeners {
		listener.closeLocked()
	}
	for _, socket := range m.packetSockets {
		socket.closeLocked()
	}
	m.disk = m.cloneDiskLocked(survivalPercent)
	m.process.Terminate()
}

func (m *Machine) cloneDiskLocked(survivalPercent int) *vfs.MemFS {
	return m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivalPercent, RNG: rand.New(rand.NewPCG(m.network.random.Uint64(), 0))})
}

// SnapshotDisk returns a copy of the synced content of the disk.
func (m *Machine) SnapshotDisk() *vfs.MemFS {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	return m.cloneDiskLocked(0)
}

// ReplaceDisk sets the disk of the next process.
func (m *Machine) ReplaceDisk(disk *vfs.MemFS) {
	m.network.applyChange(func() { m.disk = disk })
}

// SetSyncDelay sets the mean duration of a sync of the Raft log.
func (m *Machine) SetSyncDelay(delay time.Duration) {
	m.network.applyChange(func() { m.syncDelay = delay })
}

// SetPaused suspends or resumes the process's traffic, its syncs of the Raft log, and the timers of its clock.Clock. The timers of
// package time continue.
func (m *Machine) SetPaused(isPaused bool) {
	m.network.applyChange(func() { m.process.isPaused = isPaused })
}

// ResetConnections fails both ends of the machine's connections, and discards their unread data.
func (m *Machine) ResetConnections() { m.network.applyChange(m.resetConnectionsLocked) }

func (m *Machine) resetConnectionsLocked() {
	for connection := range m.network.connections {
		if connection.process.machine == m {
			connection.isReset, connection.peer.isReset = true, true
		}
	}
}

// IsKilled reports whether KillProcess or CutPower has ended the process.
func (p *Process) IsKilled() bool {
	p.machine.network.mutex.Lock()
	defer p.machine.network.mutex.Unlock()
	return p.isKilled
}

func (p *Process) waitUntilResumed() {
	p.machine.network.waitUntil(nil, func() bool { return !p.isPaused })
}

// Now implements clock.Clock.
func (p *Process) Now() time.Duration { return clock.System.Now() }

// AfterFunc implements clock.Clock.
func (p *Process) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	return time.AfterFunc(delay, func() {
		p.waitUntilResumed()
		callback()
	})
}
