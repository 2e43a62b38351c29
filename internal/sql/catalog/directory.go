package catalog

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"sync"
)

// directoryItem is an element of a directory.
type directoryItem[T any] interface {
	ordered[T]
	comparable
	// AppendItemsOf appends the items of one entry, of which no other entry has any. It ignores its receiver.
	AppendItemsOf(items []T, e *entry) []T
}

// directory is an index over a catalog's entries. A loaded catalog builds it at its first use, and an edit updates it.
type directory[T directoryItem[T]] struct {
	once sync.Once
	list sortedList[T]
}

func listItems[T directoryItem[T]](entries iter.Seq[*entry]) []T {
	var items []T
	var kind T
	for e := range entries {
		if e != nil {
			items = kind.AppendItemsOf(items, e)
		}
	}
	slices.SortFunc(items, T.compare)
	return slices.Compact(items)
}

func (d *directory[T]) getList(c *Catalog) sortedList[T] {
	d.once.Do(func() { d.list = newSortedList(listItems[T](c.iterateEntries(0))) })
	return d.list
}

// setEdited makes d the list with the items of added in place of those of removed. Either may be nil.
func (d *directory[T]) setEdited(list sortedList[T], removed, added *entry) {
	oldItems, newItems := listItems[T](slices.Values([]*entry{removed})), listItems[T](slices.Values([]*entry{added}))
	for _, item := range oldItems {
		if _, isKept := slices.BinarySearchFunc(newItems, item, T.compare); !isKept {
			list = list.without(item)
		}
	}
	for _, item := range newItems {
		if _, isPresent := slices.BinarySearchFunc(oldItems, item, T.compare); !isPresent {
			list = list.with(item)
		}
	}
	d.once.Do(func() { d.list = list })
}

// namespace separates names that do not conflict with each other.
type namespace byte

const (
	schemaNamespace namespace = iota
	relationNamespace
	typeNamespace
	functionNamespace
	extensionNamespace
	statisticsNamespace
	roleNamespace
)

// nameEntry maps a name to the object that holds its definition: for an index, that is its table.
type nameEntry struct {
	name      string
	schemaOID OID
	objectOID OID
	namespace namespace
}

func (a nameEntry) compare(b nameEntry) int {
	if a.namespace != b.namespace || a.schemaOID != b.schemaOID {
		return cmp.Or(cmp.Compare(a.namespace, b.namespace), cmp.Compare(a.schemaOID, b.schemaOID))
	}
	return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(a.objectOID, b.objectOID))
}

func (a nameEntry) hasSameName(b nameEntry) bool {
	return a.name == b.name && a.schemaOID == b.schemaOID && a.namespace == b.namespace
}

func (nameEntry) AppendItemsOf(names []nameEntry, e *entry) []nameEntry {
	header := e.object.GetHeader()
	name := nameEntry{name: header.Name, schemaOID: header.SchemaOID, objectOID: header.OID, namespace: relationNamespace}
	switch object := e.object.(type) {
	case *Database:
		return names
	case *Role:
		name.namespace = roleNamespace
	case *Schema:
		name.namespace = schemaNamespace
	case *Enum:
		name.namespace = typeNamespace
	case *Function:
		name.namespace = functionNamespace
	case *Extension:
		name.namespace, name.schemaOID = extensionNamespace, 0
	case *Table:
		if object.Kind == KindDomain {
			name.namespace = typeNamespace
		}
		for index := range object.IterateIndexes() {
			names = append(names, nameEntry{index.Name, header.SchemaOID, header.OID, relationNamespace})
		}
		for _, statistics := range object.Statistics {
			names = append(names, nameEntry{statistics.Name, statistics.SchemaOID, header.OID, statisticsNamespace})
		}
	}
	return append(names, name)
}

// constraintName maps the name of a constraint to its table or domain. Only DDL looks one up.
type constraintName nameEntry

func (a constraintName) compare(b constraintName) int { return nameEntry(a).compare(nameEntry(b)) }

func (constraintName) AppendItemsOf(names []constraintName, e *entry) []constraintName {
	if table, isTable := e.object.(*Table); isTable {
		for constraint := range table.IterateConstraints() {
			names = append(names, constraintName{name: constraint.GetName(), schemaOID: table.SchemaOID, objectOID: table.OID})
		}
	}
	return names
}

// relationship is the way in which an object's record mentions an OID.
type relationship byte

const (
	holdsPart       relationship = iota // The OID is that of a default, index, constraint, trigger or policy of the table.
	hasForeignKeyTo                     // The table has a foreign key to the table with the OID.
	hasMember                           // The role has been granted to the role with the OID.
)

// mention maps an OID to an object whose record has it.
type mention struct {
	relationship   relationship
	oid, objectOID OID
}

func (a mention) compare(b mention) int {
	return cmp.Or(cmp.Compare(a.relationship, b.relationship), cmp.Compare(a.oid, b.oid), cmp.Compare(a.objectOID, b.objectOID))
}

func (mention) AppendItemsOf(mentions []mention, e *entry) []mention {
	if table, isTable := e.object.(*Table); isTable {
		for oid := range table.IteratePartOIDs() {
			mentions = append(mentions, mention{holdsPart, oid, e.oid})
		}
		for _, foreignKey := range table.ForeignKeys {
			mentions = append(mentions, mention{hasForeignKeyTo, foreignKey.ReferencedTableOID, e.oid})
		}
	} else if role, isRole := e.object.(*Role); isRole {
		for _, membership := range role.Members {
			mentions = append(mentions, mention{hasMember, membership.MemberOID, e.oid})
		}
	}
	return mentions
}

// dependent maps an OID to an object that depends on it, directly or by a part. Only DDL looks one up.
type dependent struct{ oid, objectOID OID }

func (a dependent) compare(b dependent) int {
	return cmp.Or(cmp.Compare(a.oid, b.oid), cmp.Compare(a.objectOID, b.objectOID))
}

func (dependent) AppendItemsOf(dependents []dependent, e *entry) []dependent {
	for _, oid := range e.typeDefinerOIDs {
		dependents = append(dependents, dependent{oid, e.oid})
	}
	for _, edge := range appendEdges(nil, e.object, false) {
		if edge.Referenced.OID != e.oid {
			dependents = append(dependents, dependent{edge.Referenced.OID, e.oid})
		}
	}
	return dependents
}
