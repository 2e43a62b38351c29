package catalog

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
)

// Class is the OID of the system relation that lists a kind of object, as in pg_depend.classid.
type Class = OID

// The classes of object.
const (
	ClassType       Class = 1247
	ClassFunction   Class = 1255
	ClassRelation   Class = 1259
	ClassDatabase   Class = 1262
	ClassDefault    Class = 2604
	ClassConstraint Class = 2606
	ClassSchema     Class = 2615
	ClassRule       Class = 2618 // The query of a view. An edge identifies it by the view's OID.
	ClassTrigger    Class = 2620
	ClassExtension  Class = 3079
	ClassPolicy     Class = 3256
	ClassStatistics Class = 3381
)

// DependencyKind says what happens to a dependent object when the referenced one is dropped, as in pg_depend.deptype.
type DependencyKind byte

// The dependency kinds.
const (
	DependencyNormal    DependencyKind = 'n' // It is dropped only under CASCADE.
	DependencyAutomatic DependencyKind = 'a' // It is dropped silently.
	DependencyInternal  DependencyKind = 'i' // It is dropped silently, and cannot be dropped alone.
)

// DependencyEdge states that one object or column depends on another.
type DependencyEdge struct {
	Class      Class // The class of Dependent.
	Dependent  Dependency
	Referenced Dependency
	Kind       DependencyKind
}

// ListColumnIDs returns the columns of one table among dependencies.
func ListColumnIDs(dependencies []Dependency, tableOID OID) []ColumnID {
	var ids []ColumnID
	for _, dependency := range dependencies {
		if dependency.OID == tableOID && dependency.ColumnID != 0 {
			ids = append(ids, dependency.ColumnID)
		}
	}
	return ids
}

// GetClass returns the class of an object, of an index or of a constraint.
func (c *Catalog) GetClass(oid OID) Class {
	if object := c.GetObject(oid); object != nil {
		return getObjectClass(object)
	}
	if c.GetRelation(oid).Exists() {
		return ClassRelation
	}
	return ClassConstraint
}

func getObjectClass(object Object) Class {
	switch object := object.(type) {
	case *Table:
		if object.IsType() {
			return ClassType
		}
	case *Schema:
		return ClassSchema
	case *Enum:
		return ClassType
	case *Function:
		return ClassFunction
	case *Extension:
		return ClassExtension
	case *Database:
		return ClassDatabase
	}
	return ClassRelation
}

// edgeList accumulates edges. Its methods add edges from the object chosen by start.
type edgeList struct {
	edges   []DependencyEdge
	current DependencyEdge
}

func (l *edgeList) start(class Class, oid OID, columnID ColumnID) {
	l.current = DependencyEdge{Class: class, Dependent: Dependency{oid, columnID}}
}

func (l *edgeList) add(kind DependencyKind, referenced ...Dependency) {
	for _, target := range referenced {
		l.current.Kind, l.current.Referenced = kind, target
		l.edges = append(l.edges, l.current)
	}
}

// addColumns adds edges to the columns with non-zero IDs, or to the whole table if there are none.
func (l *edgeList) addColumns(kind DependencyKind, tableOID OID, ids []ColumnID) {
	edgeCount := len(l.edges)
	for _, id := range ids {
		if id != 0 {
			l.add(kind, Dependency{tableOID, id})
		}
	}
	if len(l.edges) == edgeCount {
		l.add(kind, Dependency{OID: tableOID})
	}
}

func (l *edgeList) addType(referenced *types.Type) {
	if oid := GetDefiningOID(referenced); oid != 0 {
		l.add(DependencyNormal, Dependency{OID: oid})
	}
}

// ListDependencyEdges returns every dependency between the user's objects. The slice is read-only. The first call on
// a catalog visits every object.
func (c *Catalog) ListDependencyEdges() []DependencyEdge {
	c.edgesOnce.Do(func() {
		for object := range IterateObjects[Object](c) {
			c.edges = c.AppendEdges(c.edges, object)
		}
	})
	return slices.Clip(c.edges)
}

// AppendEdges appends the dependencies of object and of its parts.
func (c *Catalog) AppendEdges(edges []DependencyEdge, object Object) []DependencyEdge {
	sequence, isSequence := object.(*Sequence)
	return appendEdges(edges, object, isSequence && c.IsIdentitySequence(sequence))
}

func appendEdges(edges []DependencyEdge, object Object, isIdentitySequence bool) []DependencyEdge {
	list, header := edgeList{edges: edges}, object.GetHeader()
	list.start(getObjectClass(object), header.OID, 0)
	if header.SchemaOID != 0 {
		list.add(DependencyNormal, Dependency{OID: header.SchemaOID})
	}
	switch object := object.(type) {
	case *Sequence:
		if owner := (Dependency{object.OwnerTableOID, object.OwnerColumnID}); isIdentitySequence {
			list.add(DependencyInternal, owner)
		} else if owner.OID != 0 {
			list.add(DependencyAutomatic, owner)
		}
	case *Function:
		list.addType(object.ReturnType)
		for _, parameter := range object.Parameters {
			list.addType(parameter.Type)
		}
		list.add(DependencyNormal, object.Dependencies...)
	case *Table:
		if object.Kind == KindDomain {
			list.addDomainEdges(object)
			break
		}
		list.addColumnEdges(object)
		list.addConstraintEdges(object)
		list.addRuleEdges(object)
	}
	return list.edges
}

func (l *edgeList) addDomainEdges(domain *Table) {
	l.addType(domain.Columns[0].Type)
	l.add(DependencyNormal, domain.Columns[0].Dependencies...)
	for _, check := range domain.Checks {
		l.start(ClassConstraint, check.OID, 0)
		l.add(DependencyAutomatic, Dependency{OID: domain.OID})
		l.addForeign(domain, check.Dependencies)
	}
}

// addForeign adds edges to the dependencies that are not table or its columns.
func (l *edgeList) addForeign(table *Table, dependencies []Dependency) {
	for _, dependency := range dependencies {
		if dependency.OID != table.OID {
			l.add(DependencyNormal, dependency)
		}
	}
}

func (l *edgeList) addColumnEdges(table *Table) {
	for i := range table.Columns {
		column := &table.Columns[i]
		l.start(ClassRelation, table.OID, column.ID)
		l.addType(column.Type)
		if column.DefaultOID == 0 {
			continue
		}
		l.start(ClassDefault, column.DefaultOID, 0)
		if column.Generated != "" {
			l.add(DependencyInternal, Dependency{table.OID, column.ID})
		} else {
			l.add(DependencyAutomatic, Dependency{table.OID, column.ID})
		}
		l.add(DependencyNormal, column.Dependencies...)
	}
}

func (l *edgeList) addConstraintEdges(table *Table) {
	for index := range table.IterateIndexes() {
		l.start(ClassRelation, index.OID, 0)
		if index.Constraint != ConstraintNone {
			l.add(DependencyInternal, Dependency{OID: index.ConstraintOID})
			l.start(ClassConstraint, index.ConstraintOID, 0)
		}
		columnIDs, expressionColumnIDs := slices.Concat(index.GetKeyColumnIDs(), index.IncludedColumns), ListColumnIDs(index.Dependencies, table.OID)
		if index.Constraint == ConstraintNone {
			columnIDs = append(columnIDs, expressionColumnIDs...)
		} else if len(expressionColumnIDs) > 0 {
			// As in PostgreSQL, only CASCADE drops a constraint for a column of its expressions.
			l.addColumns(DependencyNormal, table.OID, expressionColumnIDs)
		}
		l.addColumns(DependencyAutomatic, table.OID, columnIDs)
		l.addForeign(table, index.Dependencies)
	}
	for _, check := range table.Checks {
		l.start(ClassConstraint, check.OID, 0)
		l.addColumns(DependencyAutomatic, table.OID, ListColumnIDs(check.Dependencies, table.OID))
		l.addForeign(table, check.Dependencies)
	}
	for _, foreignKey := range table.ForeignKeys {
		l.start(ClassConstraint, foreignKey.OID, 0)
		l.addColumns(DependencyAutomatic, table.OID, foreignKey.Columns)
		l.addColumns(DependencyNormal, foreignKey.ReferencedTableOID, foreignKey.ReferencedColumns)
		l.add(DependencyNormal, Dependency{OID: foreignKey.ReferencedIndexOID})
	}
}

// addRuleEdges adds the edges of a view's query, of triggers and of policies.
func (l *edgeList) addRuleEdges(table *Table) {
	l.start(ClassRule, table.OID, 0)
	l.add(DependencyNormal, table.Dependencies...)
	for _, trigger := range table.Triggers {
		l.start(ClassTrigger, trigger.OID, 0)
		l.add(DependencyAutomatic, Dependency{OID: table.OID})
		l.add(DependencyNormal, Dependency{OID: trigger.FunctionOID})
		l.add(DependencyNormal, trigger.Dependencies...)
		if len(trigger.UpdateColumns) > 0 {
			l.addColumns(DependencyNormal, table.OID, trigger.UpdateColumns)
		}
	}
	for _, statistics := range table.Statistics {
		l.start(ClassStatistics, statistics.OID, 0)
		l.addColumns(DependencyAutomatic, table.OID, ListColumnIDs(statistics.Dependencies, table.OID))
		l.add(DependencyNormal, Dependency{OID: statistics.SchemaOID})
		l.addForeign(table, statistics.Dependencies)
	}
	for _, policy := range table.Policies {
		l.start(ClassPolicy, policy.OID, 0)
		l.add(DependencyAutomatic, Dependency{OID: table.OID})
		l.add(DependencyNormal, policy.Dependencies...)
	}
}
