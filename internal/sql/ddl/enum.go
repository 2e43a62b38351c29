package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (e *executor) createEnum(statement *pg.CreateEnumStmt) error {
	header, err := e.resolveNewName(statement.TypeName)
	if err != nil {
		return err
	}
	if err := e.checkTypeNameUnused(header.SchemaOID, header.Name); err != nil {
		return err
	}
	header.OID = e.editor.AllocateOIDs(header.SchemaOID, catalog.TypeOIDCount)
	enum := &catalog.Enum{Header: header}
	isUsed := map[string]bool{}
	for position, label := range catalog.GetStrings(statement.Vals) {
		if err := checkLabelLength(label); err != nil {
			return err
		}
		if isUsed[label] {
			return sqlstate.Errorf(sqlstate.UniqueViolation, `duplicate key value violates unique constraint "pg_enum_typid_label_index"`)
		}
		isUsed[label] = true
		enum.Labels = append(enum.Labels, types.EnumLabel{OID: e.editor.AllocateOIDs(enum.SchemaOID, 1), Name: label, SortOrder: float64(position + 1)})
	}
	return e.put(enum)
}

func checkLabelLength(label string) error {
	if len(label) > maxNameLength {
		return sqlstate.Errorf(sqlstate.InvalidName, `invalid enum label "%s"`, label).
			WithDetail("Labels must be %d bytes or less.", maxNameLength)
	}
	return nil
}

func (e *executor) alterEnum(statement *pg.AlterEnumStmt) error {
	definer, err := e.resolveTypeDefiner(pg.ObjectType_OBJECT_TYPE, pg.MakeListNode(statement.TypeName))
	if err != nil {
		return err
	}
	enum, isEnum := definer.(*catalog.Enum)
	if !isEnum {
		return sqlstate.Errorf(sqlstate.WrongObjectType, "%s is not an enum", catalog.GetDefinedType(definer))
	}
	if err := checkLabelLength(statement.NewVal); err != nil {
		return err
	}
	if _, err := resolveLabel(enum, statement.NewVal); err == nil {
		return e.skipDuplicate(statement.SkipIfNewValExists,
			sqlstate.Errorf(sqlstate.DuplicateObject, `enum label "%s" already exists`, statement.NewVal))
	}
	// The syntax tree cannot tell an absent string from an empty one, but only ADD VALUE sets a position.
	if statement.OldVal == "" && (statement.NewValIsAfter || statement.NewValNeighbor != "") {
		return edit(e, enum, func(enum *catalog.Enum) error { return e.addLabel(enum, statement) })
	}
	if err := e.checkLabelsNotStored(enum); err != nil {
		return err
	}
	return e.changeNames(enum.OID, func() error {
		return edit(e, enum, func(enum *catalog.Enum) error {
			position, err := resolveLabel(enum, statement.OldVal)
			if err == nil {
				enum.Labels[position].Name = statement.NewVal
			}
			return err
		})
	})
}

// checkLabelsNotStored refuses a rename that could outdate the entries of an index or the values of a generated column. Only
// a database of storage format 1 or 2 can have such an expression.
func (e *executor) checkLabelsNotStored(enum *catalog.Enum) error {
	formatter := newDetachedFormatter(e.Catalog, e.Catalog)
	for table := range catalog.IterateObjects[*catalog.Table](e.Catalog) {
		for _, text := range listStoredTexts(table, table) {
			if text.index == nil && !slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.Generated == *text.text }) {
				continue
			}
			if result, err := text.format(formatter); err == nil && deparse.ConvertsLabelsOf(result.Root, catalog.GetDefinedType(enum)) {
				return sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, `table "%s" stores the results of %s, which depend on the labels of enum "%s"`,
					table.Name, *text.text, enum.Name).WithHint("Drop the index or the generated column first.")
			}
		}
	}
	return nil
}

func resolveLabel(enum *catalog.Enum, name string) (position int, err error) {
	if position = slices.IndexFunc(enum.Labels, func(label types.EnumLabel) bool { return label.Name == name }); position < 0 {
		err = sqlstate.Errorf(sqlstate.InvalidParameterValue, `"%s" is not an existing enum label`, name)
	}
	return position, err
}

// addLabel gives the new label a sort order between its neighbors', because stored values hold the sort order.
func (e *executor) addLabel(enum *catalog.Enum, statement *pg.AlterEnumStmt) (err error) {
	position := len(enum.Labels)
	if statement.NewValNeighbor != "" {
		if position, err = resolveLabel(enum, statement.NewValNeighbor); err != nil {
			return err
		}
		if statement.NewValIsAfter {
			position++
		}
	}
	offset := e.Catalog.GetSortOrderOffset()
	label := types.EnumLabel{OID: e.editor.AllocateOIDs(enum.SchemaOID, 1), Name: statement.NewVal, SortOrder: 1 - offset}
	switch {
	case len(enum.Labels) == 0:
	case position == 0:
		label.SortOrder = enum.Labels[0].SortOrder - 1 - offset
	case position == len(enum.Labels):
		label.SortOrder = enum.Labels[position-1].SortOrder + 1 - offset
	default:
		lower, upper := enum.Labels[position-1], enum.Labels[position]
		label.SortOrder = (lower.SortOrder+upper.SortOrder)/2 - offset*(upper.SortOrder-lower.SortOrder)
		if label.SortOrder <= lower.SortOrder || label.SortOrder >= upper.SortOrder {
			return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, `no sort order is left between enum labels "%s" and "%s"`, lower.Name, upper.Name).MarkRestriction()
		}
	}
	enum.Labels = slices.Insert(enum.Labels, position, label)
	return nil
}
