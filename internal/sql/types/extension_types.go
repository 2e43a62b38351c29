package types

import "slices"

// The types of an extension have fixed OIDs, so that casts and operators can name them. The OIDs are above those of
// built-in types, so that drivers treat the types as user-defined. An extension has the OID of its first type, and
// reserves those that follow it for the array type, a second type and its array type. This is a stored format.
const (
	// FirstExtensionOID is above the OID of every other stored object.
	FirstExtensionOID = 1_999_999_900

	cubeOID   = 1_999_999_986
	earthOID  = 1_999_999_990
	vectorOID = 1_999_999_994
	citextOID = 1_999_999_998
)

// The types of extensions, as if those were installed in schema public.
var (
	CIText     = defineExtensionType(citextOID, citextOID, "citext", FamilyCIText, CategoryString)
	Vector     = defineExtensionType(vectorOID, vectorOID, "vector", FamilyDenseVector, CategoryUser)
	HalfVector = defineExtensionType(vectorOID, vectorOID+2, "halfvec", FamilyHalfVector, CategoryUser)
	Cube       = defineExtensionType(cubeOID, cubeOID, "cube", FamilyCube, CategoryUser)
	// Earth is a domain over Cube in PostgreSQL, and here a type with that domain's casts and constraints.
	Earth = defineExtensionType(earthOID, earthOID, "earth", FamilyCube, CategoryUser)

	extensionTypes = []*Type{CIText, Vector, HalfVector, Cube, Earth}
)

func defineExtensionType(extensionOID, oid OID, name string, family Family, category Category) *Type {
	t := &Type{OID: oid, ExtensionOID: extensionOID, Schema: "public", Name: name, Family: family, Category: category, Length: -1, Typmod: NoTypmod}
	return t.attachArray(oid + 1)
}

// NewExtensionTypes returns the types of the extension with the given OID, in the given schema.
func NewExtensionTypes(extensionOID OID, schema string) (defined []*Type) {
	for _, template := range extensionTypes {
		if template.ExtensionOID == extensionOID {
			t := *template
			t.Schema = schema
			defined = append(defined, t.attachArray(t.OID+1))
		}
	}
	return defined
}

// LookupExtensionType returns the extension's type with the given pg_type.typname, or nil. It omits array types.
func LookupExtensionType(name string) *Type {
	if index := slices.IndexFunc(extensionTypes, func(t *Type) bool { return t.Name == name }); index >= 0 {
		return extensionTypes[index]
	}
	return nil
}
