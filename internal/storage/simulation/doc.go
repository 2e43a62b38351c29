// Package simulation tests replication and transactions deterministically. It runs the real code of several storage
// nodes on one goroutine, with a virtual clock, a faulty network and disks that lose unsynced writes. A seed determines
// a whole run. The package has only tests:
//
//	go test ./internal/storage/simulation                       # the fixed seeds and the scripted cases
//	go test ./internal/storage/simulation -run Random -seeds 10000 -timeout 0
//	go test ./internal/storage/simulation -run RandomReplication -first-seed 42 -seeds 1 -print-events -v   # replay
package simulation
