package pgcatalog

import (
	"cmp"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
)

const (
	languageClass catalog.Class = 2612
	// extensionMembership is the pg_depend.deptype of an extension's objects.
	extensionMembership catalog.DependencyKind = 'e'
)

// addDependency derives the class of the referenced object if referencedClass is 0.
func (s *scan) addDependency(edge catalog.DependencyEdge, referencedClass catalog.Class) {
	if s.accepts("classid", edge.Class) && s.accepts("deptype", byte(edge.Kind)) &&
		s.accepts("objid", edge.Dependent.OID) && s.accepts("refobjid", edge.Referenced.OID) {
		if referencedClass == 0 {
			referencedClass = s.Catalog.GetClass(edge.Referenced.OID)
		}
		s.add("classid", edge.Class, "objid", edge.Dependent.OID, "objsubid", edge.Dependent.ColumnID, "refclassid", referencedClass,
			"refobjid", edge.Referenced.OID, "refobjsubid", edge.Referenced.ColumnID, "deptype", byte(edge.Kind))
	}
}

func (s *scan) addWholeDependency(class catalog.Class, oid catalog.OID, kind catalog.DependencyKind, referencedClass catalog.Class, referencedOID catalog.OID) {
	s.addDependency(catalog.DependencyEdge{
		Class: class, Dependent: catalog.Dependency{OID: oid}, Referenced: catalog.Dependency{OID: referencedOID}, Kind: kind}, referencedClass)
}

// getExpectedTableOID returns the OID that the query requires of the named column if that is of a relation or of a part
// of a table, and otherwise 0.
func (s *scan) getExpectedTableOID(name string) catalog.OID {
	oid := catalog.OID(s.getExpected(name).GetInt())
	return choose(s.Catalog.GetRelation(oid).Exists() || s.Catalog.GetOwningTable(oid) != nil, oid, 0)
}

func (s *scan) listDependencies() {
	// The OID of a table or of a part of one is the same in an edge and in pg_depend, so it filters before any lookup.
	dependent, referenced := s.getExpectedTableOID("objid"), s.getExpectedTableOID("refobjid")
	for _, edge := range s.Catalog.ListDependencyEdges() {
		if dependent != 0 && edge.Dependent.OID != dependent || referenced != 0 && edge.Referenced.OID != referenced ||
			!s.accepts("classid", edge.Class) {
			continue
		}
		if edge.Class == catalog.ClassRule {
			edge.Dependent.OID = s.Catalog.GetTable(edge.Dependent.OID).GetRuleOID()
		}
		var referencedClass catalog.Class
		if edge.Class == catalog.ClassType {
			edge.Dependent.OID = getVisibleOID(s.Catalog, edge.Dependent.OID)
		}
		if oid := getVisibleOID(s.Catalog, edge.Referenced.OID); oid != edge.Referenced.OID {
			edge.Referenced, referencedClass = catalog.Dependency{OID: oid}, catalog.ClassType
		}
		s.addDependency(edge, referencedClass)
	}
	if !s.accepts("deptype", byte(catalog.DependencyInternal)) && !s.accepts("deptype", byte(extensionMembership)) {
		return
	}
	s.addWholeDependency(languageClass, plpgsqlLanguageOID, extensionMembership, catalog.ClassExtension, plpgsqlExtensionOID)
	for object := range catalog.IterateObjects[catalog.Object](s.Catalog) {
		if defined := catalog.GetDefinedType(object); defined != nil && defined.GetArrayType() != nil {
			s.addWholeDependency(catalog.ClassType, defined.GetArrayType().GetCatalogOID(), catalog.DependencyInternal, catalog.ClassType, defined.GetCatalogOID())
		}
		switch object := object.(type) {
		case *catalog.Table:
			if object.Kind == catalog.KindCompositeType {
				s.addWholeDependency(catalog.ClassRelation, object.OID, catalog.DependencyInternal, catalog.ClassType, object.RowType.OID)
			} else if !object.IsType() {
				s.addWholeDependency(catalog.ClassType, object.RowType.OID, catalog.DependencyInternal, catalog.ClassRelation, object.OID)
			}
			if object.Query != "" {
				s.addWholeDependency(catalog.ClassRule, object.GetRuleOID(), catalog.DependencyInternal, catalog.ClassRelation, object.OID)
			}
		case *catalog.Extension:
			if object.Type != nil {
				s.addWholeDependency(catalog.ClassType, object.Type.OID, extensionMembership, catalog.ClassExtension, object.OID)
				s.addWholeDependency(catalog.ClassType, object.Type.GetArrayType().OID, extensionMembership, catalog.ClassExtension, object.OID)
			}
			functions, _ := builtins.LookupExtensionFunctions(object.Name)
			for _, function := range functions {
				s.addWholeDependency(catalog.ClassFunction, function.OID, extensionMembership, catalog.ClassExtension, object.OID)
			}
		}
	}
}

// description is a row of pg_description.
type description struct {
	class    catalog.Class
	oid      catalog.OID
	columnID catalog.ColumnID
	text     string
}

// listObjectDescriptions returns the comments of an object and of its parts.
func listObjectDescriptions(c *catalog.Catalog, object catalog.Object) []description {
	var descriptions []description
	add := func(class catalog.Class, oid catalog.OID, columnID catalog.ColumnID, text string) {
		if text != "" {
			descriptions = append(descriptions, description{class, oid, columnID, text})
		}
	}
	header := object.GetHeader()
	add(c.GetClass(header.OID), getVisibleOID(c, header.OID), 0, header.Comment)
	table, ok := object.(*catalog.Table)
	if !ok {
		return descriptions
	}
	add(catalog.ClassType, table.RowType.OID, 0, table.RowTypeComment)
	for i := range table.Columns {
		add(catalog.ClassRelation, table.OID, table.Columns[i].ID, table.Columns[i].Comment)
	}
	for index := range table.IterateIndexes() {
		add(catalog.ClassRelation, index.OID, 0, index.Comment)
	}
	for constraint := range table.IterateConstraints() {
		oid, _, comment := constraint.GetFields()
		add(catalog.ClassConstraint, oid, 0, *comment)
	}
	for _, trigger := range table.Triggers {
		add(catalog.ClassTrigger, trigger.OID, 0, trigger.Comment)
	}
	for _, statistics := range table.Statistics {
		add(catalog.ClassStatistics, statistics.OID, 0, statistics.Comment)
	}
	for _, policy := range table.Policies {
		add(catalog.ClassPolicy, policy.OID, 0, policy.Comment)
	}
	return descriptions
}

func (s *scan) listDescriptions() {
	descriptions := []description{{catalog.ClassExtension, plpgsqlExtensionOID, 0, plpgsqlExtension.Comment}}
	for object := range catalog.IterateObjects[catalog.Object](s.Catalog) {
		if object.GetHeader().OID != catalog.DatabaseOID {
			descriptions = append(descriptions, listObjectDescriptions(s.Catalog, object)...)
		}
	}
	for _, found := range descriptions {
		s.add("objoid", found.oid, "classoid", found.class, "objsubid", found.columnID, "description", found.text)
	}
}

// findDescription returns the comment of an object or column, or an empty string. A class of 0 matches any.
func findDescription(c *catalog.Catalog, class catalog.Class, oid catalog.OID, columnID catalog.ColumnID) string {
	object := cmp.Or(c.GetObject(oid), c.GetTypeDefiner(oid))
	if object == nil {
		table := c.GetOwningTable(oid)
		if table == nil {
			return ""
		}
		object = table
	}
	for _, found := range listObjectDescriptions(c, object) {
		if found.oid == oid && found.columnID == columnID && (class == 0 || class == found.class) {
			return found.text
		}
	}
	return ""
}
