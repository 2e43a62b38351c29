package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (e *executor) createView(statement *pg.ViewStmt) error {
	if statement.WithCheckOption > pg.ViewCheckOption_NO_CHECK_OPTION {
		return sqlstate.Unsupportedf("WITH CHECK OPTION")
	}
	query, err := e.bindQuery(statement.Query)
	if err != nil {
		return err
	}
	if len(statement.Aliases) > len(query.Columns) {
		return sqlstate.Errorf(sqlstate.SyntaxError, "CREATE VIEW specifies more column names than columns")
	}
	fields := listQueryFields(query, statement.Aliases)
	header, err := e.resolveNewRelation(statement.View)
	if err != nil {
		return err
	}
	define := func(t *tableEditor) (err error) {
		if t.table.Options, err = setStorageParameters(nil, statement.Options); err != nil {
			return err
		}
		if err := t.setViewColumns(fields); err != nil {
			return err
		}
		return t.setQuery(query)
	}
	existing := e.Catalog.FindRelationInSchema(header.SchemaOID, header.Name)
	switch {
	case !existing.Exists():
		t, err := e.newTable(header, catalog.KindView)
		if err != nil {
			return err
		}
		return define(t)
	case !statement.Replace:
		return newDuplicateRelationError(header.Name)
	}
	if mismatch := checkRelationKind(existing, pg.ObjectType_OBJECT_VIEW); mismatch != nil {
		return mismatch
	}
	return e.editTable(existing.Table, define)
}

func (e *executor) bindQuery(node *pg.Node) (*plan.Statement, error) {
	if node.GetSelectStmt() == nil {
		return nil, sqlstate.Unsupportedf("creating a relation from a statement other than SELECT")
	}
	return plan.Bind(e.getPlanOptions(), node)
}

// listQueryFields returns the result columns of query, of which the first are renamed by aliases.
func listQueryFields(query *plan.Statement, aliases []*pg.Node) []types.Field {
	fields := make([]types.Field, len(query.Columns))
	for i, column := range query.Columns {
		fields[i] = types.Field{Name: column.Name, Type: column.Type}
	}
	for i, alias := range catalog.GetStrings(aliases) {
		fields[i].Name = alias
	}
	return fields
}

// setViewColumns appends the fields that the relation lacks. Its existing columns must match the leading fields.
func (t *tableEditor) setViewColumns(fields []types.Field) error {
	if len(fields) < len(t.table.Columns) {
		return sqlstate.Errorf(sqlstate.InvalidTableDefinition, "cannot drop columns from view")
	}
	for i, column := range t.table.Columns {
		switch field := fields[i]; {
		case field.Name != column.Name:
			return sqlstate.Errorf(sqlstate.InvalidTableDefinition, `cannot change name of view column "%s" to "%s"`, column.Name, field.Name).
				WithHint("Use ALTER VIEW ... RENAME COLUMN ... to change name of view column instead.")
		case !field.Type.Is(column.Type) || field.Type.Typmod != column.Type.Typmod:
			return sqlstate.Errorf(sqlstate.InvalidTableDefinition, `cannot change data type of view column "%s" from %s to %s`,
				column.Name, column.Type.FormatName(), field.Type.FormatName())
		}
	}
	for _, field := range fields[len(t.table.Columns):] {
		if _, err := t.appendColumn(field.Name, field.Type); err != nil {
			return err
		}
	}
	return nil
}

// setQuery stores the defining query of a view or materialized view, and saves it.
func (t *tableEditor) setQuery(query *plan.Statement) error {
	if query.ModifiesData {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "views must not contain data-modifying statements in WITH")
	}
	for _, used := range query.Tables {
		if used.OID == t.table.OID {
			return sqlstate.Errorf(sqlstate.InvalidObjectDefinition, `infinite recursion detected in rules for relation "%s"`, used.Name)
		}
	}
	stored, err := t.getFormatter().FormatQuery(query, t.table)
	if err != nil {
		return err
	}
	if _, err := t.getFormatter().BindQuery(stored.Text); err != nil {
		return sqlstate.Unsupportedf("a view with this query").WithDetail("Its stored form is invalid: %s.", sqlstate.Convert(err).Message)
	}
	t.table.Query, t.table.Dependencies = stored.Text, stored.Dependencies
	return t.save()
}
