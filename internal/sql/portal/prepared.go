package portal

import (
	"hash/maphash"
	"time"

	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// ErrStaleStatement has the code and routine by which drivers recognize that they must prepare again.
var ErrStaleStatement = &sqlstate.Error{
	Code: sqlstate.FeatureNotSupported, Message: "cached plan must not change result type", Routine: "RevalidateCachedQuery",
}

// Prepared is a prepared statement. It holds only text: its syntax tree and plan stay in the shared caches, which can
// evict them.
type Prepared struct {
	Text           string
	Hash           uint64
	Signature      compiler.Signature
	ParameterCount int
	IsNamed        bool
	// Location is the time zone of the literals, which is that of the session when it prepared the statement.
	Location *time.Location
	// LiteralTime is the value of 'now', which is the start of the transaction that prepared the statement.
	LiteralTime int64
	// DeclaredTypes are the parameter types of PREPARE, with the domains that Signature omits.
	DeclaredTypes []*types.Type
	serial        Serial
	// reservedSize is what the tenant's memory account holds for the statement.
	reservedSize int64

	// isDescribed is set once the client may rely on parameterTypes and the columns, of which it keeps only hashColumns.
	isDescribed    bool
	parameterTypes []*types.Type
	columnsHash    uint64
	// isExecuted is set once RecordExecution has set parameterTypes and columnsHash.
	isExecuted bool
	// isPortalDescription is set if RecordPortalDescription has set columnsHash. isOutdated is set once CheckColumns has rejected
	// that hash. From then on, only a portal with its own description can run.
	isPortalDescription, isOutdated bool
	// isDetached marks the copy of DetachOutdatedDescription. It keeps parameterTypes, which a portal's description does not show.
	isDetached bool
}

// RecordDescription notes the first description that was verified against the latest catalog.
func (p *Prepared) RecordDescription(parameterTypes []*types.Type, columns []plan.Column) {
	if !p.isDescribed {
		p.isDescribed, p.columnsHash = true, hashColumns(columns)
		if !p.isDetached {
			p.parameterTypes = parameterTypes
		}
	}
}

// RecordPortalDescription is RecordDescription for the description of a portal.
func (p *Prepared) RecordPortalDescription(parameterTypes []*types.Type, columns []plan.Column) {
	p.isPortalDescription = p.isPortalDescription || !p.isDescribed
	p.RecordDescription(parameterTypes, columns)
}

// DetachOutdatedDescription gives p an undescribed copy of its statement if that is outdated. The client must receive the description of p.
func (p *Portal) DetachOutdatedDescription() {
	if p.Prepared != nil && p.Prepared.isOutdated {
		p.Prepared = new(*p.Prepared)
		p.Prepared.isDescribed, p.Prepared.isPortalDescription, p.Prepared.isOutdated, p.Prepared.isDetached = false, false, false, true
	}
}

// RecordExecution is RecordDescription after an execution. A retry can still replace the description of an unnamed statement,
// until FixDescription.
func (p *Prepared) RecordExecution(parameterTypes []*types.Type, columns []plan.Column) {
	if !p.isDescribed {
		p.RecordDescription(parameterTypes, columns)
		p.isDescribed, p.isExecuted = p.IsNamed, true
	}
}

// FixDescription makes the description of the last execution final, if there was one.
func (p *Prepared) FixDescription() { p.isDescribed = p.isDescribed || p.isExecuted }

// CheckColumns fails if a schema change has altered the result that the client expects.
func (p *Prepared) CheckColumns(columns []plan.Column) error {
	if p.isOutdated || p.isDescribed && hashColumns(columns) != p.columnsHash {
		p.isOutdated = p.isPortalDescription
		return ErrStaleStatement
	}
	return nil
}

// hashColumns covers the names and types of columns, with a seed that clients do not know.
func hashColumns(columns []plan.Column) (hash uint64) {
	type hashedColumn struct {
		previousHash uint64
		name         string
		oid          types.OID
		typmod       int32
	}
	for index := range columns {
		column := &columns[index]
		hash = maphash.Comparable(cache.Seed, hashedColumn{hash, column.Name, column.Type.OID, column.Type.Typmod})
	}
	return hash
}
