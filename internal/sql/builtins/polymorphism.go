package builtins

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// typeBinding holds the types that a call's arguments give to the two polymorphic families.
type typeBinding struct {
	element    *sqlType // anyelement; nil if all its arguments are unknown.
	compatible *sqlType // anycompatible.
}

// bindPolymorphicTypes returns false if the arguments contradict each other or the parameters' constraints.
func bindPolymorphicTypes(actual, declared []*sqlType) (binding typeBinding, isConsistent bool) {
	var compatibles []*sqlType
	for i, parameter := range declared {
		argument := actual[i]
		if parameter.Family != types.FamilyPseudo || isUnknown(argument) {
			continue
		}
		if parameter.Is(types.AnyArray) || parameter.Is(types.AnyCompatibleArray) {
			if argument = argument.Element; argument == nil {
				return binding, false
			}
		}
		switch parameter.OID {
		case types.AnyCompatible.OID, types.AnyCompatibleArray.OID, types.AnyCompatibleNonArray.OID:
			compatibles = append(compatibles, argument)
		case types.AnyElement.OID, types.AnyArray.OID, types.AnyNonArray.OID, types.AnyEnum.OID:
			if binding.element != nil && !binding.element.Is(argument) {
				return binding, false
			}
			if binding.element != nil && binding.element.GetCatalogOID() != argument.GetCatalogOID() || parameter.Is(types.AnyEnum) {
				argument = argument.StripDomain()
			}
			binding.element = stripModifiers(argument)
		}
	}
	compatible, err := ResolveCommonType("argument", compatibles)
	if err != nil {
		return binding, false
	}
	binding.compatible = stripModifiers(compatible)
	declares := func(parameter *sqlType) bool { return slices.ContainsFunc(declared, parameter.Is) }
	element := binding.element
	switch {
	case declares(types.AnyEnum) && (element == nil || element.Family != types.FamilyEnum),
		declares(types.AnyNonArray) && element != nil && element.Element != nil,
		declares(types.AnyCompatibleNonArray) && compatible.Element != nil:
		return binding, false
	}
	return binding, true
}

// stripModifiers is GetBaseType that keeps a domain.
func stripModifiers(t *sqlType) *sqlType {
	if t.IsNamedByDomain() {
		return t
	}
	return t.GetBaseType()
}

// substitute returns the concrete type that a declared type stands for.
func (b typeBinding) substitute(declared *sqlType) (*sqlType, error) {
	concrete := b.element
	switch {
	case !declared.IsPolymorphic():
		return declared, nil
	case declared.Is(types.AnyCompatible) || declared.Is(types.AnyCompatibleArray) || declared.Is(types.AnyCompatibleNonArray):
		concrete = b.compatible
	case concrete == nil:
		return nil, sqlstate.Errorf(sqlstate.DatatypeMismatch,
			"could not determine polymorphic type because input has type unknown")
	}
	if !declared.Is(types.AnyArray) && !declared.Is(types.AnyCompatibleArray) {
		return concrete, nil
	}
	if array := concrete.GetArrayType(); array != nil {
		return array, nil
	}
	return nil, sqlstate.Errorf(sqlstate.UndefinedObject, "could not find array type for data type %s", concrete)
}

// ResolveCommonType returns the type of a construct such as "CASE", "UNION" or "COALESCE" over the inputs. It is
// text if all are unknown, and it has a modifier only if all have the same one.
func ResolveCommonType(construct string, inputs []*types.Type) (*types.Type, error) {
	common := types.Unknown
	for _, input := range inputs {
		switch {
		case isUnknown(input) || input.Is(common):
		case isUnknown(common):
			common = input
		case input.Category != common.Category:
			return nil, sqlstate.Errorf(sqlstate.DatatypeMismatch, "%s types %s and %s cannot be matched", construct, common, input)
		case !common.Preferred && canCoerce(common, input) && !canCoerce(input, common):
			common = input
		}
	}
	if isUnknown(common) {
		return types.Text, nil
	}
	for _, input := range inputs {
		if !canCoerce(input, common) {
			return nil, sqlstate.Errorf(sqlstate.CannotCoerce, "%s could not convert type %s to %s", construct, input, common)
		}
		if !input.Is(common) || input.Typmod != common.Typmod || input.GetCatalogOID() != common.GetCatalogOID() {
			common = common.GetBaseType()
		}
	}
	return common, nil
}
