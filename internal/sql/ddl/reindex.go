package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
)

// reindex builds secondary indexes again. A primary index holds the rows, so it cannot disagree with them.
func (e *executor) reindex(statement *pg.ReindexStmt) error {
	switch statement.Kind {
	case pg.ReindexObjectType_REINDEX_OBJECT_INDEX:
		relation, err := resolveUnowned(e, func() (catalog.Relation, error) {
			return e.resolveRelationOfKind(statement.Relation, pg.ObjectType_OBJECT_INDEX)
		})
		if err == nil {
			err = e.checkCanMaintain(relation.Table)
		}
		if err != nil {
			return err
		}
		return e.rebuildIndexes(relation.Table, relation.Index)
	case pg.ReindexObjectType_REINDEX_OBJECT_TABLE:
		table, err := e.resolveMaintainedTable(statement.Relation)
		if err != nil {
			return err
		}
		return e.rebuildIndexes(table, table.Indexes...)
	case pg.ReindexObjectType_REINDEX_OBJECT_SCHEMA:
		schema, err := e.Catalog.ResolveSchema(statement.Name)
		if err == nil && !isSystemSchema(schema.OID) {
			err = e.checkOwner(schema)
		}
		if err != nil {
			return err
		}
		return e.rebuildTablesIndexes(func(table *catalog.Table) bool { return table.SchemaOID == schema.OID })
	}
	if err := cmp.Or(e.checkOwnDatabase(cmp.Or(statement.Name, e.Session.GetDatabaseName())), e.checkOwner(e.Catalog.GetDatabase())); err != nil {
		return err
	}
	return e.rebuildTablesIndexes(func(*catalog.Table) bool { return statement.Kind == pg.ReindexObjectType_REINDEX_OBJECT_DATABASE })
}

func (e *executor) checkCanMaintain(table *catalog.Table) error {
	return e.CheckPrivilege(table, catalog.PrivilegeMaintain)
}

func (e *executor) resolveMaintainedTable(name *pg.RangeVar) (*catalog.Table, error) {
	table, err := resolveUnowned(e, func() (*catalog.Table, error) { return e.resolveTable(name) })
	if err != nil {
		return nil, err
	}
	return table, e.checkCanMaintain(table)
}

func (e *executor) rebuildTablesIndexes(isSelected func(*catalog.Table) bool) error {
	for table := range catalog.IterateObjects[*catalog.Table](e.Catalog) {
		if isSelected(table) && len(table.Indexes) > 0 {
			if err := e.rebuildIndexes(table, table.Indexes...); err != nil {
				return err
			}
		}
	}
	return nil
}

// rebuildIndexes writes the entries of those secondary indexes of table that are among selected under new index IDs.
func (e *executor) rebuildIndexes(table *catalog.Table, selected ...*catalog.Index) error {
	defer e.SwitchToOwner(table)()
	return e.editTable(table, func(t *tableEditor) error {
		for position, index := range t.table.Indexes {
			if !index.IsStored() && !index.IsInverted() || !slices.Contains(selected, table.Indexes[position]) {
				continue
			}
			t.dropIndexStorage(index)
			if err := t.buildIndex(index); err != nil {
				return err
			}
		}
		return nil
	})
}
