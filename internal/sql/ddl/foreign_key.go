package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (t *tableEditor) addForeignKey(constraint *pg.Constraint) error {
	if err := t.save(); err != nil {
		return err
	}
	referenced, err := resolveUnowned(t.executor, func() (catalog.Relation, error) { return t.resolveRelation(constraint.Pktable) })
	if err != nil {
		return err
	}
	if checkRelationKind(referenced, pg.ObjectType_OBJECT_TABLE) != nil {
		return sqlstate.Errorf(sqlstate.WrongObjectType, `referenced relation "%s" is not a table`, constraint.Pktable.Relname)
	}
	if isTemporary := catalog.IsTemporary(t.table.OID); isTemporary != catalog.IsTemporary(referenced.Table.OID) {
		persistence := map[bool]string{true: "temporary", false: "permanent"}[isTemporary]
		return sqlstate.Errorf(sqlstate.InvalidTableDefinition, "constraints on %[1]s tables may reference only %[1]s tables", persistence)
	}
	foreignKey := &catalog.ForeignKey{
		ReferencedTableOID: referenced.Table.OID, MatchFull: constraint.FkMatchtype == "f",
		OnUpdate: catalog.ReferentialAction(constraint.FkUpdAction[0]), OnDelete: catalog.ReferentialAction(constraint.FkDelAction[0]),
		Deferrable: constraint.Deferrable, InitiallyDeferred: constraint.Initdeferred, NotValid: constraint.SkipValidation && !t.isNew,
	}
	if foreignKey.Name, err = t.chooseConstraintName(constraint.Conname, catalog.GetStrings(constraint.FkAttrs), "fkey"); err != nil {
		return err
	}
	if err := resolveReferencingColumns(foreignKey, t.table, constraint); err != nil {
		return err
	}
	if err := resolveReferencedKey(foreignKey, referenced.Table, constraint.PkAttrs); err != nil {
		return err
	}
	if err := checkForeignKeyTypes(foreignKey, t.table, referenced.Table); err != nil {
		return err
	}
	if !t.Catalog.HasColumnPrivilege(t.Access.RoleOID, referenced.Table, catalog.PrivilegeReferences, foreignKey.ReferencedColumns...) {
		return catalog.NewPermissionError(referenced.Table)
	}
	foreignKey.OID = t.allocateOID()
	t.table.ForeignKeys = append(t.table.ForeignKeys, foreignKey)
	if t.isNew || foreignKey.NotValid {
		return nil
	}
	return t.validateForeignKey(t.getSaved(), foreignKey)
}

func resolveForeignKeyColumns(table *catalog.Table, names []*pg.Node) ([]catalog.ColumnID, error) {
	var ids []catalog.ColumnID
	for _, name := range catalog.GetStrings(names) {
		position := table.FindColumn(name)
		if position < 0 {
			return nil, sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" referenced in foreign key constraint does not exist`, name)
		}
		ids = append(ids, table.Columns[position].ID)
	}
	return ids, nil
}

func resolveReferencingColumns(foreignKey *catalog.ForeignKey, table *catalog.Table, constraint *pg.Constraint) (err error) {
	if foreignKey.Columns, err = resolveForeignKeyColumns(table, constraint.FkAttrs); err != nil {
		return err
	}
	if foreignKey.OnDeleteColumns, err = resolveForeignKeyColumns(table, constraint.FkDelSetCols); err != nil {
		return err
	}
	for _, id := range foreignKey.OnDeleteColumns {
		if !slices.Contains(foreignKey.Columns, id) {
			return sqlstate.Errorf(sqlstate.InvalidColumnReference,
				`column "%s" referenced in ON DELETE SET action must be part of foreign key`, table.GetColumn(id).Name)
		}
	}
	if !slices.ContainsFunc(foreignKey.Columns, func(id catalog.ColumnID) bool { return table.GetColumn(id).Generated != "" }) {
		return nil
	}
	const message = "invalid %s action for foreign key constraint containing generated column"
	if foreignKey.OnUpdate != catalog.ActionNoAction && foreignKey.OnUpdate != catalog.ActionRestrict {
		return sqlstate.Errorf(sqlstate.SyntaxError, message, "ON UPDATE")
	}
	if foreignKey.OnDelete == catalog.ActionSetNull || foreignKey.OnDelete == catalog.ActionSetDefault {
		return sqlstate.Errorf(sqlstate.SyntaxError, message, "ON DELETE")
	}
	return nil
}

// resolveReferencedKey sets the referenced columns and index. Without names, they are the primary key's.
func resolveReferencedKey(foreignKey *catalog.ForeignKey, referenced *catalog.Table, names []*pg.Node) error {
	ids, err := resolveForeignKeyColumns(referenced, names)
	if err != nil {
		return err
	}
	if len(names) == 0 {
		if !referenced.HasPrimaryKey() {
			return sqlstate.Errorf(sqlstate.UndefinedObject, `there is no primary key for referenced table "%s"`, referenced.Name)
		}
		ids = referenced.Primary.GetKeyColumnIDs()
	}
	sortedIDs := slices.Sorted(slices.Values(ids))
	if len(slices.Compact(slices.Clone(sortedIDs))) < len(ids) {
		return sqlstate.Errorf(sqlstate.InvalidForeignKey, "foreign key referenced-columns list must not contain duplicates")
	}
	// Of several matching indexes, PostgreSQL depends on the oldest.
	indexes := slices.SortedFunc(referenced.IterateIndexes(), func(a, b *catalog.Index) int { return cmp.Compare(a.OID, b.OID) })
	if len(names) == 0 {
		indexes = []*catalog.Index{referenced.Primary}
	}
	hasDeferrableKey := false
	for _, index := range indexes {
		isMatch := index.Predicate == "" && slices.Equal(slices.Sorted(slices.Values(index.GetKeyColumnIDs())), sortedIDs)
		hasDeferrableKey = hasDeferrableKey || isMatch && index.IsDeclaredUnique()
		if !isMatch || !index.Unique {
			continue
		}
		if len(ids) != len(foreignKey.Columns) {
			return sqlstate.Errorf(sqlstate.InvalidForeignKey, "number of referencing and referenced columns for foreign key disagree")
		}
		foreignKey.ReferencedColumns, foreignKey.ReferencedIndexOID = ids, index.OID
		return nil
	}
	if hasDeferrableKey {
		return sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, `cannot use a deferrable unique constraint for referenced table "%s"`, referenced.Name)
	}
	return sqlstate.Errorf(sqlstate.InvalidForeignKey,
		`there is no unique constraint matching given keys for referenced table "%s"`, referenced.Name)
}

func checkForeignKeyTypes(foreignKey *catalog.ForeignKey, referencing, referenced *catalog.Table) error {
	for i, id := range foreignKey.Columns {
		source, target := referencing.GetColumn(id), referenced.GetColumn(foreignKey.ReferencedColumns[i])
		if !canReference(source.Type, target.Type) {
			return sqlstate.Errorf(sqlstate.DatatypeMismatch, `foreign key constraint "%s" cannot be implemented`, foreignKey.Name).
				WithDetail(`Key columns "%s" and "%s" are of incompatible types: %s and %s.`, source.Name, target.Name, source.Type, target.Type)
		}
	}
	return nil
}

func canReference(source, target *types.Type) bool {
	if source.Family == target.Family && (source.Family == types.FamilyInt || source.Family == types.FamilyFloat || source.Family == types.FamilyNetwork) {
		return true
	}
	// PostgreSQL compares these types with each other without a cast.
	dateFamilies := []types.Family{types.FamilyDate, types.FamilyTimestamp, types.FamilyTimestampTZ}
	if slices.Contains(dateFamilies, source.Family) && slices.Contains(dateFamilies, target.Family) {
		return true
	}
	_, isCoercible := builtins.FindCast(source.GetBaseType(), target.GetBaseType(), builtins.Implicit)
	return isCoercible
}

// validateForeignKey searches referencing for a row without a referenced row.
func (e *executor) validateForeignKey(referencing *catalog.Table, foreignKey *catalog.ForeignKey) error {
	referenced := e.Catalog.GetTable(foreignKey.ReferencedTableOID)
	if err := e.lockTables(referencing, referenced); err != nil {
		return err
	}
	var columns, notNullTests, equalities []string
	for i, id := range foreignKey.Columns {
		column := "child." + types.QuoteIdentifier(referencing.GetColumn(id).Name)
		columns, notNullTests = append(columns, column), append(notNullTests, column+" IS NOT NULL")
		equalities = append(equalities,
			"parent."+types.QuoteIdentifier(referenced.GetColumn(foreignKey.ReferencedColumns[i]).Name)+" = "+column)
	}
	connective := " AND "
	if foreignKey.MatchFull {
		connective = " OR "
	}
	query := fmt.Sprintf("SELECT %s FROM %s child WHERE (%s) AND NOT EXISTS (SELECT FROM %s parent WHERE %s)",
		strings.Join(columns, ", "), e.quoteRelationName(referencing), strings.Join(notNullTests, connective),
		e.quoteRelationName(referenced), strings.Join(equalities, " AND "))
	return e.runText(query, func(row []types.Datum) error {
		reporter := e.newReporter(referencing)
		return reporter.NewMissingParentViolation(foreignKey, referenced, row)
	})
}
