package types

import (
	"cmp"

	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// IsCollatable reports whether t accepts a COLLATE clause.
func (t *Type) IsCollatable() bool {
	if t.Element != nil {
		return t.Element.IsCollatable()
	}
	return t.Family == FamilyBPChar || t.Family == FamilyCIText || t.Family == FamilyText && !t.Is(Unknown) && !t.Is(CString)
}

// GetDeclaredCollation returns the collation that t has without WithCollation, or Unspecified if it is not collatable.
func (t *Type) GetDeclaredCollation() collation.Collation {
	switch {
	case t.Domain != nil:
		return t.Domain.Base.GetCollation()
	case t.Element != nil:
		return t.Element.GetDeclaredCollation()
	case t.Is(Name):
		return collation.C
	case t.IsCollatable():
		return collation.Default
	}
	return collation.Unspecified
}

// GetCollation returns the collation of a value of type t, or Unspecified if it is not collatable.
func (t *Type) GetCollation() collation.Collation {
	return cmp.Or(t.collation, t.GetDeclaredCollation())
}

// WithCollation returns t with the given collation. It returns t itself if that is Unspecified or t is not collatable.
func (t *Type) WithCollation(value collation.Collation) *Type {
	if value == collation.Unspecified || !t.IsCollatable() || value == t.GetCollation() {
		return t
	}
	collated := *t
	collated.collation = value
	if t.Element != nil {
		collated.Element = t.Element.WithCollation(value)
	}
	return &collated
}
