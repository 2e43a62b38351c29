package pgcatalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// describeBuiltin returns a built-in function in the form of a user-defined one, as a member of the given schema.
func describeBuiltin(function *builtins.Function, schemaOID catalog.OID) *catalog.Function {
	described := &catalog.Function{
		Header: catalog.Header{OID: function.OID, SchemaOID: schemaOID, Name: function.Name}, Language: "internal", Body: function.Name,
		ReturnType: function.Result, ReturnsSet: function.Kind == builtins.KindSetReturning, Strict: !function.AcceptsNull, Parallel: 's', Cost: 1,
		Volatility: [...]catalog.Volatility{catalog.Immutable, catalog.Stable, catalog.Volatile}[function.Volatility],
	}
	for i, parameterType := range function.Parameters {
		isVariadic := function.Variadic && i == len(function.Parameters)-1
		described.Parameters = append(described.Parameters,
			catalog.Parameter{Type: parameterType, Mode: choose(isVariadic, catalog.ModeVariadic, catalog.ModeIn)})
	}
	return described
}

// visitBuiltins calls visit for each function of pg_catalog and of the installed extensions.
func visitBuiltins(c *catalog.Catalog, visit func(function *builtins.Function, schemaOID catalog.OID)) {
	for _, functions := range [][]*builtins.Function{builtins.ListFunctions(), getRegistry().all} {
		for _, function := range functions {
			visit(function, catalog.SystemSchemaOID)
		}
	}
	for extension := range catalog.IterateObjects[*catalog.Extension](c) {
		functions, _ := builtins.LookupExtensionFunctions(extension.Name)
		for _, function := range functions {
			visit(function, extension.SchemaOID)
		}
	}
}

// findFunction returns the user-defined or built-in function with the given OID, or nil.
func findFunction(c *catalog.Catalog, oid catalog.OID) *catalog.Function {
	found := c.GetFunction(oid)
	if found == nil {
		visitBuiltins(c, func(function *builtins.Function, schemaOID catalog.OID) {
			if function.OID == oid {
				found = describeBuiltin(function, schemaOID)
			}
		})
	}
	return found
}

func (s *scan) listProcedures() {
	for function := range iterateWithExpectedOID[*catalog.Function](s, "oid") {
		s.addProcedure(function, choose(function.IsProcedure, 'p', 'f'))
	}
	visitBuiltins(s.Catalog, func(function *builtins.Function, schemaOID catalog.OID) {
		if s.accepts("oid", function.OID) && s.accepts("proname", function.Name) && s.accepts("pronamespace", schemaOID) {
			s.addProcedure(describeBuiltin(function, schemaOID), choose(function.Kind == builtins.KindAggregate, 'a', 'f'))
		}
	})
	s.listTypeFunctions()
}

func getTypeOID(t *types.Type) catalog.OID { return t.GetCatalogOID() }

func (s *scan) addProcedure(function *catalog.Function, kind rune) {
	inputTypes := function.GetInputTypes()
	added := s.add("oid", function.OID, "proname", function.Name, "pronamespace", function.SchemaOID, "proowner", function.GetOwner(),
		"prolang", catalog.FindOID(languages, function.Language), "procost", function.GetCost(), "prorows", function.GetRowEstimate(),
		"prokind", kind, "prosecdef", function.SecurityDefiner, "proisstrict", function.Strict, "proretset", function.ReturnsSet,
		"provolatile", byte(function.Volatility), "proparallel", function.Parallel, "pronargs", len(inputTypes),
		"prorettype", getTypeOID(function.ReturnType), "proargtypes", toVector(mapSlice(inputTypes, getTypeOID)),
		"prosrc", includeIf(!function.HasStandardBody, function.Body), "prosqlbody", choose[any](function.HasStandardBody, function.Body, nil), "proconfig", function.Settings)
	s.setACL(added, "proacl", &function.Header, catalog.ACLScope{Kind: catalog.ACLFunction})
	var names, modes, defaults []string
	var typeOIDs []catalog.OID
	for _, parameter := range function.Parameters {
		names, modes, typeOIDs = append(names, parameter.Name), append(modes, string(rune(parameter.Mode))), append(typeOIDs, getTypeOID(parameter.Type))
		if parameter.Default != "" {
			defaults = append(defaults, parameter.Default)
		}
		if parameter.Mode == catalog.ModeVariadic {
			added.set("provariadic", cmp.Or(parameter.Type.Element, parameter.Type).OID)
		}
	}
	added.set("pronargdefaults", len(defaults), "proargdefaults", convertEmptyToNull(strings.Join(defaults, ", ")))
	if strings.Join(names, "") != "" {
		added.set("proargnames", names)
	}
	if slices.ContainsFunc(function.Parameters, func(parameter catalog.Parameter) bool { return parameter.Mode != catalog.ModeIn }) {
		added.set("proallargtypes", typeOIDs, "proargmodes", modes)
	}
}
