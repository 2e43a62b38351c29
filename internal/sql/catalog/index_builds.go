package catalog

import "slices"

// HasIndexBuilds reports whether one of the table's indexes has IsBuilding set.
func (t *Table) HasIndexBuilds() bool {
	return slices.ContainsFunc(t.Indexes, func(index *Index) bool { return index.IsBuilding })
}

// ListTablesWithIndexBuilds returns the tables for which HasIndexBuilds holds.
func (c *Catalog) ListTablesWithIndexBuilds() (tables []*Table) {
	for table := range IterateObjects[*Table](c) {
		if table.HasIndexBuilds() {
			tables = append(tables, table)
		}
	}
	return tables
}

// RemoveIndexBuilds removes the building indexes that satisfy isRemoved from a private copy of a table, and returns their IDs.
func (t *Table) RemoveIndexBuilds(isRemoved func(*Index) bool) (ids []IndexID) {
	t.Indexes = slices.DeleteFunc(t.Indexes, func(index *Index) bool {
		if !index.IsBuilding || !isRemoved(index) {
			return false
		}
		ids = append(ids, index.ID)
		return true
	})
	return ids
}

func (t *Table) codeIndexBuilds(c *coder) {
	for _, index := range t.Indexes {
		c.codeFlags(&index.IsBuilding)
	}
}
