package pgcatalog

import (
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
)

func (s *scan) describeTables() {
	for table := range s.iterateTables() {
		if getRelationKind(table) == 'r' && s.acceptsTable("schemaname", "tablename", table) {
			s.add("schemaname", s.Catalog.GetSchemaName(table), "tablename", table.Name, "tableowner", s.getRoleName(table.GetOwner()),
				"hasindexes", table.HasIndexes(), "hasrules", false, "hastriggers", s.hasTriggers(table), "rowsecurity", table.RowSecurity)
		}
	}
}

// formatView returns what pg_get_viewdef does, or NULL for a system view, which has no SQL definition.
func (s *scan) formatView(view *catalog.Table) any {
	definition, err := formatViewDefinition(s.formatter, view)
	s.check(view.Query, err)
	return definition
}

func (s *scan) describeViews() {
	for view := range s.iterateTables() {
		if getRelationKind(view) == 'v' && s.acceptsTable("schemaname", "viewname", view) {
			s.add("schemaname", s.Catalog.GetSchemaName(view), "viewname", view.Name, "viewowner", s.getRoleName(view.GetOwner()),
				"definition", s.formatView(view))
		}
	}
}

func (s *scan) describeMaterializedViews() {
	for view := range s.iterateUserTables() {
		if view.Kind == catalog.KindMaterializedView && s.acceptsTable("schemaname", "matviewname", view) {
			s.add("schemaname", s.Catalog.GetSchemaName(view), "matviewname", view.Name, "matviewowner", s.getRoleName(view.GetOwner()),
				"hasindexes", view.HasIndexes(), "ispopulated", !view.Unpopulated, "definition", s.formatView(view))
		}
	}
}

func (s *scan) describeIndexes() {
	for table := range s.iterateUserTables() {
		for index := range table.IterateIndexes() {
			if s.acceptsTable("schemaname", "tablename", table) && s.accepts("indexname", index.Name) {
				s.add("schemaname", s.Catalog.GetSchemaName(table), "tablename", table.Name, "indexname", index.Name,
					"indexdef", s.check(s.formatter.FormatIndex(table, index)))
			}
		}
	}
}

// formatRowExpression prints stored text, and returns NULL if that is empty.
func (s *scan) formatRowExpression(table *catalog.Table, text string) any {
	if text == "" {
		return nil
	}
	return s.check(s.formatter.FormatRowExpression(table, text))
}

func (s *scan) describePolicies() {
	for table := range s.iterateUserTables() {
		for _, policy := range table.Policies {
			if s.acceptsTable("schemaname", "tablename", table) {
				s.add("schemaname", s.Catalog.GetSchemaName(table), "tablename", table.Name, "policyname", policy.Name,
					"permissive", choose(policy.Restrictive, "RESTRICTIVE", "PERMISSIVE"),
					"roles", s.listPolicyRoleNames(policy), "cmd", strings.ToUpper(policy.Command),
					"qual", s.formatRowExpression(table, policy.Using), "with_check", s.formatRowExpression(table, policy.WithCheck))
			}
		}
	}
}

func (s *scan) describeSequences() {
	for sequence := range catalog.IterateObjects[*catalog.Sequence](s.Catalog) {
		schemaName := s.Catalog.GetSchemaName(sequence)
		if !s.accepts("schemaname", schemaName) || !s.accepts("sequencename", sequence.Name) {
			continue
		}
		state, err := s.Txn.GetSequence(s.StatementContext, sequence.ID)
		s.err = err
		s.add("schemaname", schemaName, "sequencename", sequence.Name, "sequenceowner", s.getRoleName(sequence.GetOwner()),
			"data_type", sequence.Type.OID, "start_value", sequence.Start, "min_value", sequence.Minimum, "max_value", sequence.Maximum,
			"increment_by", sequence.Increment, "cycle", sequence.Cycle, "cache_size", sequence.Cache,
			"last_value", choose[any](state.IsCalled && s.CheckPrivilege(sequence, catalog.PrivilegeSelect|catalog.PrivilegeUsage) == nil, state.LastValue, nil))
	}
}

// describeTableStatistics lists the tables. Their counters are NULL, because no statistics are collected.
func (s *scan) describeTableStatistics() {
	for table := range s.iterateUserTables() {
		if table.Primary != nil {
			s.add("relid", table.OID, "schemaname", s.Catalog.GetSchemaName(table), "relname", table.Name)
		}
	}
}

// describeIndexStatistics lists the indexes. Their counters are NULL, because no statistics are collected.
func (s *scan) describeIndexStatistics() {
	for table := range s.iterateUserTables() {
		for index := range table.IterateIndexes() {
			s.add("relid", table.OID, "indexrelid", index.OID, "schemaname", s.Catalog.GetSchemaName(table),
				"relname", table.Name, "indexrelname", index.Name)
		}
	}
}
