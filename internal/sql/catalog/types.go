package catalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// unsupportedTypeNames are PostgreSQL's built-in types that package types does not implement.
var unsupportedTypeNames = strings.Fields(`money macaddr macaddr8 xml
	point line lseg box path polygon circle cid pg_lsn anyrange anycompatiblerange anymultirange anycompatiblemultirange event_trigger
	int4multirange int8multirange nummultirange tsmultirange tstzmultirange datemultirange`)

// GetDefiningOID returns the OID of the Enum or Table that defines t or its element type, or 0 for a built-in type.
func GetDefiningOID(t *types.Type) OID {
	if t.Element != nil && t.Domain == nil {
		t = t.Element
	}
	switch {
	case t.Domain != nil:
		return t.Domain.OID - rowTypeOffset
	case t.OID < FirstUserOID:
		return 0
	case t.Family == types.FamilyRecord:
		return t.OID - rowTypeOffset
	default:
		return t.OID
	}
}

// GetDefinedType returns the type of an Enum or an Extension or the row type of a Table, and nil for any other object.
func GetDefinedType(object Object) *types.Type {
	switch object := object.(type) {
	case *Enum:
		return object.Type
	case *Extension:
		return object.Type
	case *Table:
		return object.RowType
	default:
		return nil
	}
}

// GetType returns the built-in or user-defined type with the given OID, or nil.
func (c *Catalog) GetType(oid OID) *types.Type {
	if oid < FirstUserOID {
		return types.LookupOID(oid)
	}
	for _, offset := range [...]OID{0, arrayTypeOffset, rowTypeOffset} {
		defined := GetDefinedType(c.GetObject(oid - offset))
		switch {
		case defined == nil:
		case defined.GetCatalogOID() == oid:
			return defined
		case defined.GetArrayType() != nil && defined.GetArrayType().GetCatalogOID() == oid:
			return defined.GetArrayType()
		}
	}
	return nil
}

// GetTypeDefiner returns the Enum or Table that defines the type with the given OID, or nil.
func (c *Catalog) GetTypeDefiner(oid OID) Object {
	if found := c.GetType(oid); found != nil {
		return c.GetObject(GetDefiningOID(found))
	}
	return nil
}

// FindTypeInSchema returns the type of one schema with the given pg_type.typname, or nil.
func (c *Catalog) FindTypeInSchema(schemaOID OID, name string) *types.Type {
	if schemaOID == SystemSchemaOID {
		return types.LookupName(name)
	}
	if defined := GetDefinedType(findObject[Object](c, typeNamespace, schemaOID, name)); defined != nil {
		return defined
	}
	if table := findObject[*Table](c, relationNamespace, schemaOID, name); table != nil && table.Name == name {
		return table.RowType
	}
	if extension := c.GetObject(types.CITextOID); extension != nil && name == types.CIText.Name && extension.GetHeader().SchemaOID == schemaOID {
		return GetDefinedType(extension)
	}
	if elementName, isArray := strings.CutPrefix(name, "_"); isArray {
		if element := c.FindTypeInSchema(schemaOID, elementName); element != nil {
			return element.GetArrayType()
		}
	}
	return nil
}

// FindType returns the first type with the given pg_type.typname, or nil. schemaName may be empty.
func (c *Catalog) FindType(path SearchPath, schemaName, name string) *types.Type {
	for _, schema := range c.GetRelationSchemas(path, schemaName) {
		if found := c.FindTypeInSchema(schema.OID, name); found != nil && !c.IsHidden(path, schemaName, GetDefiningOID(found)) {
			return found
		}
	}
	return nil
}

// ResolveType returns the type that a type name denotes, with its modifier. It ignores SETOF.
func (c *Catalog) ResolveType(path SearchPath, typeName *pg_query.TypeName) (*types.Type, error) {
	if typeName.GetPctType() {
		return c.resolveColumnType(path, typeName.GetNames())
	}
	schemaName, name, err := SplitName(typeName.GetNames())
	if err != nil {
		return nil, err
	}
	resolved := c.FindType(path, schemaName, name)
	if resolved == nil {
		return nil, cmp.Or(c.CheckUsage(path, schemaName), c.newUndefinedTypeError(schemaName, name, len(typeName.GetArrayBounds()) > 0))
	}
	if len(typeName.GetTypmods()) > 0 {
		if resolved, err = applyModifiers(resolved, typeName.GetTypmods()); err != nil {
			return nil, err
		}
	}
	if len(typeName.GetArrayBounds()) == 0 {
		return resolved, nil
	}
	if resolved.GetArrayType() == nil {
		return nil, c.newUndefinedTypeError(schemaName, name, true)
	}
	return resolved.GetArrayType(), nil
}

func (c *Catalog) newUndefinedTypeError(schemaName, name string, isArray bool) error {
	if (schemaName == "" || schemaName == SystemSchemaName) && slices.Contains(unsupportedTypeNames, name) {
		return sqlstate.Unsupportedf("type %s", name)
	}
	if schemaName != "" {
		if _, err := c.ResolveSchema(schemaName); err != nil {
			return err
		}
	}
	if isArray {
		name += "[]"
	}
	return sqlstate.Errorf(sqlstate.UndefinedObject, `type "%s" does not exist`, JoinName(schemaName, name))
}

func applyModifiers(base *types.Type, nodes []*pg_query.Node) (*types.Type, error) {
	if base.IsNamedByDomain() {
		return nil, sqlstate.Errorf(sqlstate.SyntaxError, `type modifier is not allowed for type "%s"`, base)
	}
	modifiers := make([]int32, len(nodes))
	for i, node := range nodes {
		constant := node.GetAConst()
		if integer := constant.GetIval(); integer != nil {
			modifiers[i] = integer.GetIval()
			continue
		}
		value, err := strconv.ParseInt(constant.GetSval().GetSval(), 10, 32)
		if err != nil {
			return nil, sqlstate.Errorf(sqlstate.SyntaxError, "type modifiers must be simple constants or identifiers")
		}
		modifiers[i] = int32(value)
	}
	return base.WithModifiers(modifiers)
}

// resolveColumnType resolves table.column%TYPE.
func (c *Catalog) resolveColumnType(path SearchPath, names []*pg_query.Node) (*types.Type, error) {
	columnName := names[len(names)-1].GetString_().GetSval()
	schemaName, tableName, err := SplitName(names[:len(names)-1])
	if err != nil {
		return nil, err
	}
	table, err := c.ResolveRowDefinition(path, schemaName, tableName)
	if err != nil {
		return nil, err
	}
	column, err := table.ResolveColumn(columnName)
	if err != nil {
		return nil, err
	}
	return column.Type, nil
}

// ResolveRowDefinition is ResolveTable that also accepts a composite type.
func (c *Catalog) ResolveRowDefinition(path SearchPath, schemaName, name string) (*Table, error) {
	if table := c.FindRelation(path, schemaName, name).Table; table != nil && table.IsType() {
		return table, nil
	}
	return c.ResolveTable(path, schemaName, name)
}

// ContainsType reports whether a value of type t can hold, at any depth, one of the type that definerOID defines.
func ContainsType(t *types.Type, definerOID OID) bool {
	return containsDefiner(t, func(oid OID) bool { return oid == definerOID })
}

// containsDefiner reports whether the object that defines t, or a type within t, satisfies matches.
func containsDefiner(t *types.Type, matches func(OID) bool) bool {
	switch oid := GetDefiningOID(t); {
	case oid != 0 && matches(oid):
		return true
	case t.Domain != nil:
		return containsDefiner(t.Domain.Base, matches)
	case t.Element != nil:
		return containsDefiner(t.Element, matches)
	}
	return slices.ContainsFunc(t.Fields, func(field types.Field) bool { return containsDefiner(field.Type, matches) })
}

// AppendDefinerOIDs appends the objects that define t, which may be nil, and the types within it. It skips a type that oids lists.
func AppendDefinerOIDs(oids []OID, t *types.Type) []OID {
	if t == nil {
		return oids
	} else if t.Element != nil && t.Domain == nil {
		return AppendDefinerOIDs(oids, t.Element)
	}
	if oid := GetDefiningOID(t); slices.Contains(oids, oid) {
		return oids
	} else if oid != 0 {
		oids = append(oids, oid)
	}
	if t.Domain != nil {
		return AppendDefinerOIDs(oids, t.Domain.Base)
	}
	for _, field := range t.Fields {
		oids = AppendDefinerOIDs(oids, field.Type)
	}
	return oids
}

// SplitName returns the parts of a possibly qualified name. schemaName is empty if the name has one part.
func SplitName(names []*pg_query.Node) (schemaName, name string, err error) {
	parts := GetStrings(names)
	switch len(parts) {
	case 1:
		return "", parts[0], nil
	case 2:
		return parts[0], parts[1], nil
	case 3:
		return "", "", sqlstate.Errorf(sqlstate.FeatureNotSupported,
			"cross-database references are not implemented: %s", strings.Join(parts, "."))
	default:
		return "", "", sqlstate.Errorf(sqlstate.SyntaxError,
			"improper qualified name (too many dotted names): %s", strings.Join(parts, "."))
	}
}

// GetStrings returns the values of a list of String nodes.
func GetStrings(nodes []*pg_query.Node) []string {
	values := make([]string, len(nodes))
	for i, node := range nodes {
		values[i] = node.GetString_().GetSval()
	}
	return values
}
