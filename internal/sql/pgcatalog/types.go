package pgcatalog

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

func isPassedByValue(t *types.Type) bool { return t.Length > 0 && t.Length <= 8 }

// getAlignment returns pg_type.typalign.
func getAlignment(t *types.Type) rune {
	switch {
	case t.Element != nil:
		return choose(getAlignment(t.Element) == 'd', 'd', 'i')
	case t.Length == 1 || t.Is(types.UUID) || t.Is(types.Name):
		return 'c'
	case t.Length == 2:
		return 's'
	case t.Length >= 8 || t.Family == types.FamilyRecord:
		return 'd'
	default:
		return 'i'
	}
}

// getStorage returns pg_type.typstorage.
func getStorage(t *types.Type) rune {
	switch {
	case t.Length != -1 || t.IsVector():
		return 'p'
	case t.Is(types.Numeric):
		return 'm'
	default:
		return 'x'
	}
}

// getCollationOID returns the collation of a value of type t with the given COLLATE name, which may be empty.
func getCollationOID(t *types.Type, name string) catalog.OID {
	if !t.IsCollatable() {
		return 0
	}
	return catalog.FindCollation(cmp.Or(name, t.GetDeclaredCollation().String()))
}

// firstSystemRowTypeOID starts a range that PostgreSQL 17 leaves unused.
const firstSystemRowTypeOID = 7000

// getRowTypeOID returns pg_class.reltype. The row type of a system relation is only listed, for tools that join pg_class and pg_type.
func getRowTypeOID(table *catalog.Table) catalog.OID {
	if table.Kind == catalog.KindSystem {
		return firstSystemRowTypeOID + catalog.OID(slices.Index(catalog.ListSystemRelations(), table))
	}
	return table.RowType.OID
}

func (s *scan) listTypes() {
	for index, relation := range catalog.ListSystemRelations() {
		if oid := firstSystemRowTypeOID + catalog.OID(index); s.accepts("oid", oid) && s.accepts("typname", relation.Name) {
			s.add("oid", oid, "typname", relation.Name, "typnamespace", relation.SchemaOID, "typowner", systemRoleOID, "typlen", -1,
				"typtype", 'c', "typcategory", 'C', "typisdefined", true, "typdelim", ',', "typrelid", relation.OID, "typalign", 'd', "typstorage", 'x', "typtypmod", -1,
				"typinput", findTypeFunction(types.AnyRecord, "in"), "typoutput", findTypeFunction(types.AnyRecord, "out"),
				"typreceive", findTypeFunction(types.AnyRecord, "recv"), "typsend", findTypeFunction(types.AnyRecord, "send"))
		}
	}
	for _, builtin := range types.ListBuiltins() {
		s.addType(builtin, catalog.SystemSchemaOID)
	}
	objects := catalog.IterateObjects[catalog.Object](s.Catalog)
	if expected := s.getExpected("oid"); !expected.IsNull() {
		objects = slices.Values([]catalog.Object{s.Catalog.GetTypeDefiner(catalog.OID(expected.GetInt()))})
	}
	for object := range objects {
		if defined := catalog.GetDefinedType(object); defined != nil {
			s.addType(defined, object.GetHeader().SchemaOID)
			if array := defined.GetArrayType(); array != nil {
				s.addType(array, object.GetHeader().SchemaOID)
			}
		}
	}
}

func (s *scan) addType(t *types.Type, schemaOID catalog.OID) {
	oid := t.GetCatalogOID()
	_, name := t.GetCatalogName()
	if !s.accepts("oid", oid) || !s.accepts("typname", name) {
		return
	}
	added := s.add("oid", oid, "typname", name, "typnamespace", schemaOID, "typowner", s.findOwner(oid), "typlen", t.Length,
		"typbyval", isPassedByValue(t), "typtype", 'b', "typcategory", byte(t.Category), "typispreferred", t.Preferred,
		"typisdefined", true, "typdelim", ',', "typalign", getAlignment(t), "typstorage", getStorage(t), "typtypmod", -1,
		"typcollation", getCollationOID(t, ""), "typinput", findTypeFunction(t, "in"), "typoutput", findTypeFunction(t, "out"),
		"typreceive", findTypeFunction(t, "recv"), "typsend", findTypeFunction(t, "send"))
	if definer := s.Catalog.GetObject(catalog.GetDefiningOID(t)); definer != nil && (t.Element == nil || t.Domain != nil) {
		s.setACL(added, "typacl", definer.GetHeader(), catalog.ACLScope{Kind: catalog.ACLType})
	}
	if array := t.GetArrayType(); array != nil {
		added.set("typarray", array.GetCatalogOID())
	}
	switch {
	case t.Domain != nil:
		s.describeDomain(added, t.Domain)
	case t.Element != nil:
		added.set("typelem", t.Element.GetCatalogOID())
	case t.Category == types.CategoryRange:
		added.set("typtype", 'r')
	case t.Category == types.CategoryEnum:
		added.set("typtype", 'e')
	case t.Category == types.CategoryComposite:
		added.set("typtype", 'c', "typrelid", catalog.GetDefiningOID(t))
	case t.Category == types.CategoryPseudo || t.Is(types.Unknown):
		added.set("typtype", 'p')
	}
}

func (s *scan) listRanges() {
	for _, t := range types.RangeTypes {
		s.add("rngtypid", t.OID, "rngsubtype", t.Subtype.OID, "rngsubopc", catalog.FindDefaultOperatorClass(catalog.MethodBTree, t.Subtype).OID)
	}
}

// listEnumLabels lists the labels in sort order, which is what tools that omit ORDER BY expect.
func (s *scan) listEnumLabels() {
	for enum := range iterateWithExpectedOID[*catalog.Enum](s, "enumtypid") {
		// Like PostgreSQL, it renumbers the labels once the column's type, real, cannot tell them apart.
		isRenumbered := slices.ContainsFunc(enum.Labels, func(label types.EnumLabel) bool { return float64(float32(label.SortOrder)) != label.SortOrder })
		for i, label := range enum.Labels {
			s.add("oid", label.OID, "enumtypid", enum.OID, "enumsortorder", choose(isRenumbered, float64(i+1), label.SortOrder), "enumlabel", label.Name)
		}
	}
}

// typeFacets holds the columns by which information_schema describes a type. Each is nil if it does not apply.
type typeFacets struct {
	characterLength, octetLength, precision, radix, scale, datetimePrecision any
}

// The encoding of type modifiers.
const (
	typmodHeaderSize      = 4
	maxBytesPerCharacter  = 4
	maxTextSize           = 1 << 30
	defaultTimePrecision  = 6
	fullIntervalPrecision = 0xffff
)

func getTypeFacets(t *types.Type) (facets typeFacets) {
	typmod := int(t.Typmod)
	switch t.Family {
	case types.FamilyText, types.FamilyBPChar:
		if typmod >= typmodHeaderSize {
			facets.characterLength, facets.octetLength = typmod-typmodHeaderSize, (typmod-typmodHeaderSize)*maxBytesPerCharacter
		} else if t.Category == types.CategoryString && !t.Is(types.Name) {
			facets.octetLength = maxTextSize
		}
	case types.FamilyBitString:
		if typmod > 0 {
			facets.characterLength = typmod
		}
	case types.FamilyInt:
		facets.precision, facets.radix, facets.scale = 8*t.Length, 2, 0
	case types.FamilyFloat:
		facets.precision, facets.radix = choose(t.Is(types.Float4), 24, 53), 2
	case types.FamilyNumeric:
		facets.radix = 10
		if typmod >= typmodHeaderSize {
			facets.precision, facets.scale = (typmod-typmodHeaderSize)>>16, (typmod-typmodHeaderSize)&0xffff
		}
	case types.FamilyDate:
		facets.datetimePrecision = 0
	case types.FamilyTime, types.FamilyTimeTZ, types.FamilyTimestamp, types.FamilyTimestampTZ, types.FamilyInterval:
		precision := typmod & fullIntervalPrecision
		facets.datetimePrecision = choose(precision == fullIntervalPrecision, defaultTimePrecision, precision)
	}
	return facets
}

// getStandardTypeName returns the data_type column of information_schema.
func getStandardTypeName(t *types.Type) string {
	switch {
	case t.Element != nil && t.Domain == nil:
		return "ARRAY"
	case t.GetCatalogOID() >= catalog.FirstUserOID:
		return "USER-DEFINED"
	default:
		return t.String()
	}
}
