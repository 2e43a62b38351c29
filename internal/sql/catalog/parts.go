package catalog

import "iter"

// AllPartOIDs yields the OIDs of the objects stored inside the table's record: defaults, indexes, constraints,
// triggers and policies.
func (t *Table) AllPartOIDs() iter.Seq[OID] {
	return func(yield func(OID) bool) {
		var oids []OID
		for i := range t.Columns {
			oids = append(oids, t.Columns[i].DefaultOID)
		}
		for index := range t.AllIndexes() {
			oids = append(oids, index.OID, index.ConstraintOID)
		}
		for _, check := range t.Checks {
			oids = append(oids, check.OID)
		}
		for _, foreignKey := range t.ForeignKeys {
			oids = append(oids, foreignKey.OID)
		}
		for _, trigger := range t.Triggers {
			oids = append(oids, trigger.OID)
		}
		for _, policy := range t.Policies {
			oids = append(oids, policy.OID)
		}
		for _, oid := range oids {
			if oid != 0 && !yield(oid) {
				return
			}
		}
	}
}

// GetOwningTable returns the table that holds the default, index, constraint, trigger or policy with the given
// OID, or nil. The first call on a catalog visits every table.
func (c *Catalog) GetOwningTable(partOID OID) *Table {
	c.owningTablesOnce.Do(func() {
		c.owningTables = map[OID]*Table{}
		for table := range All[*Table](c) {
			for oid := range table.AllPartOIDs() {
				c.owningTables[oid] = table
			}
		}
	})
	return c.owningTables[partOID]
}
