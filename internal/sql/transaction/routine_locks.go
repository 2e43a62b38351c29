package transaction

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
)

// LockRoutineTables precedes the start of a routine's statement. After the routine's COMMIT nothing can restart that, so
// this locks the tables that the transaction has not used, and adopts the DDL that precedes those locks. The caller plans again if
// the catalog has changed. A target's table lock comes with that of its record, because CREATE INDEX takes them in the other order.
func (r *Runner) LockRoutineTables(statement *exec.Statement) error {
	if !r.locksRoutineTables() {
		return nil
	}
	var targetSpans []keys.Span
	hasNewTable := false
	for _, table := range statement.Tables {
		oid := table.OID
		if oid < catalog.FirstUserOID {
			oid = wholeCatalog
		}
		if catalog.IsTemporary(oid) || slices.Contains(r.catalogReads.oids, oid) {
			continue
		}
		hasNewTable = true
		r.storage.shareObject(oid)
		if table.Primary != nil && slices.Contains(statement.TargetTables, table) {
			targetSpans = append(targetSpans, keys.MakeIndexSpan(table.Primary.ID))
		}
	}
	if !hasNewTable {
		return nil
	} else if err := r.meter.PaceRoutine(); err != nil {
		return err
	} else if len(targetSpans) > 0 {
		return r.storage.LockSpans(r.environment.StatementContext, targetSpans, kv.RowExclusive, false)
	}
	return r.storage.readUnusedKey()
}

// ShareRoutineTable is the first half of LockRoutineTables for LOCK TABLE. If it returns true, the caller locks the table, and resolves
// its name again if the catalog has changed.
func (r *Runner) ShareRoutineTable(oid catalog.OID) bool {
	if !r.locksRoutineTables() || oid < catalog.FirstUserOID || catalog.IsTemporary(oid) || slices.Contains(r.catalogReads.oids, oid) {
		return false
	}
	r.storage.shareObject(oid)
	return true
}

func (r *Runner) locksRoutineTables() bool {
	return r.hasRoutineEndedTransaction() && !r.IsReadOnly() && !r.Session.current.hasSchemaChange && !r.catalogReads.isEditing
}
