package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cmp"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// resolveTypeDefiner returns the enum, composite type or domain that a TypeName or a list of names denotes.
func (e *executor) resolveTypeDefiner(objectType pg.ObjectType, name *pg.Node) (catalog.Object, error) {
	typeName := name.GetTypeName()
	if typeName == nil {
		typeName = &pg.TypeName{Names: name.GetList().GetItems()}
	}
	resolved, err := e.Catalog.ResolveType(e.SearchPath, typeName)
	if err != nil {
		return nil, err
	}
	definer := e.Catalog.GetObject(catalog.GetDefiningOID(resolved))
	switch table, isTable := definer.(*catalog.Table); {
	case objectType == pg.ObjectType_OBJECT_DOMAIN && resolved.Domain == nil:
		return nil, sqlstate.Errorf(sqlstate.WrongObjectType, "%s is not a domain", resolved)
	case definer == nil:
		return nil, sqlstate.Errorf(sqlstate.InsufficientPrivilege, "must be owner of type %s", resolved)
	case resolved.Element != nil && resolved.Domain == nil:
		return nil, sqlstate.Errorf(sqlstate.WrongObjectType, "cannot alter array type %s", resolved)
	case isTable && !table.IsType():
		return nil, sqlstate.Errorf(sqlstate.WrongObjectType, "%s is a table's row type", resolved).WithHint("Use ALTER TABLE instead.")
	}
	return definer, e.checkOwner(definer)
}

func (e *executor) createCompositeType(statement *pg.CompositeTypeStmt) error {
	header, err := e.resolveNewRelation(statement.Typevar)
	if err != nil {
		return err
	}
	if err := cmp.Or(e.checkTypeNameUnused(header.SchemaOID, header.Name), e.checkRelationNameUnused(header.SchemaOID, header.Name)); err != nil {
		return err
	}
	t, err := e.newTable(header, catalog.KindCompositeType)
	if err != nil {
		return err
	}
	for _, node := range statement.Coldeflist {
		if _, err := t.defineColumn(node.GetColumnDef()); err != nil {
			return err
		}
	}
	return t.save()
}

// storedColumn is a column of a table or materialized view.
type storedColumn struct {
	table    *catalog.Table
	position int
}

// listColumnsContaining returns the stored columns whose values can hold one of the domain or row type that
// definerOID defines.
func (e *executor) listColumnsContaining(definerOID catalog.OID) []storedColumn {
	var columns []storedColumn
	for _, user := range e.Catalog.ListTypeUsers(definerOID) {
		table, isTable := user.(*catalog.Table)
		for position := 0; isTable && position < len(table.Columns); position++ {
			if table.Primary != nil && catalog.ContainsType(table.Columns[position].Type, definerOID) {
				columns = append(columns, storedColumn{table, position})
			}
		}
	}
	return columns
}

// checkRowTypeNotStored rejects a change that would misread stored values of the table's row type, whose fields are
// positional. deletions, which may be nil, has the columns that the statement drops.
func (t *tableEditor) checkRowTypeNotStored(action string, deletions *deletionSet) error {
	for _, user := range t.listColumnsContaining(t.table.OID) {
		column := &user.table.Columns[user.position]
		if deletions == nil || !deletions.includes(catalog.Dependency{OID: user.table.OID, ColumnID: column.ID}) {
			return sqlstate.Errorf(sqlstate.FeatureNotSupported, `cannot %s "%s" because column "%s.%s" uses its row type`,
				action, t.table.Name, user.table.Name, column.Name)
		}
	}
	return nil
}

// checkTypeNotInStoredText rejects retyping an attribute of a composite type while stored text depends
// on its layout: through a literal, a cast, or a parameter of a standard body.
func (t *tableEditor) checkTypeNotInStoredText(action string) error {
	if !t.table.IsType() {
		return nil
	}
	mentionsType := func(stored storedText) bool {
		return *stored.text != "" && slices.Contains(*stored.dependencies, catalog.Dependency{OID: t.table.OID})
	}
	containsType := func(parameter catalog.Parameter) bool { return catalog.ContainsType(parameter.Type, t.table.OID) }
	for _, object := range slices.Concat(t.Catalog.ListDependentObjects(t.table.OID), t.Catalog.ListTypeUsers(t.table.OID)) {
		header := object.GetHeader()
		function, isFunction := object.(*catalog.Function)
		if isFunction && function.HasStandardBody && slices.ContainsFunc(function.Parameters, containsType) ||
			slices.ContainsFunc(listStoredTexts(object, object), mentionsType) {
			return sqlstate.Errorf(sqlstate.FeatureNotSupported, `cannot %s "%s" because the definition of "%s" uses it`, action, t.table.Name, header.Name)
		}
	}
	return nil
}
