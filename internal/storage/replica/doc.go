// Package replica replicates ranges with Raft.
package replica
