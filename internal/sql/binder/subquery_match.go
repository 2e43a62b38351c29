package binder

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/baltra/baltradb/internal/sql/plan"
)

// boundSubquery is a subquery of a query that has GROUP BY or DISTINCT, which compare expressions.
type boundSubquery struct {
	link     *pg.SubLink
	subquery *plan.Subquery
}

// matchSubquery links subquery, whose syntax is link, to an equal one that s has bound before.
func (b *Binder) matchSubquery(s *scope, subquery *plan.Subquery, link *pg.SubLink) {
	if s.subqueries == nil {
		return
	}
	// A volatile subquery runs once for each occurrence, except where a key of the query repeats it.
	canMatch := !subquery.Query.IsVolatile || slices.Contains([]string{"GROUP BY", "ORDER BY", "DISTINCT ON"}, s.clause)
	for _, earlier := range *s.subqueries {
		if canMatch && earlier.link.SubLinkType == link.SubLinkType && slices.Equal(earlier.subquery.Dependencies, subquery.Dependencies) &&
			b.hasSameSyntax(earlier.link.Subselect.ProtoReflect(), link.Subselect.ProtoReflect()) {
			subquery.Original = earlier.subquery
			return
		}
	}
	*s.subqueries = append(*s.subqueries, boundSubquery{link, subquery})
}

// hasSameSyntax compares two syntax trees of one message type, except for their locations.
func (b *Binder) hasSameSyntax(first, second protoreflect.Message) bool {
	b.Step(StepsPerExpr)
	isSame, fieldCount := true, 0
	first.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Name() != "location" {
			fieldCount++
			isSame = second.Has(field) && b.hasSameField(field, value, second.Get(field))
		}
		return isSame
	})
	second.Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		if field.Name() != "location" {
			fieldCount--
		}
		return true
	})
	return isSame && fieldCount == 0
}

func (b *Binder) hasSameField(field protoreflect.FieldDescriptor, first, second protoreflect.Value) bool {
	if field.Message() == nil {
		return first.Equal(second)
	} else if !field.IsList() {
		return b.hasSameSyntax(first.Message(), second.Message())
	}
	isSame := first.List().Len() == second.List().Len()
	for i := 0; isSame && i < first.List().Len(); i++ {
		isSame = b.hasSameSyntax(first.List().Get(i).Message(), second.List().Get(i).Message())
	}
	return isSame
}
