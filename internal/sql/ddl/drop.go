package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (e *executor) drop(statement *pg.DropStmt) error {
	var targets []catalog.Dependency
	for _, name := range statement.Objects {
		if err := e.Meter.Step(stepsPerObject); err != nil {
			return err
		}
		target, err := resolveUnowned(e, func() (catalog.Dependency, error) { return e.resolveDropped(statement, name) })
		if err == nil {
			targets, err = append(targets, target), e.checkCanDrop(target)
		}
		if err := e.skipMissing(statement.MissingOk, err); err != nil {
			return err
		}
	}
	return e.dropObjects(targets, statement.Behavior)
}

// resolveDropped is resolveObject with the errors of DROP.
func (e *executor) resolveDropped(statement *pg.DropStmt, name *pg.Node) (catalog.Dependency, error) {
	target, err := e.resolveObject(statement.RemoveType, name)
	names := catalog.GetStrings(name.GetList().GetItems())
	kindName := getObjectTypeName(statement.RemoveType)
	switch {
	case isRelationType(statement.RemoveType) && sqlstate.HasCode(err, sqlstate.UndefinedTable):
		code := sqlstate.UndefinedTable
		if statement.RemoveType == pg.ObjectType_OBJECT_INDEX {
			code = sqlstate.UndefinedObject
		}
		return target, sqlstate.Errorf(code, `%s "%s" does not exist`, kindName, names[len(names)-1])
	case isRelationType(statement.RemoveType) && sqlstate.HasCode(err, sqlstate.WrongObjectType):
		actual := e.Catalog.GetRelation(target.OID).GetKindName()
		return target, sqlstate.Convert(err).WithHint("Use DROP %s to remove %s.", strings.ToUpper(actual), addArticle(actual))
	case statement.MissingOk && name.GetObjectWithArgs().GetArgsUnspecified() && sqlstate.HasCode(err, sqlstate.UndefinedFunction):
		return target, sqlstate.Errorf(sqlstate.UndefinedFunction, "%s %s() does not exist",
			kindName, strings.Join(catalog.GetStrings(name.GetObjectWithArgs().Objname), "."))
	case statement.MissingOk && len(names) > 1 && sqlstate.HasCode(err, sqlstate.UndefinedObject):
		return target, sqlstate.Errorf(sqlstate.UndefinedObject, `%s "%s" for relation "%s" does not exist`,
			kindName, names[len(names)-1], strings.Join(names[:len(names)-1], "."))
	}
	return target, err
}

// dropObjects drops targets and everything that depends on them, if behavior allows that.
func (e *executor) dropObjects(targets []catalog.Dependency, behavior pg.DropBehavior) error {
	if len(targets) == 0 {
		return nil
	}
	deletions, err := e.findDeletions(targets)
	if err != nil {
		return err
	}
	if err := e.reportDependents(deletions, targets, behavior); err != nil {
		return err
	}
	// Parts go first, while every type that their tables use still exists.
	changedTables := deletions.listChangedTables()
	for _, table := range changedTables {
		if err := e.editTable(table, func(t *tableEditor) error { return t.removeParts(deletions) }); err != nil {
			return err
		}
	}
	for _, deleted := range deletions.ordered {
		if deleted.object.ColumnID != 0 {
			continue
		}
		if err := e.removeObject(deleted.object.OID); err != nil {
			return err
		}
	}
	for _, table := range changedTables {
		if len(e.Catalog.GetTable(table.OID).Columns) < len(table.Columns) {
			if err := e.checkRowTypeUsers(table.OID, "drop a column of"); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeObject removes a top-level object with its storage. It ignores the OID of a table's part.
func (e *executor) removeObject(oid catalog.OID) error {
	switch object := e.Catalog.GetObject(oid).(type) {
	case nil:
		return nil
	case *catalog.Table:
		e.dropStorage(object)
	case *catalog.Sequence:
		e.dropSequenceState(object)
	}
	e.editor.Remove(oid)
	e.Catalog = e.editor.GetCatalog()
	return cmp.Or(e.prepareChange(oid), e.Meter.Step(stepsPerEdit))
}

// removeParts removes the deleted columns, defaults, indexes, constraints, triggers and policies of the table.
func (t *tableEditor) removeParts(deletions *deletionSet) error {
	old, table := t.getSaved(), t.table
	isDeleted := func(oid catalog.OID) bool { return deletions.contains(catalog.Dependency{OID: oid}) }
	table.Columns = slices.DeleteFunc(table.Columns, func(column catalog.Column) bool {
		return deletions.contains(catalog.Dependency{OID: table.OID, ColumnID: column.ID})
	})
	if len(table.Columns) < len(old.Columns) {
		table.RemoveDroppedColumnACLs()
		if err := t.checkRowTypeNotStored("drop a column of", deletions); err != nil {
			return err
		}
	}
	for i := range table.Columns {
		if column := &table.Columns[i]; isDeleted(column.DefaultOID) {
			column.Default, column.Dependencies, column.DefaultOID = "", nil, 0
		}
	}
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *catalog.Index) bool {
		if isDeleted(index.OID) {
			t.dropIndexStorage(index)
		}
		return isDeleted(index.OID)
	})
	table.Checks = slices.DeleteFunc(table.Checks, func(check *catalog.Check) bool { return isDeleted(check.OID) })
	table.ForeignKeys = slices.DeleteFunc(table.ForeignKeys, func(key *catalog.ForeignKey) bool { return isDeleted(key.OID) })
	table.Triggers = slices.DeleteFunc(table.Triggers, func(trigger *catalog.Trigger) bool { return isDeleted(trigger.OID) })
	table.Policies = slices.DeleteFunc(table.Policies, func(policy *catalog.Policy) bool { return isDeleted(policy.OID) })
	table.Statistics = slices.DeleteFunc(table.Statistics, func(statistics *catalog.Statistics) bool { return isDeleted(statistics.OID) })
	if !table.HasPrimaryKey() || !isDeleted(table.Primary.OID) {
		return nil
	}
	table.Primary = newHiddenPrimaryIndex(table.Primary.ID)
	return t.rebuild(old, nil)
}
