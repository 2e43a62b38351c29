package exec

import (
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Scalar evaluates a query that is a single expression over its parameters, without a cursor or operators. It is safe
// for concurrent use.
type Scalar struct {
	statement *plan.Statement
	instances instancePool[scalarInstance]
}

type scalarInstance struct {
	execution
	evaluate evaluator
}

// GetSoleExpression returns the expression of "SELECT expression", or nil if s has another clause or a subquery.
func (s *Statement) GetSoleExpression() *plan.Expr {
	q := s.Query
	if s.Explain != nil || s.ModifiesData || len(q.Targets) != 1 ||
		q.From != nil || q.Where != nil || q.Having != nil || q.Limit != nil || q.Offset != nil || q.GroupingSets != nil ||
		len(q.Aggregates)+len(q.Windows)+len(q.SetFunctions)+len(q.OrderBy)+len(q.GroupBy)+len(q.DistinctOn) > 0 ||
		q.Targets[0].Expr.Contains(func(node *plan.Expr) bool { return node.Kind == plan.ExprSubquery }) {
		return nil
	}
	return q.Targets[0].Expr
}

// NewScalar returns nil unless statement has a sole expression, which calls no user function.
func NewScalar(statement *Statement) *Scalar {
	if statement.CallsUserFunctions || statement.GetSoleExpression() == nil {
		return nil
	}
	return &Scalar{statement: statement.Statement}
}

// Evaluate returns the expression's value. parameters is as for Statement.Start.
func (s *Scalar) Evaluate(environment *Environment, parameters []types.Datum) (types.Datum, error) {
	if s.statement.Volatility == builtins.Volatile {
		if err := environment.RecordEffect(); err != nil {
			return types.Null, err
		}
	}
	instance := s.instances.takeInstance()
	if instance == nil {
		instance = new(scalarInstance)
		instance.initialize(&s.statement.Binding)
		instance.skipsCaching = true
		instance.evaluate = instance.compile(s.statement.Query.Targets[0].Expr)
	}
	instance.attach(environment, &s.statement.Binding)
	copy(instance.parameters, parameters)
	value, err := instance.evaluate()
	instance.detach()
	s.instances.addInstance(instance)
	return value, err
}
