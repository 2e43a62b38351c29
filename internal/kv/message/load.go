package message

import "github.com/baltra/baltradb/internal/kv"

// Content is the rows of a new incarnation: either Pairs, or what a load has staged.
type Content struct {
	Pairs []kv.Pair
	// StagedIncarnation is the result of BeginLoad, or zero. StagedSize is the storage usage of its rows.
	StagedIncarnation kv.Version
	StagedSize        int64
}

func codeContent(c *coder, content *Content) {
	codePairs(c, 1, &content.Pairs)
	codeInteger(c, 2, &content.StagedIncarnation)
	codeInteger(c, 3, &content.StagedSize)
}

// Restore replaces the request's incarnation by Content, and stores Replaced as a snapshot of the version before its own.
type Restore struct {
	LifecycleFence
	Content  Content
	Replaced kv.Snapshot
	// ExpectedSchemaVersion, unless it is zero, causes StatusConditionFailed if the header has another.
	ExpectedSchemaVersion kv.Version
}

// GetType implements Body.
func (*Restore) GetType() Type { return TypeRestore }

func (b *Restore) codeFields(c *coder) {
	codeRecord(c, 1, &b.Content, codeContent)
	codeRecord(c, 2, &b.Replaced, codeSnapshot)
	codeInteger(c, 3, &b.Token)
	codeInteger(c, 4, &b.ExpectedSchemaVersion)
}

// BeginLoad returns a new incarnation to stage rows in, and aborts the name's previous load. The request's incarnation is
// the one to replace, or zero if the database must not exist.
type BeginLoad struct{ LifecycleFence }

// GetType implements Body.
func (*BeginLoad) GetType() Type { return TypeBeginLoad }

func (b *BeginLoad) codeFields(c *coder) { codeInteger(c, 1, &b.Token) }

// The following requests have the staged incarnation, and get StatusAborted once its load has ended.

// LoadChunk stores sorted Pairs, unless the first one is stored already. Request.Snapshot is a version that home has
// returned during the load. A range that has seen a later one answers StatusTooOld, since the load may have ended.
type LoadChunk struct {
	Pairs []kv.Pair
}

// GetType implements Body.
func (*LoadChunk) GetType() Type { return TypeLoadChunk }

func (b *LoadChunk) codeFields(c *coder) { codePairs(c, 1, &b.Pairs) }

// RenewLoad extends a load's lease, and returns home's version.
type RenewLoad struct{ noFields }

// GetType implements Body.
func (*RenewLoad) GetType() Type { return TypeRenewLoad }

// AbortLoad ends a load, and has its rows reclaimed.
type AbortLoad struct {
	// RequiresExpiry makes it answer StatusUndecided during the lease.
	RequiresExpiry bool
}

// GetType implements Body.
func (*AbortLoad) GetType() Type { return TypeAbortLoad }

func (b *AbortLoad) codeFields(c *coder) { codeBool(c, 1, &b.RequiresExpiry) }

// BeginExport returns the header, a snapshot, and the spans that were dropped until then and may still have rows.
// Response.Token, unless zero, stays the same for only as long as the database's state does.
type BeginExport struct{ noFields }

// GetType implements Body.
func (*BeginExport) GetType() Type { return TypeBeginExport }
