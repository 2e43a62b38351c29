package catalog

import (
	"cmp"
	"iter"
	"slices"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// The names of the schemas that every database has.
const (
	SystemSchemaName      = "pg_catalog"
	InformationSchemaName = "information_schema"
	PublicSchemaName      = "public"
	TemporarySchemaName   = "pg_temp"
)

// SearchPath lists schema names, with "$user" already replaced or removed. Names that do not exist are skipped,
// and pg_catalog is searched first unless it is listed. It is immutable.
type SearchPath struct {
	Schemas []string
	// RoleOID, unless it is 0, needs USAGE on a schema to look up a name in it.
	RoleOID OID
	// TrustedOwnerOIDs, unless it is nil, hides the objects of all other roles from unqualified names.
	TrustedOwnerOIDs []OID
	// HidesOnlyTemporary limits that to temporary objects.
	HidesOnlyTemporary bool
}

// MakeSearchPath returns a path that needs no privilege.
func MakeSearchPath(schemas ...string) SearchPath { return SearchPath{Schemas: schemas} }

// Equal reports whether both paths find the same objects in any catalog.
func (p SearchPath) Equal(other SearchPath) bool {
	return p.RoleOID == other.RoleOID && slices.Equal(p.Schemas, other.Schemas) && p.HidesOnlyTemporary == other.HidesOnlyTemporary &&
		slices.Equal(p.TrustedOwnerOIDs, other.TrustedOwnerOIDs)
}

// IsHidden reports whether path.TrustedOwnerOIDs hides the object with the given OID from a name whose qualifier is schemaName.
func (c *Catalog) IsHidden(path SearchPath, schemaName string, oid OID) bool {
	if path.TrustedOwnerOIDs == nil || schemaName != "" || oid < FirstUserOID || path.HidesOnlyTemporary && !IsTemporary(oid) {
		return false
	}
	object := c.GetObject(oid)
	if object == nil {
		object = c.GetOwningTable(oid)
	}
	ownerOID := object.GetHeader().GetOwner()
	return ownerOID != path.RoleOID && !slices.Contains(path.TrustedOwnerOIDs, ownerOID)
}

// FindSchema returns the named schema, or nil.
func (c *Catalog) FindSchema(name string) *Schema {
	for _, schema := range systemSchemas {
		if schema.Name == name {
			return schema
		}
	}
	return findObject[*Schema](c, schemaNamespace, 0, name)
}

// ResolveSchema returns the named schema or error 3F000.
func (c *Catalog) ResolveSchema(name string) (*Schema, error) {
	if schema := c.FindSchema(name); schema != nil {
		return schema, nil
	}
	return nil, sqlstate.Errorf(sqlstate.InvalidSchemaName, `schema "%s" does not exist`, name)
}

// GetSearchedSchemas returns the schemas in which to look for a name, in order. schemaName is the name's
// qualifier, or empty.
func (c *Catalog) GetSearchedSchemas(path SearchPath, schemaName string) []*Schema {
	var schemas []*Schema
	names := path.Schemas
	if schemaName != "" {
		names = []string{schemaName}
	} else if !slices.Contains(path.Schemas, SystemSchemaName) {
		schemas = append(schemas, systemSchemas[0])
	}
	for _, name := range names {
		if schema := c.FindSchema(name); schema != nil && c.CanSearch(path, schema) && !slices.Contains(schemas, schema) {
			schemas = append(schemas, schema)
		}
	}
	return schemas
}

// Relation is anything that pg_class lists. For an index, Table is the indexed table.
type Relation struct {
	Table    *Table
	Index    *Index
	Sequence *Sequence
}

// Exists reports whether r is a relation rather than the zero value.
func (r Relation) Exists() bool { return r.Table != nil || r.Sequence != nil }

// GetHeader returns the OID, schema, name and comment of the relation.
func (r Relation) GetHeader() Header {
	switch {
	case r.Index != nil:
		return Header{OID: r.Index.OID, SchemaOID: r.Table.SchemaOID, Name: r.Index.Name, Comment: r.Index.Comment}
	case r.Table != nil:
		return r.Table.Header
	default:
		return r.Sequence.Header
	}
}

// GetRelation returns the relation with the given OID, or the zero value.
func (c *Catalog) GetRelation(oid OID) Relation {
	switch object := c.GetObject(oid).(type) {
	case *Table:
		if object.Kind == KindDomain {
			return Relation{}
		}
		return Relation{Table: object}
	case *Sequence:
		return Relation{Sequence: object}
	}
	if table := c.GetOwningTable(oid); table != nil {
		if index := table.GetIndex(oid); index != nil {
			return Relation{Table: table, Index: index}
		}
	}
	return Relation{}
}

// FindRelationInSchema returns the named relation of one schema, or the zero value.
func (c *Catalog) FindRelationInSchema(schemaOID OID, name string) Relation {
	if schemaOID == SystemSchemaOID || schemaOID == InformationSchemaOID {
		return Relation{Table: getSystemObjects().byName[systemName{schemaOID, name}]}
	}
	switch object := findObject[Object](c, relationNamespace, schemaOID, name).(type) {
	case *Table:
		return Relation{Table: object, Index: object.FindIndex(name)}
	case *Sequence:
		return Relation{Sequence: object}
	default:
		return Relation{}
	}
}

// FindRelation returns the first relation with the given name, or the zero value. schemaName may be empty.
func (c *Catalog) FindRelation(path SearchPath, schemaName, name string) Relation {
	for _, schema := range c.GetRelationSchemas(path, schemaName) {
		if relation := c.FindRelationInSchema(schema.OID, name); relation.Exists() && !c.IsHidden(path, schemaName, relation.GetHeader().OID) {
			return relation
		}
	}
	return Relation{}
}

// ResolveRelation is FindRelation with error 42P01 for a missing relation.
func (c *Catalog) ResolveRelation(path SearchPath, schemaName, name string) (Relation, error) {
	relation := c.FindRelation(path, schemaName, name)
	if !relation.Exists() && isUnsupportedRelation(schemaName, name) {
		return relation, sqlstate.Unsupportedf("system relation %s", name)
	}
	if !relation.Exists() {
		return relation, cmp.Or(c.CheckUsage(path, schemaName),
			error(sqlstate.Errorf(sqlstate.UndefinedTable, `relation "%s" does not exist`, JoinName(schemaName, name))))
	}
	return relation, nil
}

// ResolveTable returns the named table, view or system relation. schemaName may be empty.
func (c *Catalog) ResolveTable(path SearchPath, schemaName, name string) (*Table, error) {
	relation, err := c.ResolveRelation(path, schemaName, name)
	switch {
	case err != nil:
		return nil, err
	case relation.Index != nil:
		return nil, sqlstate.Errorf(sqlstate.WrongObjectType, `cannot open relation "%s"`, name).
			WithDetail("This operation is not supported for indexes.")
	case relation.Table != nil && relation.Table.IsType():
		return nil, sqlstate.Errorf(sqlstate.WrongObjectType, `cannot open relation "%s"`, name).
			WithDetail("This operation is not supported for composite types.")
	case relation.Sequence != nil:
		return nil, sqlstate.Errorf(sqlstate.WrongObjectType, `"%s" is not a table`, name)
	default:
		return relation.Table, nil
	}
}

// FindFunctions returns the user-defined functions and procedures with the given name, in search order.
func (c *Catalog) FindFunctions(path SearchPath, schemaName, name string) []*Function {
	var functions []*Function
	for _, schema := range c.GetSearchedSchemas(path, schemaName) {
		// As in PostgreSQL, a temporary function must be qualified.
		if schema.OID != TemporarySchemaOID || schemaName != "" {
			functions = append(functions, c.FindFunctionsInSchema(schema.OID, name)...)
		}
	}
	return slices.DeleteFunc(functions, func(function *Function) bool { return c.IsHidden(path, schemaName, function.OID) })
}

// FindFunctionsInSchema returns the user-defined functions and procedures of one schema with the given name.
func (c *Catalog) FindFunctionsInSchema(schemaOID OID, name string) []*Function {
	var functions []*Function
	key := nameEntry{name: name, schemaOID: schemaOID, namespace: functionNamespace}
	for found := range c.names.getList(c).iterateFrom(key) {
		if !found.hasSameName(key) {
			break
		}
		functions = append(functions, c.GetFunction(found.objectOID))
	}
	return functions
}

// FindExtension returns the named installed extension, or nil.
func (c *Catalog) FindExtension(name string) *Extension {
	return findObject[*Extension](c, extensionNamespace, 0, name)
}

// IterateExtensions yields the installed extensions in name order.
func (c *Catalog) IterateExtensions() iter.Seq[*Extension] {
	return func(yield func(*Extension) bool) {
		for found := range c.names.getList(c).iterateFrom(nameEntry{namespace: extensionNamespace}) {
			if found.namespace != extensionNamespace || !yield(getObject[*Extension](c, found.objectOID)) {
				return
			}
		}
	}
}

// JoinName returns name, prefixed with schemaName if that is not empty, as error messages print it.
func JoinName(schemaName, name string) string {
	if schemaName == "" {
		return name
	}
	return schemaName + "." + name
}
