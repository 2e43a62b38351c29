package harness

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// Tests take blocks of ports from below the ephemeral range, where an outgoing connection cannot take the port of a
// node that is down.
const (
	firstPort      = 10_000
	portBlockSize  = 100
	portBlockCount = 100
)

// ReservePorts returns the first of 99 free ports, which no other test gets until this one ends.
func ReservePorts(t testing.TB) int {
	for _, blockIndex := range rand.Perm(portBlockCount) {
		basePort := firstPort + blockIndex*portBlockSize
		// A listener on the block's last port is its lock, across processes.
		lock, err := listen(basePort + portBlockSize - 1)
		if err != nil {
			continue
		}
		if arePortsFree(basePort, portBlockSize-1) {
			t.Cleanup(func() { lock.Close() })
			return basePort
		}
		lock.Close()
	}
	t.Fatalf("no block of %d ports is free from port %d", portBlockSize, firstPort)
	return 0
}

func arePortsFree(basePort, count int) bool {
	for offset := range count {
		listener, err := listen(basePort + offset)
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

func listen(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
}
