// Package planner chooses how to execute a bound statement.
//
// It plans by fixed guesses, so one plan serves every parameter value and every tenant with the same catalog. Where the
// data could favor another plan, it lists probes, and Recompile plans with their results.
package planner

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// Compile binds and plans a statement. It does not modify node.
func Compile(options plan.Options, node *pg.Node) (statement *plan.Statement, err error) {
	defer binder.RecoverFailure(&err)
	detachedOptions := recordVariables(&options)
	b := binder.New(options)
	bound := b.BindTopLevel(node)
	if err := options.Catalog.CheckOwnStorage(b.Tables); err != nil {
		return nil, err
	}
	p := newPlanner(b)
	for _, target := range bound.Query.Targets {
		// A plain column is read from its own register, which spares a copy.
		id := target.Column
		if target.Expr.Kind == plan.ExprColumn {
			id = target.Expr.Column
		}
		bound.Results = append(bound.Results, id)
	}
	bound.Root = p.planRoot(bound.Query, bound.Results, request{}, plan.NewColumnSet(bound.Results...))
	for _, writer := range b.Writers {
		p.finishCommonTable(writer)
	}
	bound.Binding, bound.Writers, bound.ExprCount = b.Binding, b.Writers, b.ExprCount
	// The binder's spare capacity would be a large part of a small cached plan.
	bound.Registers = slices.Clone(bound.Registers)
	if p.choice.Sensitivity != plan.NoAlternative && len(p.choice.Probes) > 0 || p.hasMeasurements() {
		bound.Choice = p.choice
	}
	if len(bound.Probes) > 0 && !p.hasMeasurements() {
		bound.Recompilation = &plan.Recompilation{Options: detachedOptions, CatalogHash: options.Catalog.GetHash(), Node: node}
	}
	return bound, nil
}

// recordVariables makes options remember the variables that it resolves, and returns options that know only those.
func recordVariables(options *plan.Options) plan.Options {
	detached := *options
	detached.Catalog, detached.Meter, detached.Text = nil, nil, ""
	if resolve := options.ResolveVariable; resolve != nil {
		variables := map[string]plan.Variable{}
		options.ResolveVariable = func(names []string) (plan.Variable, bool) {
			variable, isFound := resolve(names)
			if isFound {
				variables[strings.Join(names, "\x00")] = variable
			}
			return variable, isFound
		}
		detached.ResolveVariable = func(names []string) (plan.Variable, bool) {
			variable, isFound := variables[strings.Join(names, "\x00")]
			return variable, isFound
		}
	}
	return detached
}

// Recompile returns the plan of s that is best for measurements. s.CanRecompile must hold for current.
func Recompile(s *plan.Statement, current *catalog.Catalog, meter *admission.Meter, measurements plan.Measurements) (*plan.Statement, error) {
	options := s.Recompilation.Options
	options.Catalog, options.Meter, options.Measurements = current, meter, measurements
	return Compile(options, s.Recompilation.Node)
}
