package pgcatalog

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// objectNames is the input and output of the reg* types under an environment's current catalog and search path.
type objectNames struct{ environment *exec.Environment }

// NewObjectNames returns the value for environment.Names. It reads environment on every use.
func NewObjectNames(environment *exec.Environment) types.ObjectNames { return objectNames{environment} }

func (n objectNames) getSchemaObjectNames() deparse.ObjectNames {
	return deparse.ObjectNames{Names: getNames(n.environment), DatabaseName: n.environment.Session.GetDatabaseName(), Fallback: n}
}

// ResolveObjectName implements types.ObjectNames.
func (n objectNames) ResolveObjectName(aliasType *types.Type, text string) (types.OID, error) {
	n.environment.RecordIdentityRead()
	switch aliasType.OID {
	case types.RegClass.OID, types.RegType.OID, types.RegNamespace.OID:
		return n.getSchemaObjectNames().ResolveObjectName(aliasType, text)
	case types.RegProc.OID:
		return n.resolveFunctionName(text)
	case types.RegProcedure.OID:
		return n.resolveSignature(text)
	case types.RegRole.OID:
		return resolveNamed(n.listRoleNames(), text, `role "%s" does not exist`)
	case types.RegCollation.OID:
		return resolveNamed(catalog.Collations, text, `collation "%s" for encoding "UTF8" does not exist`)
	default:
		return 0, sqlstate.Unsupportedf("input of type %s by name", aliasType)
	}
}

func resolveNamed(objects []catalog.NamedOID, text, errorFormat string) (types.OID, error) {
	_, name, err := deparse.ParseQualifiedName(text)
	oid := catalog.FindOID(objects, name)
	if err == nil && oid == 0 {
		err = sqlstate.Errorf(sqlstate.UndefinedObject, errorFormat, name)
	}
	return oid, err
}

// listFunctions returns the built-in and user-defined functions with a possibly qualified name.
func (n objectNames) listFunctions(text string) ([]*catalog.Function, error) {
	schemaName, name, err := deparse.ParseQualifiedName(text)
	if err != nil {
		return nil, err
	}
	c, path := n.environment.Catalog, n.environment.SearchPath
	var functions []*catalog.Function
	schemas := c.GetSearchedSchemas(path, schemaName)
	visitBuiltins(c, func(function *builtins.Function, schemaOID catalog.OID) {
		if function.Name == name && slices.Contains(schemas, c.GetSchema(schemaOID)) {
			functions = append(functions, describeBuiltin(function, schemaOID))
		}
	})
	if oid := catalog.FindOID(getTypeFunctions().names, name); oid != 0 {
		functions = append(functions, &catalog.Function{Header: catalog.Header{OID: oid}})
	}
	return append(functions, c.FindFunctions(path, schemaName, name)...), nil
}

func newUndefinedFunctionError(text string) error {
	return sqlstate.Errorf(sqlstate.UndefinedFunction, `function "%s" does not exist`, text)
}

func (n objectNames) resolveFunctionName(text string) (types.OID, error) {
	switch functions, err := n.listFunctions(text); {
	case err != nil:
		return 0, err
	case len(functions) == 0:
		return 0, newUndefinedFunctionError(text)
	case len(functions) > 1:
		return 0, sqlstate.Errorf(sqlstate.AmbiguousFunction, `more than one function named "%s"`, text)
	default:
		return functions[0].OID, nil
	}
}

// resolveSignature resolves name(type, ...), which it parses as the object of DROP FUNCTION.
func (n objectNames) resolveSignature(text string) (types.OID, error) {
	name, _, hasList := strings.Cut(text, "(")
	if !hasList {
		return 0, sqlstate.Errorf(sqlstate.InvalidTextRepresentation, "expected a left parenthesis")
	}
	if oid := catalog.FindOID(getTypeFunctions().signatures, strings.TrimPrefix(strings.ReplaceAll(text, " ", ""), "pg_catalog.")); oid != 0 {
		return oid, nil
	}
	functions, err := n.listFunctions(name)
	if err != nil {
		return 0, err
	}
	statement, err := parser.ParseStatement("DROP FUNCTION f" + text[len(name):])
	if err != nil || len(statement.GetDropStmt().GetObjects()) != 1 {
		return 0, sqlstate.Errorf(sqlstate.InvalidTextRepresentation, `invalid argument list in "%s"`, text)
	}
	var inputTypes []*types.Type
	for _, node := range statement.GetDropStmt().Objects[0].GetObjectWithArgs().GetObjargs() {
		inputType, err := n.environment.Catalog.ResolveType(n.environment.SearchPath, node.GetTypeName())
		if err != nil {
			return 0, err
		}
		inputTypes = append(inputTypes, inputType)
	}
	for _, function := range functions {
		if slices.EqualFunc(function.GetInputTypes(), inputTypes, (*types.Type).Is) {
			return function.OID, nil
		}
	}
	return 0, newUndefinedFunctionError(text)
}

// FormatObjectName implements types.ObjectNames.
func (n objectNames) FormatObjectName(aliasType *types.Type, oid types.OID) (name string, ok bool) {
	n.environment.RecordIdentityRead()
	switch aliasType.OID {
	case types.RegClass.OID, types.RegType.OID, types.RegNamespace.OID:
		return n.getSchemaObjectNames().FormatObjectName(aliasType, oid)
	case types.RegProc.OID, types.RegProcedure.OID:
		if name, ok := findName(choose(aliasType.Is(types.RegProc), getTypeFunctions().names, getTypeFunctions().signatures), oid); ok {
			return name, true
		}
		function := findFunction(n.environment.Catalog, oid)
		if function == nil {
			return "", false
		}
		names := getNames(n.environment)
		return choose(aliasType.Is(types.RegProc), names.FormatFunction, names.FormatSignature)(function), true
	case types.RegRole.OID:
		name, ok = findName(n.listRoleNames(), oid)
	case types.RegCollation.OID:
		name, ok = findName(catalog.Collations, oid)
	}
	return types.QuoteIdentifier(name), ok
}

func (n objectNames) listRoleNames() []catalog.NamedOID {
	return mapSlice(n.environment.Catalog.ListRoles(), func(role *catalog.Role) catalog.NamedOID {
		return catalog.NamedOID{OID: role.OID, Name: n.environment.GetRoleNames().GetName(role.OID)}
	})
}
