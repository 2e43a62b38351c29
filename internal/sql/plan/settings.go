package plan

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
)

// OnlyAssignsSettings reports whether s is a select list of set_config calls over literals and parameters, as a data API sends
// before each query. Like SET, it depends on no object of the database.
func (s *Statement) OnlyAssignsSettings() bool {
	if s.Volatility != builtins.Volatile || len(s.Tables)+len(s.TypeDefinerOIDs) > 0 || s.CallsUserFunctions || s.Explain != nil {
		return false
	}
	project, isProject := s.Root.(*Project)
	if !isProject || s.Query.From != nil || s.Query.Where != nil {
		return false
	}
	_, isSingleRow := project.Input.(*Values)
	return isSingleRow && !slices.ContainsFunc(project.Projections, func(projection Projection) bool {
		call := projection.Expr
		return call.Kind != ExprCall || call.Name != "set_config" || slices.ContainsFunc(call.Args, func(arg *Expr) bool {
			kind := arg.StripRelabeling().Kind
			return kind != ExprConstant && kind != ExprParameter
		})
	})
}
