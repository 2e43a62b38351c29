package keys

// SpaceLength is the length of a Space.
const SpaceLength = 4

// Space is the first component of a stored key. A range owns the same interval of cluster keys in every replicated
// space. Stored keys that start below ReplicatedSpaces.Start are local to a node.
type Space [SpaceLength]byte

// The durable spaces.
var (
	// DataSpace holds the latest value of every row and index entry.
	DataSpace = Space{'d'}
	// HeaderSpace holds one key per database, so its key count is the database count.
	HeaderSpace = Space{'e'}
	// UsageSpace holds one usage record per database.
	UsageSpace = Space{'f'}
	// TaskSpace holds unfinished work: spans to reclaim and decided multi-range commits.
	TaskSpace = Space{'g'}
	// IntentSpace holds a descriptor for each chunk of a two-phase commit's provisional writes.
	IntentSpace = Space{'h'}
	// ChunkSpace holds the writes of the large chunks.
	ChunkSpace = Space{'i'}
	// SnapshotSpace holds a record for each of a database's snapshots.
	SnapshotSpace = Space{'j'}
	// ExtentSpace holds, for each database, the index of its extents in the backup store.
	ExtentSpace = Space{'k'}
	// DeletionSpace holds the deleted databases whose tombstones the backup store may lack.
	DeletionSpace = Space{'l'}
	// DeletedIDSpace holds the ID of every deleted database, for good.
	DeletedIDSpace = Space{'l', 1}
)

// The kinds of history space. Each kind has one space per epoch, which a node drops as a whole.
const (
	ChangeHistory     = 'r' // The change log of each home range.
	ChunkHistory      = 's' // The resolved chunks of two-phase commits.
	LargeChunkHistory = 't' // The writes of the large ones.
	UpdateHistory     = 'u' // Values that an update replaced.
	DeleteHistory     = 'v' // Values that a delete removed.
	CommitHistory     = 'w' // Outcomes of commits, by commit ID.
)

var (
	// ReplicatedSpaces holds the stored keys of every replicated space.
	ReplicatedSpaces = Span{Start: []byte{'d'}, End: []byte{'x'}}
	// DurableSpaces holds the stored keys that are identical on all replicas at the same log index.
	DurableSpaces = Span{Start: []byte{'d'}, End: []byte{'m'}}
)

// MakeHistorySpace returns the space of one history kind and epoch. The epoch is below 1<<24.
func MakeHistorySpace(kind byte, epoch uint32) Space {
	return Space{kind, byte(epoch >> 16), byte(epoch >> 8), byte(epoch)}
}

// AppendKey appends the stored key of clusterKey in s.
func (s Space) AppendKey(buffer, clusterKey []byte) []byte {
	return append(append(buffer, s[:]...), clusterKey...)
}

// MakeSpan returns the stored keys of a span of cluster keys in s.
func (s Space) MakeSpan(span Span) Span {
	return Span{Start: s.AppendKey(nil, span.Start), End: s.AppendKey(nil, span.End)}
}
