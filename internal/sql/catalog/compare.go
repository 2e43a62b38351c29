package catalog

import (
	"maps"
	"slices"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// HasSameTable reports whether a statement on the table with the given OID behaves identically under c and other.
// It compares the table, its user-defined types, its trigger functions and the set of foreign keys that reference it. The
// caller compares the other tables that the statement reaches through foreign keys.
func (c *Catalog) HasSameTable(other *Catalog, oid OID) bool {
	if c == other {
		return true
	}
	table := c.GetTable(oid)
	if table == nil || !c.HasSameDefinition(other, oid) {
		return false
	}
	if table.usesObject(func(used OID) bool { return !c.HasSameDefinition(other, used) }) {
		return false
	}
	return slices.EqualFunc(c.GetInboundForeignKeys(table), other.GetInboundForeignKeys(table), func(a, b InboundForeignKey) bool {
		return a.ForeignKey.OID == b.ForeignKey.OID
	})
}

// CheckUnaltered returns error 55006 unless c holds the definition of table that a running statement was planned
// with. A function or trigger can run DDL, after which the statement would write outdated indexes.
func (c *Catalog) CheckUnaltered(table *Table) error {
	if c.getRecord(table.OID) == table.record || c.differsOnlyInAnnotations(table, c, c.GetTable(table.OID)) {
		return nil
	}
	return sqlstate.Errorf(sqlstate.ObjectInUse, `cannot alter table "%s" because it is being used by active queries in this session`, table.Name)
}

// usesObject reports whether one of the table's user-defined types or trigger functions satisfies matches.
func (t *Table) usesObject(matches func(OID) bool) bool {
	for i := range t.Columns {
		if containsDefiner(t.Columns[i].Type, matches) {
			return true
		}
	}
	return slices.ContainsFunc(t.Triggers, func(trigger *Trigger) bool { return matches(trigger.FunctionOID) })
}

// usesDirectly reports whether the object with the given OID defines a column's type or is a trigger's function.
func (t *Table) usesDirectly(oid OID) bool {
	return slices.ContainsFunc(t.Columns, func(column Column) bool { return GetDefiningOID(column.Type) == oid }) ||
		slices.ContainsFunc(t.Triggers, func(trigger *Trigger) bool { return trigger.FunctionOID == oid })
}

// ListChangedTables returns the tables of c for which HasSameTable(after) is false. changes is Diff(c, after),
// without the records for which HasSameDefinition holds.
func (c *Catalog) ListChangedTables(after *Catalog, changes []Record) []*Table {
	isChanged := map[OID]bool{}
	for _, change := range changes {
		isChanged[change.OID] = true
		old, current := c.GetTable(change.OID), after.GetTable(change.OID)
		for _, foreignKey := range slices.Concat(listOwnForeignKeys(old, current), listOwnForeignKeys(current, old)) {
			isChanged[foreignKey.ReferencedTableOID] = true
		}
	}
	pending := make([]OID, len(changes))
	for index, change := range changes {
		pending[index] = change.OID
	}
	isVisited := map[OID]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		oid := pending[0]
		if isVisited[oid] || c.GetObject(oid) == nil || c.GetSchema(oid) != nil {
			continue
		}
		isVisited[oid] = true
		for _, object := range c.ListDependentObjects(oid) {
			if table, isTable := object.(*Table); isTable && table.usesDirectly(oid) {
				isChanged[table.OID], pending = true, append(pending, table.OID)
			}
		}
	}
	var tables []*Table
	for _, oid := range slices.Sorted(maps.Keys(isChanged)) {
		if table := c.GetTable(oid); table != nil {
			tables = append(tables, table)
		}
	}
	return tables
}

// listOwnForeignKeys returns the foreign keys of table that other, a version of it, lacks. Either may be nil.
func listOwnForeignKeys(table, other *Table) []*ForeignKey {
	if table == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(table.ForeignKeys), func(foreignKey *ForeignKey) bool {
		return other != nil && other.GetConstraint(foreignKey.OID).Exists()
	})
}

// HasSameRecord reports whether the object with the given OID has one stored form in c and other.
func (c *Catalog) HasSameRecord(other *Catalog, oid OID) bool {
	return c.getRecord(oid) == other.getRecord(oid)
}

// HasSameDefinition is HasSameRecord that ignores the comments and the column tuning of a relation, which only the system
// catalogs show.
func (c *Catalog) HasSameDefinition(other *Catalog, oid OID) bool {
	return c.HasSameRecord(other, oid) || c.differsOnlyInAnnotations(c.GetTable(oid), other, other.GetTable(oid))
}

// differsOnlyInAnnotations compares a table of c with one of other. Either may be nil.
func (c *Catalog) differsOnlyInAnnotations(table *Table, other *Catalog, otherTable *Table) bool {
	if table == nil || otherTable == nil || table.IsType() {
		return false
	}
	record, err := c.encodeWithoutAnnotations(table)
	otherRecord, otherErr := other.encodeWithoutAnnotations(otherTable)
	return err == nil && otherErr == nil && record == otherRecord
}

func (c *Catalog) encodeWithoutAnnotations(original *Table) (string, error) {
	table, err := Clone(c, original)
	if err != nil {
		return "", err
	}
	table.Comment, table.RowTypeComment = "", ""
	for position := range table.Columns {
		table.Columns[position].Comment, table.Columns[position].Tuning = "", nil
	}
	for _, index := range append(table.Indexes, table.Primary) {
		if index != nil {
			index.Comment, index.ConstraintComment = "", ""
		}
	}
	for _, check := range table.Checks {
		check.Comment = ""
	}
	for _, foreignKey := range table.ForeignKeys {
		foreignKey.Comment = ""
	}
	for _, trigger := range table.Triggers {
		trigger.Comment = ""
	}
	for _, policy := range table.Policies {
		policy.Comment = ""
	}
	return encodeObject(table), nil
}

// GetRecordSize returns the bytes of the stored form of an object.
func (c *Catalog) GetRecordSize(oid OID) int { return len(c.getRecord(oid)) }

// getRecord returns the stored form of an object, or an empty string if it has none.
func (c *Catalog) getRecord(oid OID) string {
	if found := c.findEntry(oid); found != nil {
		return found.record
	}
	return ""
}
