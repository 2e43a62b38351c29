package catalog

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
)

// Names prints the names of objects as SQL text. It qualifies a name only if the search path would not find the object.
type Names struct {
	Catalog    *Catalog
	SearchPath SearchPath
}

// Qualify returns the quoted name of an object of the given schema, without the schema if isVisible.
func (n Names) Qualify(schemaOID OID, name string, isVisible bool) string {
	if isVisible {
		return types.QuoteIdentifier(name)
	}
	return types.QuoteIdentifier(n.Catalog.GetSchema(schemaOID).Name) + "." + types.QuoteIdentifier(name)
}

// IsRelationVisible reports whether the relation's unqualified name denotes it.
func (n Names) IsRelationVisible(relation Relation) bool {
	header := relation.GetHeader()
	found := n.Catalog.FindRelation(n.SearchPath, "", header.Name)
	return found.Exists() && found.GetHeader().OID == header.OID
}

// FormatRelation returns the name of a relation.
func (n Names) FormatRelation(relation Relation) string {
	header := relation.GetHeader()
	return n.Qualify(header.SchemaOID, header.Name, n.IsRelationVisible(relation))
}

// IsTypeVisible reports whether the type's unqualified name denotes it.
func (n Names) IsTypeVisible(t *types.Type) bool {
	_, name := t.GetCatalogName()
	found := n.Catalog.FindType(n.SearchPath, "", name)
	return found != nil && found.GetCatalogOID() == t.GetCatalogOID()
}

// FormatType returns the name of a type with its modifier. A user-defined type takes its name from n.Catalog.
func (n Names) FormatType(t *types.Type) string {
	definer := n.Catalog.GetObject(GetDefiningOID(t))
	if definer == nil {
		return t.FormatName()
	}
	header := definer.GetHeader()
	name := n.Qualify(header.SchemaOID, header.Name, n.IsTypeVisible(GetDefinedType(definer)))
	if t.Element != nil && t.Domain == nil {
		return name + "[]"
	}
	return name
}

// FormatBaseType returns the name of a type as if it had no modifier, as regtype prints it.
func (n Names) FormatBaseType(t *types.Type) string {
	if GetDefiningOID(t) == 0 {
		return t.String()
	}
	return n.FormatType(t)
}

// IsFunctionVisible reports whether the function's unqualified name and input types denote it.
func (n Names) IsFunctionVisible(function *Function) bool {
	if function.OID < FirstUserOID {
		return function.SchemaOID == SystemSchemaOID || slices.Contains(n.SearchPath.Schemas, n.Catalog.GetSchemaName(function))
	}
	found := n.Catalog.FindOverload(n.SearchPath, "", function.Name, function.GetInputTypes())
	return found != nil && found.OID == function.OID
}

// FormatFunction returns the name of a function.
func (n Names) FormatFunction(function *Function) string {
	if function == TimestampTrigger && n.Catalog.FindExtension(function.Name) != nil {
		return n.FormatExtensionMember(n.Catalog.FindExtension(function.Name), function.Name)
	}
	return n.Qualify(function.SchemaOID, function.Name, n.IsFunctionVisible(function))
}

// FormatExtensionMember returns the name of a function or operator class that an extension provides.
func (n Names) FormatExtensionMember(extension *Extension, name string) string {
	return n.Qualify(extension.SchemaOID, name, slices.Contains(n.SearchPath.Schemas, n.Catalog.GetSchemaName(extension)))
}

// FormatSignature returns a function's name with its input types, as regprocedure prints it.
func (n Names) FormatSignature(function *Function) string {
	return n.FormatFunction(function) + "(" + n.FormatTypeList(function.GetInputTypes(), ",") + ")"
}

// FormatTypeList joins the names of types, without their modifiers.
func (n Names) FormatTypeList(list []*types.Type, separator string) string {
	names := make([]string, len(list))
	for i, element := range list {
		names[i] = n.FormatBaseType(element)
	}
	return strings.Join(names, separator)
}

// FindOverload returns the first function with the given name and input types, or nil. schemaName may be empty.
func (c *Catalog) FindOverload(path SearchPath, schemaName, name string, inputTypes []*types.Type) *Function {
	return findFirst(c.FindFunctions(path, schemaName, name), func(function *Function) bool {
		return slices.EqualFunc(function.GetInputTypes(), inputTypes, (*types.Type).Is)
	})
}
