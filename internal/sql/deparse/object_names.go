package deparse

import (
	"strings"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// ObjectNames is the input and output of regclass, regtype and regnamespace under one catalog and search path.
type ObjectNames struct {
	catalog.Names
	// DatabaseName is the only name that the first of three parts may have.
	DatabaseName string
	// Fallback handles the other reg* types.
	Fallback types.ObjectNames
}

// ResolveObjectName implements types.ObjectNames.
func (n ObjectNames) ResolveObjectName(aliasType *types.Type, text string) (types.OID, error) {
	switch aliasType.OID {
	case types.RegClass.OID:
		relation, err := n.ResolveRelationName(text)
		if err != nil {
			return 0, err
		}
		return relation.GetHeader().OID, nil
	case types.RegType.OID:
		resolved, err := n.ResolveTypeName(text)
		if err != nil {
			return 0, err
		}
		return resolved.GetCatalogOID(), nil
	case types.RegNamespace.OID:
		name, err := ParseSimpleName(text)
		if err != nil {
			return 0, err
		}
		schema, err := n.Catalog.ResolveSchema(name)
		if err != nil {
			return 0, err
		}
		return schema.OID, nil
	default:
		return n.Fallback.ResolveObjectName(aliasType, text)
	}
}

// FormatObjectName implements types.ObjectNames.
func (n ObjectNames) FormatObjectName(aliasType *types.Type, oid types.OID) (string, bool) {
	switch aliasType.OID {
	case types.RegClass.OID:
		if relation := n.Catalog.GetRelation(oid); relation.Exists() {
			return n.FormatRelation(relation), true
		}
	case types.RegType.OID:
		if found := n.Catalog.GetType(oid); found != nil {
			return n.FormatBaseType(found), true
		}
	case types.RegNamespace.OID:
		if schema := n.Catalog.GetSchema(oid); schema != nil {
			return types.QuoteIdentifier(schema.Name), true
		}
	default:
		return n.Fallback.FormatObjectName(aliasType, oid)
	}
	return "", false
}

// storedObjectNames is the output of the reg* types in stored text. It records the dependencies of printer.
type storedObjectNames struct {
	types.ObjectNames
	printer *printer
}

// FormatObjectName implements types.ObjectNames. It returns false, which prints the OID, unless OIDs vary by release.
func (n storedObjectNames) FormatObjectName(aliasType *types.Type, oid types.OID) (string, bool) {
	name, exists := n.ObjectNames.FormatObjectName(aliasType, oid)
	isFunction := aliasType.Is(types.RegProc) || aliasType.Is(types.RegProcedure)
	switch {
	case !exists:
	case isFunction && oid < catalog.FirstUserOID:
		if bareName, _, _ := strings.Cut(name, "("); len(builtins.LookupFunctions(bareName)) > 0 {
			name = catalog.JoinName(catalog.SystemSchemaName, name)
		}
		return name, true
	case aliasType.Is(types.RegType):
		n.printer.AddDependency(catalog.Dependency{OID: catalog.GetDefiningOID(n.printer.Names.Catalog.GetType(oid))})
	case isFunction || aliasType.Is(types.RegClass) || aliasType.Is(types.RegNamespace):
		n.printer.AddDependency(catalog.Dependency{OID: oid})
	case aliasType.Is(types.RegRole) && oid >= catalog.FirstUserOID:
	default:
		return name, true
	}
	return "", false
}

// removeDatabaseName shortens database.schema.name to schema.name.
func (n ObjectNames) removeDatabaseName(text string) string {
	first, rest, _ := cutIdentifier(text, '.')
	rest, isQualified := strings.CutPrefix(rest, ".")
	if _, last, _ := cutIdentifier(rest, '.'); isQualified && first == n.DatabaseName && strings.HasPrefix(last, ".") {
		return rest
	}
	return text
}

// ResolveRelationName returns the relation with a possibly qualified and quoted name.
func (n ObjectNames) ResolveRelationName(text string) (catalog.Relation, error) {
	schemaName, name, err := ParseQualifiedName(n.removeDatabaseName(text))
	if err == nil && schemaName != "" {
		_, err = n.Catalog.ResolveSchema(schemaName)
	}
	if err != nil {
		return catalog.Relation{}, err
	}
	return n.Catalog.ResolveRelation(n.SearchPath, schemaName, name)
}

// ResolveTypeName returns the type that text names in SQL syntax.
func (n ObjectNames) ResolveTypeName(text string) (*types.Type, error) {
	typeName, err := parser.ParseTypeName(n.removeDatabaseName(text))
	if err != nil {
		return nil, err
	}
	return n.Catalog.ResolveType(n.SearchPath, typeName)
}

// maxNameLength is the length in bytes to which an identifier is truncated.
const maxNameLength = 63

func newNameSyntaxError() error { return sqlstate.Errorf(sqlstate.InvalidName, "invalid name syntax") }

// ParseSimpleName returns the identifier that text consists of.
func ParseSimpleName(text string) (string, error) {
	name, rest, ok := cutIdentifier(text, '.')
	if !ok || rest != "" {
		return "", newNameSyntaxError()
	}
	return name, nil
}

// ParseQualifiedName splits a name of one or two identifiers. schemaName is empty if there is one.
func ParseQualifiedName(text string) (schemaName, name string, err error) {
	first, rest, ok := cutIdentifier(text, '.')
	if ok && rest == "" {
		return "", first, nil
	}
	if rest, isQualified := strings.CutPrefix(rest, "."); ok && isQualified {
		name, rest, ok = cutIdentifier(rest, '.')
		if ok && rest == "" {
			return first, name, nil
		}
		if ok && rest[0] == '.' {
			return "", "", sqlstate.Errorf(sqlstate.FeatureNotSupported, `cross-database references are not implemented: "%s"`, text)
		}
	}
	return "", "", newNameSyntaxError()
}

// cutIdentifier removes a quoted or unquoted identifier, with the white space around it, from the start of text.
func cutIdentifier(text string, separator rune) (name, rest string, ok bool) {
	const spaces = " \t\n\r\f"
	rest = strings.TrimLeft(text, spaces)
	if !strings.HasPrefix(rest, `"`) {
		end := strings.IndexAny(rest+" ", spaces+string(separator))
		name, rest, ok = strings.Map(lowerASCII, rest[:end]), rest[end:], end > 0
	}
	for isFirst := true; strings.HasPrefix(rest, `"`); isFirst = false {
		var part string
		part, rest, ok = strings.Cut(rest[1:], `"`)
		if !isFirst {
			name += `"`
		}
		name += part
	}
	return strings.ToValidUTF8(name[:min(len(name), maxNameLength)], ""), strings.TrimLeft(rest, spaces), ok
}

func lowerASCII(character rune) rune {
	if character >= 'A' && character <= 'Z' {
		return character - 'A' + 'a'
	}
	return character
}
