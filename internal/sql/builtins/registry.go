package builtins

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
)

// firstFunctionOID starts the OIDs of built-in functions, which follow registration order and are never stored.
const firstFunctionOID = 7000

// registry holds overloads by name. It is read-only after initialization.
type registry struct {
	functions, operators map[string][]*Function
	list                 []*Function // The functions, without the operators.
	nextOID              types.OID
}

var (
	catalogRegistry     *registry
	extensionRegistries = map[string]*registry{}
	extensionOperators  = map[string][]*Function{}
)

// Implementations refer back to the registry, so a variable initializer would be a cycle.
func init() {
	catalogRegistry = newRegistry(firstFunctionOID,
		registerComparisons, registerIntegers, registerFloats, registerNumerics, registerStrings, registerLike,
		registerAggregates, registerSession, registerRandom, registerDateTimeArithmetic,
		registerDateTimeFields, registerDateTimeConstructors, registerJSON, registerArrays, registerSeries, registerFormat,
		registerRegularExpressions, registerBytes, registerEnums, registerStatistics, registerOrderedSetAggregates,
		registerTemplates, registerNetworks, registerTextSearch, registerTextUtilities, registerRanges, registerBitStrings)
	addExtension("uuid-ossp", registerUUIDExtension)
	addExtension("pgcrypto", registerCryptoExtension)
	addExtension("pg_trgm", registerTrigramExtension)
	addExtension("citext", registerCITextExtension)
	addExtension("fuzzystrmatch", registerFuzzyMatchExtension)
	addExtension("unaccent", registerUnaccentExtension)
}

func addExtension(name string, register func(*registry)) {
	const firstOID, oidCount = firstFunctionOID + 2000, 100
	r := newRegistry(types.OID(firstOID+oidCount*len(extensionRegistries)), register)
	extensionRegistries[name] = r
	for symbol, operators := range r.operators {
		for _, operator := range operators {
			operator.Extension = name
		}
		extensionOperators[symbol] = append(extensionOperators[symbol], operators...)
	}
}

func newRegistry(firstOID types.OID, registrations ...func(*registry)) *registry {
	r := &registry{functions: map[string][]*Function{}, operators: map[string][]*Function{}, nextOID: firstOID}
	for _, register := range registrations {
		register(r)
	}
	return r
}

// LookupFunctions returns the built-in overloads with the given name. The slice is read-only and has no spare
// capacity, so a caller may append further candidates.
func LookupFunctions(name string) []*Function { return slices.Clip(catalogRegistry.functions[name]) }

// ListFunctions returns every built-in function, in OID order. The slice is read-only.
func ListFunctions() []*Function { return slices.Clip(catalogRegistry.list) }

// ListOperators returns every built-in operator, ordered by name.
func ListOperators() (operators []*Function) {
	for _, name := range slices.Sorted(maps.Keys(catalogRegistry.operators)) {
		operators = append(operators, catalogRegistry.operators[name]...)
	}
	return operators
}

// LookupExtensionFunctions returns the functions that CREATE EXTENSION adds, or false for an unknown extension.
func LookupExtensionFunctions(extension string) ([]*Function, bool) {
	if r, exists := extensionRegistries[extension]; exists {
		return slices.Clip(r.list), true
	}
	return nil, false
}

// add registers a function or operator. The signature has the form
//
//	names(parameter, ...) result [stable | volatile] [nullable]
//
// names are aliases, separated by spaces. A parameter is "[variadic] [name] type [= default]". The result is
// "type", "setof type" or "table(name type, ...)". "nullable" sets AcceptsNull.
func (r *registry) add(signature string, implementation Implementation) {
	r.insert(signature, Function{Implementation: implementation})
}

// addGeneric registers a function whose implementation depends on the resolved types.
func (r *registry) addGeneric(signature string, specialize func(call *Call) Implementation) {
	r.insert(signature, Function{Specialize: func(call *Call) (Implementation, error) { return specialize(call), nil }})
}

// addComparing is addGeneric for a function that compares values of its first argument's type.
func (r *registry) addComparing(signature string, template Function, specialize func(call *Call) Implementation) {
	template.Specialize = func(call *Call) (Implementation, error) {
		return specialize(call), checkComparable(call.ArgumentTypes[0])
	}
	r.insert(signature, template)
}

// insert registers a copy of template, completed by the signature, under each of the signature's names.
func (r *registry) insert(signature string, template Function) {
	names, rest, _ := strings.Cut(signature, "(")
	parameters, result, _ := strings.Cut(rest, ") ")
	template.parseParameters(parameters)
	template.parseResult(result)
	if template.NewAggregator != nil {
		template.Kind = KindAggregate
	}
	for name := range strings.FieldsSeq(names) {
		function := template
		function.Name = name
		if name[0] < 'a' || name[0] > 'z' {
			r.operators[name] = append(r.operators[name], &function)
			continue
		}
		function.OID = r.nextOID
		r.functions[name], r.list, r.nextOID = append(r.functions[name], &function), append(r.list, &function), r.nextOID+1
	}
}

func mustLookupType(name string) *sqlType {
	if element, isArray := strings.CutSuffix(name, "[]"); isArray {
		name = "_" + element
	}
	if name == types.CIText.Name {
		return types.CIText
	}
	if t := types.LookupName(name); t != nil {
		return t
	}
	panic(fmt.Sprintf("a built-in signature names the unknown type %q", name))
}

func (f *Function) parseParameters(list string) {
	if list == "" {
		return
	}
	for parameter := range strings.SplitSeq(list, ", ") {
		parameter, f.Variadic = strings.CutPrefix(parameter, "variadic ")
		parameter, defaultText, hasDefault := strings.Cut(parameter, " = ")
		name, typeName, isNamed := strings.Cut(parameter, " ")
		if !isNamed {
			name, typeName = "", name
		}
		parameterType := mustLookupType(typeName)
		f.Parameters, f.ParameterNames = append(f.Parameters, parameterType), append(f.ParameterNames, name)
		if hasDefault {
			value, err := parameterType.ParseText(&types.Settings{}, strings.Trim(defaultText, "'"))
			if err != nil {
				panic(fmt.Sprintf("the built-in parameter %q has an invalid default: %v", parameter, err))
			}
			f.Defaults = append(f.Defaults, value)
		}
	}
}

func (f *Function) parseResult(result string) {
	result, f.AcceptsNull = strings.CutSuffix(result, " nullable")
	for volatility, suffix := range map[Volatility]string{Stable: " stable", Volatile: " volatile"} {
		if rest, hasSuffix := strings.CutSuffix(result, suffix); hasSuffix {
			result, f.Volatility = rest, volatility
		}
	}
	if columns, isTable := strings.CutPrefix(result, "table("); isTable {
		for column := range strings.SplitSeq(strings.TrimSuffix(columns, ")"), ", ") {
			name, typeName, _ := strings.Cut(column, " ")
			f.Columns = append(f.Columns, types.Field{Name: name, Type: mustLookupType(typeName)})
		}
		f.Kind, f.Result = KindSetReturning, types.AnyRecord
		if len(f.Columns) == 1 {
			f.Result = f.Columns[0].Type
		}
		return
	}
	if rest, isSet := strings.CutPrefix(result, "setof "); isSet {
		result, f.Kind = rest, KindSetReturning
	}
	f.Result = mustLookupType(result)
}
