package catalog

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
)

// NamedOID is a built-in object that has only a name.
type NamedOID struct {
	OID  OID
	Name string
}

// FindOID returns the OID of the named element of objects, or 0.
func FindOID(objects []NamedOID, name string) OID {
	if position := slices.IndexFunc(objects, func(object NamedOID) bool { return object.Name == name }); position >= 0 {
		return objects[position].OID
	}
	return 0
}

// AccessMethods are the accepted index methods.
var AccessMethods = []NamedOID{{403, MethodBTree}, {405, "hash"}, {783, "gist"}, {2742, "gin"}, {3580, "brin"}, {4000, "spgist"}}

// FindAccessMethod returns the OID of the named index method, or 0.
func FindAccessMethod(name string) OID { return FindOID(AccessMethods, name) }

// OperatorClass is a row of pg_opclass. Only those of patterns change how an index is stored; see ChooseKeyOrder.
type OperatorClass struct {
	OID       OID
	Method    string
	Name      string
	Input     *types.Type
	IsDefault bool
	Extension string // The extension that provides the class, if it is not built in.
}

// Accepts reports whether the class can index values of keyType.
func (c *OperatorClass) Accepts(keyType *types.Type) bool {
	return c.Input.Is(keyType) || c.Input.Is(getIndexedType(keyType)) ||
		keyType.Family == types.FamilyCIText && c.Input.Is(types.Text) && c.Method != MethodBTree
}

// getIndexedType returns the type whose operator classes serve keyType.
func getIndexedType(keyType *types.Type) *types.Type {
	return cmp.Or(map[types.Family]*types.Type{
		types.FamilyText: types.Text, types.FamilyOID: types.Oid, types.FamilyEnum: types.AnyEnum, types.FamilyArray: types.AnyArray,
		types.FamilyNetwork: types.Inet, types.FamilyRange: types.RangeTypes[0],
	}[keyType.Family], keyType)
}

// FindOperatorClass returns the named class of an index method, or nil.
func FindOperatorClass(method, name string) *OperatorClass {
	return findFirst(OperatorClasses, func(class *OperatorClass) bool { return class.Method == method && class.Name == name })
}

// FindDefaultOperatorClass returns the class that an index method uses for keyType if none is named, or nil.
func FindDefaultOperatorClass(method string, keyType *types.Type) *OperatorClass {
	find := func(input *types.Type) *OperatorClass {
		return findFirst(OperatorClasses, func(class *OperatorClass) bool {
			return class.IsDefault && class.Input.Is(input) && class.Method == method
		})
	}
	if exact := find(keyType); exact != nil {
		return exact
	}
	return find(getIndexedType(keyType))
}

// OperatorClasses are PostgreSQL's classes for the supported types.
var OperatorClasses = appendBTreeExtensionClasses(listedOperatorClasses)

// appendBTreeExtensionClasses adds the classes of btree_gin and btree_gist, which mirror the default B-tree classes.
func appendBTreeExtensionClasses(classes []*OperatorClass) []*OperatorClass {
	const firstOID = 15000
	for _, class := range slices.Clone(classes) {
		if class.Method != MethodBTree || !class.IsDefault || class.Extension != "" || class.Input.Category == types.CategoryUser && !class.Input.Is(types.UUID) ||
			class.Input.Is(types.AnyArray) {
			continue
		}
		classes = append(classes,
			&OperatorClass{OID(firstOID + len(classes)), "gin", class.Name, class.Input, true, "btree_gin"},
			&OperatorClass{OID(firstOID + len(classes) + 1), "gist", "gist_" + class.Name, class.Input, true, "btree_gist"})
	}
	return classes
}

var listedOperatorClasses = []*OperatorClass{
	{10000, MethodBTree, "array_ops", types.AnyArray, true, ""},
	{10002, MethodBTree, "bit_ops", types.Bit, true, ""},
	{10043, MethodBTree, "varbit_ops", types.VarBit, true, ""},
	{10003, MethodBTree, "bool_ops", types.Bool, true, ""},
	{10004, MethodBTree, "bpchar_ops", types.BPChar, true, ""},
	{4219, MethodBTree, "bpchar_pattern_ops", types.BPChar, false, ""},
	{10006, MethodBTree, "bytea_ops", types.Bytea, true, ""},
	{10007, MethodBTree, "char_ops", types.Char, true, ""},
	{3122, MethodBTree, "date_ops", types.Date, true, ""},
	{10069, MethodBTree, "enum_ops", types.AnyEnum, true, ""},
	{10012, MethodBTree, "float4_ops", types.Float4, true, ""},
	{3123, MethodBTree, "float8_ops", types.Float8, true, ""},
	{1979, MethodBTree, "int2_ops", types.Int2, true, ""},
	{1978, MethodBTree, "int4_ops", types.Int4, true, ""},
	{3124, MethodBTree, "int8_ops", types.Int8, true, ""},
	{10022, MethodBTree, "interval_ops", types.Interval, true, ""},
	{10088, MethodBTree, "jsonb_ops", types.JSONB, true, ""},
	{10028, MethodBTree, "name_ops", types.Name, true, ""},
	{3125, MethodBTree, "numeric_ops", types.Numeric, true, ""},
	{1981, MethodBTree, "oid_ops", types.Oid, true, ""},
	{3126, MethodBTree, "text_ops", types.Text, true, ""},
	{4217, MethodBTree, "text_pattern_ops", types.Text, false, ""},
	{10038, MethodBTree, "time_ops", types.Time, true, ""},
	{3128, MethodBTree, "timestamp_ops", types.Timestamp, true, ""},
	{3127, MethodBTree, "timestamptz_ops", types.TimestampTZ, true, ""},
	{10041, MethodBTree, "timetz_ops", types.TimeTZ, true, ""},
	{10065, MethodBTree, "uuid_ops", types.UUID, true, ""},
	{10044, MethodBTree, "varchar_ops", types.Text, false, ""},
	{4218, MethodBTree, "varchar_pattern_ops", types.Text, false, ""},
	{10001, "hash", "array_ops", types.AnyArray, true, ""},
	{10048, "hash", "bool_ops", types.Bool, true, ""},
	{10005, "hash", "bpchar_ops", types.BPChar, true, ""},
	{10049, "hash", "bytea_ops", types.Bytea, true, ""},
	{10008, "hash", "char_ops", types.Char, true, ""},
	{10011, "hash", "date_ops", types.Date, true, ""},
	{10070, "hash", "enum_ops", types.AnyEnum, true, ""},
	{10013, "hash", "float4_ops", types.Float4, true, ""},
	{10014, "hash", "float8_ops", types.Float8, true, ""},
	{10019, "hash", "int2_ops", types.Int2, true, ""},
	{10020, "hash", "int4_ops", types.Int4, true, ""},
	{10021, "hash", "int8_ops", types.Int8, true, ""},
	{10023, "hash", "interval_ops", types.Interval, true, ""},
	{10089, "hash", "jsonb_ops", types.JSONB, true, ""},
	{10029, "hash", "name_ops", types.Name, true, ""},
	{10030, "hash", "numeric_ops", types.Numeric, true, ""},
	{10031, "hash", "oid_ops", types.Oid, true, ""},
	{10037, "hash", "text_ops", types.Text, true, ""},
	{10039, "hash", "time_ops", types.Time, true, ""},
	{10046, "hash", "timestamp_ops", types.Timestamp, true, ""},
	{10040, "hash", "timestamptz_ops", types.TimestampTZ, true, ""},
	{10042, "hash", "timetz_ops", types.TimeTZ, true, ""},
	{10066, "hash", "uuid_ops", types.UUID, true, ""},
	{10064, "gin", "array_ops", types.AnyArray, true, ""},
	{10090, "gin", "jsonb_ops", types.JSONB, true, ""},
	{10091, "gin", "jsonb_path_ops", types.JSONB, false, ""},
	{10131, "brin", "bpchar_minmax_ops", types.BPChar, true, ""},
	{10092, "brin", "bytea_minmax_ops", types.Bytea, true, ""},
	{10094, "brin", "char_minmax_ops", types.Char, true, ""},
	{10136, "brin", "date_minmax_ops", types.Date, true, ""},
	{10115, "brin", "float4_minmax_ops", types.Float4, true, ""},
	{10118, "brin", "float8_minmax_ops", types.Float8, true, ""},
	{10101, "brin", "int2_minmax_ops", types.Int2, true, ""},
	{10104, "brin", "int4_minmax_ops", types.Int4, true, ""},
	{10098, "brin", "int8_minmax_ops", types.Int8, true, ""},
	{10145, "brin", "interval_minmax_ops", types.Interval, true, ""},
	{10096, "brin", "name_minmax_ops", types.Name, true, ""},
	{10153, "brin", "numeric_minmax_ops", types.Numeric, true, ""},
	{10109, "brin", "oid_minmax_ops", types.Oid, true, ""},
	{10107, "brin", "text_minmax_ops", types.Text, true, ""},
	{10133, "brin", "time_minmax_ops", types.Time, true, ""},
	{10139, "brin", "timestamp_minmax_ops", types.Timestamp, true, ""},
	{10142, "brin", "timestamptz_minmax_ops", types.TimestampTZ, true, ""},
	{10148, "brin", "timetz_minmax_ops", types.TimeTZ, true, ""},
	{10156, "brin", "uuid_minmax_ops", types.UUID, true, ""},
	{10015, MethodBTree, "inet_ops", types.Inet, true, ""},
	{10016, "hash", "inet_ops", types.Inet, true, ""},
	{10017, "gist", "inet_ops", types.Inet, false, ""},
	{10071, MethodBTree, "tsvector_ops", types.TSVector, true, ""},
	{10072, "gist", "tsvector_ops", types.TSVector, true, ""},
	{10073, "gin", "tsvector_ops", types.TSVector, true, ""},
	{10074, MethodBTree, "tsquery_ops", types.TSQuery, true, ""},
	{10075, "gist", "tsquery_ops", types.TSQuery, true, ""},
	{10076, MethodBTree, "range_ops", types.RangeTypes[0], true, ""},
	{10077, "hash", "range_ops", types.RangeTypes[0], true, ""},
	{10078, "gist", "range_ops", types.RangeTypes[0], true, ""},
	{14902, MethodBTree, "citext_ops", types.CIText, true, "citext"},
	{14903, "hash", "citext_ops", types.CIText, true, "citext"},
	{14904, MethodBTree, "citext_pattern_ops", types.CIText, false, "citext"},
	{10074, "spgist", "text_ops", types.Text, true, ""},
	{14900, "gin", "gin_trgm_ops", types.Text, false, "pg_trgm"},
	{14901, "gist", "gist_trgm_ops", types.Text, false, "pg_trgm"},
}
