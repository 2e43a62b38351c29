package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// exclusionOperators are the commutative operators that an exclusion constraint can use.
var exclusionOperators = []string{"=", "<>", "&&", "-|-"}

func (t *tableEditor) addExclusion(constraint *pg.Constraint) error {
	statement := &pg.IndexStmt{
		Idxname: constraint.Conname, AccessMethod: constraint.AccessMethod, Options: constraint.Options, TableSpace: constraint.Indexspace,
		WhereClause: constraint.WhereClause, Deferrable: constraint.Deferrable, Initdeferred: constraint.Initdeferred,
	}
	for _, node := range constraint.Exclusions {
		pair := node.GetList().GetItems()
		_, operator, err := catalog.SplitName(pair[1].GetList().GetItems())
		if err != nil {
			return err
		}
		if !slices.Contains(exclusionOperators, operator) {
			return sqlstate.Errorf(sqlstate.WrongObjectType, "operator %s is not commutative", operator).
				WithDetail("Only commutative operators can be used in exclusion constraints.")
		}
		statement.IndexParams, statement.ExcludeOpNames = append(statement.IndexParams, pair[0]), append(statement.ExcludeOpNames, pg.MakeStrNode(operator))
	}
	for _, name := range catalog.GetStrings(constraint.Including) {
		statement.IndexIncludingParams = append(statement.IndexIncludingParams, makeIndexElement(name))
	}
	return t.defineIndex(statement, catalog.ConstraintExclusion)
}

// validateExclusion checks the operators of an exclusion constraint of the saved table, and searches for conflicts.
func (t *tableEditor) validateExclusion(index *catalog.Index) error {
	if err := t.save(); err != nil {
		return err
	}
	saved := t.getSaved()
	index = saved.GetIndex(index.OID)
	query, err := exec.CompileConflictQuery(t.Environment, saved, index, exec.ConflictOfAnyRow)
	if err != nil || t.isNew {
		return err
	}
	first, second, err := query.Find(t.Environment, nil)
	if first == nil {
		return err
	}
	reporter := t.newReporter(saved)
	return reporter.NewExclusionBuildViolation(index, first, second)
}
