package pgcatalog

import (
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
)

var constraintKeywords = map[catalog.ConstraintKind]string{
	catalog.ConstraintPrimaryKey: "PRIMARY KEY", catalog.ConstraintUnique: "UNIQUE",
	catalog.ConstraintCheck: "CHECK", catalog.ConstraintForeignKey: "FOREIGN KEY",
}

// addConstraintRow appends a row about the named constraint of table.
func (s *scan) addConstraintRow(table *catalog.Table, name string, pairs ...any) row {
	return s.setName(s.add(pairs...), constraintColumns, s.Catalog.GetSchemaName(table), name)
}

// visitConstraints calls visit for each constraint of the standard whose name the query can use.
func (s *scan) visitConstraints(visit func(*catalog.Table, catalog.Constraint)) {
	for table := range s.iterateUserTables() {
		for constraint := range table.IterateConstraints() {
			if constraint.GetKind() != catalog.ConstraintExclusion && s.accepts(constraintColumns.name, constraint.GetName()) {
				visit(table, constraint)
			}
		}
	}
}

// visitNotNullConstraints calls visit for each NOT NULL column, which the standard describes as a check constraint.
func (s *scan) visitNotNullConstraints(visit func(table *catalog.Table, column *catalog.Column, name string)) {
	for table := range s.iterateUserTables() {
		for i := range table.Columns {
			if column := &table.Columns[i]; column.NotNull {
				visit(table, column, fmt.Sprintf("%d_%d_%d_not_null", table.SchemaOID, table.OID, column.ID))
			}
		}
	}
}

func (s *scan) listTableConstraints() {
	add := func(table *catalog.Table, name string, kind catalog.ConstraintKind) row {
		return s.setObjectName(s.addConstraintRow(table, name, "constraint_type", constraintKeywords[kind],
			"is_deferrable", "NO", "initially_deferred", "NO", "enforced", "YES"), tableColumns, table)
	}
	s.visitConstraints(func(table *catalog.Table, constraint catalog.Constraint) {
		if !s.acceptsStandardTable(table) {
			return
		}
		added := add(table, constraint.GetName(), constraint.GetKind())
		isDeferrable, isInitiallyDeferred := constraint.GetDeferral()
		added.set("is_deferrable", formatYesOrNo(isDeferrable), "initially_deferred", formatYesOrNo(isInitiallyDeferred))
		if constraint.GetKind() == catalog.ConstraintUnique {
			added.set("nulls_distinct", formatYesOrNo(!constraint.Index.NullsNotDistinct))
		}
	})
	s.visitNotNullConstraints(func(table *catalog.Table, _ *catalog.Column, name string) {
		if s.acceptsStandardTable(table) && s.accepts("constraint_type", "CHECK") {
			add(table, name, catalog.ConstraintCheck)
		}
	})
}

func (s *scan) listStandardChecks() {
	s.visitConstraints(func(table *catalog.Table, constraint catalog.Constraint) {
		if check := constraint.Check; check != nil {
			s.addConstraintRow(table, check.Name, "check_clause", s.formatRowExpression(table, check.Expression))
		}
	})
	for domain := range s.iterateUserTypes(catalog.KindDomain) {
		for _, check := range domain.Checks {
			s.addConstraintRow(domain, check.Name, "check_clause", s.formatRowExpression(domain, check.Expression))
		}
	}
	s.visitNotNullConstraints(func(table *catalog.Table, column *catalog.Column, name string) {
		s.addConstraintRow(table, name, "check_clause", column.Name+" IS NOT NULL")
	})
}

func (s *scan) listKeyColumnUsage() {
	s.visitConstraints(func(table *catalog.Table, constraint catalog.Constraint) {
		if constraint.Check != nil || !s.acceptsStandardTable(table) {
			return
		}
		for i, name := range table.GetColumnNames(constraint.GetColumnIDs(table)) {
			added := s.setObjectName(s.addConstraintRow(table, constraint.GetName(), "column_name", name, "ordinal_position", i+1), tableColumns, table)
			if key := constraint.ForeignKey; key != nil {
				referencedIDs := s.Catalog.GetTable(key.ReferencedTableOID).GetIndex(key.ReferencedIndexOID).GetKeyColumnIDs()
				added.set("position_in_unique_constraint", slices.Index(referencedIDs, key.ReferencedColumns[i])+1)
			}
		}
	})
}

// getUsedColumns returns the columns that a constraint uses, which for a foreign key are the referenced ones.
func (s *scan) getUsedColumns(table *catalog.Table, constraint catalog.Constraint) (*catalog.Table, []catalog.ColumnID) {
	if key := constraint.ForeignKey; key != nil {
		return s.Catalog.GetTable(key.ReferencedTableOID), key.ReferencedColumns
	}
	return table, constraint.GetColumnIDs(table)
}

// listConstraintColumnUsage lists columns in key order, on which drizzle-kit relies.
func (s *scan) listConstraintColumnUsage() {
	s.visitConstraints(func(table *catalog.Table, constraint catalog.Constraint) {
		if used, ids := s.getUsedColumns(table, constraint); s.acceptsStandardTable(used) {
			for _, name := range used.GetColumnNames(ids) {
				s.setObjectName(s.addConstraintRow(table, constraint.GetName(), "column_name", name), tableColumns, used)
			}
		}
	})
}

func (s *scan) listConstraintTableUsage() {
	s.visitConstraints(func(table *catalog.Table, constraint catalog.Constraint) {
		if used, _ := s.getUsedColumns(table, constraint); constraint.Check == nil {
			s.setObjectName(s.addConstraintRow(table, constraint.GetName()), tableColumns, used)
		}
	})
}

func (s *scan) listReferentialConstraints() {
	s.visitConstraints(func(table *catalog.Table, constraint catalog.Constraint) {
		key := constraint.ForeignKey
		if key == nil {
			return
		}
		added := s.addConstraintRow(table, key.Name, "match_option", choose(key.MatchFull, "FULL", "NONE"),
			"update_rule", deparse.FormatAction(key.OnUpdate), "delete_rule", deparse.FormatAction(key.OnDelete))
		referenced := s.Catalog.GetTable(key.ReferencedTableOID)
		if index := referenced.GetIndex(key.ReferencedIndexOID); index.Constraint != catalog.ConstraintNone {
			s.setName(added, uniqueColumns, s.Catalog.GetSchemaName(referenced), index.Name)
		}
	})
}
