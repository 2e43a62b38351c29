package catalog

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// formatVersion is the first byte of every record without tagged fields. The code methods in this file define the rest: each lists the
// fields of a record once, in stored order, for both encoding and decoding.
const formatVersion = 1

// The second byte of a record gives its kind.
const (
	recordCounters byte = iota
	recordSchema
	recordTable
	recordSequence
	recordEnum
	recordFunction
	recordExtension
	recordDatabase
	recordRole
)

func getRecordKind(object Object) byte {
	switch object.(type) {
	case *Schema:
		return recordSchema
	case *Table:
		return recordTable
	case *Sequence:
		return recordSequence
	case *Enum:
		return recordEnum
	case *Function:
		return recordFunction
	case *Database:
		return recordDatabase
	case *Role:
		return recordRole
	default:
		return recordExtension
	}
}

// newObject returns an empty object of the given record kind, or nil if the kind is unknown.
func newObject(kind byte) Object {
	switch kind {
	case recordSchema:
		return &Schema{}
	case recordTable:
		return &Table{}
	case recordSequence:
		return &Sequence{}
	case recordEnum:
		return &Enum{}
	case recordFunction:
		return &Function{}
	case recordExtension:
		return &Extension{}
	case recordDatabase:
		return &Database{}
	case recordRole:
		return &Role{}
	default:
		return nil
	}
}

func (n *counters) code(c *coder) {
	codeInteger(c, &n.nextOID, &n.nextIndexID)
	c.codeFlags(&n.isPublicExplicit, &n.bindsByIdentity, &n.hasNoOrphanKeys)
	if c.hasOptionalSuffix(n.recoveryCount != 0 || n.defaultOrder != collation.CodePoints) {
		codeInteger(c, &n.recoveryCount)
	}
	if c.hasOptionalSuffix(n.defaultOrder != collation.CodePoints) {
		c.codeOrder(&n.defaultOrder)
	}
}

func (h *Header) code(c *coder) {
	c.codeOID(&h.SchemaOID)
	c.codeString(&h.Name, &h.Comment)
}

func (s *Schema) code(c *coder) {
	s.Header.code(c)
	if c.hasOptionalSuffix(false) {
		s.applyChangedGrants(Privileges(c.codeVarint(0)))
	}
}

func (s *Statistics) code(c *coder) {
	c.codeOID(&s.OID, &s.SchemaOID)
	c.codeString(&s.Name, &s.Comment)
	c.codeStrings(&s.Kinds)
	c.codeColumnIDs(&s.Columns)
	c.codeStrings(&s.Expressions)
	c.codeDependencies(&s.Dependencies)
}

func (t *Table) code(c *coder) {
	t.Header.code(c)
	codeInteger(c, &t.Kind)
	codeInteger(c, &t.LastColumnID)
	hasPrimary := t.Primary != nil
	hasDetails := t.OnCommit != CommitPreserveRows || t.RowTypeComment != ""
	hasReportedFields := t.ReplicaIdentity != 0 || t.NotNullName != "" || len(t.Statistics) > 0
	followsRecovery := t.recoveryCount != 0
	c.codeFlags(&hasPrimary, &t.RowSecurity, &t.Unlogged, &t.Unpopulated, &hasDetails, &hasReportedFields, &followsRecovery)
	if followsRecovery {
		codeInteger(c, &t.recoveryCount)
	}
	if hasReportedFields {
		codeInteger(c, &t.ReplicaIdentity)
		c.codeString(&t.NotNullName)
		codePointers(c, &t.Statistics, (*Statistics).code)
	}
	if hasDetails {
		codeInteger(c, &t.OnCommit)
		c.codeString(&t.RowTypeComment)
	}
	codeSlice(c, &t.Columns, (*Column).code)
	if hasPrimary {
		if c.isDecoding {
			t.Primary = &Index{}
		}
		t.Primary.code(c)
	}
	codePointers(c, &t.Indexes, (*Index).code)
	codePointers(c, &t.Checks, (*Check).code)
	codePointers(c, &t.ForeignKeys, (*ForeignKey).code)
	codePointers(c, &t.Triggers, (*Trigger).code)
	codePointers(c, &t.Policies, (*Policy).code)
	c.codeStrings(&t.Options)
	c.codeString(&t.Query)
	c.codeDependencies(&t.Dependencies)
}

func (column *Column) code(c *coder) {
	codeInteger(c, &column.ID)
	c.codeString(&column.Name)
	c.codeType(&column.Type)
	hasExpression := column.DefaultOID != 0 || column.Default != ""
	hasMissingValue := !column.MissingValue.IsNull()
	hasAnnotations := column.Collation != "" || column.Comment != ""
	hasTuning := column.Tuning != nil
	c.codeFlags(&column.NotNull, &hasExpression, &hasMissingValue, &hasAnnotations, &hasTuning)
	if hasTuning {
		if c.isDecoding {
			column.Tuning = &ColumnTuning{}
		}
		c.codeString(&column.Tuning.StatisticsTarget)
		codeInteger(c, &column.Tuning.Storage, &column.Tuning.Compression)
		c.codeStrings(&column.Tuning.Options)
	}
	if hasExpression {
		c.codeString(&column.Default, &column.Generated)
		codeInteger(c, &column.Identity)
		c.codeOID(&column.DefaultOID)
		c.codeDependencies(&column.Dependencies)
	}
	if hasMissingValue {
		c.codeValue(column.Type, &column.MissingValue)
	}
	if hasAnnotations {
		c.codeString(&column.Collation, &column.Comment)
	}
}

func (x *Index) code(c *coder) {
	c.codeOID(&x.OID, &x.ConstraintOID)
	c.codeString(&x.Name)
	codeInteger(c, &x.ID)
	codeInteger(c, &x.Constraint)
	codeSlice(c, &x.Keys, (*IndexKey).code)
	if x.Constraint == ConstraintExclusion {
		c.codeStrings(&x.Operators)
	}
	hasDetails := x.Method != MethodBTree || x.Predicate != "" || x.Comment != "" || x.ConstraintComment != "" ||
		len(x.IncludedColumns)+len(x.Dependencies)+len(x.Options) > 0
	c.codeFlags(&x.Unique, &x.NullsNotDistinct, &hasDetails, &x.Deferrable, &x.InitiallyDeferred, &x.IsInvalid, &x.IsClustered, &x.IsReplicaIdentity)
	if hasDetails {
		c.codeString(&x.Method, &x.Predicate, &x.Comment, &x.ConstraintComment)
		c.codeColumnIDs(&x.IncludedColumns)
		c.codeDependencies(&x.Dependencies)
		c.codeStrings(&x.Options)
	} else if c.isDecoding {
		x.Method = MethodBTree
	}
}

func (k *IndexKey) code(c *coder) {
	codeInteger(c, &k.ColumnID)
	hasDetails := k.OperatorClass != "" || k.Collation != ""
	hasOriginalName := k.OriginalName != ""
	c.codeFlags(&k.Descending, &k.NullsFirst, &hasDetails, &hasOriginalName)
	if hasOriginalName {
		c.codeString(&k.OriginalName)
	}
	if k.ColumnID == 0 {
		c.codeString(&k.Expression)
		c.codeType(&k.Type)
	}
	if hasDetails {
		c.codeString(&k.OperatorClass, &k.Collation)
	}
}

func (k *Check) code(c *coder) {
	c.codeOID(&k.OID)
	c.codeString(&k.Name, &k.Expression, &k.Comment)
	c.codeFlags(&k.NotValid, &k.NoInherit)
	c.codeDependencies(&k.Dependencies)
}

func (k *ForeignKey) code(c *coder) {
	c.codeOID(&k.OID, &k.ReferencedTableOID, &k.ReferencedIndexOID)
	c.codeString(&k.Name, &k.Comment)
	c.codeColumnIDs(&k.Columns)
	c.codeColumnIDs(&k.ReferencedColumns)
	c.codeColumnIDs(&k.OnDeleteColumns)
	codeInteger(c, &k.OnUpdate, &k.OnDelete)
	c.codeFlags(&k.MatchFull, &k.Deferrable, &k.InitiallyDeferred, &k.NotValid)
}

func (t *Trigger) code(c *coder) {
	c.codeOID(&t.OID, &t.FunctionOID)
	c.codeString(&t.Name, &t.When, &t.Comment)
	codeInteger(c, &t.Type)
	c.codeColumnIDs(&t.UpdateColumns)
	c.codeStrings(&t.Arguments)
	hasTransitionTables := t.OldTableName != "" || t.NewTableName != ""
	c.codeFlags(&t.Disabled, &t.IsConstraint, &t.Deferrable, &t.InitiallyDeferred, &hasTransitionTables, &t.IsAlwaysEnabled)
	if hasTransitionTables {
		c.codeString(&t.OldTableName, &t.NewTableName)
	}
	c.codeDependencies(&t.Dependencies)
}

func (p *Policy) code(c *coder) {
	c.codeOID(&p.OID)
	c.codeString(&p.Name, &p.Command, &p.Using, &p.WithCheck, &p.Comment)
	isOwnerOnly := p.isOwnerOnly()
	c.codeFlags(&p.Restrictive, &isOwnerOnly)
	if isOwnerOnly {
		assign(c, &p.RoleOIDs, []OID{UserRoleOID})
	}
	c.codeDependencies(&p.Dependencies)
}

func (s *Sequence) code(c *coder) {
	s.Header.code(c)
	codeInteger(c, &s.ID)
	c.codeType(&s.Type)
	c.codeSigned(&s.Start, &s.Increment, &s.Minimum, &s.Maximum, &s.Cache)
	c.codeFlags(&s.Cycle)
	c.codeOID(&s.OwnerTableOID)
	codeInteger(c, &s.OwnerColumnID)
}

func (e *Enum) code(c *coder) {
	e.Header.code(c)
	codeSlice(c, &e.Labels, func(label *types.EnumLabel, c *coder) {
		c.codeOID(&label.OID)
		c.codeString(&label.Name)
		c.codeFloat(&label.SortOrder)
	})
}

func (f *Function) code(c *coder) {
	f.Header.code(c)
	codeSlice(c, &f.Parameters, func(parameter *Parameter, c *coder) {
		c.codeString(&parameter.Name, &parameter.Default)
		codeInteger(c, &parameter.Mode)
		c.codeType(&parameter.Type)
	})
	c.codeType(&f.ReturnType)
	c.codeString(&f.Language, &f.Body)
	c.codeFlags(&f.ReturnsSet, &f.IsProcedure, &f.Strict, &f.SecurityDefiner, &f.HasStandardBody)
	codeInteger(c, &f.Volatility)
	codeInteger(c, &f.Parallel)
	c.codeFloat(&f.Cost, &f.RowEstimate)
	c.codeStrings(&f.Settings)
	c.codeDependencies(&f.Dependencies)
}

func (e *Extension) code(c *coder) {
	e.Header.code(c)
	c.codeString(&e.Version)
}

func (d *Database) code(c *coder) {
	d.Header.code(c)
	c.codeStrings(&d.DatabaseSettings)
	if c.hasOptionalSuffix(len(d.RoleSettings)+len(d.RoleInDatabaseSettings) > 0) {
		c.codeStrings(&d.RoleSettings)
		c.codeStrings(&d.RoleInDatabaseSettings)
	}
	assign(c, &d.Settings, slices.Concat(d.DatabaseSettings, d.RoleSettings, d.RoleInDatabaseSettings))
}
