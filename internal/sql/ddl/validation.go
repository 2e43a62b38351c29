package ddl

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// validateEnforced runs validate for a NOT VALID constraint, which reads the edited table and that with otherTableOID. Every
// write since its creation satisfies it, so a scan of any later snapshot suffices, and locks nothing.
func (t *tableEditor) validateEnforced(constraintOID, otherTableOID catalog.OID, validate func() error) error {
	committed := t.committed.GetTable(t.table.OID)
	if committed == nil || !committed.GetConstraint(constraintOID).Exists() || committed.Kind != catalog.KindTable ||
		!t.committed.HasSameTable(t.Catalog, t.table.OID) || !t.committed.HasSameTable(t.Catalog, otherTableOID) {
		return validate()
	}
	t.isAtSnapshot = true
	err := t.host.RunAtSnapshot(validate)
	t.isAtSnapshot = false
	if err != nil && t.host.HasWrites() && slices.Contains([]sqlstate.Code{"22", "23"}, sqlstate.Convert(err).Code[:2]) {
		// The transaction may have repaired the row.
		return validate()
	}
	return err
}

// validateEnforcedCheck locks the table if check can call a user's function, which must see the transaction's writes.
func (t *tableEditor) validateEnforcedCheck(check *catalog.Check) error {
	if slices.ContainsFunc(check.Dependencies, func(dependency catalog.Dependency) bool {
		_, isEnum := t.Catalog.GetObject(dependency.OID).(*catalog.Enum)
		return dependency.OID != t.table.OID && !isEnum
	}) {
		return t.validateCheck(check)
	}
	return t.validateEnforced(check.OID, t.table.OID, func() error { return t.validateCheck(check) })
}
