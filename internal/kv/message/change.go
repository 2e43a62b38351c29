package message

import (
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// ChangeKind says where the writes of a Change are.
type ChangeKind uint8

// The change kinds.
const (
	// ChangeInline holds all of its writes.
	ChangeInline ChangeKind = iota
	// ChangeTwoPhase is a decision. Each range logs its chunks when it resolves them.
	ChangeTwoPhase
	// ChangeIncarnation replaces the whole state by that of a new incarnation, which is in no log.
	ChangeIncarnation
	// ChangeSettings replaces the header, and has no writes.
	ChangeSettings
	// ChangeEmptyIncarnation creates an empty database.
	ChangeEmptyIncarnation
	// ChangeSnapshot creates or deletes a snapshot. Its Writes are a result of AppendSnapshotChange.
	ChangeSnapshot
)

// StartsIncarnation reports whether a change of kind k replaces the whole state.
func (k ChangeKind) StartsIncarnation() bool {
	return k == ChangeIncarnation || k == ChangeEmptyIncarnation
}

// Change is one entry of a database's change log.
type Change struct {
	Version, Incarnation kv.Version
	// Time is the leader's wall time, in Unix microseconds.
	Time  int64
	Kind  ChangeKind
	Drops []keys.Span
	// Writes is a sequence of results of AppendWrite and AppendDelta.
	Writes []byte
}

// Append appends the encoding of c, which ends with Writes, so further writes may follow.
func (c *Change) Append(buffer []byte) []byte {
	buffer = codec.AppendInt(codec.AppendUint(codec.AppendUint(buffer, c.Version), c.Incarnation), c.Time)
	buffer = appendList(codec.AppendUint(buffer, c.Kind), c.Drops, appendSpan)
	return append(buffer, c.Writes...)
}

// DecodeChange decodes a change, which aliases data.
func DecodeChange(data []byte) (Change, error) {
	decoder := codec.NewDecoder(data)
	change := Change{
		Version: kv.Version(decoder.ReadUint()), Incarnation: kv.Version(decoder.ReadUint()), Time: decoder.ReadInt(),
		Kind: ChangeKind(decoder.ReadUint()), Drops: readSpans(&decoder), Writes: decoder.ReadRest(),
	}
	return change, decoder.Err()
}

// AppendWrite appends one element of Change.Writes. An empty value deletes the key.
func AppendWrite(buffer, key, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(buffer, key), value)
}

// AppendWrites is AppendWrite for each mutation that writes.
func AppendWrites(buffer []byte, mutations []Mutation) []byte {
	for index := range mutations {
		if mutation := &mutations[index]; mutation.IsWrite {
			buffer = AppendWrite(buffer, mutation.Key, mutation.Value)
		}
	}
	return buffer
}

// AppendDelta is AppendWrite for a result of delta.MakeChecked. An empty key marks it.
func AppendDelta(buffer, key, delta []byte) []byte {
	return AppendWrite(codec.AppendBytes(buffer, ""), key, delta)
}

// VisitWritesAndDeltas calls visit for each element of a Change.Writes, until it fails.
func VisitWritesAndDeltas(writes []byte, visit func(key, value []byte, isDelta bool) error) error {
	for decoder := codec.NewDecoder(writes); decoder.HasMore(); {
		key := decoder.ReadBytes()
		isDelta := key == nil
		if isDelta {
			key = decoder.ReadBytes()
		}
		if value := decoder.ReadBytes(); key == nil || decoder.Err() != nil {
			return codec.ErrMalformed
		} else if err := visit(key, value, isDelta); err != nil {
			return err
		}
	}
	return nil
}

// VisitWrites is VisitWritesAndDeltas for writes that must have no delta.
func VisitWrites(writes []byte, visit func(key, value []byte) error) error {
	return VisitWritesAndDeltas(writes, func(key, value []byte, isDelta bool) error {
		if isDelta {
			return codec.ErrMalformed
		}
		return visit(key, value)
	})
}

// ReadChanges returns the header, the BackupState, and the next changes above After that the backup lacks. The response's
// version is resolved: no further change will have that version or a lower one. The changes are all in one epoch, and
// the result has a Resume if more are resolved.
type ReadChanges struct {
	After kv.Version
	// IgnoresState also returns the changes that the backup has, and those after a gap. Missing ones give StatusTooOld.
	IgnoresState bool
	// Follows, which requires IgnoresState, waits for up to WaitTimeout if there is no change, and asks home to keep the next ones in memory.
	Follows bool
}

// GetType implements Body.
func (*ReadChanges) GetType() Type { return TypeReadChanges }

func (b *ReadChanges) codeFields(c *coder) {
	codeInteger(c, 1, &b.After)
	codeBool(c, 2, &b.IgnoresState)
	codeBool(c, 3, &b.Follows)
}

// ReadLoggedChunks returns, from Start on, the resolved chunks with a version in [MinVersion, MaxVersion], which is within one
// epoch. A pair's key ends with the version. Its value is the writes, or empty if they take a request with IsPoint.
type ReadLoggedChunks struct {
	Start                  []byte
	MinVersion, MaxVersion kv.Version
	IsPoint                bool
}

// GetType implements Body.
func (*ReadLoggedChunks) GetType() Type { return TypeReadLoggedChunks }

func (b *ReadLoggedChunks) codeFields(c *coder) {
	codeBytes(c, 1, &b.Start)
	codeInteger(c, 2, &b.MinVersion)
	codeInteger(c, 3, &b.MaxVersion)
	codeBool(c, 4, &b.IsPoint)
}

// ReadSequences returns a range's sequence records from Start on, which are those of each sequence from the newest back to
// that of MinVersion. A pair's key ends with the version of the creation or the setval.
type ReadSequences struct {
	Start      []byte
	MinVersion kv.Version
}

// GetType implements Body.
func (*ReadSequences) GetType() Type { return TypeReadSequences }

func (b *ReadSequences) codeFields(c *coder) {
	codeBytes(c, 1, &b.Start)
	codeInteger(c, 2, &b.MinVersion)
}

// ListTasks returns the database's stored tasks.
type ListTasks struct{ noFields }

// GetType implements Body.
func (*ListTasks) GetType() Type { return TypeListTasks }

// LogEmptyChange logs a change without writes and returns its version, for a sequence that is set in another range than home.
type LogEmptyChange struct{ noFields }

// GetType implements Body.
func (*LogEmptyChange) GetType() Type { return TypeLogEmptyChange }
