package catalog

import (
	"iter"
	"math/bits"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// ColumnID identifies a column within its table and equals pg_attribute.attnum. It starts at 1 and is never reused.
type ColumnID = int16

// IndexID is the key prefix of an index's entries. It is unique within a database and never reused.
type IndexID = uint32

// TableKind distinguishes the relations that have columns.
type TableKind byte

// The kinds of table.
const (
	KindTable            TableKind = iota
	KindView                       // Query defines the rows; Primary is nil.
	KindMaterializedView           // Stored like a table, written only by REFRESH.
	KindSystem                     // A computed relation of pg_catalog or information_schema; Primary is nil.
	KindCompositeType              // Columns are the attributes; Primary is nil.
	KindDomain                     // One column, named DomainValueName, has the base type, the default and NOT NULL; Primary is nil.
)

// DomainValueName is the column by which the checks of a domain refer to its value.
const DomainValueName = "value"

// CommitAction is the ON COMMIT clause of a temporary table.
type CommitAction byte

// The commit actions.
const (
	CommitPreserveRows CommitAction = iota
	CommitDeleteRows
	CommitDrop
)

// Table is a table, view, materialized view or system relation, or the definition of a composite type or a domain.
// Its SQL text is stored text; see StoredSearchPath.
type Table struct {
	Header
	Kind            TableKind
	Columns         []Column // Live columns, in ascending ID order.
	LastColumnID    ColumnID // The highest ID ever assigned, including dropped columns.
	recoveryCount   uint32   // counters.recoveryCount at the creation or the last ADD COLUMN.
	Primary         *Index   // Stores the rows. It has no keys and no name if they are keyed by a hidden row ID.
	Indexes         []*Index // Secondary indexes, in creation order.
	Checks          []*Check // Sorted by name, which is the evaluation order.
	ForeignKeys     []*ForeignKey
	Triggers        []*Trigger // Sorted by name, which is the firing order.
	Policies        []*Policy
	Statistics      []*Statistics // Reported only.
	ReplicaIdentity byte          // As in pg_class.relreplident, or 0 for the default; reported only.
	NotNullName     string        // The declared name of a domain's NOT NULL constraint, or empty.
	RowSecurity     bool
	// ForcesRowSecurity applies the policies to the table's owner too.
	ForcesRowSecurity bool
	OnCommit          CommitAction
	RowTypeComment    string
	Unlogged          bool     // Reported only: every table is durable.
	Options           []string // Storage parameters as name=value; reported only.

	Query        string       // The defining SELECT of a view or materialized view.
	Dependencies []Dependency // The objects that Query references.
	Unpopulated  bool         // A materialized view created or refreshed WITH NO DATA.

	IsSystemView bool        // PostgreSQL defines this system relation as a view.
	RowType      *types.Type // The type of a whole row, or the domain. Derived; its OID is Table.OID + rowTypeOffset.

	record string // The stored form that the table was decoded from.
}

// Identity is the GENERATED ... AS IDENTITY mode of a column, as in pg_attribute.attidentity.
type Identity byte

// The identity modes.
const (
	IdentityNone      Identity = 0
	IdentityAlways    Identity = 'a'
	IdentityByDefault Identity = 'd'
)

// Column is a column of a Table.
type Column struct {
	ID      ColumnID
	Name    string
	Type    *types.Type
	NotNull bool
	// Default is the SQL text of the default, or empty. For an identity column it is the nextval call.
	// The expression may need an assignment cast to Type.
	Default      string
	Generated    string // The SQL text of a stored generated column, or empty.
	Identity     Identity
	DefaultOID   OID          // The pg_attrdef row of Default or Generated.
	Dependencies []Dependency // The objects that Default or Generated references.
	// MissingValue is the value of this column in rows that were written before it was added, which
	// hold no entry for it. If it is not NULL, writers must store NULL explicitly.
	MissingValue types.Datum
	Tuning       *ColumnTuning // Nil for the defaults.
	Collation    string        // An explicit COLLATE name.
	Comment      string
}

// ColumnTuning holds the attributes of a column that tune PostgreSQL's storage and planner. They are reported only.
type ColumnTuning struct {
	StatisticsTarget     string // A number, or empty.
	Storage, Compression byte   // As in pg_attribute, or 0.
	Options              []string
}

// Statistics records CREATE STATISTICS.
type Statistics struct {
	OID, SchemaOID OID
	Name, Comment  string
	Kinds          []string // As declared: empty means all.
	Columns        []ColumnID
	Expressions    []string
	Dependencies   []Dependency
}

// ConstraintKind is the type of a table constraint, as in pg_constraint.contype.
type ConstraintKind byte

// The constraint kinds.
const (
	ConstraintNone       ConstraintKind = 0
	ConstraintPrimaryKey ConstraintKind = 'p'
	ConstraintUnique     ConstraintKind = 'u'
	ConstraintExclusion  ConstraintKind = 'x'
	ConstraintCheck      ConstraintKind = 'c'
	ConstraintForeignKey ConstraintKind = 'f'
)

// MethodBTree is the only access method whose indexes have stored entries, apart from those of exclusion constraints.
const MethodBTree = "btree"

// Index is a primary or secondary index. A primary key or unique constraint has the name of its index.
type Index struct {
	OID  OID
	Name string
	// ID is 0 if the index is only a definition (GIN and other methods): it has no entries, so
	// writers and the planner ignore it.
	ID IndexID
	// EntryListID, unless 0, holds the keys of each row's entries under the row's key, because the expressions can give others later.
	EntryListID     IndexID
	Method          string
	Keys            []IndexKey
	IncludedColumns []ColumnID // The INCLUDE list; reported only.
	Unique          bool
	// Deferrable marks the index of a deferrable constraint. It is not Unique, because it can hold duplicates until the
	// constraint is checked.
	Deferrable, InitiallyDeferred  bool
	NullsNotDistinct               bool
	IsInvalid                      bool   // The entries may disagree with the table, so no query reads them until REINDEX.
	Predicate                      string // The SQL text of a partial index's WHERE clause, or empty.
	Dependencies                   []Dependency
	Options                        []string
	Comment                        string
	Constraint                     ConstraintKind // ConstraintNone, or the kind of a primary key, unique or exclusion constraint.
	IsClustered, IsReplicaIdentity bool           // Reported only.
	Operators                      []string       // The operator of each key of an exclusion constraint.
	ConstraintOID                  OID
	ConstraintComment              string
}

// EnforcesConstraint reports whether the index rejects rows, as a unique, deferrable or exclusion index does.
func (x *Index) EnforcesConstraint() bool { return x.Unique || x.IsCheckedLater() }

// IndexKey is one key column or key expression of an Index.
type IndexKey struct {
	ColumnID      ColumnID    // 0 for an expression.
	Expression    string      // SQL text; empty for a column.
	Type          *types.Type // The type of the column or the expression.
	Descending    bool
	NullsFirst    bool
	OriginalName  string // The name that a since renamed column had when the index was created, or empty.
	OperatorClass string // A non-default operator class.
	Collation     string // An explicit COLLATE name.
	// Order is that of the strings in the stored entries. A scan may rely on it, whichever collations have led to it.
	Order collation.Order
}

// Check is a CHECK constraint.
type Check struct {
	OID          OID
	Name         string
	Expression   string
	NotValid     bool // Existing rows were not checked; new rows are.
	NoInherit    bool
	Dependencies []Dependency
	Comment      string
}

// ReferentialAction is an ON UPDATE or ON DELETE action, as in pg_constraint.confdeltype.
type ReferentialAction byte

// The referential actions.
const (
	ActionNoAction   ReferentialAction = 'a'
	ActionRestrict   ReferentialAction = 'r'
	ActionCascade    ReferentialAction = 'c'
	ActionSetNull    ReferentialAction = 'n'
	ActionSetDefault ReferentialAction = 'd'
)

// ForeignKey is a FOREIGN KEY constraint, stored with the referencing table.
type ForeignKey struct {
	OID                OID
	Name               string
	Columns            []ColumnID
	ReferencedTableOID OID
	// ReferencedColumns[i] matches Columns[i]. The order may differ from the referenced index's key order, and
	// the two types may differ (integer and bigint, varchar and text).
	ReferencedColumns  []ColumnID
	ReferencedIndexOID OID // The primary or unique index on ReferencedColumns.
	OnUpdate           ReferentialAction
	OnDelete           ReferentialAction
	OnDeleteColumns    []ColumnID // The list of ON DELETE SET NULL (...); empty means all of Columns.
	MatchFull          bool
	Deferrable         bool
	InitiallyDeferred  bool
	NotValid           bool
	Comment            string
}

// TriggerType is a set of the flags below, as in pg_trigger.tgtype. A trigger that is neither TriggerBefore nor
// TriggerInsteadOf fires after its event.
type TriggerType uint8

// The trigger flags.
const (
	TriggerForEachRow TriggerType = 1 << iota
	TriggerBefore
	TriggerOnInsert
	TriggerOnDelete
	TriggerOnUpdate
	TriggerOnTruncate
	TriggerInsteadOf
)

// Has reports whether every flag of flags is set.
func (t TriggerType) Has(flags TriggerType) bool { return t&flags == flags }

// GetKeywords returns BEFORE, AFTER or INSTEAD OF, and ROW or STATEMENT.
func (t TriggerType) GetKeywords() (timing, level string) {
	timing, level = "AFTER", "STATEMENT"
	if t.Has(TriggerBefore) {
		timing = "BEFORE"
	} else if t.Has(TriggerInsteadOf) {
		timing = "INSTEAD OF"
	}
	if t.Has(TriggerForEachRow) {
		level = "ROW"
	}
	return timing, level
}

// GetEventKeyword returns the keyword of t, which is a single event.
func (t TriggerType) GetEventKeyword() string {
	return [...]string{"INSERT", "DELETE", "UPDATE", "TRUNCATE"}[bits.TrailingZeros8(uint8(t/TriggerOnInsert))]
}

// HasInsteadOfTrigger reports whether a trigger takes the place of event on a view.
func (t *Table) HasInsteadOfTrigger(event TriggerType) bool {
	return slices.ContainsFunc(t.Triggers, func(trigger *Trigger) bool { return trigger.Type.Has(TriggerInsteadOf | event) })
}

// Trigger calls a function when its table is modified.
type Trigger struct {
	OID             OID
	Name            string
	Type            TriggerType
	UpdateColumns   []ColumnID // The UPDATE OF list, or empty.
	When            string     // The SQL text of the WHEN condition over old.column and new.column, or empty.
	FunctionOID     OID
	Arguments       []string
	Disabled        bool
	IsAlwaysEnabled bool // Reported only, because no session is a replica.
	// OldTableName and NewTableName are the transition tables of REFERENCING, or empty.
	OldTableName, NewTableName string
	// IsConstraint marks a constraint trigger, the only kind that can be Deferrable.
	IsConstraint, Deferrable, InitiallyDeferred bool
	Dependencies                                []Dependency
	Comment                                     string
}

// Policy is a row-level security policy.
type Policy struct {
	OID          OID
	Name         string
	Command      string // all, select, insert, update or delete.
	Restrictive  bool
	RoleOIDs     []OID // Empty for PUBLIC.
	Using        string
	WithCheck    string
	Dependencies []Dependency
	Comment      string
}

// IsType reports whether t defines only a type: a composite type or a domain.
func (t *Table) IsType() bool { return t.Kind == KindCompositeType || t.Kind == KindDomain }

// GetOption returns the value of the named element of Options, or an empty string.
func (t *Table) GetOption(name string) string {
	for _, option := range t.Options {
		if value, isMatch := strings.CutPrefix(option, name+"="); isMatch {
			return value
		}
	}
	return ""
}

// IsSecurityBarrier reports whether a view has the option security_barrier.
func (t *Table) IsSecurityBarrier() bool { return t.isOptionOn("security_barrier") }

// IsSecurityInvoker reports whether a view has the option security_invoker.
func (t *Table) IsSecurityInvoker() bool { return t.isOptionOn("security_invoker") }

// isOptionOn counts an invalid value, which formats 1 to 3 can hold, as true.
func (t *Table) isOptionOn(name string) bool {
	text := t.GetOption(name)
	if text == "" {
		return false
	}
	value, err := types.Bool.ParseText(&types.Settings{}, text)
	return err != nil || value.GetBool()
}

// CheckOptionName is the option of a view that holds the mode of WITH CHECK OPTION: local or cascaded.
const CheckOptionName = "check_option"

// GetDefault returns the SQL text of the column's default or else of its domain's, or an empty string.
func (column *Column) GetDefault() string {
	if domain := column.Type.Domain; domain != nil && column.Default == "" && column.Generated == "" {
		return domain.Default
	}
	return column.Default
}

// HasPrimaryKey reports whether rows are keyed by declared columns rather than by a hidden row ID.
func (t *Table) HasPrimaryKey() bool { return t.Primary != nil && len(t.Primary.Keys) > 0 }

// ListIDs returns the index IDs that hold the keys of x.
func (x *Index) ListIDs() []IndexID {
	return slices.DeleteFunc([]IndexID{x.ID, x.EntryListID}, func(id IndexID) bool { return id == 0 })
}

// IsLockedByWriters reports whether index is among those of which every write of a row locks one. An INSERT without a primary
// key locks only its unique keys.
func (t *Table) IsLockedByWriters(index *Index) bool {
	return index == t.Primary || index.Unique && !t.HasPrimaryKey()
}

// HasIndexes reports whether IterateIndexes yields any.
func (t *Table) HasIndexes() bool { return t.HasPrimaryKey() || len(t.Indexes) > 0 }

// FindColumn returns the position in Columns of the named column, or -1.
func (t *Table) FindColumn(name string) int {
	for position := range t.Columns {
		if t.Columns[position].Name == name {
			return position
		}
	}
	return -1
}

// FindColumnByID returns the position in Columns of the column with the given ID, or -1.
func (t *Table) FindColumnByID(id ColumnID) int {
	for position := min(int(id), len(t.Columns)) - 1; position >= 0; position-- {
		if t.Columns[position].ID == id {
			return position
		}
	}
	return -1
}

// GetColumn returns the column with the given ID, or nil.
func (t *Table) GetColumn(id ColumnID) *Column {
	if position := t.FindColumnByID(id); position >= 0 {
		return &t.Columns[position]
	}
	return nil
}

// GetColumnNames returns the names of the columns with the given IDs.
func (t *Table) GetColumnNames(ids []ColumnID) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = t.GetColumn(id).Name
	}
	return names
}

// IterateIndexes yields the indexes that are visible in SQL: the primary key, if any, then the secondary indexes.
func (t *Table) IterateIndexes() iter.Seq[*Index] {
	return func(yield func(*Index) bool) {
		if t.HasPrimaryKey() && !yield(t.Primary) {
			return
		}
		slices.Values(t.Indexes)(yield)
	}
}

// GetIndex returns the primary or secondary index with the given OID, or nil.
func (t *Table) GetIndex(oid OID) *Index {
	for index := range t.IterateIndexes() {
		if index.OID == oid {
			return index
		}
	}
	return nil
}

// FindIndex returns the primary or secondary index with the given name, or nil.
func (t *Table) FindIndex(name string) *Index {
	for index := range t.IterateIndexes() {
		if index.Name == name {
			return index
		}
	}
	return nil
}

// IsInverted reports whether the index has an entry for each term of a row, and not one for each row. Such an index
// of storage format 1 is not stored until REINDEX.
func (x *Index) IsInverted() bool {
	isSearchable := func(key IndexKey) bool { return key.HasTrigrams() || key.Type.Family == types.FamilyTSVector }
	return x.Constraint == ConstraintNone && (x.Method == "gin" || x.Method == "hash" || x.Method == "gist" && slices.ContainsFunc(x.Keys, isSearchable))
}

// HasTrigrams reports whether the key has an operator class of pg_trgm.
func (k *IndexKey) HasTrigrams() bool { return strings.HasSuffix(k.OperatorClass, "_trgm_ops") }

// IsStored reports whether the index has entries.
func (x *Index) IsStored() bool { return x.ID != 0 }

// HasExpressions reports whether the index has a key expression or a predicate.
func (x *Index) HasExpressions() bool {
	return x.Predicate != "" || slices.ContainsFunc(x.Keys, func(key IndexKey) bool { return key.ColumnID == 0 })
}

// IsDeclaredUnique reports whether the index is unique, at once or by a deferrable constraint.
func (x *Index) IsDeclaredUnique() bool { return x.Unique || x.Constraint == ConstraintUnique }

// IsCheckedLater reports whether the index belongs to a constraint that is checked after a statement's writes.
func (x *Index) IsCheckedLater() bool { return x.Deferrable || x.Constraint == ConstraintExclusion }

// GetKeyColumnIDs returns the column of each key, with 0 for an expression.
func (x *Index) GetKeyColumnIDs() []ColumnID {
	ids := make([]ColumnID, len(x.Keys))
	for i := range x.Keys {
		ids[i] = x.Keys[i].ColumnID
	}
	return ids
}

// ResolveColumn returns the named column or error 42703.
func (t *Table) ResolveColumn(name string) (*Column, error) {
	if position := t.FindColumn(name); position >= 0 {
		return &t.Columns[position], nil
	}
	return nil, sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name, t.Name)
}

func (t *Table) getFields() []types.Field {
	fields := make([]types.Field, len(t.Columns))
	for i := range t.Columns {
		fields[i] = types.Field{Name: t.Columns[i].Name, Type: t.Columns[i].GetCollatedType(), ColumnID: int(t.Columns[i].ID)}
	}
	return fields
}

// GetCollatedType returns the type of the column's values, with its collation.
func (column *Column) GetCollatedType() *types.Type {
	return column.Type.WithCollation(collation.Lookup(column.Collation))
}
