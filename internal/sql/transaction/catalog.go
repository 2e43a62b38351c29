package transaction

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// The entries of catalogReads that stand for several objects.
const (
	// wholeCatalog is every object, and the absence of all others.
	wholeCatalog catalog.OID = iota
	// routineCalls covers no object. Its lock makes a change of any relation's columns wait for the callers of routines.
	routineCalls
	// allRowTypes is the columns of every relation, and allNonRelations every object other than a table or view.
	allRowTypes
	allNonRelations
)

// definitionFlag, with the OID of a stored object, is the entry for only the type that it defines, or for a sequence's parameters.
const definitionFlag catalog.OID = 1 << 31

// catalogReads lists the objects that the transaction has used. It implements exec.CatalogObserver.
//
// Relations, sequences, functions and types are tracked one by one, and a schema through its members. holdUnder takes every
// extension and role as used, so a path that reaches one needs no hook.
type catalogReads struct {
	oids    []catalog.OID
	storage *storageTxn
	// accesses has the roles under which relations, sequences and functions have been used. It is sorted by role and object.
	accesses []plan.ObjectAccess
	// membershipTests has the arguments of RecordMembershipTest. It is sorted like accesses.
	membershipTests []plan.ObjectAccess
	// passedComparison is the last one in which compareRoles has found no lost membership.
	passedComparison membershipComparison
	// isEditing is set during DDL, whose result would lack the changes of a catalog that was adopted meanwhile.
	isEditing bool
}

func (c *catalogReads) add(oid catalog.OID) {
	if !slices.Contains(c.oids, oid) {
		c.oids = append(c.oids, oid)
		c.storage.shareObject(oid)
	}
}

// addWithoutLock is add for an object whose change waits for every transaction that holds locks.
func (c *catalogReads) addWithoutLock(oid catalog.OID) {
	if !slices.Contains(c.oids, oid) {
		c.oids = append(c.oids, oid)
	}
}

// addDefinition locks the row type of a relation, whose change does not wait for every transaction.
func (c *catalogReads) addDefinition(oid catalog.OID) {
	switch {
	case catalog.IsTemporary(oid):
	case isRelation(c.storage.runner.Session.schema.Catalog.GetObject(oid)):
		c.add(oid | definitionFlag)
	default:
		c.addWithoutLock(oid | definitionFlag)
	}
}

func (c *catalogReads) ReadFunction(oid catalog.OID) {
	c.addWithoutLock(oid)
	c.RecordAccess(plan.ObjectAccess{ObjectOID: oid})
}

func (c *catalogReads) ReadTypes(definerOIDs []catalog.OID) {
	for _, oid := range definerOIDs {
		c.addDefinition(oid)
	}
}

func (c *catalogReads) ReadCatalog() { c.add(wholeCatalog) }

func (c *catalogReads) ReadTables(tables []*catalog.Table) {
	for _, table := range tables {
		c.storage.startQuery()
		if table.OID < catalog.FirstUserOID {
			c.ReadCatalog()
		} else {
			c.add(table.OID)
		}
		if catalog.IsTemporary(table.OID) {
			c.readTemporaryColumns(table)
		}
	}
}

// readTemporaryColumns registers their types and the sequences of their defaults, because holdUnder compares committed catalogs.
func (c *catalogReads) readTemporaryColumns(table *catalog.Table) {
	for i := range table.Columns {
		c.ReadTypes(catalog.AppendDefinerOIDs(nil, table.Columns[i].Type))
		for _, dependency := range table.Columns[i].Dependencies {
			c.addDefinition(dependency.OID)
		}
	}
}

func (c *catalogReads) truncate(count int) {
	c.oids = c.oids[:min(count, len(c.oids))]
	if count == 0 {
		c.accesses, c.membershipTests = c.accesses[:0], c.membershipTests[:0]
		c.passedComparison = membershipComparison{}
	}
}

// holdUnder reports whether statements that have read the first count objects of before would do the same in after. An error is
// that of the statement's meter, and so tells nothing about the catalogs.
func (c *catalogReads) holdUnder(count int, before, after *catalog.Catalog) (bool, error) {
	used := c.oids[:count]
	if before == after {
		return true, nil
	} else if c.hasReadChange(count, before, after) {
		return false, nil
	}
	for _, change := range catalog.Diff(before, after) {
		old, current := before.GetObject(change.OID), after.GetObject(change.OID)
		if before.HasSameDefinition(after, change.OID) && old != nil {
			continue
		}
		if old != nil {
			if isAffected, err := c.isAffected(used, before, after, old); isAffected || err != nil {
				return false, err
			}
		}
		if current != nil && c.hidesObject(used, before, after, old, current) {
			return false, nil
		}
	}
	return true, nil
}

// isAffected reports whether the entries in used depend on the difference between old, an object of before, and its version in after.
func (c *catalogReads) isAffected(used []catalog.OID, before, after *catalog.Catalog, old catalog.Object) (bool, error) {
	oid := old.GetHeader().OID
	if slices.Contains(used, oid) || !isRelation(old) && slices.Contains(used, allNonRelations) {
		return true, nil
	}
	switch old := old.(type) {
	case *catalog.Schema:
		return c.isAffectedBySchema(used, before, after, old)
	case *catalog.Table:
		if current := after.GetTable(oid); isRelation(old) && hasSameColumns(old, current) {
			return isUsed(used, before, old) && !hasSameRowType(old, current), nil
		}
	}
	return isUsed(used, before, old) || isRelation(old) && slices.Contains(used, allRowTypes), nil
}

// isAffectedBySchema is isAffected for a schema. A change of its name or of USAGE on it amounts to dropping and creating its members.
func (c *catalogReads) isAffectedBySchema(used []catalog.OID, before, after *catalog.Catalog, old *catalog.Schema) (_ bool, err error) {
	const stepsPerRole = 32
	meter := c.storage.runner.meter
	// The members of a dropped schema have changes of their own.
	current := after.GetSchema(old.OID)
	changesUsage := func(role *catalog.Role) bool {
		err = meter.Step(stepsPerRole)
		return err != nil || role.OID >= catalog.UserRoleOID &&
			before.HasPrivilege(role.OID, old, catalog.PrivilegeUsage) != before.HasPrivilege(role.OID, current, catalog.PrivilegeUsage)
	}
	if current == nil || current.Name == old.Name && !slices.ContainsFunc(before.ListRoles(), changesUsage) || err != nil {
		return false, err
	}
	for member := range catalog.IterateObjects[catalog.Object](before) {
		if err := meter.Step(1); err != nil {
			return false, err
		} else if member.GetHeader().SchemaOID == old.OID && (isUsed(used, before, member) || c.hidesObject(used, before, after, nil, member)) {
			return true, nil
		}
	}
	return false, nil
}

// isUsed reports whether the entries in used cover an object of committed. It leaves the types of their relations' columns to
// hasReadChange.
func isUsed(used []catalog.OID, committed *catalog.Catalog, object catalog.Object) bool {
	oid := object.GetHeader().OID
	if slices.Contains(used, oid) || slices.Contains(used, oid|definitionFlag) {
		return true
	}
	switch object.(type) {
	case *catalog.Function, *catalog.Table, *catalog.Enum, *catalog.Database:
		return false
	case *catalog.Sequence:
		// A plan holds the parameters of its tables' sequences before it takes a value.
		return slices.ContainsFunc(used, func(entry catalog.OID) bool { return hasDefaultOn(committed.GetTable(entry), oid) })
	}
	return true
}

// hasDefaultOn reports whether a column of table, which may be nil, depends on the sequence sequenceOID.
func hasDefaultOn(table *catalog.Table, sequenceOID catalog.OID) bool {
	return table != nil && slices.ContainsFunc(table.Columns, func(column catalog.Column) bool {
		return slices.Contains(column.Dependencies, catalog.Dependency{OID: sequenceOID})
	})
}

// matchesSameReferences reports whether old, which may be nil, and current have the same qualified name and, as functions, match the same calls.
func matchesSameReferences(old, current catalog.Object) bool {
	if old == nil || old.GetHeader().SchemaOID != current.GetHeader().SchemaOID || old.GetHeader().Name != current.GetHeader().Name {
		return false
	}
	before, wasFunction := old.(*catalog.Function)
	after, isFunction := current.(*catalog.Function)
	return !isFunction || wasFunction &&
		slices.EqualFunc(before.Parameters, after.Parameters, func(a, b catalog.Parameter) bool {
			return a.Name == b.Name && a.Mode == b.Mode && a.Type.Is(b.Type) && (a.Default == "") == (b.Default == "")
		})
}

// hasReadChange reports whether the first count objects include the whole catalog, or one that differs in after.
func (c *catalogReads) hasReadChange(count int, before, after *catalog.Catalog) bool {
	return slices.ContainsFunc(c.oids[:count], func(oid catalog.OID) bool {
		if before.GetTable(oid) != nil {
			return !before.HasSameTable(after, oid)
		}
		return oid == wholeCatalog || oid >= catalog.FirstUserOID && before.GetObject(oid) != nil && !before.HasSameRecord(after, oid)
	})
}

func isRelation(object catalog.Object) bool {
	table, isTable := object.(*catalog.Table)
	return isTable && !table.IsType()
}

func hasSameColumns(before, after *catalog.Table) bool {
	return after != nil && slices.EqualFunc(before.Columns, after.Columns, func(a, b catalog.Column) bool {
		return a.Name == b.Name && a.Type.Is(b.Type) && a.Type.Typmod == b.Type.Typmod
	})
}

func hasSameRowType(before, after *catalog.Table) bool {
	return hasSameColumns(before, after) && before.Name == after.Name && before.SchemaOID == after.SchemaOID
}

// RecordRoutineCall precedes the execution of a routine.
func (r *Runner) RecordRoutineCall() { r.catalogReads.add(routineCalls) }

// hidesObject reports whether a name that resolved in before could resolve to current or one of its indexes instead. old is the
// earlier version of current, or nil. An object that has lost the name counts as changed instead, so several changes hold together
// if each holds, as ExcludeReaders assumes.
func (c *catalogReads) hidesObject(used []catalog.OID, before, after *catalog.Catalog, old, current catalog.Object) bool {
	header := current.GetHeader()
	names := listNewIndexNames(old, current)
	if !matchesSameReferences(old, current) {
		names = append(names, header.Name)
		if _, isFunction := current.(*catalog.Function); isFunction && len(builtins.LookupFunctions(header.Name)) > 0 {
			return true
		} else if catalog.GetDefinedType(current) != nil && c.hidesType(used, before, header.Name) {
			return true
		}
	}
	hasNamesake := func(name string) bool {
		return before.HasOtherObjectNamed(name, header.OID) && after.HasOtherObjectNamed(name, header.OID)
	}
	// The schemas of one database often have equal index names, so only a used index counts.
	isHiddenIndex := func(oid catalog.OID) bool {
		index := before.GetRelation(oid).Index
		return index != nil && slices.Contains(names, index.Name)
	}
	return slices.ContainsFunc(names, hasNamesake) || len(names) > 0 && slices.ContainsFunc(used, isHiddenIndex)
}

// listNewIndexNames returns the names of the indexes of current that old, which may be nil, does not have in the same schema.
func listNewIndexNames(old, current catalog.Object) (names []string) {
	table, isTable := current.(*catalog.Table)
	if !isTable {
		return nil
	}
	oldTable, _ := old.(*catalog.Table)
	for index := range table.IterateIndexes() {
		if oldTable == nil || oldTable.SchemaOID != table.SchemaOID || oldTable.FindIndex(index.Name) == nil {
			names = append(names, index.Name)
		}
	}
	return names
}

// hidesType is the part of hidesObject for a new type name that conflicts with a built-in type, or through the name of an array type.
func (c *catalogReads) hidesType(used []catalog.OID, before *catalog.Catalog, name string) bool {
	if types.LookupName(name) != nil && slices.Index(c.storage.runner.environment.SearchPath.Schemas, catalog.SystemSchemaName) > 0 {
		return true
	}
	return slices.ContainsFunc(used, func(entry catalog.OID) bool {
		definer := before.GetObject(entry &^ definitionFlag)
		return entry&definitionFlag != 0 && definer != nil && (name == "_"+definer.GetHeader().Name || "_"+name == definer.GetHeader().Name)
	})
}

// observedNames registers the objects that values of regclass and similar types name.
type observedNames struct {
	types.ObjectNames
	reads *catalogReads
}

func (n observedNames) ResolveObjectName(aliasType *types.Type, name string) (types.OID, error) {
	oid, err := n.ObjectNames.ResolveObjectName(aliasType, name)
	n.reads.add(oid)
	// The OID of a type or an index need not be that of an object.
	current := n.reads.storage.runner.environment.Catalog
	n.reads.ReadTypes(catalog.AppendDefinerOIDs(nil, current.GetType(oid)))
	if table := current.GetOwningTable(oid); table != nil {
		n.reads.add(table.OID)
	}
	return oid, err
}

func (n observedNames) FormatObjectName(aliasType *types.Type, oid types.OID) (string, bool) {
	n.reads.ReadCatalog()
	return n.ObjectNames.FormatObjectName(aliasType, oid)
}
