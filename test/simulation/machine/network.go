// Package machine simulates the sockets, disks and timers of machines inside one testing/synctest bubble. It opens no socket or file
// of the operating system.
package machine

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

// Network connects machines. Its mutex guards the state of every machine, process and socket.
type Network struct {
	mutex        sync.Mutex
	random       *rand.Rand
	conditions   Conditions
	machines     map[netip.Addr]*Machine
	blockedLinks map[link]int
	connections  map[*connection]struct{}
	// changed is closed and replaced when a fault starts or ends.
	changed chan struct{}
}

// Conditions apply to every link.
type Conditions struct {
	// Each write arrives after MinDelay plus an exponentially distributed time with the mean MeanJitter.
	MinDelay, MeanJitter time.Duration
	// PacketLossRate is the fraction of UDP packets that are dropped.
	PacketLossRate float64
}

type link struct{ source, target *Machine }

// NewNetwork returns a network without machines. seed determines its delays, packet losses and torn writes.
func NewNetwork(seed uint64, conditions Conditions) *Network {
	return &Network{
		random: rand.New(rand.NewPCG(seed, 0)), conditions: conditions, machines: map[netip.Addr]*Machine{},
		blockedLinks: map[link]int{}, connections: map[*connection]struct{}{}, changed: make(chan struct{}),
	}
}

// applyChange runs change under the mutex, and then wakes every goroutine that waits for a fault to end.
func (n *Network) applyChange(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	close(n.changed)
	n.changed = make(chan struct{})
	for connection := range n.connections {
		connection.wakeReader()
	}
}

// waitUntil reports whether condition, which runs under the mutex, became true before canceled was closed.
func (n *Network) waitUntil(canceled <-chan struct{}, condition func() bool) bool {
	for {
		n.mutex.Lock()
		isMet, changed := condition(), n.changed
		n.mutex.Unlock()
		if isMet {
			return true
		}
		select {
		case <-changed:
		case <-canceled:
			return false
		}
	}
}

// SetConditions applies conditions to later writes.
func (n *Network) SetConditions(conditions Conditions) {
	n.applyChange(func() { n.conditions = conditions })
}

// BlockLinks drops the packets and delays the streams from sources to targets until unblock is called. Blocks may overlap.
func (n *Network) BlockLinks(sources, targets []*Machine) (unblock func()) {
	addBlockCount := func(count int) {
		n.applyChange(func() {
			for _, source := range sources {
				for _, target := range targets {
					if source != target {
						n.blockedLinks[link{source, target}] += count
					}
				}
			}
		})
	}
	addBlockCount(1)
	return func() { addBlockCount(-1) }
}

func (n *Network) isLinkUpLocked(source, target *Machine) bool {
	return !source.isOff && !target.isOff && n.blockedLinks[link{source, target}] == 0
}

func (n *Network) drawDelayLocked() time.Duration {
	return n.conditions.MinDelay + time.Duration(n.random.ExpFloat64()*float64(n.conditions.MeanJitter))
}
