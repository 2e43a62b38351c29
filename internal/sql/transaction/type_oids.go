package transaction

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Drivers cache a connection's codecs by type OID, but the OID counter rolls back with the catalog. So a query node skips the OIDs
// that its sessions have rolled back. Another query node can still allocate them, which typeOIDs detects.

// maxDescribedTypeCount bounds typeOIDs.described.
const maxDescribedTypeCount = 1024

// oidFloor is a catalog.OIDFloor.Stored that only increases. It is safe for concurrent use.
type oidFloor struct{ value atomic.Uint32 }

func (f *oidFloor) raise(oid catalog.OID) {
	for current := f.value.Load(); current < oid && !f.value.CompareAndSwap(current, oid); {
		current = f.value.Load()
	}
}

// typeOIDs tracks the uncommitted and temporary types that descriptions have shown to the client.
type typeOIDs struct {
	described map[types.OID]describedType
	// hasUncommitted is set if described has an entry of the current transaction.
	hasUncommitted bool
	// temporaryFloor follows the OIDs of the described temporary types.
	temporaryFloor catalog.OID
}

type describedType struct {
	definitionHash uint64
	isRolledBack   bool
}

// getLatestOIDFloor covers every rollback so far. A transaction uses it only as of its start and its own rollbacks, so that a
// re-execution allocates the same OIDs.
func (r *Runner) getLatestOIDFloor() catalog.OIDFloor {
	return catalog.OIDFloor{Stored: r.database.oidFloor.value.Load(), Temporary: r.typeOIDs.temporaryFloor}
}

// retireOIDs precedes the return of the session's state to restored. It returns the floor above the OIDs that this discards.
func (r *Runner) retireOIDs(restored *stateVersion) (floor catalog.OIDFloor) {
	if current := &r.Session.current; current.hasSchemaChange && current.editedCatalog != restored.editedCatalog {
		floor.Stored = current.editedCatalog.GetNextOID()
		r.database.oidFloor.raise(floor.Stored)
	}
	floor.Temporary = r.typeOIDs.temporaryFloor
	return floor
}

// settleDescribedTypes follows a commit or a rollback, after which surviving is the session's catalog.
func (t *typeOIDs) settleDescribedTypes(surviving *catalog.Catalog, isTransactionEnd bool) {
	if !t.hasUncommitted {
		return
	}
	for oid, entry := range t.described {
		switch {
		case entry.isRolledBack:
		case surviving.GetType(oid) == nil:
			t.described[oid] = describedType{definitionHash: entry.definitionHash, isRolledBack: true}
		case isTransactionEnd:
			delete(t.described, oid)
		}
	}
	t.hasUncommitted = !isTransactionEnd
}

// RecordDescription precedes the description of a prepared statement. It ends the session if the client may hold the codec of
// another type for one of the OIDs.
func (r *Runner) RecordDescription(parameterTypes []*types.Type, columns []plan.Column) error {
	if r.Session.current.editedCatalog == nil && len(r.typeOIDs.described) == 0 {
		return nil
	}
	pending, isVisited := slices.Clone(parameterTypes), map[types.OID]bool{}
	for index := range columns {
		pending = append(pending, columns[index].Type)
	}
	for len(pending) > 0 {
		next := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if oid := next.GetCatalogOID(); oid >= catalog.FirstUserOID && !isVisited[oid] {
			isVisited[oid] = true
			parts := listPartTypes(next)
			if err := r.recordDescribedType(next, parts); err != nil {
				return err
			}
			pending = append(pending, parts...)
		}
	}
	return nil
}

// listPartTypes returns the types that a driver looks up to build the codec of t.
func listPartTypes(t *types.Type) (parts []*types.Type) {
	if t.Domain != nil {
		return []*types.Type{t.Domain.Base}
	} else if t.Element != nil {
		return []*types.Type{t.Element}
	}
	for _, field := range t.Fields {
		parts = append(parts, field.Type)
	}
	return parts
}

func hashTypeDefinition(t *types.Type, parts []*types.Type) uint64 {
	var hash maphash.Hash
	hash.SetSeed(cache.Seed)
	maphash.WriteComparable(&hash, t.Family)
	for _, part := range parts {
		maphash.WriteComparable(&hash, part.GetCatalogOID())
	}
	for _, field := range t.Fields {
		maphash.WriteComparable(&hash, field.Name)
	}
	return hash.Sum64()
}

func (r *Runner) recordDescribedType(described *types.Type, parts []*types.Type) error {
	t, oid := &r.typeOIDs, described.GetCatalogOID()
	switch entry, exists := t.described[oid]; {
	case catalog.IsTemporary(oid):
		t.temporaryFloor = max(t.temporaryFloor, oid+catalog.TypeOIDCount)
	case entry.isRolledBack && entry.definitionHash != hashTypeDefinition(described, parts):
		fatal := sqlstate.Errorf(sqlstate.FeatureNotSupported, "type %s has OID %d, which this connection has used for a type that was rolled back", described, oid).
			WithHint("Reconnect.")
		fatal.Severity = output.SeverityFatal
		return fatal
	case entry.isRolledBack:
		delete(t.described, oid)
		return r.recordDescribedType(described, parts)
	case !exists && r.Session.schema.Catalog.GetType(oid) == nil:
		if t.described == nil {
			t.described = map[types.OID]describedType{}
		} else if len(t.described) == maxDescribedTypeCount {
			delete(t.described, slices.Min(slices.Collect(maps.Keys(t.described))))
		}
		t.described[oid], t.hasUncommitted = describedType{definitionHash: hashTypeDefinition(described, parts)}, true
	}
	return nil
}
