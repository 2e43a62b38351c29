package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
)

// OID identifies an object within a database.
type OID = types.OID

// The OIDs that are equal in every database.
const (
	SystemSchemaOID      OID = 11
	PublicSchemaOID      OID = 2200
	InformationSchemaOID OID = 13318
	TemporarySchemaOID   OID = 16000
	FirstUserOID         OID = 16384
	firstTemporaryOID    OID = 2_000_000_000
)

// A table or enum reserves the OIDs that follow its own for the objects derived from it.
const (
	arrayTypeOffset = 1
	rowTypeOffset   = 2
	viewRuleOffset  = 3
	// TypeOIDCount is the number of consecutive OIDs to allocate for a Table or an Enum.
	TypeOIDCount = 4
)

// IsTemporary reports whether oid belongs to an object of schema pg_temp.
func IsTemporary(oid OID) bool { return oid >= firstTemporaryOID }

// Header holds the fields that every Object has.
type Header struct {
	OID       OID
	SchemaOID OID // 0 for a Schema.
	Name      string
	Comment   string
	// ACLs is shared between copies of the header, so a change replaces the slice.
	ACLs []StoredACL
	// ownerOID is 0 for the default that GetOwner returns.
	ownerOID OID
	// recordsRevocations is set for a new function; see Function.MayLackRevocation.
	recordsRevocations bool
	// unknownFields holds the tagged fields of later releases.
	unknownFields []taggedField
}

// GetHeader implements Object.
func (h *Header) GetHeader() *Header { return h }

// Object is the unit of storage: a *Schema, *Table, *Sequence, *Enum, *Function, *Extension, *Role or *Database.
// An object that belongs to a Catalog must not be modified; see Clone.
type Object interface {
	GetHeader() *Header
	code(*coder)
}

// Dependency names an object, or one column of a table, that stored SQL text references.
type Dependency struct {
	OID      OID
	ColumnID ColumnID // 0 for the whole object.
}

// Schema is a namespace.
type Schema struct {
	Header
}

// Sequence is the definition of a sequence. Its current value is stored outside the catalog.
type Sequence struct {
	Header
	ID            IndexID // Identifies the state in storage (kv.Sequence.ID). A restart allocates a new one.
	Type          *types.Type
	Start         int64
	Increment     int64
	Minimum       int64
	Maximum       int64
	Cache         int64
	Cycle         bool
	OwnerTableOID OID // The table of the serial, identity or OWNED BY column; 0 if there is none.
	OwnerColumnID ColumnID
}

// Enum is an enumerated type.
type Enum struct {
	Header
	Labels []types.EnumLabel // In ascending SortOrder.
	Type   *types.Type       // Derived.
}

// ParameterMode is the mode of a function parameter, as in pg_proc.proargmodes.
type ParameterMode byte

// The parameter modes.
const (
	ModeIn       ParameterMode = 'i'
	ModeOut      ParameterMode = 'o'
	ModeInOut    ParameterMode = 'b'
	ModeVariadic ParameterMode = 'v'
	ModeTable    ParameterMode = 't'
)

// IsInput reports whether the caller passes a value for the parameter.
func (m ParameterMode) IsInput() bool { return m != ModeOut && m != ModeTable }

// IsOutput reports whether the parameter is a column of the result.
func (m ParameterMode) IsOutput() bool { return m != ModeIn && m != ModeVariadic }

// Parameter is a parameter of a Function.
type Parameter struct {
	Name    string
	Mode    ParameterMode
	Type    *types.Type
	Default string // SQL text, or empty.
}

// Volatility is a function's volatility, as in pg_proc.provolatile.
type Volatility byte

// The volatility categories.
const (
	Immutable Volatility = 'i'
	Stable    Volatility = 's'
	Volatile  Volatility = 'v'
)

// The languages of user-defined functions.
const (
	LanguageSQL     = "sql"
	LanguagePLpgSQL = "plpgsql"
)

// Function is a user-defined function or procedure. A quoted body binds under the caller's search path.
type Function struct {
	Header
	Parameters []Parameter
	// ReturnType is the type of the only output parameter, or record if there are several.
	ReturnType      *types.Type
	ReturnsSet      bool
	Language        string
	Body            string
	IsProcedure     bool
	Volatility      Volatility
	Strict          bool
	SecurityDefiner bool
	Parallel        byte         // As in pg_proc.proparallel; reported only.
	Cost            float64      // 0 for the default; reported only.
	RowEstimate     float64      // 0 for the default; reported only.
	Settings        []string     // The SET clauses, as name=value.
	Dependencies    []Dependency // The objects that the parameter defaults and a standard body reference.
	// HasStandardBody is set if Body was written as RETURN or BEGIN ATOMIC. It is then stored text.
	HasStandardBody bool
}

// ReturnKeyword starts a standard body that is a single expression.
const ReturnKeyword = "RETURN "

// ConvertReturnBody returns a standard body as executable statements, and whether it starts with ReturnKeyword.
func ConvertReturnBody(body string) (statements string, isReturn bool) {
	if expression, isReturn := strings.CutPrefix(body, ReturnKeyword); isReturn {
		return "SELECT " + expression, true
	}
	return body, false
}

// The values of COST and ROWS for a function that declares neither.
const (
	DefaultFunctionCost = 100
	DefaultRowEstimate  = 1000
)

// GetCost returns pg_proc.procost.
func (f *Function) GetCost() float64 { return cmp.Or(f.Cost, DefaultFunctionCost) }

// GetRowEstimate returns pg_proc.prorows.
func (f *Function) GetRowEstimate() float64 {
	if !f.ReturnsSet {
		return 0
	}
	return cmp.Or(f.RowEstimate, DefaultRowEstimate)
}

// GetInputs returns the parameters for which the caller passes a value.
func (f *Function) GetInputs() []Parameter {
	return slices.DeleteFunc(slices.Clone(f.Parameters), func(parameter Parameter) bool { return !parameter.Mode.IsInput() })
}

// GetInputTypes returns the types of the input parameters, which identify the function among its overloads.
func (f *Function) GetInputTypes() []*types.Type {
	var inputTypes []*types.Type
	for _, parameter := range f.GetInputs() {
		inputTypes = append(inputTypes, parameter.Type)
	}
	return inputTypes
}

// Extension records CREATE EXTENSION. The functions of the supported extensions are built in.
type Extension struct {
	Header
	Version string
	Type    *types.Type // The type that it defines, if any. The extension then has the same OID.
}

// DatabaseOID is the OID of the Database record, which exists only once ALTER DATABASE or COMMENT has needed it.
const DatabaseOID OID = 16001

// Database holds the comment and the settings of the database itself. It has no name and no schema.
type Database struct {
	Header
	// These hold the defaults of new sessions as name=value, in ascending precedence.
	DatabaseSettings, RoleSettings, RoleInDatabaseSettings []string
	Settings                                               []string // Derived: all of them, in that order.
}

// GetDatabase returns the database's record, which is empty if none is stored.
func (c *Catalog) GetDatabase() *Database {
	return cmp.Or(getObject[*Database](c, DatabaseOID), emptyDatabase)
}

var emptyDatabase = &Database{Header: Header{OID: DatabaseOID}}

// GetRuleOID returns the OID of a view's pg_rewrite row.
func (t *Table) GetRuleOID() OID { return t.OID + viewRuleOffset }

// AvailableExtensions are the extensions that CREATE EXTENSION accepts, without a schema, and without an OID unless
// it is fixed.
var AvailableExtensions = []*Extension{
	{Header{Name: "btree_gin", Comment: "support for indexing common datatypes in GIN"}, "1.3", nil},
	{Header{Name: "btree_gist", Comment: "support for indexing common datatypes in GiST"}, "1.7", nil},
	{Header{OID: types.CITextOID, Name: "citext", Comment: "data type for case-insensitive character strings"}, "1.6", nil},
	{Header{Name: "fuzzystrmatch", Comment: "determine similarities and distance between strings"}, "1.2", nil},
	{Header{Name: "moddatetime", Comment: "functions for tracking last modification time"}, "1.0", nil},
	{Header{Name: "pg_trgm", Comment: "text similarity measurement and index searching based on trigrams"}, "1.6", nil},
	{Header{Name: "pgcrypto", Comment: "cryptographic functions"}, "1.3", nil},
	{Header{Name: "unaccent", Comment: "text search dictionary that removes accents"}, "1.1", nil},
	{Header{Name: "uuid-ossp", Comment: "generate universally unique identifiers (UUIDs)"}, "1.1", nil},
}

// FindAvailableExtension returns the named element of AvailableExtensions, or nil.
func FindAvailableExtension(name string) *Extension {
	return findFirst(AvailableExtensions, func(extension *Extension) bool { return extension.Name == name })
}
