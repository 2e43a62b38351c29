package catalog

import "slices"

// HasSameTable reports whether a statement on the table with the given OID behaves identically under c and other.
// It compares the table, the foreign keys that reference it, its enum types and its trigger functions.
func (c *Catalog) HasSameTable(other *Catalog, oid OID) bool {
	if c == other {
		return true
	}
	table := c.GetTable(oid)
	if table == nil || !c.hasSameRecord(other, oid) {
		return false
	}
	for i := range table.Columns {
		if enumOID := GetDefiningOID(table.Columns[i].Type); enumOID != 0 && !c.hasSameRecord(other, enumOID) {
			return false
		}
	}
	for _, trigger := range table.Triggers {
		if !c.hasSameRecord(other, trigger.FunctionOID) {
			return false
		}
	}
	return slices.EqualFunc(c.GetInboundForeignKeys(table), other.GetInboundForeignKeys(table), func(a, b InboundForeignKey) bool {
		return a.ForeignKey.OID == b.ForeignKey.OID && c.hasSameRecord(other, a.Table.OID)
	})
}

func (c *Catalog) hasSameRecord(other *Catalog, oid OID) bool {
	return c.getRecord(oid) == other.getRecord(oid)
}

// getRecord returns the stored form of an object, or an empty string if it has none.
func (c *Catalog) getRecord(oid OID) string {
	if position, found := c.findEntry(oid); found {
		return c.entries[position].record
	}
	return ""
}
