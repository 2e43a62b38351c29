package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var parameterModes = map[pg.FunctionParameterMode]catalog.ParameterMode{
	pg.FunctionParameterMode_FUNC_PARAM_DEFAULT: catalog.ModeIn, pg.FunctionParameterMode_FUNC_PARAM_IN: catalog.ModeIn,
	pg.FunctionParameterMode_FUNC_PARAM_OUT: catalog.ModeOut, pg.FunctionParameterMode_FUNC_PARAM_INOUT: catalog.ModeInOut,
	pg.FunctionParameterMode_FUNC_PARAM_VARIADIC: catalog.ModeVariadic, pg.FunctionParameterMode_FUNC_PARAM_TABLE: catalog.ModeTable,
}

func newFunctionDefinitionError(format string, args ...any) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.InvalidFunctionDefinition, format, args...)
}

func (e *executor) createFunction(statement *pg.CreateFunctionStmt) error {
	header, err := e.resolveNewName(statement.Funcname)
	if err != nil {
		return err
	}
	schema, name := e.Catalog.GetSchema(header.SchemaOID), header.Name
	function := &catalog.Function{Header: header, IsProcedure: statement.IsProcedure, Volatility: catalog.Volatile, Parallel: 'u'}
	for _, node := range statement.Parameters {
		if err := e.appendParameter(function, node.GetFunctionParameter()); err != nil {
			return err
		}
	}
	if err := e.setReturnType(function, statement.ReturnType); err != nil {
		return err
	}
	if statement.SqlBody != nil {
		if err := e.setStandardBody(function, statement); err != nil {
			return err
		}
	}
	if err := e.applyFunctionOptions(function, statement.Options); err != nil {
		return err
	}
	switch existing := e.Catalog.FindOverload(catalog.StoredSearchPath, schema.Name, name, function.GetInputTypes()); {
	case existing == nil:
		function.OID = e.editor.AllocateOIDs(schema.OID, 1)
	case !hasInputTypes(existing, function.GetInputTypes()):
		return sqlstate.Unsupportedf(`overloading function "%s" on a domain and its base type`, name)
	case !statement.Replace:
		return sqlstate.Errorf(sqlstate.DuplicateFunction, `function "%s" already exists with same argument types`, name)
	default:
		if err := cmp.Or(e.checkOwner(existing), e.checkReplacement(existing, function)); err != nil {
			return err
		}
		function.Header = existing.Header
	}
	if err := e.put(function); err != nil {
		return err
	}
	return e.checkFunctionBody(e.Catalog.GetFunction(function.OID))
}

// hasInputTypes is stricter than FindOverload, to which a domain equals its base type.
func hasInputTypes(function *catalog.Function, inputTypes []*types.Type) bool {
	return slices.EqualFunc(function.GetInputTypes(), inputTypes, func(a, b *types.Type) bool { return a.GetCatalogOID() == b.GetCatalogOID() })
}

// setStandardBody stores a body that is written as RETURN or BEGIN ATOMIC.
func (e *executor) setStandardBody(function *catalog.Function, statement *pg.CreateFunctionStmt) error {
	for _, node := range statement.Options {
		switch option := node.GetDefElem(); {
		case option.Defname == "as":
			return newFunctionDefinitionError("duplicate function body specified")
		case option.Defname == "language" && getOptionText(option.Arg) != catalog.LanguageSQL:
			return newFunctionDefinitionError("inline SQL function body only valid for language SQL")
		}
	}
	if slices.ContainsFunc(function.GetInputTypes(), (*types.Type).IsPolymorphic) {
		return newFunctionDefinitionError("SQL function with unquoted function body cannot have polymorphic arguments")
	}
	stored, err := e.getFormatter().FormatBody(function, statement.SqlBody)
	function.Language, function.Body, function.HasStandardBody = catalog.LanguageSQL, stored.Text, true
	function.Dependencies = mergeDependencies(function.Dependencies, stored.Dependencies)
	return err
}

// stripModifier returns the type of a parameter or a result, which keeps only the modifier of a domain.
func stripModifier(declared *types.Type) *types.Type {
	if declared.IsNamedByDomain() {
		return declared
	}
	return declared.GetBaseType()
}

func (e *executor) appendParameter(function *catalog.Function, node *pg.FunctionParameter) error {
	parameterType, err := e.Catalog.ResolveType(e.SearchPath, node.ArgType)
	if err != nil {
		return err
	}
	parameter := catalog.Parameter{Name: node.Name, Mode: parameterModes[node.Mode], Type: stripModifier(parameterType)}
	switch {
	case node.ArgType.Setof:
		return newFunctionDefinitionError("functions cannot accept set arguments")
	case parameter.Mode == catalog.ModeVariadic && parameterType.Element == nil && !parameterType.IsPolymorphic():
		return newFunctionDefinitionError("VARIADIC parameter must be an array")
	case node.Defexpr != nil && !parameter.Mode.IsInput():
		return newFunctionDefinitionError("only input parameters can have default values")
	}
	for _, earlier := range function.Parameters {
		areInputs := earlier.Mode.IsInput() && parameter.Mode.IsInput()
		switch {
		case earlier.Name == node.Name && node.Name != "" && (areInputs || earlier.Mode.IsOutput() && parameter.Mode.IsOutput()):
			return newFunctionDefinitionError(`parameter name "%s" used more than once`, node.Name)
		case areInputs && earlier.Mode == catalog.ModeVariadic:
			return newFunctionDefinitionError("VARIADIC parameter must be the last input parameter")
		case areInputs && earlier.Default != "" && node.Defexpr == nil:
			return newFunctionDefinitionError("input parameters after one with a default value must also have defaults")
		}
	}
	if node.Defexpr != nil {
		stored, err := e.getFormatter().FormatNode(binder.ExpressionSite{Clause: "DEFAULT expressions", Type: parameter.Type}, node.Defexpr)
		if parameter.Type.IsPolymorphic() && sqlstate.HasCode(err, sqlstate.DatatypeMismatch) {
			return sqlstate.Unsupportedf("a typed default of a polymorphic parameter")
		} else if err != nil {
			return err
		}
		parameter.Default, function.Dependencies = stored.Text, mergeDependencies(function.Dependencies, stored.Dependencies)
	}
	function.Parameters = append(function.Parameters, parameter)
	return nil
}

func listOutputs(function *catalog.Function) []catalog.Parameter {
	return slices.DeleteFunc(slices.Clone(function.Parameters), func(p catalog.Parameter) bool { return !p.Mode.IsOutput() })
}

// setReturnType sets the declared result type, or the one that the output parameters imply.
func (e *executor) setReturnType(function *catalog.Function, declared *pg.TypeName) error {
	var implied *types.Type
	if outputs := listOutputs(function); len(outputs) == 1 && !function.IsProcedure {
		implied = outputs[0].Type
	} else if len(outputs) > 0 {
		implied = types.AnyRecord
	}
	if declared == nil {
		if implied == nil && !function.IsProcedure {
			return newFunctionDefinitionError("function result type must be specified")
		}
		function.ReturnType = cmp.Or(implied, types.Void)
		return nil
	}
	resolved, err := e.Catalog.ResolveType(e.SearchPath, declared)
	if err != nil {
		return err
	}
	if implied != nil && !implied.Is(resolved) {
		return newFunctionDefinitionError("function result type must be %s because of OUT parameters", implied)
	}
	function.ReturnType, function.ReturnsSet = stripModifier(resolved), declared.Setof
	return nil
}

// checkReplacement rejects a CREATE OR REPLACE that could invalidate existing calls.
func (e *executor) checkReplacement(existing, replacement *catalog.Function) error {
	if existing.IsProcedure != replacement.IsProcedure {
		return sqlstate.Errorf(sqlstate.WrongObjectType, "cannot change routine kind")
	}
	problem := findIncompatibility(existing, replacement)
	if problem == nil {
		return nil
	}
	return problem.WithHint("Use DROP FUNCTION %s first.", e.getNames().FormatSignature(existing))
}

func findIncompatibility(existing, replacement *catalog.Function) *sqlstate.Error {
	const changedResult = "cannot change return type of existing function"
	if existing.ReturnType.GetCatalogOID() != replacement.ReturnType.GetCatalogOID() || existing.ReturnsSet != replacement.ReturnsSet {
		return newFunctionDefinitionError(changedResult)
	}
	isSameOutput := func(a, b catalog.Parameter) bool { return a.Name == b.Name && a.Type.Is(b.Type) }
	if existing.ReturnType.Is(types.AnyRecord) && !slices.EqualFunc(listOutputs(existing), listOutputs(replacement), isSameOutput) {
		return newFunctionDefinitionError(changedResult).WithDetail("Row type defined by OUT parameters is different.")
	}
	inputs := replacement.GetInputs()
	for i, old := range existing.GetInputs() {
		if old.Name != "" && old.Name != inputs[i].Name {
			return newFunctionDefinitionError(`cannot change name of input parameter "%s"`, old.Name)
		}
		if old.Default != "" && inputs[i].Default == "" {
			return newFunctionDefinitionError("cannot remove parameter defaults from existing function")
		}
	}
	return nil
}

// formatCall returns name(type, ...) as error messages print it.
func (e *executor) formatCall(name string, inputTypes []*types.Type) string {
	return name + "(" + e.getNames().FormatTypeList(inputTypes, ", ") + ")"
}

// resolveFunction returns the function or procedure that a statement names, with or without its argument types.
func (e *executor) resolveFunction(objectType pg.ObjectType, signature *pg.ObjectWithArgs) (*catalog.Function, error) {
	schemaName, name, err := catalog.SplitName(signature.Objname)
	if err != nil {
		return nil, err
	}
	if err := e.Catalog.CheckUsage(e.SearchPath, schemaName); err != nil {
		return nil, err
	}
	kindName, fullName := "function", catalog.JoinName(schemaName, name)
	if objectType == pg.ObjectType_OBJECT_PROCEDURE {
		kindName = "procedure"
	}
	var inputTypes []*types.Type
	for _, node := range signature.Objargs {
		inputType, err := e.Catalog.ResolveType(e.SearchPath, node.GetTypeName())
		if err != nil {
			return nil, err
		}
		inputTypes = append(inputTypes, inputType)
	}
	isOtherKind := func(function *catalog.Function) bool {
		return objectType != pg.ObjectType_OBJECT_ROUTINE && function.IsProcedure != (objectType == pg.ObjectType_OBJECT_PROCEDURE)
	}
	if signature.ArgsUnspecified {
		switch functions := slices.DeleteFunc(e.Catalog.FindFunctions(e.SearchPath, schemaName, name), isOtherKind); len(functions) {
		case 0:
			return nil, sqlstate.Errorf(sqlstate.UndefinedFunction, `could not find a %s named "%s"`, kindName, fullName)
		case 1:
			inputTypes = functions[0].GetInputTypes()
		default:
			return nil, sqlstate.Errorf(sqlstate.AmbiguousFunction, `%s name "%s" is not unique`, kindName, fullName).
				WithHint("Specify the argument list to select the %s unambiguously.", kindName)
		}
	}
	function := e.Catalog.FindOverload(e.SearchPath, schemaName, name, inputTypes)
	if function != nil && !hasInputTypes(function, inputTypes) {
		function = nil
	}
	if canListOutputs(objectType, signature) {
		matches := slices.DeleteFunc(e.Catalog.FindFunctions(e.SearchPath, schemaName, name), func(candidate *catalog.Function) bool {
			return isOtherKind(candidate) || !hasParameterTypes(candidate, inputTypes)
		})
		if len(matches) > 0 {
			if function != nil && function.OID != matches[0].OID || len(matches) > 1 && matches[0].SchemaOID == matches[1].SchemaOID {
				return nil, sqlstate.Errorf(sqlstate.AmbiguousFunction, `%s name "%s" is not unique`, kindName, fullName)
			}
			function = matches[0]
		}
	}
	switch {
	case function == nil:
		return nil, sqlstate.Errorf(sqlstate.UndefinedFunction, "%s %s does not exist", kindName, e.formatCall(fullName, inputTypes))
	case isOtherKind(function):
		return nil, sqlstate.Errorf(sqlstate.WrongObjectType, "%s is not a %s", e.formatCall(fullName, inputTypes), kindName)
	default:
		return function, e.checkOwner(function)
	}
}

// canListOutputs reports whether signature can also be read in the SQL standard's form, which lists all parameters without their modes.
func canListOutputs(objectType pg.ObjectType, signature *pg.ObjectWithArgs) bool {
	hasMode := func(node *pg.Node) bool {
		return node.GetFunctionParameter().GetMode() != pg.FunctionParameterMode_FUNC_PARAM_DEFAULT
	}
	return objectType != pg.ObjectType_OBJECT_FUNCTION && len(signature.Objfuncargs) > 0 && !slices.ContainsFunc(signature.Objfuncargs, hasMode)
}

func hasParameterTypes(function *catalog.Function, parameterTypes []*types.Type) bool {
	return slices.EqualFunc(function.Parameters, parameterTypes, func(parameter catalog.Parameter, expected *types.Type) bool {
		return parameter.Type.GetCatalogOID() == expected.GetCatalogOID()
	})
}

func (e *executor) alterFunction(statement *pg.AlterFunctionStmt) error {
	function, err := e.resolveFunction(statement.Objtype, statement.Func)
	if err != nil {
		return err
	}
	return edit(e, function, func(function *catalog.Function) error { return e.applyFunctionOptions(function, statement.Actions) })
}
