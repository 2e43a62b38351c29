package types

// The built-in types, with PostgreSQL's OIDs.
var (
	Bool        = define(16, 1000, "bool", "boolean", FamilyBool, CategoryBoolean, 1).prefer()
	Bytea       = define(17, 1001, "bytea", "", FamilyBytea, CategoryUser, -1)
	Char        = define(18, 1002, "char", `"char"`, FamilyChar, CategoryInternal, 1)
	Name        = define(19, 1003, "name", "", FamilyText, CategoryString, 64)
	Int8        = define(20, 1016, "int8", "bigint", FamilyInt, CategoryNumeric, 8)
	Int2        = define(21, 1005, "int2", "smallint", FamilyInt, CategoryNumeric, 2)
	Int2Vector  = define(22, 1006, "int2vector", "", FamilyArray, CategoryArray, -1).withElementType(Int2)
	Int4        = define(23, 1007, "int4", "integer", FamilyInt, CategoryNumeric, 4)
	Text        = define(25, 1009, "text", "", FamilyText, CategoryString, -1).prefer()
	Oid         = define(26, 1028, "oid", "", FamilyOID, CategoryNumeric, 4).prefer()
	TID         = define(27, 1010, "tid", "", FamilyText, CategoryString, -1) // Opaque text without an order.
	XID         = define(28, 1011, "xid", "", FamilyOID, CategoryUser, 4)
	OidVector   = define(30, 1013, "oidvector", "", FamilyArray, CategoryArray, -1).withElementType(Oid)
	JSON        = define(114, 199, "json", "", FamilyJSON, CategoryUser, -1)
	RefCursor   = define(1790, 2201, "refcursor", "", FamilyText, CategoryUser, -1)
	NodeTree    = define(194, 0, "pg_node_tree", "", FamilyText, CategoryInternal, -1)
	CIDR        = define(650, 651, "cidr", "", FamilyNetwork, CategoryNetwork, -1)
	Float4      = define(700, 1021, "float4", "real", FamilyFloat, CategoryNumeric, 4)
	Float8      = define(701, 1022, "float8", "double precision", FamilyFloat, CategoryNumeric, 8).prefer()
	Unknown     = define(705, 0, "unknown", "", FamilyText, CategoryUnknown, -2)
	Inet        = define(869, 1041, "inet", "", FamilyNetwork, CategoryNetwork, -1).prefer()
	ACLItem     = define(1033, 1034, "aclitem", "", FamilyText, CategoryUser, 16)
	BPChar      = define(1042, 1014, "bpchar", "character", FamilyBPChar, CategoryString, -1)
	Varchar     = define(1043, 1015, "varchar", "character varying", FamilyText, CategoryString, -1)
	Date        = define(1082, 1182, "date", "", FamilyDate, CategoryDateTime, 4)
	Time        = define(1083, 1183, "time", "time without time zone", FamilyTime, CategoryDateTime, 8)
	Timestamp   = define(1114, 1115, "timestamp", "timestamp without time zone", FamilyTimestamp, CategoryDateTime, 8)
	TimestampTZ = define(1184, 1185, "timestamptz", "timestamp with time zone", FamilyTimestampTZ,
		CategoryDateTime, 8).prefer()
	Interval = define(1186, 1187, "interval", "", FamilyInterval, CategoryTimespan, 16).prefer()
	TimeTZ   = define(1266, 1270, "timetz", "time with time zone", FamilyTimeTZ, CategoryDateTime, 12)
	Bit      = define(1560, 1561, "bit", "", FamilyBitString, CategoryBitString, -1)
	VarBit   = define(1562, 1563, "varbit", "bit varying", FamilyBitString, CategoryBitString, -1).prefer()
	Numeric  = define(1700, 1231, "numeric", "", FamilyNumeric, CategoryNumeric, -1)
	UUID     = define(2950, 2951, "uuid", "", FamilyUUID, CategoryUser, 16)
	TSVector = define(3614, 3643, "tsvector", "", FamilyTSVector, CategoryUser, -1)
	TSQuery  = define(3615, 3645, "tsquery", "", FamilyTSQuery, CategoryUser, -1)
	JSONB    = define(3802, 3807, "jsonb", "", FamilyJSONB, CategoryUser, -1)
	JSONPath = define(4072, 4073, "jsonpath", "", FamilyJSONPath, CategoryUser, -1)
)

// RangeTypes are the range types.
var RangeTypes = []*Type{
	defineRange(3904, "int4range", Int4), defineRange(3906, "numrange", Numeric), defineRange(3908, "tsrange", Timestamp),
	defineRange(3910, "tstzrange", TimestampTZ), defineRange(3912, "daterange", Date), defineRange(3926, "int8range", Int8),
}

// The OID alias types. Settings.Names supplies their input and output.
var (
	RegProc       = defineAlias(24, 1008, "regproc")
	RegProcedure  = defineAlias(2202, 2207, "regprocedure")
	RegOper       = defineAlias(2203, 2208, "regoper")
	RegOperator   = defineAlias(2204, 2209, "regoperator")
	RegClass      = defineAlias(2205, 2210, "regclass")
	RegType       = defineAlias(2206, 2211, "regtype")
	RegConfig     = defineAlias(3734, 3735, "regconfig")
	RegDictionary = defineAlias(3769, 3770, "regdictionary")
	RegNamespace  = defineAlias(4089, 4090, "regnamespace")
	RegRole       = defineAlias(4096, 4097, "regrole")
	RegCollation  = defineAlias(4191, 4192, "regcollation")
)

// The pseudo-types.
var (
	AnyRecord             = define(2249, 2287, "record", "", FamilyRecord, CategoryPseudo, -1)
	Any                   = define(2276, 0, "any", `"any"`, FamilyPseudo, CategoryPseudo, 4)
	CString               = define(2275, 0, "cstring", "", FamilyText, CategoryPseudo, -2)
	AnyArray              = definePseudo(2277, "anyarray", -1)
	Void                  = definePseudo(2278, "void", 4)
	Trigger               = definePseudo(2279, "trigger", 4)
	AnyElement            = definePseudo(2283, "anyelement", 4)
	AnyNonArray           = definePseudo(2776, "anynonarray", 4)
	AnyEnum               = definePseudo(3500, "anyenum", 4)
	AnyCompatible         = definePseudo(5077, "anycompatible", 4)
	AnyCompatibleArray    = definePseudo(5078, "anycompatiblearray", -1)
	AnyCompatibleNonArray = definePseudo(5079, "anycompatiblenonarray", 4)
)

// CIText is the type of the extension citext, as if it were installed in schema public. Its OID is fixed, so that
// casts and operators can name it, and above those of built-in types, so that drivers treat it as user-defined.
var CIText = NewCITextType("public")

// CITextOID is the OID of CIText. That of its array type follows, and is the highest that a stored object can have.
const CITextOID = 1_999_999_998

// NewCITextType returns CIText in the given schema.
func NewCITextType(schema string) *Type {
	t := &Type{OID: CITextOID, Schema: schema, Name: "citext", Family: FamilyCIText, Category: CategoryString, Length: -1, Typmod: NoTypmod}
	return t.attachArray(CITextOID + 1)
}

// TextArray is text[].
var TextArray = Text.GetArrayType()

// VoidValue is the result of a function that returns void.
var VoidValue = NewText("")

// CatalogSchema is the schema of all built-in objects.
const CatalogSchema = "pg_catalog"

var (
	builtinTypes []*Type
	typesByOID   = map[OID]*Type{}
	typesByName  = map[string]*Type{}
)

func define(oid, arrayOID OID, name, sqlName string, family Family, category Category, length int16) *Type {
	t := &Type{OID: oid, Schema: CatalogSchema, Name: name, Family: family, Category: category, Length: length,
		Typmod: NoTypmod, sqlName: sqlName}
	t.register()
	if arrayOID != 0 {
		t.attachArray(arrayOID).array.register()
	}
	return t
}

func defineAlias(oid, arrayOID OID, name string) *Type {
	return define(oid, arrayOID, name, "", FamilyOID, CategoryNumeric, 4)
}

func defineRange(oid OID, name string, subtype *Type) *Type {
	t := define(oid, oid+1, name, "", FamilyRange, CategoryRange, -1)
	t.Subtype = subtype
	return t
}

func definePseudo(oid OID, name string, length int16) *Type {
	return define(oid, 0, name, "", FamilyPseudo, CategoryPseudo, length)
}

func (t *Type) register() {
	builtinTypes = append(builtinTypes, t)
	typesByOID[t.OID] = t
	typesByName[t.Name] = t
}

func (t *Type) prefer() *Type {
	t.Preferred = true
	return t
}

func (t *Type) withElementType(element *Type) *Type {
	t.Element = element
	return t
}

// ListBuiltins returns every built-in type, array types included. The slice is read-only.
func ListBuiltins() []*Type { return builtinTypes }

// LookupOID returns the built-in type with the given OID, or nil.
func LookupOID(oid OID) *Type { return typesByOID[oid] }

// LookupName returns the built-in type with the given pg_type.typname, or nil. The grammar has already
// rewritten SQL spellings such as "integer" to these names.
func LookupName(name string) *Type { return typesByName[name] }

// IsOIDAlias reports whether t is one of the reg* types.
func (t *Type) IsOIDAlias() bool { return t.Family == FamilyOID && !t.Is(Oid) && !t.Is(XID) }

// IsVector reports whether t is int2vector or oidvector.
func (t *Type) IsVector() bool { return t.Is(Int2Vector) || t.Is(OidVector) }

// GetWireOID returns the OID that describes t to clients. TID is described as text, because drivers would decode it
// as a block number and an offset.
func (t *Type) GetWireOID() OID {
	switch t.OID {
	case TID.OID:
		return Text.OID
	case TID.array.OID:
		return TextArray.OID
	}
	return t.OID
}
