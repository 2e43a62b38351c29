package pgcatalog

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
)

// getRelationKind returns pg_class.relkind.
func getRelationKind(table *catalog.Table) rune {
	switch {
	case table.Kind == catalog.KindView || table.IsSystemView:
		return 'v'
	case table.Kind == catalog.KindMaterializedView:
		return 'm'
	case table.Kind == catalog.KindCompositeType:
		return 'c'
	default:
		return 'r'
	}
}

// addClass appends the columns that every kind of relation has, and reports whether the query can use the row.
func (s *scan) addClass(header catalog.Header, kind rune) (row, bool) {
	if !s.accepts("oid", header.OID) || !s.accepts("relname", header.Name) ||
		!s.accepts("relnamespace", header.SchemaOID) || !s.accepts("relkind", kind) {
		return row{}, false
	}
	added := s.add("oid", header.OID, "relname", header.Name, "relnamespace", header.SchemaOID, "relowner", s.findOwner(header.OID),
		"relkind", kind, "relpersistence", choose(catalog.IsTemporary(header.OID), 't', 'p'), "relreplident", 'n', "relispopulated", true, "reltuples", -1.0,
		"relfilenode", choose(kind == 'v', 0, header.OID))
	s.setACL(added, "relacl", &header, catalog.ACLScope{Kind: choose(kind == 'S', catalog.ACLSequence, catalog.ACLTable)})
	return added, true
}

// hasTriggers counts foreign keys, which PostgreSQL implements with triggers on both tables. psql relies on that.
func (s *scan) hasTriggers(table *catalog.Table) bool {
	return len(table.Triggers)+len(table.ForeignKeys)+len(s.Catalog.GetInboundForeignKeys(table)) > 0
}

func (s *scan) listClasses() {
	for table := range s.iterateTables() {
		kind, persistence := getRelationKind(table), choose(catalog.IsTemporary(table.OID), 't', choose(table.Unlogged, 'u', 'p'))
		if class, ok := s.addClass(table.Header, kind); ok {
			class.set("reltype", getRowTypeOID(table), "relam", choose(kind == 'v', 0, heapMethodOID),
				"relhasindex", table.HasIndexes(), "relpersistence", persistence,
				"relnatts", table.LastColumnID, "relchecks", len(table.Checks), "relhasrules", table.Query != "",
				"relhastriggers", s.hasTriggers(table),
				"relrowsecurity", table.RowSecurity, "relforcerowsecurity", table.ForcesRowSecurity, "relispopulated", !table.Unpopulated,
				"relreplident", cmp.Or(rune(table.ReplicaIdentity), choose(kind == 'v', 'n', 'd')), "reloptions", table.Options)
		}
		for index := range table.IterateIndexes() {
			if class, ok := s.addClass(catalog.Relation{Table: table, Index: index}.GetHeader(), 'i'); ok {
				class.set("relam", catalog.FindAccessMethod(index.Method), "relnatts", len(index.Keys)+len(index.IncludedColumns),
					"relpersistence", persistence, "reloptions", index.Options)
			}
		}
	}
	for composite := range s.iterateUserTypes(catalog.KindCompositeType) {
		if class, ok := s.addClass(composite.Header, getRelationKind(composite)); ok {
			class.set("reltype", composite.RowType.OID, "relnatts", composite.LastColumnID, "relfilenode", 0)
		}
	}
	for sequence := range iterateWithExpectedOID[*catalog.Sequence](s, "oid") {
		if class, ok := s.addClass(sequence.Header, 'S'); ok {
			class.set("relnatts", 3, "reltuples", 1.0, "relpages", 1)
		}
	}
}

func (s *scan) addAttribute(relationOID catalog.OID, number int, name string, valueType *types.Type, collation string) row {
	return s.add("attrelid", relationOID, "attname", name, "atttypid", valueType.GetCatalogOID(), "attlen", valueType.Length, "attnum", number,
		"attcacheoff", -1, "atttypmod", int(valueType.GetCatalogTypmod()), "attndims", choose(valueType.Element != nil && !valueType.IsVector(), 1, 0),
		"attbyval", isPassedByValue(valueType), "attalign", getAlignment(valueType), "attstorage", getStorage(valueType),
		"attislocal", true, "attstattarget", nil, "attcollation", getCollationOID(valueType, collation))
}

func (s *scan) listAttributes() {
	for composite := range s.iterateUserTypes(catalog.KindCompositeType) {
		s.listTableAttributes(composite)
	}
	for table := range s.iterateTables() {
		if s.accepts("attrelid", table.OID) {
			s.listTableAttributes(table)
		}
		for index := range table.IterateIndexes() {
			if s.accepts("attrelid", index.OID) {
				s.listIndexAttributes(table, index)
			}
		}
	}
}

func (s *scan) listTableAttributes(table *catalog.Table) {
	for id := range table.LastColumnID {
		column := table.GetColumn(id + 1)
		if column == nil {
			s.addAttribute(table.OID, int(id+1), fmt.Sprintf("........pg.dropped.%d........", id+1), types.Int4, "").
				set("atttypid", 0, "attisdropped", true)
			continue
		}
		added := s.addAttribute(table.OID, int(column.ID), column.Name, column.Type, column.Collation).
			set("attnotnull", column.NotNull, "atthasdef", column.DefaultOID != 0, "atthasmissing", !column.MissingValue.IsNull(),
				"attidentity", byte(column.Identity), "attgenerated", includeIf(column.Generated != "", "s"))
		s.setACL(added, "attacl", &table.Header, catalog.ACLScope{Kind: catalog.ACLColumn, ColumnID: column.ID})
		if tuning := column.Tuning; tuning != nil {
			target, err := strconv.Atoi(tuning.StatisticsTarget)
			added.set("attstattarget", choose[any](err == nil, target, nil), "attstorage", cmp.Or(rune(tuning.Storage), getStorage(column.Type)),
				"attcompression", tuning.Compression, "attoptions", tuning.Options)
		}
	}
}

func (s *scan) listIndexAttributes(table *catalog.Table, index *catalog.Index) {
	for i, key := range listIndexColumns(table, index) {
		if key.ColumnID != 0 {
			s.addAttribute(index.OID, i+1, cmp.Or(key.OriginalName, table.GetColumn(key.ColumnID).Name), key.Type, key.Collation)
			continue
		}
		node, err := parser.ParseExpression(key.Expression)
		s.addAttribute(index.OID, i+1, s.check(deparse.NameIndexExpression(node), err), key.Type, key.Collation)
	}
}

// listIndexColumns returns the keys of an index followed by its included columns, each with its effective collation.
func listIndexColumns(table *catalog.Table, index *catalog.Index) []catalog.IndexKey {
	columns := slices.Clone(index.Keys)
	for _, id := range index.IncludedColumns {
		columns = append(columns, catalog.IndexKey{ColumnID: id, Type: table.GetColumn(id).Type})
	}
	for i, key := range columns {
		for _, id := range choose(key.ColumnID != 0, []catalog.ColumnID{key.ColumnID}, catalog.ListColumnIDs(index.Dependencies, table.OID)) {
			columns[i].Collation = cmp.Or(columns[i].Collation, table.GetColumn(id).Collation)
		}
	}
	return columns
}

// listDefaults lists pg_attrdef. Every column of type pg_node_tree holds stored SQL text, which pg_get_expr prints.
func (s *scan) listDefaults() {
	for table := range s.iterateUserTables() {
		for i := range table.Columns {
			if column := &table.Columns[i]; column.DefaultOID != 0 && s.accepts("adrelid", table.OID) {
				s.add("oid", column.DefaultOID, "adrelid", table.OID, "adnum", column.ID, "adbin", column.Default+column.Generated)
			}
		}
	}
}

func (s *scan) listIndexes() {
	for table := range s.iterateUserTables() {
		for index := range table.IterateIndexes() {
			if s.accepts("indrelid", table.OID) && s.accepts("indexrelid", index.OID) {
				s.addIndex(table, index)
			}
		}
	}
}

func (s *scan) addIndex(table *catalog.Table, index *catalog.Index) {
	columns := listIndexColumns(table, index)
	var collations, classes []catalog.OID
	var options []int16
	var expressions []string
	for _, key := range columns[:len(index.Keys)] {
		class := catalog.FindOperatorClass(index.Method, key.OperatorClass)
		if class == nil {
			class = catalog.FindDefaultOperatorClass(index.Method, key.Type)
		}
		collations, classes = append(collations, getCollationOID(key.Type, key.Collation)), append(classes, class.OID)
		options = append(options, choose[int16](key.Descending, 1, 0)+choose[int16](key.NullsFirst, 2, 0))
		if key.Expression != "" {
			expressions = append(expressions, key.Expression)
		}
	}
	s.add("indexrelid", index.OID, "indrelid", table.OID, "indnatts", len(columns), "indnkeyatts", len(index.Keys),
		"indisunique", index.IsDeclaredUnique(), "indisexclusion", index.Constraint == catalog.ConstraintExclusion, "indnullsnotdistinct", index.NullsNotDistinct,
		"indisprimary", index.Constraint == catalog.ConstraintPrimaryKey, "indimmediate", !index.Deferrable,
		"indisvalid", !index.IsInvalid, "indisready", true, "indislive", true,
		"indisclustered", index.IsClustered, "indisreplident", index.IsReplicaIdentity,
		"indkey", toVector(slices.Concat(index.GetKeyColumnIDs(), index.IncludedColumns)),
		"indcollation", toVector(collations), "indclass", toVector(classes), "indoption", toVector(options),
		"indexprs", convertEmptyToNull(strings.Join(expressions, ", ")), "indpred", convertEmptyToNull(index.Predicate))
}

func (s *scan) listConstraints() {
	for table := range s.iterateDefinitions() {
		relationOID := choose(table.IsType(), 0, table.OID)
		if !s.accepts("conrelid", relationOID) {
			continue
		}
		for constraint := range table.IterateConstraints() {
			if !s.accepts("conname", constraint.GetName()) || !s.accepts("contype", byte(constraint.GetKind())) {
				continue
			}
			added := s.add("oid", constraint.GetOID(), "conname", constraint.GetName(), "connamespace", table.SchemaOID,
				"contype", byte(constraint.GetKind()), "convalidated", true, "conrelid", relationOID, "conislocal", true, "connoinherit", true,
				"confupdtype", ' ', "confdeltype", ' ', "confmatchtype", ' ', "conkey", constraint.GetColumnIDs(table))
			isDeferrable, isInitiallyDeferred := constraint.GetDeferral()
			added.set("condeferrable", isDeferrable, "condeferred", isInitiallyDeferred)
			if table.IsType() {
				added.set("contypid", table.RowType.GetCatalogOID(), "conkey", nil)
			}
			if key := constraint.ForeignKey; key != nil {
				added.set("convalidated", !key.NotValid,
					"conindid", key.ReferencedIndexOID, "confrelid", key.ReferencedTableOID, "confupdtype", byte(key.OnUpdate),
					"confdeltype", byte(key.OnDelete), "confmatchtype", choose(key.MatchFull, 'f', 's'),
					"confkey", key.ReferencedColumns, "confdelsetcols", key.OnDeleteColumns)
			} else if check := constraint.Check; check != nil {
				added.set("convalidated", !check.NotValid, "connoinherit", check.NoInherit, "conbin", check.Expression)
			} else {
				added.set("conindid", constraint.Index.OID)
			}
		}
	}
}

func (s *scan) listSequences() {
	for sequence := range iterateWithExpectedOID[*catalog.Sequence](s, "seqrelid") {
		s.add("seqrelid", sequence.OID, "seqtypid", sequence.Type.OID, "seqstart", sequence.Start, "seqincrement", sequence.Increment,
			"seqmax", sequence.Maximum, "seqmin", sequence.Minimum, "seqcache", sequence.Cache, "seqcycle", sequence.Cycle)
	}
}

func (s *scan) listTriggers() {
	for table := range s.iterateUserTables() {
		for _, trigger := range table.Triggers {
			s.add("oid", trigger.OID, "tgrelid", table.OID, "tgname", trigger.Name, "tgfoid", trigger.FunctionOID,
				"tgtype", int(trigger.Type), "tgenabled", choose(trigger.Disabled, 'D', choose(trigger.IsAlwaysEnabled, 'A', 'O')), "tgnargs", len(trigger.Arguments),
				"tgattr", toVector(trigger.UpdateColumns), "tgargs", strings.Join(append(slices.Clone(trigger.Arguments), ""), "\x00"),
				"tgqual", convertEmptyToNull(trigger.When), "tgdeferrable", trigger.Deferrable, "tginitdeferred", trigger.InitiallyDeferred,
				"tgoldtable", convertEmptyToNull(trigger.OldTableName), "tgnewtable", convertEmptyToNull(trigger.NewTableName))
		}
	}
}

var policyCommands = map[string]rune{"all": '*', "select": 'r', "insert": 'a', "update": 'w', "delete": 'd'}

func (s *scan) listPolicies() {
	for table := range s.iterateUserTables() {
		for _, policy := range table.Policies {
			s.add("oid", policy.OID, "polname", policy.Name, "polrelid", table.OID, "polcmd", policyCommands[policy.Command],
				"polpermissive", !policy.Restrictive, "polroles", choose(len(policy.RoleOIDs) > 0, policy.RoleOIDs, []catalog.OID{0}),
				"polqual", convertEmptyToNull(policy.Using), "polwithcheck", convertEmptyToNull(policy.WithCheck))
		}
	}
}

func (s *scan) listStatistics() {
	for table := range s.iterateUserTables() {
		for _, statistics := range table.Statistics {
			var kinds []string
			for _, kind := range [][2]string{{"ndistinct", "d"}, {"dependencies", "f"}, {"mcv", "m"}} {
				if slices.Contains(statistics.Kinds, kind[0]) || len(statistics.Kinds) == 0 && len(statistics.Columns)+len(statistics.Expressions) > 1 {
					kinds = append(kinds, kind[1])
				}
			}
			if len(statistics.Expressions) > 0 {
				kinds = append(kinds, "e")
			}
			s.add("oid", statistics.OID, "stxrelid", table.OID, "stxname", statistics.Name, "stxnamespace", statistics.SchemaOID,
				"stxowner", table.GetOwner(), "stxkeys", toVector(statistics.Columns), "stxstattarget", nil, "stxkind", kinds,
				"stxexprs", convertEmptyToNull(strings.Join(statistics.Expressions, ", ")))
		}
	}
}

func (s *scan) listRules() {
	for table := range s.iterateUserTables() {
		if table.Query != "" {
			s.add("oid", table.GetRuleOID(), "rulename", "_RETURN", "ev_class", table.OID, "ev_type", '1', "ev_enabled", 'O',
				"is_instead", true, "ev_qual", "<>", "ev_action", table.Query)
		}
	}
}
