package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// alterColumnTypes runs all ALTER COLUMN TYPE subcommands of a statement with at most one rebuild. Every USING
// expression sees the old row.
func (t *tableEditor) alterColumnTypes(commands []*pg.AlterTableCmd) error {
	old, formatter := t.getSaved(), t.getFormatter()
	compiled := &evaluators{executor: t.executor, table: old}
	defer compiled.close()
	transforms := map[catalog.ColumnID]table.Expression{}
	var changedIDs []catalog.ColumnID
	needsRebuild := false
	for _, command := range commands {
		column, err := t.table.ResolveColumn(command.Name)
		if err != nil {
			return err
		}
		if slices.Contains(changedIDs, column.ID) {
			return sqlstate.Errorf(sqlstate.FeatureNotSupported, `cannot alter type of column "%s" twice`, column.Name)
		}
		definition := command.Def.GetColumnDef()
		source := cmp.Or(definition.RawDefault, pg.MakeColumnRefNode(makeNameList(column.Name), -1))
		getTextOrder := func() collation.Order { return column.GetCollatedType().GetTextOrder(t.Catalog.GetDefaultOrder()) }
		oldOrder := getTextOrder()
		isUnchanged, err := t.changeColumnType(column, definition, source)
		if err != nil {
			return err
		}
		if t.table.IsType() {
			continue
		}
		transform, err := compiled.compileNode(t.getPlanOptions(), source, column.Type)
		if err != nil {
			return err
		}
		transforms[column.ID] = t.pinCatalog(transform)
		changedIDs, needsRebuild = append(changedIDs, column.ID), needsRebuild || !isUnchanged || getTextOrder() != oldOrder
	}
	// Stored values that no longer decode must not reach the catalog; the rebuild reads them through old.
	for _, id := range changedIDs {
		if needsRebuild {
			t.table.GetColumn(id).MissingValue = types.Null
		}
	}
	if err := t.save(); err != nil {
		return err
	}
	hasChangedExpression, err := t.rebindExpressions(formatter, old, changedIDs)
	if err != nil {
		return err
	}
	if err := t.save(); err != nil {
		return err
	}
	if err := t.checkRowTypeUsers(old.OID, "alter the type of a column of"); err != nil {
		return err
	}
	if needsRebuild = needsRebuild || hasChangedExpression; needsRebuild {
		err = t.rebuild(old, transforms)
	} else {
		err = t.save()
	}
	if err != nil {
		return err
	}
	return t.revalidateConstraints(changedIDs, needsRebuild)
}

// changeColumnType changes the definition of column. It reports whether the stored values are already those that
// source, the USING expression, yields in the new type.
func (t *tableEditor) changeColumnType(column *catalog.Column, definition *pg.ColumnDef, source *pg.Node) (isUnchanged bool, err error) {
	target, err := t.Catalog.ResolveType(t.SearchPath, definition.TypeName)
	if err != nil {
		return false, err
	}
	const action = "alter the type of a column of"
	if err := cmp.Or(t.checkColumnType(column.Name, target), t.checkRowTypeNotStored(action, nil), t.checkTypeNotInStoredText(action)); err != nil {
		return false, err
	}
	if column.Collation, err = t.resolveCollation(definition.CollClause.GetCollname(), target); err != nil {
		return false, err
	}
	if column.Generated != "" && definition.RawDefault != nil {
		return false, sqlstate.Errorf(sqlstate.InvalidColumnDefinition, "cannot specify USING when altering type of generated column").
			WithDetail(`Column "%s" is a generated column.`, column.Name)
	}
	if t.table.IsType() {
		column.Type = target
		return true, t.checkTypeDependents(column)
	}
	bound, err := t.getFormatter().FormatNode(binder.ExpressionSite{Clause: "transform expressions", Table: t.getSaved()}, source)
	if err != nil {
		return false, err
	}
	if !isAssignable(bound.Root.Type, target) && source.GetAConst() == nil {
		return false, newUncastableColumnError(column.Name, target, definition.RawDefault != nil)
	}
	if err := t.checkTypeDependents(column); err != nil {
		return false, err
	}
	root := bound.Root
	if root.Kind == plan.ExprCast && root.Type.Is(target) && root.Type.Typmod == target.Typmod {
		root = root.Args[0]
	}
	isUnchanged = root.Kind == plan.ExprColumn && isWidening(column.Type, target) && !target.ContainsDomain &&
		slices.Equal(catalog.ListColumnIDs(bound.Dependencies, t.table.OID), []catalog.ColumnID{column.ID})
	if err := t.labelRowDefault(column, target); err != nil {
		return false, err
	}
	column.Type = target
	return isUnchanged, t.retypeDefault(column)
}

// labelRowDefault spells out the conversion of a row constructor to the column's current type, which a column of type target would
// not apply to the default or the generation expression.
func (t *tableEditor) labelRowDefault(column *catalog.Column, target *types.Type) error {
	text, formatter, rowType := &column.Default, t.getFormatter(), column.Type.GetBaseType()
	if column.Generated != "" {
		text = &column.Generated
	}
	if *text == "" || rowType.Fields == nil || rowType.Is(target) {
		return nil
	}
	site := binder.ExpressionSite{Table: t.getSaved(), Type: rowType}
	bound, err := formatter.FormatText(site, *text)
	if err != nil || bound.Root.Kind != plan.ExprRow || bound.Root.Explicit {
		return err
	}
	if canTruncate(bound.Root) {
		return sqlstate.Unsupportedf(`changing the type of column "%s", whose ROW(...) expression is converted to a field with a length limit,`, column.Name).
			WithHint("Drop the expression first, or add a cast to it.")
	}
	labeled, err := formatter.FormatText(site, *text+"::"+formatter.Output.FormatType(rowType))
	*text = labeled.Text
	return err
}

// canTruncate reports whether the implicit conversion expr can reject a value that an explicit one would truncate.
func canTruncate(expr *plan.Expr) bool {
	if expr.Explicit || expr.Kind != plan.ExprRow && expr.Kind != plan.ExprCast {
		return false
	} else if expr.Kind == plan.ExprRow {
		return slices.ContainsFunc(expr.Args, canTruncate)
	} else if arg := expr.Args[0]; arg.Kind == plan.ExprConstant && arg.Type.Is(expr.Type) {
		_, err := expr.Type.ApplyTypmod(arg.Value, false)
		return err != nil
	}
	element := cmp.Or(expr.Type.Element, expr.Type)
	return element.Fields != nil ||
		expr.Type.Typmod != types.NoTypmod && slices.Contains([]types.Family{types.FamilyText, types.FamilyBPChar, types.FamilyBitString}, element.Family)
}

func newUncastableColumnError(name string, target *types.Type, hasUsing bool) error {
	if hasUsing {
		return sqlstate.Errorf(sqlstate.DatatypeMismatch,
			`result of USING clause for column "%s" cannot be cast automatically to type %s`, name, target).
			WithHint("You might need to add an explicit cast.")
	}
	return sqlstate.Errorf(sqlstate.DatatypeMismatch, `column "%s" cannot be cast automatically to type %s`, name, target).
		WithHint(`You might need to specify "USING %s::%s".`, types.QuoteIdentifier(name), target.FormatName())
}

// isWidening reports whether every value of source is a value of target with the same row and key encoding.
func isWidening(source, target *types.Type) bool {
	if source.Is(target) && (source.Typmod == target.Typmod ||
		source.Is(types.Varchar) && source.Typmod != types.NoTypmod && source.Typmod < target.Typmod) {
		return true
	}
	cast, ok := builtins.FindCast(source, target, builtins.Assignment)
	return ok && cast.Eval == nil && source.Family == target.Family
}

// checkTypeDependents rejects a type change of a column whose type another object has fixed.
func (t *tableEditor) checkTypeDependents(column *catalog.Column) error {
	changed := catalog.Dependency{OID: t.table.OID, ColumnID: column.ID}
	var edges []catalog.DependencyEdge
	for _, object := range t.Catalog.ListDependentObjects(t.table.OID) {
		edges = t.Catalog.AppendEdges(edges, object)
	}
	for _, edge := range edges {
		if edge.Referenced != changed {
			continue
		}
		var user string
		description := t.describeObject(edge.Dependent)
		switch {
		case edge.Class == catalog.ClassRule:
			user, description = "by a view or rule", "rule _RETURN on "+description
		case edge.Class == catalog.ClassTrigger:
			user = "in a trigger definition"
		case edge.Class == catalog.ClassFunction:
			user = "by a function or procedure"
		case t.table.IsType():
			user = "in a stored expression"
		case edge.Class == catalog.ClassPolicy:
			user = "in a policy definition"
		case edge.Class == catalog.ClassDefault && edge.Kind == catalog.DependencyNormal:
			return sqlstate.Errorf(sqlstate.FeatureNotSupported, "cannot alter type of a column used by a generated column").
				WithDetail(`Column "%s" is used by generated column "%s".`, column.Name, t.table.FindColumnByDefault(edge.Dependent.OID).Name)
		default:
			continue
		}
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "cannot alter type of a column used %s", user).
			WithDetail(`%s depends on column "%s"`, description, column.Name)
	}
	return nil
}

// retypeDefault checks that the column's default or generation expression can be assigned to its new type.
func (t *tableEditor) retypeDefault(column *catalog.Column) error {
	if column.Identity != catalog.IdentityNone {
		if err := checkIdentityType(column.Type); err != nil {
			return err
		}
		return edit(t.executor, t.Catalog.GetIdentitySequence(column), func(sequence *catalog.Sequence) error {
			setSequenceType(sequence, column.Type)
			if err := checkSequence(sequence); err != nil {
				return err
			}
			_, err := t.copySequenceState(sequence)
			return err
		})
	}
	text, description := column.Default, "default"
	if column.Generated != "" {
		text, description = column.Generated, "generation expression"
	}
	if text == "" {
		return nil
	}
	bound, err := t.getFormatter().FormatText(binder.ExpressionSite{Table: t.getSaved()}, text)
	if err == nil && !isAssignable(bound.Root.Type, column.Type) {
		return sqlstate.Errorf(sqlstate.DatatypeMismatch,
			`%s for column "%s" cannot be cast automatically to type %s`, description, column.Name, column.Type)
	}
	return err
}

func referencesAny(ids, changedIDs []catalog.ColumnID) bool {
	return slices.ContainsFunc(ids, func(id catalog.ColumnID) bool { return slices.Contains(changedIDs, id) })
}

// rebindExpressions binds the checks and indexes on the changed columns to their new types. As in PostgreSQL, casts
// that were implicit under the old types become explicit. It reports whether an index has such an expression.
func (t *tableEditor) rebindExpressions(oldFormatter *deparse.Formatter, old *catalog.Table, changedIDs []catalog.ColumnID) (bool, error) {
	defer t.useStoredSearchPath()()
	oldFormatter.Style = deparse.StylePlain
	reparse := func(text string) (*pg.Node, error) {
		printed, err := oldFormatter.FormatText(binder.ExpressionSite{Table: old}, text)
		if err != nil {
			return nil, err
		}
		return parser.ParseExpression(printed.Text)
	}
	for _, check := range t.table.Checks {
		if !referencesAny(catalog.ListColumnIDs(check.Dependencies, old.OID), changedIDs) {
			continue
		}
		node, err := reparse(check.Expression)
		if err != nil {
			return false, err
		}
		stored, err := t.formatCondition("CHECK", binder.GetCheckSite(t.getSaved()), node)
		if err != nil {
			return false, err
		}
		check.Expression, check.Dependencies = stored.Text, stored.Dependencies
	}
	hasChangedExpression := false
	for index := range t.table.IterateIndexes() {
		isRebound := referencesAny(catalog.ListColumnIDs(index.Dependencies, old.OID), changedIDs)
		if isRebound {
			hasChangedExpression = true
			if err := t.rebindIndex(index, reparse); err != nil {
				return false, err
			}
		}
		for i := range index.Keys {
			key := &index.Keys[i]
			if key.ColumnID != 0 {
				key.Type = t.table.GetColumn(key.ColumnID).Type
			}
			if err := t.normalizeOperatorClass(index, key); err != nil {
				return false, err
			}
			// The stored type of an expression lacks its collation.
			if isRebound || slices.Contains(changedIDs, key.ColumnID) {
				key.Order = t.Catalog.ChooseKeyOrder(t.table, index, key)
			}
		}
	}
	return hasChangedExpression, nil
}

func (t *tableEditor) rebindIndex(index *catalog.Index, reparse func(string) (*pg.Node, error)) error {
	index.Dependencies = nil
	for i := range index.Keys {
		if key := &index.Keys[i]; key.Expression != "" {
			node, err := reparse(key.Expression)
			if err != nil {
				return err
			}
			if err := t.setKeyExpression(index, key, node); err != nil {
				return err
			}
		}
	}
	if index.Predicate == "" {
		return nil
	}
	node, err := reparse(index.Predicate)
	if err != nil {
		return err
	}
	return t.setIndexPredicate(index, node)
}

// revalidateConstraints checks the constraints on the changed columns of the saved table, including the foreign
// keys that reference them. It reads rows only if hasChangedValues.
func (t *tableEditor) revalidateConstraints(changedIDs []catalog.ColumnID, hasChangedValues bool) error {
	saved := t.getSaved()
	for _, check := range saved.Checks {
		if hasChangedValues && !check.NotValid && referencesAny(catalog.ListColumnIDs(check.Dependencies, saved.OID), changedIDs) {
			if err := t.validateCheck(check); err != nil {
				return err
			}
		}
	}
	affected := slices.DeleteFunc(slices.Clone(t.Catalog.GetInboundForeignKeys(saved)), func(inbound catalog.InboundForeignKey) bool {
		return !referencesAny(inbound.ForeignKey.ReferencedColumns, changedIDs)
	})
	for _, foreignKey := range saved.ForeignKeys {
		if referencesAny(foreignKey.Columns, changedIDs) {
			affected = append(affected, catalog.InboundForeignKey{Table: saved, ForeignKey: foreignKey})
		}
	}
	for _, link := range affected {
		err := checkForeignKeyTypes(link.ForeignKey, link.Table, t.Catalog.GetTable(link.ForeignKey.ReferencedTableOID))
		if err == nil && hasChangedValues && !link.ForeignKey.NotValid {
			err = t.validateForeignKey(link.Table, link.ForeignKey)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
