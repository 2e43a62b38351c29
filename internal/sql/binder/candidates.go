package binder

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// listCandidates returns the functions that a name can denote, in search order. qualifier is a schema name, an
// identity or empty.
func (b *Binder) listCandidates(qualifier, name string) []*builtins.Function {
	if oid, isIdentity := catalog.ParseIdentity(qualifier); isIdentity {
		return b.listFunctionsByIdentity(oid, name)
	}
	if qualifier != "" {
		_, err := b.Options.Catalog.ResolveSchema(qualifier)
		b.check(cmp.Or(err, b.Options.Catalog.CheckUsage(b.getSearchPath(), qualifier)))
	}
	candidates := ListFunctions(b.Options.Catalog, b.getSearchPath(), qualifier, name, b.Options.LookupSystemFunctions)
	if path := b.getSearchPath(); path.TrustedOwnerOIDs != nil {
		path.TrustedOwnerOIDs = nil
		b.HasHiddenCandidates = b.HasHiddenCandidates ||
			len(ListFunctions(b.Options.Catalog, path, qualifier, name, b.Options.LookupSystemFunctions)) > len(candidates)
	}
	if b.Options.Format1Dependencies == nil || b.storedTextDepth > 0 {
		return candidates
	}
	recorded := slices.DeleteFunc(slices.Clone(candidates), func(candidate *builtins.Function) bool {
		return candidate.Definition != nil && !slices.Contains(b.Options.Format1Dependencies, catalog.Dependency{OID: candidate.OID})
	})
	if len(recorded) > 0 {
		return recorded
	}
	return candidates
}

func (b *Binder) listFunctionsByIdentity(oid catalog.OID, name string) []*builtins.Function {
	switch object := b.Options.Catalog.GetObject(oid).(type) {
	case *catalog.Extension:
		return listExtensionFunctions(object, name)
	case *catalog.Function:
		if oid >= catalog.FirstUserOID {
			return []*builtins.Function{DescribeUserFunction(object)}
		}
	}
	b.failf(sqlstate.UndefinedFunction, "function %s with OID %d does not exist", name, oid)
	return nil
}

// ListFunctions returns the functions with the given name in search order. schemaName may be empty, and
// lookupSystemFunctions may be nil.
func ListFunctions(schemas *catalog.Catalog, path catalog.SearchPath, schemaName, name string,
	lookupSystemFunctions func(string) []*builtins.Function) []*builtins.Function {
	var functions []*builtins.Function
	for _, schema := range schemas.GetSearchedSchemas(path, schemaName) {
		isSystem := schema.OID == catalog.SystemSchemaOID
		if isSystem {
			functions = append(append(functions, builtins.LookupFunctions(name)...), windowFunctions[name]...)
		}
		if lookupSystemFunctions != nil && (isSystem || schemaName == catalog.InformationSchemaName) {
			functions = append(functions, lookupSystemFunctions(name)...)
		}
		// As in PostgreSQL, a temporary function must be qualified.
		if isSystem || schema.OID == catalog.TemporarySchemaOID && schemaName == "" {
			continue
		}
		for _, function := range schemas.FindFunctionsInSchema(schema.OID, name) {
			if !schemas.IsHidden(path, schemaName, function.OID) {
				functions = append(functions, DescribeUserFunction(function))
			}
		}
		for extension := range schemas.IterateExtensions() {
			if extension.SchemaOID == schema.OID {
				functions = append(functions, listExtensionFunctions(extension, name)...)
			}
		}
	}
	return functions
}

func listExtensionFunctions(extension *catalog.Extension, name string) []*builtins.Function {
	var matches []*builtins.Function
	functions, _ := builtins.LookupExtensionFunctions(extension.Name)
	for _, function := range functions {
		if function.Name == name {
			matches = append(matches, function)
		}
	}
	return matches
}

// isAddedAfterFormat1Text reports whether column is a table's column that did not exist when the text was stored.
// Format 1 records a dependency on each column whose table and name a standard body mentions.
func (b *Binder) isAddedAfterFormat1Text(column *plan.Expr, name string) bool {
	dependencies := b.Options.Format1Dependencies
	if dependencies == nil || b.storedTextDepth > 0 || column.Kind != plan.ExprColumn {
		return false
	}
	register := b.Registers[column.Column]
	return slices.Contains(dependencies, catalog.Dependency{OID: register.TableOID}) &&
		!slices.Contains(dependencies, catalog.Dependency{OID: register.TableOID, ColumnID: register.Number}) &&
		b.Options.Catalog.GetTable(register.TableOID).GetColumn(register.Number).Name == name
}
