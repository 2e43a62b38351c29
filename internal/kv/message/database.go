package message

import (
	"github.com/baltra/baltradb/internal/kv"
)

// Open returns the header and the usage.
type Open struct {
	// LoadsCatalog also asks for the catalog, unless its version is CachedSchemaVersion.
	LoadsCatalog        bool
	CachedSchemaVersion kv.Version
}

// GetType implements Body.
func (*Open) GetType() Type { return TypeOpen }

func (b *Open) codeFields(c *coder) {
	codeBool(c, 1, &b.LoadsCatalog)
	codeInteger(c, 2, &b.CachedSchemaVersion)
}

// List returns up to Limit databases, from the request's cluster key to the end of its range.
type List struct {
	Limit int
}

// GetType implements Body.
func (*List) GetType() Type { return TypeList }

func (b *List) codeFields(c *coder) { codeInteger(c, 1, &b.Limit) }

// Create creates the database with the settings in Header. One with a CreationVersion is from a backup, and gets
// StatusConditionFailed if this cluster has deleted it.
type Create struct {
	LifecycleFence
	Header  kv.Header
	Content Content
	// Snapshots stem from a lost cluster, and have the versions from 1 on. Extents hold their states.
	Snapshots []kv.Snapshot
	Extents   []Extent
	// IgnoresDeletedName passes over a Delete with IsAbsent.
	IgnoresDeletedName bool
	// RecoveryTime, in Unix microseconds, is set by a forced recovery. The creation then replaces the database of the name, and
	// Header, Content and Snapshots are those of this cluster's backup at BackupCursor.
	RecoveryTime int64
	BackupCursor kv.Version
}

// GetType implements Body.
func (*Create) GetType() Type { return TypeCreate }

func (b *Create) codeFields(c *coder) {
	codeRecord(c, 1, &b.Header, codeHeader)
	codeRecord(c, 2, &b.Content, codeContent)
	codeRecords(c, 3, &b.Snapshots, codeSnapshot)
	codeRecords(c, 4, &b.Extents, codeExtent)
	codeBool(c, 5, &b.IgnoresDeletedName)
	codeInteger(c, 6, &b.Token)
	codeInteger(c, 7, &b.RecoveryTime)
	codeInteger(c, 8, &b.BackupCursor)
}

// Update replaces the settings by those in Header. An empty verifier or a negative number is unchanged.
type Update struct {
	LifecycleFence
	Header kv.Header
	// Each of these is set if its field of Header replaces the stored one, even if it is zero.
	SetsOperatorVerifier, SetsReadOnlyVerifier, SetsSuspension, SetsDeleteProtection bool
}

// GetType implements Body.
func (*Update) GetType() Type { return TypeUpdate }

func (b *Update) codeFields(c *coder) {
	codeRecord(c, 1, &b.Header, codeHeader)
	codeBool(c, 2, &b.SetsOperatorVerifier)
	codeBool(c, 3, &b.SetsReadOnlyVerifier)
	codeBool(c, 4, &b.SetsSuspension)
	codeBool(c, 5, &b.SetsDeleteProtection)
	codeInteger(c, 6, &b.Token)
}

// Delete deletes the database.
type Delete struct {
	LifecycleFence
	// IsAbsent records the deletion of a name without a database, or gets StatusExists.
	IsAbsent bool
}

// GetType implements Body.
func (*Delete) GetType() Type { return TypeDelete }

func (b *Delete) codeFields(c *coder) {
	codeBool(c, 1, &b.IsAbsent)
	codeInteger(c, 2, &b.Token)
}

// GetUsage returns the header, and the usage once that is durable.
type GetUsage struct{ noFields }

// GetType implements Body.
func (*GetUsage) GetType() Type { return TypeGetUsage }
