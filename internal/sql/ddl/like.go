package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The INCLUDING options of CREATE TABLE (LIKE ...), as the grammar encodes them.
const (
	includeComments    = 1 << 0
	includeConstraints = 1 << 2
	includeDefaults    = 1 << 3
	includeGenerated   = 1 << 4
	includeIdentity    = 1 << 5
	includeIndexes     = 1 << 6
)

// likeClause is a resolved LIKE clause.
type likeClause struct {
	source  *catalog.Table
	options uint32
}

func (c *likeClause) includes(option uint32) bool { return c.options&option != 0 }

// copyColumns adds the columns of a LIKE clause.
func (t *tableEditor) copyColumns(node *pg.TableLikeClause) (*likeClause, error) {
	source, err := t.Catalog.ResolveRowDefinition(t.SearchPath, node.Relation.Schemaname, node.Relation.Relname)
	if err == nil {
		err = t.CheckPrivilege(source, catalog.PrivilegeSelect|catalog.PrivilegeUsage)
	}
	if err != nil {
		return nil, err
	}
	clause := &likeClause{source, node.Options}
	for _, original := range source.Columns {
		column, err := t.appendColumn(original.Name, original.Type)
		if err != nil {
			return nil, err
		}
		column.NotNull, column.Collation = original.NotNull, original.Collation
		if clause.includes(includeComments) {
			column.Comment = original.Comment
		}
		switch {
		case original.Identity != catalog.IdentityNone && clause.includes(includeIdentity):
			sequence := *t.Catalog.GetIdentitySequence(&original)
			sequence.Header, column.Identity = catalog.Header{}, original.Identity
			err = t.attachSequence(column, &sequence)
		case original.Identity == catalog.IdentityNone && original.Default != "" && clause.includes(includeDefaults):
			column.Default, column.Dependencies = original.Default, original.Dependencies
			column.DefaultOID = t.allocateOID()
		}
		if err != nil {
			return nil, err
		}
	}
	return clause, nil
}

// copyConstraints adds the generation expressions, checks and indexes of a LIKE clause. It binds their text again,
// because column IDs differ between the tables.
func (t *tableEditor) copyConstraints(clause *likeClause) error {
	defer t.useStoredSearchPath()()
	var constraints []*pg.Constraint
	for _, column := range clause.source.Columns {
		if column.Generated != "" && clause.includes(includeGenerated) {
			expression, err := parser.ParseExpression(column.Generated)
			if err != nil {
				return err
			}
			constraints = append(constraints, &pg.Constraint{
				Contype: pg.ConstrType_CONSTR_GENERATED, RawExpr: expression, Keys: makeNameList(column.Name)})
		}
	}
	for _, check := range clause.source.Checks {
		if clause.includes(includeConstraints) {
			expression, err := parser.ParseExpression(check.Expression)
			if err != nil {
				return err
			}
			constraints = append(constraints, &pg.Constraint{
				Contype: pg.ConstrType_CONSTR_CHECK, Conname: check.Name, RawExpr: expression, IsNoInherit: check.NoInherit})
		}
	}
	if err := t.addConstraints(constraints); err != nil {
		return err
	}
	for _, check := range clause.source.Checks {
		if clause.includes(includeConstraints) && clause.includes(includeComments) {
			t.table.FindConstraint(check.Name).Check.Comment = check.Comment
		}
	}
	if !clause.includes(includeIndexes) {
		return nil
	}
	for index := range clause.source.IterateIndexes() {
		if err := t.copyIndex(clause, index); err != nil {
			return err
		}
	}
	return nil
}

func (t *tableEditor) copyIndex(clause *likeClause, index *catalog.Index) error {
	text, err := t.getFormatter().FormatIndex(clause.source, index)
	if err != nil {
		return err
	}
	node, err := parser.ParseStatement(text)
	if err != nil {
		return sqlstate.Errorf(sqlstate.InternalError, "cannot parse the definition of index %q: %v", index.Name, err)
	}
	statement := node.GetIndexStmt()
	statement.Idxname, statement.Deferrable, statement.Initdeferred = "", index.Deferrable, index.InitiallyDeferred
	for position, key := range index.Keys {
		statement.IndexParams[position].GetIndexElem().Indexcolname = key.OriginalName
	}
	for _, operator := range index.Operators {
		statement.ExcludeOpNames = append(statement.ExcludeOpNames, pg.MakeStrNode(operator))
	}
	if err := t.defineIndex(statement, index.Constraint); err != nil || !clause.includes(includeComments) {
		return err
	}
	copied := t.table.Primary
	if index.Constraint != catalog.ConstraintPrimaryKey {
		copied = t.table.Indexes[len(t.table.Indexes)-1]
	}
	copied.Comment = index.Comment
	return nil
}
