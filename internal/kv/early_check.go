package kv

import "github.com/baltra/baltradb/internal/eventloop"

// EarlyChecker sends a freshness check of the read cache before a statement starts, so that the statement runs without a wait.
type EarlyChecker interface {
	// MayCheckEarly reports whether the caller's request would wait for a round, and the database has a usable copy.
	MayCheckEarly() bool
	// StartEarlyCheck joins the next round. It may wait for the reply, for a bounded time, and returns nil without a copy.
	StartEarlyCheck() PendingCheck
}

// PendingCheck is a freshness check that has been joined.
type PendingCheck interface {
	// GetEvent returns the event that ends the wait of WaitForVersion, or nil if that will not wait.
	GetEvent() *eventloop.Event
	// WaitForVersion is called once. It returns a version at or above every commit that was acknowledged before the start, or zero.
	WaitForVersion() Version
}
