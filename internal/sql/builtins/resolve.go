package builtins

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// candidate is a function that takes as many arguments as a call has.
type candidate struct {
	function *Function
	declared []*sqlType // The declared type of each argument.
	indexes  []int      // The parameter of each argument; nil if they correspond one to one.
	// isExpanded is set if trailing arguments are the elements of a variadic parameter.
	isExpanded bool
}

// ResolveFunction chooses among candidates, of which the earlier hides a later one with the same parameters.
// count(*) is a call without arguments.
func ResolveFunction(site CallSite, candidates []*Function) (*Call, error) {
	if len(candidates) == 0 && unsupportedFunctions.MatchString(site.Name) {
		return nil, sqlstate.Unsupportedf("function %s", site.Name)
	}
	var matches []candidate
	for _, function := range candidates {
		if match, fits := matchArguments(site, function); fits {
			matches = addCandidate(matches, match)
		}
	}
	matches = selectCandidates(site.ArgumentTypes, matches)
	switch len(matches) {
	case 0:
		return nil, sqlstate.Errorf(sqlstate.UndefinedFunction, "function %s does not exist", site.format()).WithHint(
			"No function matches the given name and argument types. You might need to add explicit type casts.")
	case 1:
		return bindCall(site, matches[0])
	}
	return nil, sqlstate.Errorf(sqlstate.AmbiguousFunction, "function %s is not unique", site.format()).WithHint(
		"Could not choose a best candidate function. You might need to add explicit type casts.")
}

// ResolveOperator chooses among the built-in operators and those of the extensions that hasExtension accepts, unless it
// is nil. left is nil for a prefix operator. LIKE is ~~, ILIKE is ~~*.
func ResolveOperator(name string, left, right *types.Type, hasExtension func(name string) bool) (*Call, error) {
	site := CallSite{Name: name, ArgumentTypes: []*sqlType{left, right}}
	// An unknown operand is first assumed to have the other operand's type.
	assumed := site.ArgumentTypes
	switch {
	case left == nil:
		site.ArgumentTypes, assumed = assumed[1:], assumed[1:]
	case isUnknown(left):
		assumed = []*sqlType{right, right}
	case isUnknown(right):
		assumed = []*sqlType{left, left}
	}
	matches := make([]candidate, 0, 48)
	for _, functions := range [][]*Function{catalogRegistry.operators[name], extensionOperators[name]} {
		for _, function := range functions {
			match := candidate{function: function, declared: function.Parameters}
			switch {
			case function.Extension != "" && (hasExtension == nil || !hasExtension(function.Extension)):
			case hasSameTypes(assumed, match.declared):
				return bindCall(site, match)
			case len(match.declared) == len(assumed):
				matches = append(matches, match)
			}
		}
	}
	if matches = selectCandidates(site.ArgumentTypes, matches); len(matches) == 1 {
		return bindCall(site, matches[0])
	}
	return nil, newOperatorError(name, left, right, len(matches) > 1)
}

func newOperatorError(name string, left, right *sqlType, isAmbiguous bool) error {
	description, subject, remedy := name+" "+right.String(), "type", "an explicit type cast"
	if left != nil {
		description, subject, remedy = left.String()+" "+description, "types", "explicit type casts"
	}
	if isAmbiguous {
		return sqlstate.Errorf(sqlstate.AmbiguousFunction, "operator is not unique: %s", description).WithHint(
			"Could not choose a best candidate operator. You might need to add explicit type casts.")
	}
	if isAddressArithmetic(name, left, right) {
		return sqlstate.Unsupportedf("operator %s", description)
	}
	return sqlstate.Errorf(sqlstate.UndefinedFunction, "operator does not exist: %s", description).WithHint(
		"No operator matches the given name and argument %s. You might need to add %s.", subject, remedy)
}

func (site CallSite) format() string {
	arguments := make([]string, len(site.ArgumentTypes))
	for i, argumentType := range site.ArgumentTypes {
		arguments[i] = argumentType.String()
		if site.getName(i) != "" {
			arguments[i] = site.getName(i) + " => " + arguments[i]
		}
	}
	return site.Name + "(" + strings.Join(arguments, ", ") + ")"
}

func (site CallSite) getName(index int) string {
	if site.ArgumentNames == nil {
		return ""
	}
	return site.ArgumentNames[index]
}

func isUnknown(t *sqlType) bool { return t.Category == types.CategoryUnknown }

func hasSameTypes(a, b []*sqlType) bool { return slices.EqualFunc(a, b, (*sqlType).Is) }

// matchArguments assigns the arguments to the function's parameters by position and name.
func matchArguments(site CallSite, function *Function) (candidate, bool) {
	argumentCount, parameterCount := len(site.ArgumentTypes), len(function.Parameters)
	match := candidate{function: function, declared: make([]*sqlType, argumentCount), indexes: make([]int, argumentCount),
		isExpanded: function.Variadic && !site.ExplicitVariadic && argumentCount >= parameterCount}
	for i := range argumentCount {
		index := i
		if name := site.getName(i); name != "" {
			index = slices.Index(function.ParameterNames, name)
			if index < 0 || match.isExpanded || slices.Contains(match.indexes[:i], index) {
				return match, false
			}
		}
		switch last := parameterCount - 1; {
		case match.isExpanded && index >= last:
			match.declared[i], match.indexes[i] = getVariadicElement(function.Parameters[last]), last
		case index <= last:
			match.declared[i], match.indexes[i] = function.Parameters[index], index
		default:
			return match, false
		}
	}
	for index := range parameterCount - len(function.Defaults) {
		if !slices.Contains(match.indexes, index) {
			return match, false
		}
	}
	return match, true
}

func getVariadicElement(parameter *sqlType) *sqlType {
	switch {
	case parameter.Is(types.AnyArray):
		return types.AnyElement
	case parameter.Is(types.AnyCompatibleArray):
		return types.AnyCompatible
	case parameter.Element != nil:
		return parameter.Element
	}
	return parameter
}

// addCandidate appends match, unless an earlier candidate hides it. A plain function hides a variadic one.
func addCandidate(matches []candidate, match candidate) []candidate {
	for i, earlier := range matches {
		switch {
		case !hasSameTypes(earlier.declared, match.declared):
		case earlier.isExpanded && !match.isExpanded:
			matches[i] = match
			return matches
		case earlier.isExpanded != match.isExpanded, hasSameTypes(earlier.function.Parameters, match.function.Parameters):
			return matches
		}
	}
	return append(matches, match)
}

// selectCandidates narrows matches by PostgreSQL's rules of function type resolution. It modifies matches.
func selectCandidates(actual []*sqlType, matches []candidate) []candidate {
	matches = slices.DeleteFunc(matches, func(match candidate) bool { return !canCoerceAll(actual, match.declared) })
	matches = filterBestMatches(actual, matches, (*sqlType).Is)
	matches = filterBestMatches(actual, matches, func(argument, declared *sqlType) bool {
		return argument.Is(declared) || declared.Preferred && declared.Category == argument.Category
	})
	if len(matches) <= 1 || !slices.ContainsFunc(actual, isUnknown) {
		return matches
	}
	if narrowed := narrowByUnknownCategories(actual, matches); len(narrowed) > 0 {
		matches = narrowed
	}
	// Last, if all known arguments have one type, the unknown ones are assumed to have it too.
	known := slices.CompactFunc(slices.DeleteFunc(slices.Clone(actual), isUnknown), (*sqlType).Is)
	if len(matches) > 1 && len(known) == 1 {
		assumed := slices.Repeat(known, len(actual))
		narrowed := slices.DeleteFunc(slices.Clone(matches), func(match candidate) bool {
			return !canCoerceAll(assumed, match.declared)
		})
		if len(narrowed) == 1 {
			return narrowed
		}
	}
	return matches
}

// filterBestMatches keeps the candidates with the most known arguments that satisfy isGood.
func filterBestMatches(actual []*sqlType, matches []candidate, isGood func(argument, declared *sqlType) bool) []candidate {
	best, bestScore := matches[:0], 0
	for _, match := range matches {
		score := 0
		for i, argument := range actual {
			if !isUnknown(argument) && isGood(argument, match.declared[i]) {
				score++
			}
		}
		if score > bestScore {
			best, bestScore = best[:0], score
		}
		if score == bestScore {
			best = append(best, match)
		}
	}
	return best
}

// narrowByUnknownCategories assigns each unknown argument the string category, or else the only category that
// the candidates accept, and keeps those that take its preferred type. It returns nil if a category is ambiguous.
func narrowByUnknownCategories(actual []*sqlType, matches []candidate) []candidate {
	narrowed := slices.Clone(matches)
	for i, argument := range actual {
		if !isUnknown(argument) {
			continue
		}
		accepts := func(predicate func(declared *sqlType) bool) bool {
			return slices.ContainsFunc(matches, func(match candidate) bool { return predicate(match.declared[i]) })
		}
		category := matches[0].declared[i].Category
		if accepts(func(t *sqlType) bool { return t.Category == types.CategoryString }) {
			category = types.CategoryString
		} else if accepts(func(t *sqlType) bool { return t.Category != category }) {
			return nil
		}
		hasPreferred := accepts(func(t *sqlType) bool { return t.Category == category && t.Preferred })
		narrowed = slices.DeleteFunc(narrowed, func(match candidate) bool {
			return match.declared[i].Category != category || hasPreferred && !match.declared[i].Preferred
		})
	}
	return narrowed
}

func canCoerceAll(actual, declared []*sqlType) bool {
	isPolymorphic := false
	for i, parameter := range declared {
		if parameter.Family == types.FamilyPseudo && parameter.IsPolymorphic() {
			isPolymorphic = true
		} else if !parameter.Is(types.Any) && !canCoerce(actual[i], parameter) {
			return false
		}
	}
	if isPolymorphic {
		_, isPolymorphic = bindPolymorphicTypes(actual, declared)
		return isPolymorphic
	}
	return true
}
