package binder

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// tableBinder binds the tables that one mutation writes, directly or through referential actions.
type tableBinder struct {
	options plan.Options
	tables  []*plan.WritableTable
	// nodeCount estimates the expressions, registers and columns that the tables retain.
	nodeCount int
}

func newTableBinder(options plan.Options) *tableBinder { return &tableBinder{options: options} }

// BindInsertTarget binds a table for insertions, with the defaults of the columns at defaultPositions.
func BindInsertTarget(options plan.Options, definition *catalog.Table, defaultPositions []int) (*plan.WritableTable, error) {
	b := newTableBinder(options)
	target, err := b.bindTable(definition)
	if err != nil {
		return nil, err
	}
	return target, b.bindDefaults(target, defaultPositions)
}

// bindStoredText binds an expression of the catalog.
func (b *tableBinder) bindStoredText(target *plan.WritableTable, text string, site ExpressionSite) (*plan.Expression, error) {
	expression, err := BindStoredExpression(b.options, site, text)
	if err != nil {
		return nil, err
	}
	target.CallsUserFunctions = target.CallsUserFunctions || expression.CallsUserFunctions
	const bytesPerNode, constantBytesPerNode = 8, 256
	b.nodeCount += len(text)/bytesPerNode + len(expression.Registers) + expression.ConstantSize/constantBytesPerNode
	return expression, nil
}

func (b *tableBinder) bindTable(definition *catalog.Table) (*plan.WritableTable, error) {
	for _, target := range b.tables {
		if target.Table == definition {
			return target, nil
		}
	}
	target := &plan.WritableTable{
		Table:      definition,
		SchemaName: b.options.Catalog.GetSchemaName(definition),
		Decoder:    table.NewRowDecoder(definition),
		Defaults:   make([]*plan.Default, len(definition.Columns)),
		Generated:  make([]*plan.Expression, len(definition.Columns)),
	}
	b.tables, b.nodeCount = append(b.tables, target), b.nodeCount+len(definition.Columns)
	for _, bind := range []func(*plan.WritableTable) error{b.bindGenerated, b.bindChecks, b.bindIndexes, b.bindTriggers, b.bindOutbound} {
		if err := bind(target); err != nil {
			return nil, err
		}
	}
	return target, nil
}

func (b *tableBinder) bindDefaults(target *plan.WritableTable, positions []int) error {
	for _, position := range positions {
		if err := b.bindDefault(target, position, &target.Table.Columns[position]); err != nil {
			return err
		}
	}
	return nil
}

// bindDefault gives the column at position the default of source, unless it has one already.
func (b *tableBinder) bindDefault(target *plan.WritableTable, position int, source *catalog.Column) error {
	if source.GetDefault() == "" || target.Defaults[position] != nil {
		return nil
	}
	expression, err := b.bindStoredText(target, source.GetDefault(), ExpressionSite{Clause: "DEFAULT expressions", Type: source.Type})
	if err != nil {
		return err
	}
	bound := b.newDefault(source, expression)
	if bound.Sequence == nil && plan.CallsSequenceFunction(expression.Root) || bound.Sequence != nil &&
		slices.ContainsFunc(target.Defaults, func(other *plan.Default) bool { return other != nil && other.Sequence == bound.Sequence }) {
		target.ObservesSequences = true
	}
	target.Defaults[position] = bound
	return nil
}

func (b *tableBinder) newDefault(column *catalog.Column, expression *plan.Expression) *plan.Default {
	result, call := &plan.Default{Expression: expression, IsIdentity: column.Identity != catalog.IdentityNone}, expression.Root
	if call.Kind == plan.ExprCast {
		result.Cast, call = call.Cast, call.Args[0]
	}
	if call.Kind != plan.ExprCall || call.Name != "nextval" || expression.CallsUserFunctions || len(column.Dependencies) != 1 {
		return result
	}
	if argument := call.Args[0]; argument.Kind == plan.ExprConstant || argument.Kind == plan.ExprCast && argument.Args[0].Kind == plan.ExprConstant {
		result.Sequence = b.options.Catalog.GetSequence(column.Dependencies[0].OID)
	}
	return result
}

func (b *tableBinder) bindGenerated(target *plan.WritableTable) (err error) {
	for position, column := range target.Table.Columns {
		if column.Generated == "" {
			continue
		}
		site := ExpressionSite{Clause: "column generation expressions", Table: target.Table, Type: column.Type}
		if target.Generated[position], err = b.bindStoredText(target, column.Generated, site); err != nil {
			return err
		}
	}
	return nil
}

func (b *tableBinder) bindChecks(target *plan.WritableTable) error {
	site := ExpressionSite{Clause: "check constraints", Table: target.Table, Type: types.Bool}
	for _, check := range target.Table.Checks {
		expression, err := b.bindStoredText(target, check.Expression, site)
		if err != nil {
			return err
		}
		target.Checks = append(target.Checks, expression)
	}
	return nil
}

func (b *tableBinder) bindIndexes(target *plan.WritableTable) (err error) {
	var texts []string
	for _, index := range target.Table.Indexes {
		texts = append(texts, index.Predicate)
		for _, key := range index.Keys {
			texts = append(texts, key.Expression)
		}
	}
	target.IndexExpressions = map[string]*plan.Expression{}
	site := ExpressionSite{Clause: "index expressions", Table: target.Table}
	for _, text := range texts {
		if text == "" || target.IndexExpressions[text] != nil {
			continue
		}
		if target.IndexExpressions[text], err = b.bindStoredText(target, text, site); err != nil {
			return err
		}
	}
	return nil
}

func (b *tableBinder) bindTriggers(target *plan.WritableTable) (err error) {
	site := ExpressionSite{Clause: "trigger WHEN conditions", Table: target.Table, Aliases: []string{"old", "new"}, Type: types.Bool}
	for _, definition := range target.Table.Triggers {
		if definition.Disabled {
			continue
		}
		trigger := &plan.Trigger{
			Trigger:         definition,
			Function:        b.options.Catalog.GetFunction(definition.FunctionOID),
			UpdatePositions: findUpdatePositions(target.Table, definition.UpdateColumns),
		}
		if definition.When != "" {
			if trigger.Condition, err = b.bindStoredText(target, definition.When, site); err != nil {
				return err
			}
		}
		target.Triggers = append(target.Triggers, trigger)
		if definition.Type&(catalog.TriggerBefore|catalog.TriggerInsteadOf) != 0 {
			target.BeforeEvents |= definition.Type
		}
	}
	return nil
}

// findUpdatePositions returns the columns whose assignment fires a trigger on UPDATE OF ids: those, and the inputs of
// the generated ones among them. It returns nil, which stands for any column, if a BEFORE trigger can change such an input.
func findUpdatePositions(definition *catalog.Table, ids []catalog.ColumnID) []int {
	positions := plan.FindPositions(definition, ids)
	hasBeforeTrigger := slices.ContainsFunc(definition.Triggers, func(trigger *catalog.Trigger) bool {
		const beforeUpdate = catalog.TriggerBefore | catalog.TriggerForEachRow | catalog.TriggerOnUpdate
		return trigger.Type&beforeUpdate == beforeUpdate
	})
	for _, id := range ids {
		if hasBeforeTrigger && definition.GetColumn(id).Generated != "" {
			return nil
		}
		positions = append(positions, plan.FindPositions(definition, catalog.ListColumnIDs(definition.GetColumn(id).Dependencies, definition.OID))...)
	}
	return positions
}

func (b *tableBinder) bindOutbound(target *plan.WritableTable) error {
	for _, foreignKey := range target.Table.ForeignKeys {
		reference, err := plan.NewReference(b.options.Catalog, target.Table, foreignKey)
		if err != nil {
			return err
		}
		target.Outbound = append(target.Outbound, reference)
	}
	return nil
}

// bindInbound binds the foreign keys that reference target, and every table that their actions can write.
func (b *tableBinder) bindInbound(target *plan.WritableTable) error {
	if target.IsInboundBound {
		return nil
	}
	target.IsInboundBound = true
	for _, inbound := range b.options.Catalog.GetInboundForeignKeys(target.Table) {
		reference, err := plan.NewReference(b.options.Catalog, inbound.Table, inbound.ForeignKey)
		if err != nil {
			return err
		}
		target.Inbound = append(target.Inbound, reference)
		if err := b.bindActions(reference); err != nil {
			return err
		}
	}
	return nil
}

func (b *tableBinder) bindActions(reference *plan.Reference) (err error) {
	actions := []catalog.ReferentialAction{reference.ForeignKey.OnDelete, reference.ForeignKey.OnUpdate}
	if !slices.ContainsFunc(actions, plan.IsModifyingAction) {
		return nil
	}
	if reference.WritableChild, err = b.bindTable(reference.Child); err != nil {
		return err
	}
	if slices.Contains(actions, catalog.ActionSetDefault) {
		if err := b.bindDefaults(reference.WritableChild, reference.ChildPositions); err != nil {
			return err
		}
	}
	return b.bindInbound(reference.WritableChild)
}

// CheckWritable returns an error for a relation that neither holds writable rows nor can have triggers.
func CheckWritable(definition *catalog.Table) error {
	switch definition.Kind {
	case catalog.KindMaterializedView:
		return sqlstate.Errorf(sqlstate.WrongObjectType, "cannot change materialized view \"%s\"", definition.Name)
	case catalog.KindSystem:
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied for table %s", definition.Name)
	}
	return nil
}
