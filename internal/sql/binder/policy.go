package binder

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// policyClause selects the text of a policy's condition, which is empty if the policy does not apply.
type policyClause func(*catalog.Policy) string

func getUsingClause(policy *catalog.Policy) string { return policy.Using }

func getCheckClause(policy *catalog.Policy) string { return cmp.Or(policy.WithCheck, policy.Using) }

// bindPolicies returns the conditions that a row in the registers columns must meet for a command: the disjunction of the
// permissive policies, and then each restrictive one. It returns nil if row-level security does not apply.
func (b *Binder) bindPolicies(use *relationUse, columns []plan.ColumnID, command string, getClause policyClause) []plan.PolicyCheck {
	if use == nil || !b.Options.Catalog.EnforcesPolicies(catalog.Access{RoleOID: use.roleOID, IgnoresForce: b.Options.Access.IgnoresForce}, use.table) {
		return nil
	}
	b.HasPolicies = true
	b.storedTextDepth++
	defer func(location int32) { b.storedTextDepth, b.location = b.storedTextDepth-1, location }(b.location)
	defer b.useViewOwner(use.roleOID)()
	if b.Options.Access.RejectsPolicies {
		b.Fail(catalog.NewRowSecurityOffError(use.table))
	}
	var permissive []*plan.Expr
	checks := make([]plan.PolicyCheck, 1)
	policies := b.Options.Catalog.ListPolicies(use.roleOID, use.table, command)
	// As PostgreSQL folds TRUE OR x, the other permissive policies then need no privilege.
	isOpen := slices.ContainsFunc(policies, func(policy *catalog.Policy) bool { return !policy.Restrictive && getClause(policy) == "true" })
	for _, policy := range policies {
		if text := getClause(policy); text != "" && policy.Restrictive {
			checks = append(checks, plan.PolicyCheck{PolicyName: policy.Name, Condition: b.bindPolicy(use, columns, policy, text)})
		} else if text != "" && (!isOpen || text == "true") {
			permissive = append(permissive, b.bindPolicy(use, columns, policy, text))
		}
	}
	switch len(permissive) {
	case 0:
		return []plan.PolicyCheck{{Condition: plan.NewConstant(types.NewBool(false), types.Bool)}}
	case 1:
		checks[0].Condition = permissive[0]
	default:
		slices.Reverse(permissive) // PostgreSQL's order of evaluation.
		checks[0].Condition = plan.NewBoolean(plan.ExprOr, permissive...)
	}
	return checks
}

// bindPolicy binds text in a scope in which no alias, common table or variable of the statement is visible.
func (b *Binder) bindPolicy(use *relationUse, columns []plan.ColumnID, policy *catalog.Policy, text string) *plan.Expr {
	if slices.Contains(b.openPolicies, policy) && text == policy.Using {
		b.failf(sqlstate.InvalidObjectDefinition, `infinite recursion detected in policy for relation "%s"`, use.table.Name)
	}
	defer func(outer []*catalog.Policy) { b.openPolicies = outer }(b.openPolicies)
	if text == policy.Using {
		b.openPolicies = append(b.openPolicies, policy)
	}
	row, query := &relation{name: use.table.Name, table: use.table}, use.scope.query
	for position, id := range columns {
		row.columns = append(row.columns, namedExpr{use.table.Columns[position].Name, b.NewColumnExpr(id)})
	}
	node, err := parser.ParseStoredExpression(text)
	b.check(err)
	condition := b.bindCondition(&scope{query: query, relations: []*relation{row}, clause: "policy expressions"}, "POLICY", node)
	condition.Contains(func(part *plan.Expr) bool {
		if part.Kind == plan.ExprSubquery {
			part.Subquery.IsInPolicy = true
		}
		return false
	})
	for s := use.scope.parent; s != nil; s = s.parent {
		s.query.IsVolatile, s.query.CanWrite = s.query.IsVolatile || query.IsVolatile, s.query.CanWrite || query.CanWrite
		s.query.CallsStableRoutine = s.query.CallsStableRoutine || query.CallsStableRoutine
	}
	return condition
}

// restrictSource hides the rows that the policies of a command reject, from all conditions that source already has. As in
// PostgreSQL, a condition that two commands share runs once.
func (b *Binder) restrictSource(use *relationUse, source *plan.Source, command string) {
	if checks := b.bindPolicies(use, source.Columns, command, getUsingClause); checks != nil {
		var conditions []*plan.Expr
		for _, check := range append(checks[1:], checks[0]) {
			if !slices.ContainsFunc(source.SecurityConditions, check.Condition.Equal) {
				conditions = append(conditions, check.Condition)
			}
		}
		source.SecurityConditions = append(conditions, source.SecurityConditions...)
	}
}
