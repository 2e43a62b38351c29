package kv

import (
	"cmp"
	"fmt"
	"iter"
)

// State is the content of a database at one version: batches of relative keys with their values, in ascending order. The
// consumer may keep a batch. The iteration ends after an error.
type State = iter.Seq2[[]Pair, error]

// MaxSnapshotCount is the number of snapshots from which a database gets further ones only from restores.
const MaxSnapshotCount = 10_000

// Snapshot names a state of a database, which the backup keeps for as long as this record exists.
type Snapshot struct {
	// The state holds the commits of Incarnation up to Version.
	Version, Incarnation Version
	// ImportedID is the ID of a snapshot that stems from a lost cluster, or zero.
	ImportedID Version
	// ImportNonce tells the extents of an imported snapshot from those of an interrupted attempt. Storage format 2 has none.
	ImportNonce uint32
	// CreatedAt is in microseconds since the Unix epoch.
	CreatedAt int64
	Label     string
}

// ReplacedStateLabel marks the snapshot that undoes a restore.
const ReplacedStateLabel = "before restore"

// GetID identifies the snapshot within its database, also across a restore of the fleet.
func (s Snapshot) GetID() Version { return cmp.Or(s.ImportedID, s.Version) }

// FormatID returns the ID as users see it.
func (s Snapshot) FormatID() string { return fmt.Sprintf("%016x", s.GetID()) }
