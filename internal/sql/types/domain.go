package types

// Domain is a named type that constrains the values of another.
//
// Its Type is a copy of the base type, OID included, so operators, casts, encodings and the wire protocol treat both
// alike. The constraints are in the catalog, and are checked where a value is cast, assigned or stored.
type Domain struct {
	OID, ArrayOID OID
	Schema, Name  string
	Base          *Type
	Default       string // SQL text, or empty.
}

// NewDomainType returns the type of domain. A domain over an array has no array type.
func NewDomainType(domain Domain) *Type {
	constrained := *domain.Base
	constrained.Domain, constrained.ContainsDomain = &domain, true
	if array := domain.Base.GetArrayType(); array != nil {
		constrainedArray := *array
		constrainedArray.Element, constrainedArray.ContainsDomain = &constrained, true
		constrained.array = &constrainedArray
	}
	return &constrained
}

// IsNamedByDomain reports whether t is a domain or an array of one.
func (t *Type) IsNamedByDomain() bool {
	return t.Domain != nil || t.Element != nil && t.Element.Domain != nil
}

// StripDomain returns the type that represents the values of t, with its modifier.
func (t *Type) StripDomain() *Type {
	switch {
	case t.Domain != nil:
		return t.Domain.Base.StripDomain()
	case t.IsNamedByDomain():
		return t.Element.StripDomain().GetArrayType()
	}
	return t
}

// GetCatalogOID returns the OID of t in pg_type, which differs from t.OID for a domain and for its array type.
func (t *Type) GetCatalogOID() OID {
	switch {
	case t.Domain != nil:
		return t.Domain.OID
	case t.IsNamedByDomain():
		return t.Element.Domain.ArrayOID
	}
	return t.OID
}

// GetCatalogName returns the schema and the name of t in pg_type.
func (t *Type) GetCatalogName() (schema, name string) {
	switch {
	case t.Domain != nil:
		return t.Domain.Schema, t.Domain.Name
	case t.IsNamedByDomain():
		return t.Element.Domain.Schema, "_" + t.Element.Domain.Name
	}
	return t.Schema, t.Name
}

// GetCatalogTypmod returns the modifier of a column of type t in pg_attribute. A domain's belongs to its definition.
func (t *Type) GetCatalogTypmod() int32 {
	if t.IsNamedByDomain() {
		return NoTypmod
	}
	return t.Typmod
}

// DomainVisitor receives a value of the domain type declared, and a domain that constrains it: that one or a base.
type DomainVisitor func(declared *Type, domain *Domain, value Datum) error

// VisitDomainValues calls visit for each domain that constrains value or a part of it, base domains first.
func (t *Type) VisitDomainValues(value Datum, visit DomainVisitor) error {
	return t.visitDomainValues(t, value, visit)
}

func (t *Type) visitDomainValues(declared *Type, value Datum, visit DomainVisitor) (err error) {
	switch {
	case !t.ContainsDomain:
	case t.Domain != nil:
		if err = t.Domain.Base.visitDomainValues(declared, value, visit); err == nil {
			err = visit(declared, t.Domain, value)
		}
	case value.IsNull():
	case t.Element != nil:
		for i, elements := 0, value.GetArray().Elements; i < len(elements) && err == nil; i++ {
			err = t.Element.VisitDomainValues(elements[i], visit)
		}
	default:
		for i, values := 0, value.GetRecord().Values; i < min(len(values), len(t.Fields)) && err == nil; i++ {
			err = t.Fields[i].Type.VisitDomainValues(values[i], visit)
		}
	}
	return err
}
