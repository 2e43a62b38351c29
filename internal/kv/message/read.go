package message

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// Read executes Reads. At home it issues a snapshot if the request has none.
type Read struct {
	Reads []kv.Read
	// Program, IsPacked and IsProjected are those of the kv.Selection of all Reads, if Program is not empty.
	Program       []byte
	IsPacked      bool
	IsProjected   bool
	PrefetchHints []kv.PrefetchHint
	// WaitsForAccess asks for StatusReadersExcluded while any lock excludes readers.
	WaitsForAccess bool
	// MigrationSpans asks for StatusReadersExcluded while another transaction holds one of these catalog records exclusively.
	MigrationSpans []keys.Span
	// WaitsForResolution is set if locks imply that any intent in the way belongs to a commit that has ended.
	WaitsForResolution bool
	// SeenAt, unless it is zero, omits each key of a point read that was written later.
	SeenAt kv.Version
	// SkipsPages keeps a scan that will not be repeated out of the scan cache.
	SkipsPages bool
	// NeedsRecentSnapshot asks for a snapshot that outlasts a merge of an idle range. A node may ignore it.
	NeedsRecentSnapshot bool

	// The remaining fields require Request.Locker, and a database that is one range.
	Lock kv.LockMode
	// KeyPredicate is that of kv.ReadOptions.
	KeyPredicate []byte
	// IsBlind marks a read of one key under kv.LockWait that may return a value which is not durable yet. It requires
	// CanAdvance without Checks.
	IsBlind bool
	// CanAdvance states that Checks holds every read that no lock protects, so that the snapshot may advance.
	CanAdvance bool
	Checks     []Check
}

// GetType implements Body.
func (*Read) GetType() Type { return TypeRead }

func (b *Read) codeFields(c *coder) {
	codeRecords(c, 1, &b.Reads, codeRead)
	codeBytes(c, 2, &b.Program)
	codeBool(c, 3, &b.IsPacked)
	codeRecords(c, 4, &b.PrefetchHints, codePrefetchHint)
	codeInteger(c, 5, &b.Lock)
	codeBool(c, 6, &b.WaitsForAccess)
	codeBool(c, 7, &b.IsBlind)
	codeBool(c, 8, &b.CanAdvance)
	codeRecords(c, 9, &b.Checks, codeCheck)
	codeInteger(c, 10, &b.SeenAt)
	codeBool(c, 11, &b.IsProjected)
	codeBool(c, 12, &b.WaitsForResolution)
	codeBytes(c, 13, &b.KeyPredicate)
	codeSpans(c, 15, &b.MigrationSpans)
	codeBool(c, 16, &b.SkipsPages)
	codeBool(c, 17, &b.NeedsRecentSnapshot)
}

// CheckConditions verifies the conditions of a statement before its transaction commits. At home it returns a
// snapshot.
type CheckConditions struct {
	Conditions []Mutation
}

// GetType implements Body.
func (*CheckConditions) GetType() Type { return TypeCheckConditions }

func (b *CheckConditions) codeFields(c *coder) {
	codeRecords(c, 1, &b.Conditions, codeMutation)
}

// Refresh verifies that Checks are unchanged since the snapshot. At home it returns a newer snapshot.
type Refresh struct {
	Checks []Check
	// Version is the new snapshot. It is zero in the request to home, which chooses it.
	Version kv.Version
}

// GetType implements Body.
func (*Refresh) GetType() Type { return TypeRefresh }

func (b *Refresh) codeFields(c *coder) {
	codeRecords(c, 1, &b.Checks, codeCheck)
	codeInteger(c, 2, &b.Version)
}
