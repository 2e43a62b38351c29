package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (e *executor) createView(statement *pg.ViewStmt) error {
	query, err := e.bindQuery(e.getPlanOptions(), statement.Query)
	if err != nil {
		return err
	}
	if len(statement.Aliases) > len(query.Columns) {
		return sqlstate.Errorf(sqlstate.SyntaxError, "CREATE VIEW specifies more column names than columns")
	}
	fields := listQueryFields(query, statement.Aliases)
	name := statement.View
	if name.Relpersistence != persistenceTemporary && slices.ContainsFunc(query.Tables, func(used *catalog.Table) bool { return catalog.IsTemporary(used.OID) }) {
		e.addNotice(sqlstate.SuccessfulCompletion, `view "%s" will be a temporary view`, name.Relname)
		name = proto.CloneOf(name)
		name.Relpersistence = persistenceTemporary
	}
	header, err := e.resolveNewRelation(name)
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
		if mode := checkOptionModes[statement.WithCheckOption]; mode != "" {
			t.table.Options = append(removeAssignment(t.table.Options, catalog.CheckOptionName), catalog.CheckOptionName+"="+mode)
		}
		if err := t.setQuery(query); err != nil {
			return err
		}
		return t.checkViewOptions()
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
	if err := e.checkOwner(existing.Table); err != nil {
		return err
	}
	before := e.Catalog
	return e.editTable(existing.Table, func(t *tableEditor) error {
		if err := define(t); err != nil || len(t.table.Columns) == len(existing.Table.Columns) {
			return err
		}
		return t.rewriteRowTypeUsers(before)
	})
}

var checkOptionModes = map[pg.ViewCheckOption]string{
	pg.ViewCheckOption_LOCAL_CHECK_OPTION: "local", pg.ViewCheckOption_CASCADED_CHECK_OPTION: "cascaded",
}

// checkViewOptions rejects a check option on anything but an automatically updatable view.
func (t *tableEditor) checkViewOptions() error {
	if t.table.GetOption(catalog.CheckOptionName) == "" {
		return nil
	}
	if t.table.Kind != catalog.KindView {
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, `unrecognized parameter "%s"`, catalog.CheckOptionName)
	}
	if !binder.CanHaveCheckOption(t.getPlanOptions(), t.getSaved()) {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "WITH CHECK OPTION is supported only on automatically updatable views")
	}
	return nil
}

func (e *executor) bindQuery(options plan.Options, node *pg.Node) (*plan.Statement, error) {
	if node.GetSelectStmt() == nil {
		return nil, sqlstate.Unsupportedf("creating a relation from a statement other than SELECT")
	}
	return binder.Bind(options, node)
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
		case field.Type.GetCatalogOID() != column.Type.GetCatalogOID() || field.Type.Typmod != column.Type.Typmod:
			return sqlstate.Errorf(sqlstate.InvalidTableDefinition, `cannot change data type of view column "%s" from %s to %s`,
				column.Name, column.Type.FormatName(), field.Type.FormatName())
		}
	}
	for _, field := range fields[len(t.table.Columns):] {
		declared, derived := field.Type.GetDeclaredCollation(), field.Type.GetCollation()
		if derived == collation.Indeterminate {
			return sqlstate.Errorf(sqlstate.IndeterminateCollation, `no collation was derived for column "%s"`, field.Name)
		}
		column, err := t.appendColumn(field.Name, field.Type.WithCollation(declared))
		if err != nil {
			return err
		}
		if derived != declared && !derived.IsDefault() {
			column.Collation = derived.String()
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
	rebound, err := t.getFormatter().BindQuery(stored.Text)
	if err != nil {
		return sqlstate.Unsupportedf("a view with this query").WithDetail("Its stored form is invalid: %s.", sqlstate.Convert(err).Message)
	}
	if !slices.EqualFunc(query.Columns, rebound.Columns, func(a, b plan.Column) bool { return a.Type.Is(b.Type) }) {
		return sqlstate.Unsupportedf("a view with this query").WithDetail("Its stored form has other column types.")
	}
	t.table.Query, t.table.Dependencies = stored.Text, stored.Dependencies
	return t.save()
}
