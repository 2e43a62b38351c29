package ddl

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (e *executor) createTable(statement *pg.CreateStmt) error {
	if err := checkCreateTableClauses(statement); err != nil {
		return err
	}
	header, err := e.resolveNewRelation(statement.Relation)
	if err != nil {
		return err
	}
	if err := e.checkRelationNameUnused(header.SchemaOID, header.Name); err != nil {
		return e.skipDuplicate(statement.IfNotExists, err)
	}
	t, err := e.newTable(header, catalog.KindTable)
	if err != nil {
		return err
	}
	t.table.Unlogged = statement.Relation.Relpersistence == persistenceUnlogged
	if err := t.setCommitAction(statement.Oncommit); err != nil {
		return err
	}
	if t.table.Options, err = setStorageParameters(nil, statement.Options); err != nil {
		return err
	}
	var constraints []*pg.Constraint
	var likeClauses []*likeClause
	t.pendingDefaults = map[int]*pg.Node{}
	for _, element := range statement.TableElts {
		switch element := element.Node.(type) {
		case *pg.Node_ColumnDef:
			var columnConstraints []*pg.Constraint
			columnConstraints, err = t.defineColumn(element.ColumnDef)
			constraints = append(constraints, columnConstraints...)
		case *pg.Node_Constraint:
			constraints = append(constraints, element.Constraint)
		case *pg.Node_TableLikeClause:
			var clause *likeClause
			clause, err = t.copyColumns(element.TableLikeClause)
			likeClauses = append(likeClauses, clause)
		}
		if err != nil {
			return err
		}
	}
	if err := t.setPendingDefaults(); err != nil {
		return err
	}
	// A foreign key can reference a key that LIKE copies.
	isForeignKey := func(constraint *pg.Constraint) bool { return constraint.Contype == pg.ConstrType_CONSTR_FOREIGN }
	if err := t.addConstraints(slices.DeleteFunc(slices.Clone(constraints), isForeignKey)); err != nil {
		return err
	}
	for _, clause := range likeClauses {
		if err := t.copyConstraints(clause); err != nil {
			return err
		}
	}
	if err := t.addConstraints(slices.DeleteFunc(constraints, func(c *pg.Constraint) bool { return !isForeignKey(c) })); err != nil {
		return err
	}
	return t.save()
}

func (t *tableEditor) setPendingDefaults() error {
	if len(t.pendingDefaults) == 0 {
		return nil
	}
	if err := t.save(); err != nil {
		return err
	}
	for _, position := range slices.Sorted(maps.Keys(t.pendingDefaults)) {
		if err := t.setDefault(&t.table.Columns[position], t.pendingDefaults[position]); err != nil {
			return err
		}
	}
	return nil
}

func checkCreateTableClauses(statement *pg.CreateStmt) error {
	switch {
	case statement.Partspec != nil || statement.Partbound != nil:
		return sqlstate.Unsupportedf("table partitioning")
	case len(statement.InhRelations) > 0:
		return sqlstate.Unsupportedf("table inheritance")
	case statement.OfTypename != nil:
		return sqlstate.Unsupportedf("CREATE TABLE OF")

	}
	return checkTableStorage(statement.AccessMethod, statement.Tablespacename)
}

// constraintOrder is the order in which PostgreSQL creates the constraints of one definition, which decides their
// generated names and lets a foreign key reference a key that is declared after it.
var constraintOrder = []pg.ConstrType{
	pg.ConstrType_CONSTR_GENERATED, pg.ConstrType_CONSTR_CHECK, pg.ConstrType_CONSTR_PRIMARY,
	pg.ConstrType_CONSTR_UNIQUE, pg.ConstrType_CONSTR_EXCLUSION, pg.ConstrType_CONSTR_FOREIGN,
}

// addConstraints adds the constraints of a table or column definition. It may reorder constraints.
func (t *tableEditor) addConstraints(constraints []*pg.Constraint) error {
	slices.SortStableFunc(constraints, func(a, b *pg.Constraint) int {
		return slices.Index(constraintOrder, a.Contype) - slices.Index(constraintOrder, b.Contype)
	})
	for _, constraint := range mergeEqualKeys(constraints) {
		if err := t.addConstraint(constraint); err != nil {
			return err
		}
	}
	return nil
}

// mergeEqualKeys omits each unique constraint that repeats an earlier key, which inherits its name if it has none.
func mergeEqualKeys(constraints []*pg.Constraint) []*pg.Constraint {
	var merged []*pg.Constraint
	for _, constraint := range constraints {
		position := slices.IndexFunc(merged, func(earlier *pg.Constraint) bool { return isRedundantKey(constraint, earlier) })
		switch {
		case position < 0:
			merged = append(merged, constraint)
		case merged[position].Conname == "":
			merged[position] = proto.CloneOf(merged[position])
			merged[position].Conname = constraint.Conname
		}
	}
	return merged
}

func isRedundantKey(constraint, earlier *pg.Constraint) bool {
	return constraint.Contype == pg.ConstrType_CONSTR_UNIQUE &&
		(earlier.Contype == pg.ConstrType_CONSTR_UNIQUE || earlier.Contype == pg.ConstrType_CONSTR_PRIMARY) &&
		slices.Equal(catalog.GetStrings(constraint.Keys), catalog.GetStrings(earlier.Keys)) &&
		slices.Equal(catalog.GetStrings(constraint.Including), catalog.GetStrings(earlier.Including)) &&
		constraint.NullsNotDistinct == earlier.NullsNotDistinct && constraint.Deferrable == earlier.Deferrable
}
