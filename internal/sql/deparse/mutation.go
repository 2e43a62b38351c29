package deparse

import (
	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// FormatBodyStatement returns the text of a statement of a BEGIN ATOMIC body, which BindDefinition has bound.
func (d *Deparser) FormatBodyStatement(query *plan.Query) string {
	d.indentation, d.depth = 1, 1
	return d.capture(func() { d.writeQuery(query, resultNames{}) })
}

// declareMutationSources names the target and the proposed row of mutation, which may be nil, and returns their number.
func (d *Deparser) declareMutationSources(mutation *binder.WrittenMutation) int {
	if mutation == nil {
		return 0
	}
	return d.declareSources(mutation.Target) + d.declareSources(mutation.Excluded)
}

func (d *Deparser) writeMutation(query *plan.Query, mutation *binder.WrittenMutation, names resultNames) {
	d.indentation += clauseIndentation
	table := d.getCurrentTable(mutation.Target.Table)
	for _, part := range mutation.Parts {
		switch part := part.(type) {
		case string:
			d.write(part)
		case binder.ClauseKeyword:
			d.startClause(1, string(part))
		case binder.TargetName:
			d.writeRelationName(table.OID)
			if printed := d.sources[mutation.Target]; printed.needsAlias {
				d.write(" ")
				d.writeIf(part.NeedsKeyword, "AS ")
				d.writeIdentifier(printed.name)
			}
		case binder.TargetColumn:
			d.AddDependency(catalog.Dependency{OID: table.OID, ColumnID: catalog.ColumnID(part)})
			d.writeIdentifier(table.GetColumn(catalog.ColumnID(part)).Name)
		case binder.TargetField:
			d.writeFieldName(part.Field)
		case binder.ArbiterConstraint:
			// Renaming the index renames the constraint too.
			index := table.GetIndex(catalog.OID(part))
			d.AddDependency(catalog.Dependency{OID: index.ConstraintOID})
			d.AddDependency(catalog.Dependency{OID: index.OID})
			d.writeIdentifier(index.Name)
		case *plan.Expr:
			d.writeListItem(part, false)
		case *plan.Source:
			d.writeSource(part)
		case *plan.Query:
			d.writeQuery(part, resultNames{})
		}
	}
	if len(query.Targets) > 0 {
		d.startClause(1, " RETURNING")
		d.writeTargets(query, names)
	}
}

// FormatReturnValue returns the text of the expression of a RETURN body.
func (d *Deparser) FormatReturnValue(value *plan.Expr) string {
	d.isSingleLine, d.depth = true, 1
	return d.capture(func() { d.writeListItem(stripImplicitCasts(value), false) })
}
