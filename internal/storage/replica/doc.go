// Package replica replicates a node's ranges with Raft. docs/replication.md describes the protocol.
//
// A Store is a state machine. One loop owns all replicas: it takes messages, proposals, ticks and completions from an
// inbox, steps the Raft groups, sends one batch per peer, starts one log write, and applies one engine batch. Disk work
// that may take long runs in background tasks that report to the inbox. Time, tasks, files and messages are all
// injected, so a simulation runs the same code on one goroutine. Only leadership confirmation and status lookups bypass
// the loop. Unless its comment says otherwise, an unexported method runs in the loop.
package replica
