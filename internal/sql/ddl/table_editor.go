package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// tableEditor changes one table.
type tableEditor struct {
	*executor
	// table is a private copy. The catalog holds its state as of the last save.
	table *catalog.Table
	// isNew is set if the current statement creates the table, which therefore has no rows to check or convert.
	isNew bool
	// pendingDefaults holds the defaults of a new table by column position, until they can name that table and its sequences.
	pendingDefaults map[int]*pg.Node
}

// newTable returns the editor of a new, unsaved relation without columns.
func (e *executor) newTable(header catalog.Header, kind catalog.TableKind) (*tableEditor, error) {
	if err := e.checkTypeNameUnused(header.SchemaOID, header.Name); err != nil {
		return nil, sqlstate.Convert(err).WithHint("A relation has an associated type of the same name, " +
			"so you must use a name that doesn't conflict with any existing type.")
	}
	header.OID = e.editor.AllocateOIDs(header.SchemaOID, catalog.TypeOIDCount)
	definition := e.Catalog.NewTable(header, kind)
	if kind == catalog.KindTable || kind == catalog.KindMaterializedView {
		id, err := e.allocateIndexID(&header)
		if err != nil {
			return nil, err
		}
		definition.Primary = newHiddenPrimaryIndex(id)
	}
	return &tableEditor{executor: e, table: definition, isNew: true}, nil
}

func newHiddenPrimaryIndex(id catalog.IndexID) *catalog.Index {
	return &catalog.Index{ID: id, Method: catalog.MethodBTree}
}

// editTable applies change to a copy of a table and saves the copy.
func (e *executor) editTable(definition *catalog.Table, change func(*tableEditor) error) error {
	t := &tableEditor{executor: e, table: definition}
	if err := t.reload(); err != nil {
		return err
	}
	if err := change(t); err != nil {
		return err
	}
	return t.save()
}

// editNamedTable is editTable for an ordinary table that a statement names.
func (e *executor) editNamedTable(name *pg.RangeVar, change func(*tableEditor) error) error {
	relation, err := e.resolveRelationOfKind(name, pg.ObjectType_OBJECT_TABLE)
	if err != nil {
		return err
	}
	return e.editTable(relation.Table, change)
}

// allocateOID returns an unused OID for a part of the table.
func (t *tableEditor) allocateOID() catalog.OID { return t.editor.AllocateOIDs(t.table.SchemaOID, 1) }

func (t *tableEditor) save() error { return t.put(t.table) }

// getSaved returns the table as of the last save, with its derived fields.
func (t *tableEditor) getSaved() *catalog.Table { return t.Catalog.GetTable(t.table.OID) }

// reload replaces the private copy, and invalidates pointers into it.
func (t *tableEditor) reload() (err error) {
	t.table, err = catalog.Clone(t.Catalog, t.getSaved())
	return err
}

// dropPart drops a column, constraint or other part of the table with its dependents, and reloads the table.
func (t *tableEditor) dropPart(part catalog.Dependency, behavior pg.DropBehavior) error {
	if err := t.save(); err != nil {
		return err
	}
	if err := t.dropObjects([]catalog.Dependency{part}, behavior); err != nil {
		return err
	}
	return t.reload()
}
