package types

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// OID identifies a type or another catalog object.
type OID = uint32

// Category is pg_type.typcategory. It guides overload resolution.
type Category byte

// The type categories.
const (
	CategoryArray     Category = 'A'
	CategoryBoolean   Category = 'B'
	CategoryComposite Category = 'C'
	CategoryDateTime  Category = 'D'
	CategoryEnum      Category = 'E'
	CategoryNetwork   Category = 'I'
	CategoryNumeric   Category = 'N'
	CategoryPseudo    Category = 'P'
	CategoryRange     Category = 'R'
	CategoryString    Category = 'S'
	CategoryTimespan  Category = 'T'
	CategoryUser      Category = 'U'
	CategoryBitString Category = 'V'
	CategoryUnknown   Category = 'X'
	CategoryInternal  Category = 'Z'
)

// Family groups the types that share a representation, an ordering and a key encoding.
type Family uint8

// The type families.
const (
	FamilyPseudo Family = iota // Has no values, or only void's.
	FamilyBool
	FamilyInt // smallint, integer, bigint.
	FamilyOID // oid, xid, reg*.
	FamilyFloat
	FamilyNumeric
	FamilyText // text, varchar, name, unknown, pg_node_tree.
	FamilyBPChar
	FamilyChar
	FamilyBytea
	FamilyUUID
	FamilyDate
	FamilyTime
	FamilyTimeTZ
	FamilyTimestamp
	FamilyTimestampTZ
	FamilyInterval
	FamilyJSON
	FamilyJSONB
	FamilyJSONPath
	FamilyNetwork // inet, cidr.
	FamilyTSVector
	FamilyTSQuery
	FamilyCIText
	FamilyRange
	FamilyBitString // bit, varbit.
	FamilyEnum
	FamilyArray
	FamilyRecord
)

// NoTypmod is the Typmod of a type without a modifier.
const NoTypmod = -1

// Type is an immutable SQL type with its modifier. Compare types with Is, because WithTypmod copies.
type Type struct {
	OID       OID
	Schema    string // pg_catalog for built-in types.
	Name      string // pg_type.typname, such as int4 or _text.
	Family    Family
	Category  Category
	Preferred bool
	Length    int16       // pg_type.typlen: -1 for variable length.
	Typmod    int32       // In PostgreSQL's encoding. An array's equals its element's.
	Element   *Type       // Set for FamilyArray.
	Subtype   *Type       // Set for FamilyRange.
	Labels    []EnumLabel // Set for FamilyEnum, in ascending SortOrder.
	Fields    []Field     // Set for FamilyRecord, except for the pseudo-type AnyRecord.

	Domain *Domain // Set if the type is a domain.
	// ContainsDomain is set for a domain, and for an array or row type that has one at any depth.
	ContainsDomain bool

	// collation, unless it is Unspecified, overrides the declared collation. Like Typmod, Is ignores it.
	collation collation.Collation

	sqlName string // The name that format_type prints, if it differs from Name.
	array   *Type  // Without a modifier; nil if the type has no array type.
	nesting nesting
}

// EnumLabel is one value of an enum. SortOrder is its stored representation, so it must never change: a label
// that is added between two others takes their midpoint.
type EnumLabel struct {
	OID       OID
	Name      string
	SortOrder float64
}

// Field is one column of a row type.
type Field struct {
	Name string
	Type *Type
	// ColumnID identifies a field of a named row type across schema changes. It is 0 in an anonymous record.
	ColumnID int
}

// NewEnumType returns a user-defined enum type. Its array type has arrayOID.
func NewEnumType(oid, arrayOID OID, schema, name string, labels []EnumLabel) *Type {
	labels = slices.Clone(labels)
	slices.SortFunc(labels, func(a, b EnumLabel) int { return cmp.Compare(a.SortOrder, b.SortOrder) })
	enum := &Type{OID: oid, Schema: schema, Name: name, Family: FamilyEnum, Category: CategoryEnum, Length: 4,
		Typmod: NoTypmod, Labels: labels}
	return enum.attachArray(arrayOID)
}

// NewCompositeType returns the row type of a table or view. Its array type has arrayOID.
func NewCompositeType(oid, arrayOID OID, schema, name string, fields []Field) *Type {
	composite := &Type{OID: oid, Schema: schema, Name: name, Family: FamilyRecord, Category: CategoryComposite,
		Length: -1, Typmod: NoTypmod, Fields: fields}
	return composite.attachArray(arrayOID)
}

// NewRecordType returns the type record with known fields, as of a ROW expression or a subquery's row. It panics
// with the error of CheckNesting, which fails the statement.
func NewRecordType(fields []Field) *Type {
	record := *AnyRecord
	record.Fields = fields
	if err := record.attachArray(AnyRecord.array.OID).CheckNesting(); err != nil {
		panic(err)
	}
	return &record
}

func (t *Type) attachArray(arrayOID OID) *Type {
	t.ContainsDomain = slices.ContainsFunc(t.Fields, func(field Field) bool { return field.Type.ContainsDomain })
	t.nesting = measureNesting(t.Fields)
	t.array = &Type{OID: arrayOID, Schema: t.Schema, Name: "_" + t.Name, Family: FamilyArray,
		Category: CategoryArray, Length: -1, Typmod: NoTypmod, Element: t, ContainsDomain: t.ContainsDomain, nesting: t.nesting}
	return t
}

// Is reports whether t and other are the same type, ignoring modifiers.
func (t *Type) Is(other *Type) bool { return t.OID == other.OID }

// GetArrayType returns the type of arrays of t, with t's modifier, or nil if there is none.
func (t *Type) GetArrayType() *Type {
	if t.array == nil {
		return nil
	}
	return t.array.WithTypmod(t.Typmod).WithCollation(t.collation)
}

// WithTypmod returns t with the given encoded modifier.
func (t *Type) WithTypmod(typmod int32) *Type {
	if typmod == t.Typmod {
		return t
	}
	modified := *t
	modified.Typmod = typmod
	if t.Element != nil {
		modified.Element = t.Element.WithTypmod(typmod)
	}
	return &modified
}

// GetBaseType returns t without a modifier, a collation and a domain.
func (t *Type) GetBaseType() *Type {
	if t.ContainsDomain {
		t = t.StripDomain()
	}
	if t.Typmod == NoTypmod && t.collation == collation.Unspecified {
		return t
	}
	if builtin := LookupOID(t.OID); builtin != nil {
		return builtin
	}
	return t.WithTypmod(NoTypmod).WithCollation(t.GetDeclaredCollation())
}

// StripIntervalModifier removes the modifier of an interval or an array of intervals. It gives a bare number its unit in a literal and in
// COPY, whereas a conversion from text reads seconds, and applies the modifier afterwards.
func (t *Type) StripIntervalModifier() *Type {
	if t.Family == FamilyInterval || t.Element != nil && t.Element.Family == FamilyInterval {
		return t.GetBaseType()
	}
	return t
}

// IsComparable reports whether t has equality and an ordering, as GROUP BY, ORDER BY and indexes require.
func (t *Type) IsComparable() bool {
	switch t.Family {
	case FamilyJSON, FamilyJSONPath, FamilyPseudo:
		return false
	case FamilyArray:
		return t.Element.IsComparable()
	}
	return !slices.ContainsFunc(t.Fields, func(field Field) bool { return !field.Type.IsComparable() })
}

// IsPolymorphic reports whether t is a parameter type that is resolved from a call's arguments.
func (t *Type) IsPolymorphic() bool {
	switch t.OID {
	case AnyElement.OID, AnyArray.OID, AnyNonArray.OID, AnyEnum.OID,
		AnyCompatible.OID, AnyCompatibleArray.OID, AnyCompatibleNonArray.OID:
		return true
	}
	return false
}
