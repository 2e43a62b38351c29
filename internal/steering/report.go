// Package steering decides which query node gets a database's connection. It does no I/O and reads no clock.
//
// Each query node runs a Regulator, which turns its Health into a weight, and a LoadMeter, which finds its heaviest databases. A Router
// collects those Reports and publishes a View, whose choices depend only on them and on hashes. So independent routers agree, each
// node has one feedback loop however many routers there are, and an idle database has no state. Every choice is a hint, because any
// query node serves any database. See journal/steering.md.
package steering

import (
	"net/netip"
	"time"
)

// Key is keys.HashDatabaseName of a database's name. Databases with close keys share a range.
type Key uint32

// Health is what a query node measures about itself. In each field, less is better.
type Health struct {
	// Utilization is the node's CPU time as a share of what its processors could give it.
	Utilization float64
	// StealShare is the share of the machine's processor time that its host has withheld.
	StealShare float64
	// QueueDelay is the mean time from a goroutine's wake-up until it runs, in the run queues of Go, the kernel and the host.
	QueueDelay time.Duration
}

// Report is a query node's answer to a router's poll.
type Report struct {
	// Addresses are where clients reach the node. A node without any gets no connection.
	Addresses []netip.Addr
	Health    Health
	// Weight is the share of its connections that the node asks for, from 0 to 1.
	Weight float64
	// IsDraining keeps connections away even if no other node has a weight.
	IsDraining bool
	// Databases holds the node's heaviest databases.
	Databases []DatabaseLoad
}

// DatabaseLoad is a database's load on one query node.
type DatabaseLoad struct {
	Key Key
	// Width is the number of query nodes that this load should have.
	Width float32
}
