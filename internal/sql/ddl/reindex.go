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
		relation, err := e.resolveRelationOfKind(statement.Relation, pg.ObjectType_OBJECT_INDEX)
		if err != nil {
			return err
		}
		return e.rebuildIndexes(relation.Table, relation.Index)
	case pg.ReindexObjectType_REINDEX_OBJECT_TABLE:
		table, err := e.resolveTable(statement.Relation)
		if err != nil {
			return err
		}
		return e.rebuildIndexes(table, table.Indexes...)
	case pg.ReindexObjectType_REINDEX_OBJECT_SCHEMA:
		schema, err := e.Catalog.ResolveSchema(statement.Name)
		if err != nil {
			return err
		}
		return e.rebuildTablesIndexes(func(table *catalog.Table) bool { return table.SchemaOID == schema.OID })
	}
	if err := e.checkOwnDatabase(cmp.Or(statement.Name, e.Session.GetDatabaseName())); err != nil {
		return err
	}
	return e.rebuildTablesIndexes(func(*catalog.Table) bool { return statement.Kind == pg.ReindexObjectType_REINDEX_OBJECT_DATABASE })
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
	return e.editTable(table, func(t *tableEditor) error {
		for position, index := range t.table.Indexes {
			if !index.IsStored() && !index.IsInverted() || !slices.Contains(selected, table.Indexes[position]) {
				continue
			}
			t.dropIndexStorage(index)
			id, err := t.allocateIndexID(&table.Header)
			if err != nil {
				return err
			}
			index.ID, index.IsInvalid = id, false
			if err := t.backfillIndex(index.OID); err != nil {
				return err
			}
			if err := t.validateKeys(index); err != nil {
				return err
			}
		}
		return nil
	})
}
