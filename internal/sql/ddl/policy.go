package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func newDuplicatePolicyError(table *catalog.Table, name string) error {
	return sqlstate.Errorf(sqlstate.DuplicateObject, `policy "%s" for table "%s" already exists`, name, table.Name)
}

func (e *executor) createPolicy(statement *pg.CreatePolicyStmt) error {
	return e.editNamedTable(statement.Table, func(t *tableEditor) error {
		if t.table.FindPolicy(statement.PolicyName) != nil {
			return newDuplicatePolicyError(t.table, statement.PolicyName)
		}
		policy := &catalog.Policy{
			OID: t.allocateOID(), Name: statement.PolicyName, Command: statement.CmdName, Restrictive: !statement.Permissive}
		t.table.Policies = append(t.table.Policies, policy)
		return t.configurePolicy(policy, statement.Roles, statement.Qual, statement.WithCheck)
	})
}

func (e *executor) alterPolicy(statement *pg.AlterPolicyStmt) error {
	return e.editNamedTable(statement.Table, func(t *tableEditor) error {
		policy := t.table.FindPolicy(statement.PolicyName)
		if policy == nil {
			return newUndefinedPartError("policy", statement.PolicyName, t.table)
		}
		return t.configurePolicy(policy, statement.Roles, statement.Qual, statement.WithCheck)
	})
}

// configurePolicy replaces the clauses that are not nil.
func (t *tableEditor) configurePolicy(policy *catalog.Policy, roles []*pg.Node, using, withCheck *pg.Node) error {
	switch {
	case withCheck != nil && (policy.Command == "select" || policy.Command == "delete"):
		return sqlstate.Errorf(sqlstate.SyntaxError, "WITH CHECK cannot be applied to SELECT or DELETE")
	case using != nil && policy.Command == "insert":
		return sqlstate.Errorf(sqlstate.SyntaxError, "only WITH CHECK expression allowed for INSERT")
	}
	switch roleOIDs, err := resolveRoleList(roles, t.resolveGrantee); {
	case err != nil:
		return err
	case slices.Contains(roleOIDs, catalog.PublicRoleOID):
		policy.RoleOIDs = nil
	case len(roleOIDs) > 0:
		policy.RoleOIDs = roleOIDs
	}
	policy.Dependencies = nil
	if err := t.setPolicyCondition(policy, &policy.Using, using); err != nil {
		return err
	}
	return t.setPolicyCondition(policy, &policy.WithCheck, withCheck)
}

// setPolicyCondition stores node in text or, if node is nil, keeps text. It adds the condition's dependencies.
func (t *tableEditor) setPolicyCondition(policy *catalog.Policy, text *string, node *pg.Node) (err error) {
	if node == nil && *text == "" {
		return nil
	}
	if node == nil {
		defer t.useStoredSearchPath()()
		if node, err = parser.ParseExpression(*text); err != nil {
			return err
		}
	}
	stored, err := t.formatCondition("POLICY", binder.ExpressionSite{Clause: "policy expressions", Table: t.getSaved(), AllowSubquery: true}, node)
	*text, policy.Dependencies = stored.Text, mergeDependencies(policy.Dependencies, stored.Dependencies)
	return err
}
