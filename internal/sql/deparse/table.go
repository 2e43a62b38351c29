package deparse

import (
	"fmt"
	"strings"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// FormatRowExpression prints stored text that can reference the columns of table, which may be nil.
func (f *Formatter) FormatRowExpression(table *catalog.Table, text string) (string, error) {
	return f.formatCached(binder.ExpressionSite{Table: table, AllowSubquery: true}, text)
}

// FormatDefault prints the default or generation expression of a column.
func (f *Formatter) FormatDefault(table *catalog.Table, column *catalog.Column) (string, error) {
	return f.formatCached(binder.ExpressionSite{Table: table, Type: column.Type.GetBaseType()}, column.Default+column.Generated)
}

// FormatTableName qualifies the name always, except in the pretty style.
func (f *Formatter) FormatTableName(table *catalog.Table) string {
	isBare := f.Style == StylePretty && f.Output.IsRelationVisible(catalog.Relation{Table: table})
	return f.Output.Qualify(table.SchemaOID, table.Name, isBare)
}

// FormatIndexColumn prints the column or expression of an index key, without its options.
func (f *Formatter) FormatIndexColumn(table *catalog.Table, key catalog.IndexKey) (string, error) {
	if key.ColumnID != 0 {
		return types.QuoteIdentifier(table.GetColumn(key.ColumnID).Name), nil
	}
	result, err := f.FormatText(binder.ExpressionSite{Table: table}, key.Expression)
	if err != nil {
		return "", err
	}
	switch result.Root.Kind {
	case plan.ExprCall, plan.ExprCoalesce, plan.ExprNullIf, plan.ExprGreatest:
		return result.Text, nil
	default:
		return "(" + result.Text + ")", nil
	}
}

// formatKeys prints the keys of an index with their options.
func (f *Formatter) formatKeys(table *catalog.Table, index *catalog.Index) ([]string, error) {
	keys := make([]string, len(index.Keys))
	for i, key := range index.Keys {
		text, err := f.FormatIndexColumn(table, key)
		if err != nil {
			return nil, err
		}
		keys[i] = text + prefixName(" COLLATE ", key.Collation) + f.formatOperatorClass(index, key) +
			FormatKeyOrder(types.KeyOrder{Descending: key.Descending, NullsFirst: key.NullsFirst})
	}
	return keys, nil
}

func (f *Formatter) formatExclusion(table *catalog.Table, index *catalog.Index) (string, error) {
	keys, err := f.formatKeys(table, index)
	for i := range keys {
		keys[i] += " WITH " + index.Operators[i]
	}
	text := "EXCLUDE USING " + index.Method + " (" + strings.Join(keys, ", ") + ")" + formatColumnClause(" INCLUDE ", table, index.IncludedColumns)
	if err != nil || index.Predicate == "" {
		return text, err
	}
	predicate, err := f.FormatRowExpression(table, index.Predicate)
	return text + " WHERE (" + predicate + ")", err
}

// FormatIndex prints a CREATE INDEX statement, as pg_get_indexdef does.
func (f *Formatter) FormatIndex(table *catalog.Table, index *catalog.Index) (string, error) {
	keys, err := f.formatKeys(table, index)
	if err != nil {
		return "", err
	}
	text := fmt.Sprintf("CREATE %sINDEX %s ON %s USING %s (%s)%s%s", includeIf(index.IsDeclaredUnique(), "UNIQUE "),
		types.QuoteIdentifier(index.Name), f.FormatTableName(table), index.Method, strings.Join(keys, ", "),
		formatColumnClause(" INCLUDE ", table, index.IncludedColumns), includeIf(index.NullsNotDistinct, " NULLS NOT DISTINCT"))
	if len(index.Options) > 0 {
		text += " WITH (" + formatStorageParameters(index.Options) + ")"
	}
	if index.Predicate == "" {
		return text, nil
	}
	predicate, err := f.FormatRowExpression(table, index.Predicate)
	return text + " WHERE " + predicate, err
}

// formatOperatorClass returns a space and the name of the key's class, unless that is the default.
func (f *Formatter) formatOperatorClass(index *catalog.Index, key catalog.IndexKey) string {
	if class := catalog.FindOperatorClass(index.Method, key.OperatorClass); class != nil && class.Extension != "" {
		return " " + f.Output.FormatExtensionMember(f.Output.Catalog.FindExtension(class.Extension), class.Name)
	}
	return prefixName(" ", key.OperatorClass)
}

func formatStorageParameters(parameters []string) string {
	formatted := make([]string, len(parameters))
	for i, parameter := range parameters {
		name, value, _ := strings.Cut(parameter, "=")
		if types.QuoteIdentifier(value) != value {
			value = types.QuoteLiteral(value)
		}
		formatted[i] = name + "=" + value
	}
	return strings.Join(formatted, ", ")
}

func includeIf(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

// prefixName returns prefix and the quoted name, or nothing if name is empty.
func prefixName(prefix, name string) string {
	return includeIf(name != "", prefix+types.QuoteIdentifier(name))
}

// formatColumnClause returns prefix and a parenthesized list of columns, or nothing if there are none.
func formatColumnClause(prefix string, table *catalog.Table, ids []catalog.ColumnID) string {
	return includeIf(len(ids) > 0, prefix+"("+quoteList(table.GetColumnNames(ids))+")")
}

// FormatConstraint prints a constraint without its name, as pg_get_constraintdef does.
func (f *Formatter) FormatConstraint(table *catalog.Table, constraint catalog.Constraint) (string, error) {
	if constraint.GetKind() == catalog.ConstraintExclusion {
		text, err := f.formatExclusion(table, constraint.Index)
		return text + formatDeferral(constraint), err
	}
	if index := constraint.Index; index != nil {
		keywords := "PRIMARY KEY "
		if index.Constraint == catalog.ConstraintUnique {
			keywords = "UNIQUE " + includeIf(index.NullsNotDistinct, "NULLS NOT DISTINCT ")
		}
		return formatColumnClause(keywords, table, index.GetKeyColumnIDs()) + formatColumnClause(" INCLUDE ", table, index.IncludedColumns) +
			formatDeferral(constraint), nil
	}
	if check := constraint.Check; check != nil {
		text, err := f.FormatRowExpression(table, check.Expression)
		return "CHECK (" + text + ")" + includeIf(check.NoInherit, " NO INHERIT") + includeIf(check.NotValid, " NOT VALID"), err
	}
	key := constraint.ForeignKey
	referenced := f.Output.Catalog.GetTable(key.ReferencedTableOID)
	return formatColumnClause("FOREIGN KEY ", table, key.Columns) +
		formatColumnClause(" REFERENCES "+f.Output.FormatRelation(catalog.Relation{Table: referenced}), referenced, key.ReferencedColumns) +
		includeIf(key.MatchFull, " MATCH FULL") +
		includeIf(key.OnUpdate != catalog.ActionNoAction, " ON UPDATE "+FormatAction(key.OnUpdate)) +
		includeIf(key.OnDelete != catalog.ActionNoAction, " ON DELETE "+FormatAction(key.OnDelete)) +
		formatColumnClause(" ", table, key.OnDeleteColumns) + formatDeferral(constraint) + includeIf(key.NotValid, " NOT VALID"), nil
}

func formatDeferral(constraint catalog.Constraint) string {
	isDeferrable, isInitiallyDeferred := constraint.GetDeferral()
	return includeIf(isDeferrable, " DEFERRABLE") + includeIf(isInitiallyDeferred, " INITIALLY DEFERRED")
}

var actionKeywords = map[catalog.ReferentialAction]string{
	catalog.ActionNoAction: "NO ACTION", catalog.ActionRestrict: "RESTRICT", catalog.ActionCascade: "CASCADE",
	catalog.ActionSetNull: "SET NULL", catalog.ActionSetDefault: "SET DEFAULT",
}

// FormatAction returns the keywords of a referential action.
func FormatAction(action catalog.ReferentialAction) string { return actionKeywords[action] }

// ListTriggerEvents returns the keywords of the events that fire a trigger.
func ListTriggerEvents(trigger *catalog.Trigger) []string {
	var events []string
	for event := catalog.TriggerOnInsert; event <= catalog.TriggerOnTruncate; event <<= 1 {
		if trigger.Type.Has(event) {
			events = append(events, event.GetEventKeyword())
		}
	}
	return events
}

// FormatTriggerAction prints the EXECUTE FUNCTION clause of a trigger.
func (f *Formatter) FormatTriggerAction(trigger *catalog.Trigger) string {
	arguments := make([]string, len(trigger.Arguments))
	for i, argument := range trigger.Arguments {
		arguments[i] = quoteString(argument)
	}
	return "EXECUTE FUNCTION " + f.Output.FormatFunction(f.Output.Catalog.GetFunction(trigger.FunctionOID)) +
		"(" + strings.Join(arguments, ", ") + ")"
}

// quoteString returns a standard-conforming string literal.
func quoteString(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// FormatTrigger prints a CREATE TRIGGER statement, as pg_get_triggerdef does.
func (f *Formatter) FormatTrigger(table *catalog.Table, trigger *catalog.Trigger) (string, error) {
	events := ListTriggerEvents(trigger)
	for i, event := range events {
		if event == "UPDATE" && len(trigger.UpdateColumns) > 0 {
			events[i] += " OF " + quoteList(table.GetColumnNames(trigger.UpdateColumns))
		}
	}
	var condition string
	if trigger.When != "" {
		result, err := f.FormatText(GetTriggerSite(table), trigger.When)
		if err != nil {
			return "", err
		}
		condition = "WHEN (" + result.Text + ") "
	}
	var clauses string
	if trigger.IsConstraint {
		clauses = includeIf(!trigger.Deferrable, " NOT") + " DEFERRABLE INITIALLY " +
			includeIf(trigger.InitiallyDeferred, "DEFERRED") + includeIf(!trigger.InitiallyDeferred, "IMMEDIATE")
	}
	if tables := prefixName(" OLD TABLE AS ", trigger.OldTableName) + prefixName(" NEW TABLE AS ", trigger.NewTableName); tables != "" {
		clauses = " REFERENCING" + tables
	}
	timing, level := trigger.Type.GetKeywords()
	return fmt.Sprintf("CREATE %sTRIGGER %s %s %s ON %s%s FOR EACH %s %s%s", includeIf(trigger.IsConstraint, "CONSTRAINT "),
		types.QuoteIdentifier(trigger.Name), timing, strings.Join(events, " OR "), f.FormatTableName(table), clauses, level, condition,
		f.FormatTriggerAction(trigger)), nil
}

// FormatStatisticsKeys prints the columns and expressions of a statistics object.
func (f *Formatter) FormatStatisticsKeys(table *catalog.Table, statistics *catalog.Statistics) (string, error) {
	var keys []catalog.IndexKey
	for _, id := range statistics.Columns {
		keys = append(keys, catalog.IndexKey{ColumnID: id})
	}
	for _, expression := range statistics.Expressions {
		keys = append(keys, catalog.IndexKey{Expression: expression})
	}
	texts, err := f.formatKeys(table, &catalog.Index{Keys: keys})
	return strings.Join(texts, ", "), err
}

// FormatStatistics prints a CREATE STATISTICS statement, as pg_get_statisticsobjdef does.
func (f *Formatter) FormatStatistics(table *catalog.Table, statistics *catalog.Statistics) (string, error) {
	const kindCount = 3
	keys, err := f.FormatStatisticsKeys(table, statistics)
	kinds := includeIf(len(statistics.Kinds)%kindCount != 0, " ("+strings.Join(statistics.Kinds, ", ")+")")
	return fmt.Sprintf("CREATE STATISTICS %s%s ON %s FROM %s", f.Output.Qualify(statistics.SchemaOID, statistics.Name, false), kinds, keys,
		f.Output.FormatRelation(catalog.Relation{Table: table})), err
}
