package pgcatalog

import "github.com/baltra/baltradb/internal/sql/catalog"

var viewColumns = makeNameColumns("view")

// visitViewUsage calls visit for each table, and each column of one, that a view references.
func (s *scan) visitViewUsage(visit func(view, used *catalog.Table, column *catalog.Column)) {
	for view := range s.iterateUserTables() {
		for _, dependency := range view.Dependencies {
			if used := s.Catalog.GetTable(dependency.OID); used != nil && !used.IsType() && view.Kind == catalog.KindView {
				visit(view, used, used.GetColumn(dependency.ColumnID))
			}
		}
	}
}

func (s *scan) listViewTableUsage() {
	s.visitViewUsage(func(view, used *catalog.Table, column *catalog.Column) {
		if column == nil {
			s.setObjectName(s.setObjectName(s.add(), viewColumns, view), tableColumns, used)
		}
	})
}

func (s *scan) listViewColumnUsage() {
	s.visitViewUsage(func(view, used *catalog.Table, column *catalog.Column) {
		if column != nil {
			s.setObjectName(s.setObjectName(s.add("column_name", column.Name), viewColumns, view), tableColumns, used)
		}
	})
}

func (s *scan) listCharacterSets() {
	s.add("character_set_name", "UTF8", "character_repertoire", "UCS", "form_of_use", "UTF8", "default_collate_catalog", s.Session.GetDatabaseName())
}

func (s *scan) listStandardCollations() {
	for _, collation := range catalog.Collations {
		s.setName(s.add("pad_attribute", "NO PAD"), collationColumns, catalog.SystemSchemaName, collation.Name)
	}
}
