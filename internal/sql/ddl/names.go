package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxNameLength is the length in bytes of the longest identifier.
const maxNameLength = 63

// makeObjectName joins the non-empty parts with underscores, shortening the longer of first and second as PostgreSQL does.
func makeObjectName(first, second, label string) string {
	available := maxNameLength - len(label) - 1
	if second != "" {
		available--
	}
	firstLength, secondLength := len(first), len(second)
	for firstLength+secondLength > available {
		if firstLength > secondLength {
			firstLength--
		} else {
			secondLength--
		}
	}
	name := truncateName(first, firstLength)
	if second != "" {
		name += "_" + truncateName(second, secondLength)
	}
	return name + "_" + label
}

func truncateName(name string, length int) string {
	for length < len(name) && !utf8.RuneStart(name[length]) {
		length--
	}
	return name[:length]
}

// chooseName returns table_columns_label, with the lowest numeric suffix that makes it unused.
func chooseName(tableName string, columnNames []string, label string, isTaken func(string) bool) string {
	columns := strings.Join(columnNames, "_")
	name := makeObjectName(tableName, columns, label)
	for suffix := 1; isTaken(name); suffix++ {
		name = makeObjectName(tableName, columns, label+strconv.Itoa(suffix))
	}
	return name
}

// hasRelation reports whether the table's schema has a relation with the name, counting unsaved indexes.
func (t *tableEditor) hasRelation(name string) bool {
	return t.table.Name == name || t.table.FindIndex(name) != nil ||
		t.Catalog.FindRelationInSchema(t.table.SchemaOID, name).Exists()
}

// hasConstraintInSchema reports whether any table of the edited table's schema has a constraint with the name.
func (t *tableEditor) hasConstraintInSchema(name string) bool {
	return t.table.FindConstraint(name).Exists() || t.Catalog.HasConstraint(t.table.SchemaOID, name)
}

// chooseConstraintName returns the declared name, if there is one and it is unused, or else a generated one.
func (t *tableEditor) chooseConstraintName(declared string, columnNames []string, label string) (string, error) {
	if declared == "" {
		return chooseName(t.table.Name, columnNames, label, t.hasConstraintInSchema), nil
	}
	return declared, checkConstraintNameUnused(t.table, declared)
}

func checkConstraintNameUnused(table *catalog.Table, name string) error {
	if table.FindConstraint(name).Exists() {
		return sqlstate.Errorf(sqlstate.DuplicateObject, `constraint "%s" for relation "%s" already exists`, name, table.Name)
	}
	return nil
}

// resolveCreationSchema returns the schema of a new object. schemaName is the qualifier of its name, or empty.
func (e *executor) resolveCreationSchema(schemaName string) (*catalog.Schema, error) {
	if schemaName == "" {
		position := slices.IndexFunc(e.SearchPath.Schemas, func(name string) bool {
			schema := e.Catalog.FindSchema(name)
			return schema != nil && e.Catalog.CanSearch(e.SearchPath, schema)
		})
		if position < 0 {
			return nil, sqlstate.Errorf(sqlstate.InvalidSchemaName, "no schema has been selected to create in")
		}
		schemaName = e.SearchPath.Schemas[position]
	}
	schema, err := e.Catalog.ResolveSchema(schemaName)
	switch {
	case err != nil:
		return nil, err
	case schema.OID == catalog.TemporarySchemaOID:
		e.host.EnableTemporaryStorage()
		return schema, e.checkDatabasePrivilege(catalog.PrivilegeTemporary)
	case isSystemSchema(schema.OID):
		return nil, sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied for schema %s", schemaName)
	}
	return schema, e.CheckPrivilege(schema, catalog.PrivilegeCreate)
}

func isSystemSchema(oid catalog.OID) bool {
	return oid < catalog.FirstUserOID && oid != catalog.PublicSchemaOID
}

// The values of RangeVar.Relpersistence other than the default.
const (
	persistenceTemporary = "t"
	persistenceUnlogged  = "u"
)

// resolveNewRelation returns the schema and name of a relation to be created.
func (e *executor) resolveNewRelation(name *pg.RangeVar) (catalog.Header, error) {
	if err := e.checkDatabaseName(name); err != nil {
		return catalog.Header{}, err
	}
	schemaName := name.Schemaname
	if name.Relpersistence == persistenceTemporary {
		if schemaName = cmp.Or(schemaName, catalog.TemporarySchemaName); schemaName != catalog.TemporarySchemaName {
			return catalog.Header{}, sqlstate.Errorf(sqlstate.InvalidTableDefinition, "cannot create temporary relation in non-temporary schema")
		}
	}
	schema, err := e.resolveCreationSchema(schemaName)
	if err != nil {
		return catalog.Header{}, err
	}
	return catalog.Header{SchemaOID: schema.OID, Name: name.Relname}, nil
}

// resolveNewName returns the schema and name of a type or function to be created.
func (e *executor) resolveNewName(names []*pg.Node) (catalog.Header, error) {
	schemaName, name, err := catalog.SplitName(names)
	if err != nil {
		return catalog.Header{}, err
	}
	return e.resolveNewRelation(&pg.RangeVar{Schemaname: schemaName, Relname: name})
}

func (e *executor) checkDatabaseName(name *pg.RangeVar) error {
	if name.Catalogname != "" && name.Catalogname != e.Session.GetDatabaseName() {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, `cross-database references are not implemented: "%s.%s.%s"`,
			name.Catalogname, name.Schemaname, name.Relname)
	}
	return nil
}

func (e *executor) checkRelationNameUnused(schemaOID catalog.OID, name string) error {
	if e.Catalog.FindRelationInSchema(schemaOID, name).Exists() {
		return newDuplicateRelationError(name)
	}
	return nil
}

func newDuplicateRelationError(name string) error {
	return sqlstate.Errorf(sqlstate.DuplicateTable, `relation "%s" already exists`, name)
}

// checkTypeNameUnused ignores array types, whose names are derived.
func (e *executor) checkTypeNameUnused(schemaOID catalog.OID, name string) error {
	if existing := e.Catalog.FindTypeInSchema(schemaOID, name); existing != nil && (existing.Element == nil || existing.Domain != nil) {
		return sqlstate.Errorf(sqlstate.DuplicateObject, `type "%s" already exists`, name)
	}
	return nil
}

// getObjectTypeName returns the SQL keywords of an object type in lower case.
func getObjectTypeName(objectType pg.ObjectType) string {
	switch objectType {
	case pg.ObjectType_OBJECT_MATVIEW:
		return "materialized view"
	case pg.ObjectType_OBJECT_STATISTIC_EXT:
		return "statistics"
	}
	return formatEnumName(objectType.String(), "OBJECT_")
}

// formatEnumName turns the name of a constant of the syntax tree, such as OBJECT_FOREIGN_TABLE, into words.
func formatEnumName(name, prefix string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(name, prefix), "_", " "))
}

func getTag(verb string, objectType pg.ObjectType) string {
	return verb + " " + strings.ToUpper(getObjectTypeName(objectType))
}

func addArticle(noun string) string {
	if noun == "index" {
		return "an " + noun
	}
	return "a " + noun
}

// resolveRelation returns a relation that the user may alter.
func (e *executor) resolveRelation(name *pg.RangeVar) (catalog.Relation, error) {
	if err := e.checkDatabaseName(name); err != nil {
		return catalog.Relation{}, err
	}
	if name.Schemaname != "" {
		if _, err := e.Catalog.ResolveSchema(name.Schemaname); err != nil {
			return catalog.Relation{}, err
		}
	}
	relation, err := e.Catalog.ResolveRelation(e.SearchPath, name.Schemaname, name.Relname)
	if err == nil && relation.Table != nil && relation.Table.Kind == catalog.KindSystem {
		err = sqlstate.Errorf(sqlstate.InsufficientPrivilege, "must be owner of table %s", name.Relname)
	} else if err == nil {
		err = e.checkOwner(getHolder(e.Catalog, relation.GetHeader().OID))
	}
	return relation, err
}

// checkRelationKind returns error 42809 unless the relation is of the kind that the statement names.
func checkRelationKind(relation catalog.Relation, objectType pg.ObjectType) *sqlstate.Error {
	if expected := getObjectTypeName(objectType); relation.GetKindName() != expected {
		return sqlstate.Errorf(sqlstate.WrongObjectType, `"%s" is not %s`, relation.GetHeader().Name, addArticle(expected))
	}
	return nil
}

// resolveRelationOfKind is resolveRelation with checkRelationKind.
func (e *executor) resolveRelationOfKind(name *pg.RangeVar, objectType pg.ObjectType) (catalog.Relation, error) {
	relation, err := e.resolveRelation(name)
	if err != nil {
		return relation, err
	}
	if mismatch := checkRelationKind(relation, objectType); mismatch != nil {
		return relation, mismatch
	}
	return relation, nil
}

// resolveAlteredRelation is resolveRelationOfKind, except that ALTER TABLE accepts every kind of relation.
func (e *executor) resolveAlteredRelation(name *pg.RangeVar, objectType pg.ObjectType) (catalog.Relation, error) {
	if objectType != pg.ObjectType_OBJECT_TABLE && objectType != pg.ObjectType_OBJECT_TYPE {
		return e.resolveRelationOfKind(name, objectType)
	}
	relation, err := e.resolveRelation(name)
	switch isType := relation.Table != nil && relation.Table.IsType(); {
	case err != nil:
	case isType && objectType == pg.ObjectType_OBJECT_TABLE:
		err = sqlstate.Errorf(sqlstate.WrongObjectType, `"%s" is a composite type`, name.Relname).WithHint("Use ALTER TYPE instead.")
	case !isType && objectType == pg.ObjectType_OBJECT_TYPE:
		err = sqlstate.Errorf(sqlstate.WrongObjectType, `"%s" is not a composite type`, name.Relname)
	}
	return relation, err
}

// makeRangeVar converts a dotted name of up to three parts.
func makeRangeVar(names []*pg.Node) (*pg.RangeVar, error) {
	name := &pg.RangeVar{}
	if len(names) == 3 {
		name.Catalogname, names = names[0].GetString_().GetSval(), names[1:]
	}
	var err error
	name.Schemaname, name.Relname, err = catalog.SplitName(names)
	return name, err
}

// quoteRelationName returns the qualified SQL name of a table or sequence.
func (e *executor) quoteRelationName(object catalog.Object) string {
	return types.QuoteIdentifier(e.Catalog.GetSchemaName(object)) + "." + types.QuoteIdentifier(object.GetHeader().Name)
}
