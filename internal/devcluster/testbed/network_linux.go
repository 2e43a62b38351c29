package testbed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/baltra/baltradb/internal/devcluster"
)

const (
	deviceName    = "delay0"
	maxPacketSize = 9000
	// queueCapacity bounds the delayed packets of one thread. Further packets wait in the device's queue.
	queueCapacity = 1 << 14
	// maxBatchSize bounds the packets that are read before due packets are written, and the reverse.
	maxBatchSize = 32
)

// startNetwork routes every packet from or to a storage node's port through a TUN device, and starts the threads that
// return them to it after half a round trip. The kernel has no delaying queue discipline on many virtual machines.
func startNetwork(options Options, filter *linkFilter, fail func(error)) error {
	// Each thread keeps its processor while it waits.
	runtime.GOMAXPROCS(options.NetworkThreads + 2)
	for range options.NetworkThreads {
		descriptor, err := openDeviceQueue()
		if err != nil {
			return fmt.Errorf("creating TUN device %s: %w", deviceName, err)
		}
		queue := &delayQueue{descriptor: descriptor, delay: options.RoundTrip / 2, filter: filter, lossPercent: options.LossPercent, fail: fail}
		go func() { fail(fmt.Errorf("forwarding packets: %w", queue.forwardPackets())) }()
	}
	// A packet from the device has a loopback source and destination, which the kernel would otherwise discard.
	for _, setting := range []string{"accept_local", "route_localnet"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/"+setting, []byte("1"), 0); err != nil {
			return err
		}
	}
	// The rule for local delivery moves behind those for storage ports. "iif lo" selects locally sent packets.
	script := fmt.Sprintf(`link set lo up
		link set %s mtu %d txqueuelen %d up
		route add table 1 127.0.0.1 dev %[1]s src 127.0.0.1
		rule add priority 2 table local
		rule delete priority 0
	`, deviceName, maxPacketSize, queueCapacity)
	// The command may listen on the last port.
	for index := range options.StorageNodes + 1 {
		script += fmt.Sprintf("rule add priority 1 iif lo sport %d table 1\nrule add priority 1 iif lo dport %[1]d table 1\n", devcluster.GetStoragePort(basePort, index))
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(script)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("configuring routes with ip: %w: %s", err, output)
	}
	return nil
}

// openDeviceQueue adds a queue to the device. The kernel keeps each flow in one queue, so packets stay in order.
func openDeviceQueue() (int, error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return 0, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	return descriptor, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
}

type delayedPacket struct {
	dueTime time.Time
	content []byte
}

// delayQueue is a ring of packets in the order of their due times.
type delayQueue struct {
	descriptor  int
	delay       time.Duration
	filter      *linkFilter
	lossPercent int
	fail        func(error)

	// writtenCount <= readCount <= writtenCount + queueCapacity.
	readCount, writtenCount uint64
	packets                 [queueCapacity]delayedPacket
	buffer                  [maxPacketSize]byte
}

// forwardPackets waits in ppoll on its own thread, because Go's timers are accurate only to a millisecond. Its
// system calls bypass Go's scheduler, whose handoffs would cost more than the forwarding.
func (q *delayQueue) forwardPackets() error {
	runtime.LockOSThread()
	const timerSlackNanoseconds = 10_000
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, timerSlackNanoseconds, 0, 0, 0); err != nil {
		return err
	}
	for poll := []unix.PollFd{{Fd: int32(q.descriptor)}}; ; {
		var timeout *unix.Timespec
		if q.writtenCount < q.readCount {
			timeout = new(unix.NsecToTimespec(max(0, time.Until(q.packets[q.writtenCount%queueCapacity].dueTime).Nanoseconds())))
		}
		poll[0].Events = unix.POLLIN
		if q.isFull() {
			poll[0].Events = 0
		}
		readyCount, err := convertResult(unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll[0])), 1, uintptr(unsafe.Pointer(timeout)), 0, 0, 0))
		if readyCount > 0 {
			err = q.readPackets()
		}
		if err != nil && !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.EAGAIN) {
			return err
		}
		if err := q.writeDuePackets(); err != nil {
			return err
		}
	}
}

func (q *delayQueue) isFull() bool { return q.readCount-q.writtenCount == queueCapacity }

func (q *delayQueue) readPackets() error {
	for count := 0; count < maxBatchSize && !q.isFull(); count++ {
		size, err := q.transferPacket(unix.SYS_READ, q.buffer[:])
		if err != nil {
			return err
		}
		packet := &q.packets[q.readCount%queueCapacity]
		packet.dueTime, packet.content = time.Now().Add(q.delay), append(packet.content[:0], q.buffer[:size]...)
		q.readCount++
	}
	return nil
}

func (q *delayQueue) writeDuePackets() error {
	for now, count := time.Now(), 0; count < maxBatchSize && q.writtenCount < q.readCount; count++ {
		packet := &q.packets[q.writtenCount%queueCapacity]
		if packet.dueTime.After(now) {
			break
		}
		q.writtenCount++
		if q.filter.needsLookup(packet.content) {
			go q.writeAfterLookup(packet.content)
			packet.content = nil
		} else if err := q.writeUnlessBlocked(packet.content); err != nil {
			return err
		}
	}
	return nil
}

func (q *delayQueue) writeAfterLookup(packet []byte) {
	if err := errors.Join(q.filter.refreshBlockedFlows(), q.writeUnlessBlocked(packet)); err != nil {
		q.fail(err)
	}
}

func (q *delayQueue) writeUnlessBlocked(packet []byte) (err error) {
	if !q.filter.isBlocked(packet) || rand.IntN(100) >= q.lossPercent {
		_, err = q.transferPacket(unix.SYS_WRITE, packet)
	}
	return err
}

func (q *delayQueue) transferPacket(systemCall uintptr, packet []byte) (size int, err error) {
	return convertResult(unix.RawSyscall(systemCall, uintptr(q.descriptor), uintptr(unsafe.Pointer(&packet[0])), uintptr(len(packet))))
}

func convertResult(result, _ uintptr, errorNumber unix.Errno) (int, error) {
	if errorNumber != 0 {
		return 0, errorNumber
	}
	return int(result), nil
}
