package table

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxDescribedValueLength is the number of bytes of each value that "Failing row contains" prints.
const maxDescribedValueLength = 64

// Reporter makes PostgreSQL's errors for violations of one table's constraints. Clients parse their text.
type Reporter struct {
	Table      *catalog.Table
	SchemaName string
	Viewer
}

// Viewer is the recipient of an error, which shows only the values that its role could select.
type Viewer struct {
	Settings *types.Settings
	Catalog  *catalog.Catalog
	RoleOID  catalog.OID
}

// canRead takes the ID 0 for an expression.
func (v Viewer) canRead(table *catalog.Table, ids ...catalog.ColumnID) bool {
	return v.Catalog == nil || !v.Catalog.EnforcesPolicies(catalog.Access{RoleOID: v.RoleOID}, table) && v.Catalog.HasColumnPrivilege(v.RoleOID, table, catalog.PrivilegeSelect, ids...)
}

// addKeyDetail gives violation a detail whose format takes each of keys.
func (r *Reporter) addKeyDetail(violation *sqlstate.Error, index *catalog.Index, format string, keys ...[]types.Datum) error {
	if !r.canRead(r.Table, index.GetKeyColumnIDs()...) {
		return violation
	}
	texts := make([]any, len(keys))
	for i, values := range keys {
		texts[i] = r.describeIndexKey(index, values)
	}
	return violation.WithDetail(format, texts...)
}

func (r *Reporter) newViolation(code sqlstate.Code, constraint, format string, args ...any) *sqlstate.Error {
	violation := sqlstate.Errorf(code, format, args...)
	violation.Schema, violation.Table, violation.Constraint = r.SchemaName, r.Table.Name, constraint
	return violation
}

// NewNotNullViolation reports that the column at position is NULL in row.
func (r *Reporter) NewNotNullViolation(position int, row []types.Datum) error {
	name := r.Table.Columns[position].Name
	violation := r.newViolation(sqlstate.NotNullViolation, "",
		"null value in column \"%s\" of relation \"%s\" violates not-null constraint", name, r.Table.Name)
	violation.Column = name
	return r.addRowDetail(violation, row)
}

// NewCheckViolation reports that row fails the named CHECK constraint.
func (r *Reporter) NewCheckViolation(name string, row []types.Datum) error {
	return r.addRowDetail(r.newViolation(sqlstate.CheckViolation, name,
		"new row for relation \"%s\" violates check constraint \"%s\"", r.Table.Name, name), row)
}

// NewViewCheckViolation reports that the named view, which has a check option, would not show row.
func (r *Reporter) NewViewCheckViolation(viewName string, row []types.Datum) error {
	return r.addRowDetail(sqlstate.Errorf(sqlstate.WithCheckOptionViolation, `new row violates check option for view "%s"`, viewName), row)
}

// NewUniqueViolation reports that index already has an entry with the key values.
func (r *Reporter) NewUniqueViolation(index *catalog.Index, values []types.Datum) error {
	violation := r.newViolation(sqlstate.UniqueViolation, index.Name,
		"duplicate key value violates unique constraint \"%s\"", index.Name)
	violation.Routine = "_bt_check_unique"
	return r.addKeyDetail(violation, index, "Key %s already exists.", values)
}

// NewExclusionViolation reports that a new key of an exclusion constraint conflicts with an existing one.
func (r *Reporter) NewExclusionViolation(index *catalog.Index, values, existing []types.Datum) error {
	return r.addKeyDetail(r.newViolation(sqlstate.ExclusionViolation, index.Name, `conflicting key value violates exclusion constraint "%s"`, index.Name).
		WithDetail("Key conflicts with existing key."), index, "Key %s conflicts with existing key %s.", values, existing)
}

// NewExclusionBuildViolation reports that two existing rows conflict under a new exclusion constraint.
func (r *Reporter) NewExclusionBuildViolation(index *catalog.Index, first, second []types.Datum) error {
	return r.addKeyDetail(r.newViolation(sqlstate.ExclusionViolation, index.Name, `could not create exclusion constraint "%s"`, index.Name).
		WithDetail("Key conflicts exist."), index, "Key %s conflicts with key %s.", first, second)
}

// NewIndexBuildViolation reports that two existing rows have the key values of a new index.
func (r *Reporter) NewIndexBuildViolation(index *catalog.Index, values []types.Datum) error {
	return r.addKeyDetail(r.newViolation(sqlstate.UniqueViolation, index.Name, "could not create unique index \"%s\"", index.Name).
		WithDetail("Duplicate keys exist."), index, "Key %s is duplicated.", values)
}

// NewMissingParentViolation reports that no row of referenced matches values, one for each column of the table's
// foreign key. If a value is NULL, it reports the violation of MATCH FULL.
func (r *Reporter) NewMissingParentViolation(foreignKey *catalog.ForeignKey, referenced *catalog.Table, values []types.Datum) error {
	violation := r.newViolation(sqlstate.ForeignKeyViolation, foreignKey.Name,
		"insert or update on table \"%s\" violates foreign key constraint \"%s\"", r.Table.Name, foreignKey.Name)
	if slices.ContainsFunc(values, types.Datum.IsNull) {
		return violation.WithDetail("MATCH FULL does not allow mixing of null and nonnull key values.")
	}
	return violation.WithDetail("Key%s is not present in table \"%s\".",
		r.describeColumns(r.Table, foreignKey.Columns, values), referenced.Name)
}

// NewStillReferencedViolation reports that a row of the table references values, one for each referenced column of
// its foreign key, which referenced no longer has.
func (r *Reporter) NewStillReferencedViolation(foreignKey *catalog.ForeignKey, referenced *catalog.Table, values []types.Datum) error {
	return r.newViolation(sqlstate.ForeignKeyViolation, foreignKey.Name,
		"update or delete on table \"%s\" violates foreign key constraint \"%s\" on table \"%s\"",
		referenced.Name, foreignKey.Name, r.Table.Name).
		WithDetail("Key%s is still referenced from table \"%s\".",
			r.describeColumns(referenced, foreignKey.ReferencedColumns, values), r.Table.Name)
}

func (r *Reporter) describeValue(valueType *types.Type, value types.Datum) string {
	if value.IsNull() {
		return "null"
	}
	return valueType.FormatText(r.Settings, value)
}

func (r *Reporter) addRowDetail(violation *sqlstate.Error, row []types.Datum) error {
	var names, texts []string
	for position, column := range r.Table.Columns {
		if r.canRead(r.Table, column.ID) {
			names, texts = append(names, column.Name), append(texts, AbbreviateText(r.describeValue(column.Type, row[position]), maxDescribedValueLength))
		}
	}
	switch len(texts) {
	case len(r.Table.Columns):
		return violation.WithDetail("Failing row contains (%s).", strings.Join(texts, ", "))
	case 0:
		return violation
	}
	return violation.WithDetail("Failing row contains (%s) = (%s).", strings.Join(names, ", "), strings.Join(texts, ", "))
}

// AbbreviateText cuts text after at most maxLength bytes, between two characters, and marks the cut.
func AbbreviateText(text string, maxLength int) string {
	if len(text) <= maxLength {
		return text
	}
	for maxLength > 0 && !utf8.RuneStart(text[maxLength]) {
		maxLength--
	}
	return text[:maxLength] + "..."
}

func (r *Reporter) describeIndexKey(index *catalog.Index, values []types.Datum) string {
	names, texts := make([]string, len(values)), make([]string, len(values))
	for i, key := range index.Keys {
		names[i] = catalog.RemoveIdentities(key.Expression)
		if key.Expression == "" {
			names[i] = types.QuoteIdentifier(r.Table.GetColumn(key.ColumnID).Name)
		}
		texts[i] = r.describeValue(key.Type, values[i])
	}
	return describeKey(names, texts)
}

// describeColumns returns a key after a space, or nothing if the viewer may not read it.
func (r *Reporter) describeColumns(definition *catalog.Table, ids []catalog.ColumnID, values []types.Datum) string {
	if !r.canRead(definition, ids...) {
		return ""
	}
	texts := make([]string, len(values))
	for i, id := range ids {
		texts[i] = r.describeValue(definition.GetColumn(id).Type, values[i])
	}
	return " " + describeKey(definition.GetColumnNames(ids), texts)
}

func describeKey(names, texts []string) string {
	return "(" + strings.Join(names, ", ") + ")=(" + strings.Join(texts, ", ") + ")"
}
