package message

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// SizeLimit is the bound on the database's size that applies to a commit.
type SizeLimit uint8

// The size limits.
const (
	// SizeLimitBudget is the storage budget.
	SizeLimitBudget SizeLimit = iota
	// SizeLimitCeiling is admission.GetStorageCeiling.
	SizeLimitCeiling
	// SizeLimitNone is for a block whose statements have been checked.
	SizeLimitNone
	// SizeLimitReserved is SizeLimitNone for a block that has reserved its growth. If home has lost that reservation, the ceiling applies.
	SizeLimitReserved
	// SizeLimitRestored is SizeLimitReserved after a rollback to a savepoint. The ceiling applies to the growth beyond the reservation.
	SizeLimitRestored
)

// IsCheckedAtStatements reports whether the storage budget does not apply to the commit.
func (l SizeLimit) IsCheckedAtStatements() bool {
	return l == SizeLimitNone || l == SizeLimitReserved || l == SizeLimitRestored
}

// Decision is what home records of any commit, besides its outcome.
type Decision struct {
	// Drops are the spans to reclaim.
	Drops []keys.Span
	// IsSchemaChange makes the commit version the schema version.
	IsSchemaChange bool
	// DroppedSize is a lower bound on the size of Drops, which the commit may use for its writes.
	DroppedSize int64
	// WrittenSize is the sum of Mutation.GetWrittenSize. For a one-phase commit, home computes it.
	WrittenSize int64
	SizeLimit   SizeLimit
	// ForwardedCommits get the outcome of the commit.
	ForwardedCommits []kv.ForwardedCommit
}

func codeDecision(c *coder, decision *Decision) {
	codeSpans(c, 1, &decision.Drops)
	codeBool(c, 2, &decision.IsSchemaChange)
	codeInteger(c, 3, &decision.DroppedSize)
	codeInteger(c, 4, &decision.SizeLimit)
	codeRecords(c, 5, &decision.ForwardedCommits, codeForwardedCommit)
	codeInteger(c, 6, &decision.WrittenSize)
}

// GetWrittenSize returns the stored size of the value that m writes, which is zero for a deletion.
func (m *Mutation) GetWrittenSize() int64 {
	if !m.IsWrite || len(m.Value) == 0 {
		return 0
	}
	return int64(len(m.Key) + len(m.Value))
}

// Patch changes the latest value of a key, as fields.ApplyPatch does.
type Patch struct {
	Key, Changes []byte
}

func codePatch(c *coder, patch *Patch) {
	codeBytes(c, 1, &patch.Key)
	codeBytes(c, 2, &patch.Changes)
}

// Commit is the one-phase commit.
type Commit struct {
	Checks    []Check
	Mutations []Mutation
	Decision
	// HasNoLease is set if the transaction holds no locks. Those that it gets by waiting end with the commit.
	HasNoLease bool
	// Patches compute the values of their keys' mutations.
	Patches []Patch
	// ReturnsValue asks for the value of the first mutation. The reply to a resent commit may lack it.
	ReturnsValue bool
}

// GetType implements Body.
func (*Commit) GetType() Type { return TypeCommit }

func (b *Commit) codeFields(c *coder) {
	codeRecords(c, 1, &b.Checks, codeCheck)
	codeRecords(c, 2, &b.Mutations, codeMutation)
	codeRecord(c, 3, &b.Decision, codeDecision)
	codeBool(c, 5, &b.HasNoLease)
	codeRecords(c, 6, &b.Patches, codePatch)
	codeBool(c, 7, &b.ReturnsValue)
}

// Register starts a two-phase commit that will write Spans, and returns its ID.
type Register struct {
	Spans []keys.Span
	// IsStaged makes the registration durable, so that the intents of a dead coordinator are removed unread.
	IsStaged bool
	// Size is the bytes of the buffered writes.
	Size int
}

// GetType implements Body.
func (*Register) GetType() Type { return TypeRegister }

func (b *Register) codeFields(c *coder) {
	codeSpans(c, 1, &b.Spans)
	codeBool(c, 2, &b.IsStaged)
	codeInteger(c, 3, &b.Size)
}

// Prepare stores Mutations as intents, unless their keys changed after RegisteredAt.
type Prepare struct {
	Mutations    []Mutation
	RegisteredAt kv.Version
}

// GetType implements Body.
func (*Prepare) GetType() Type { return TypePrepare }

func (b *Prepare) codeFields(c *coder) {
	codeRecords(c, 1, &b.Mutations, codeMutation)
	codeInteger(c, 2, &b.RegisteredAt)
}

// TakeVersion gives a registered commit its version.
type TakeVersion struct {
	IsSchemaChange bool
	// HasLongValidation is set if the decision may take seconds, during which the backup cannot pass the version.
	HasLongValidation bool
}

// GetType implements Body.
func (*TakeVersion) GetType() Type { return TypeTakeVersion }

func (b *TakeVersion) codeFields(c *coder) {
	codeBool(c, 1, &b.IsSchemaChange)
	codeBool(c, 2, &b.HasLongValidation)
}

// Validate verifies that Checks are unchanged since the snapshot, and that Conditions hold at Version.
type Validate struct {
	Checks     []Check
	Conditions []Mutation
	Version    kv.Version
}

// GetType implements Body.
func (*Validate) GetType() Type { return TypeValidate }

func (b *Validate) codeFields(c *coder) {
	codeRecords(c, 1, &b.Checks, codeCheck)
	codeRecords(c, 2, &b.Conditions, codeMutation)
	codeInteger(c, 3, &b.Version)
}

// Decide makes a registered commit durable. With Request.Locker it includes TakeVersion, for a commit that needs no
// Validate and keeps the schema.
type Decide struct {
	Decision
	SizeDelta int64
}

// GetType implements Body.
func (*Decide) GetType() Type { return TypeDecide }

func (b *Decide) codeFields(c *coder) {
	codeRecord(c, 1, &b.Decision, codeDecision)
	codeInteger(c, 3, &b.SizeDelta)
}

// Abort ends a registration that has not been decided.
type Abort struct{ noFields }

// GetType implements Body.
func (*Abort) GetType() Type { return TypeAbort }

// GetOutcome returns the outcome of Request.CommitID, or StatusUndecided if it cannot be visible at the snapshot.
type GetOutcome struct{ noFields }

// GetType implements Body.
func (*GetOutcome) GetType() Type { return TypeGetOutcome }

// Resolve commits at Version, or removes if that is zero, one chunk of the intents of Request.CommitID in Spans.
type Resolve struct {
	Spans   []keys.Span
	Version kv.Version
}

// GetType implements Body.
func (*Resolve) GetType() Type { return TypeResolve }

func (b *Resolve) codeFields(c *coder) {
	codeSpans(c, 1, &b.Spans)
	codeInteger(c, 2, &b.Version)
}

// CheckGrowth fails with StatusStorageFull if a commit with Decision could not add SizeDelta bytes.
type CheckGrowth struct {
	Decision
	SizeDelta int64
}

// IsEstimate reports whether SizeDelta is only an upper bound on the growth. A measured growth comes with its WrittenSize.
func (b *CheckGrowth) IsEstimate() bool { return b.WrittenSize == 0 && b.SizeDelta > 0 }

// GetType implements Body.
func (*CheckGrowth) GetType() Type { return TypeCheckGrowth }

func (b *CheckGrowth) codeFields(c *coder) {
	codeRecord(c, 1, &b.Decision, codeDecision)
	codeInteger(c, 2, &b.SizeDelta)
}
