package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// mayRepeatReduction reports whether node can reduce access, and succeeds without a change if it is repeated. The first attempt, whose
// outcome its client may not know, can then still lack its upload.
func mayRepeatReduction(node *pg.Node) bool {
	switch node := node.Node.(type) {
	case *pg.Node_AlterRoleStmt, *pg.Node_DropRoleStmt, *pg.Node_ReassignOwnedStmt, *pg.Node_DropOwnedStmt, *pg.Node_AlterOwnerStmt,
		*pg.Node_AlterPolicyStmt, *pg.Node_AlterRoleSetStmt:
		return true
	case *pg.Node_ViewStmt:
		return node.ViewStmt.Replace
	case *pg.Node_GrantStmt:
		return !node.GrantStmt.IsGrant
	case *pg.Node_GrantRoleStmt:
		return !node.GrantRoleStmt.IsGrant || len(node.GrantRoleStmt.Opt) > 0
	case *pg.Node_AlterDefaultPrivilegesStmt:
		return !node.AlterDefaultPrivilegesStmt.Action.IsGrant
	case *pg.Node_DropStmt:
		return node.DropStmt.RemoveType == pg.ObjectType_OBJECT_POLICY
	case *pg.Node_AlterTableStmt:
		return slices.ContainsFunc(node.AlterTableStmt.Cmds, func(command *pg.Node) bool {
			return slices.Contains([]pg.AlterTableType{
				pg.AlterTableType_AT_ChangeOwner, pg.AlterTableType_AT_EnableRowSecurity, pg.AlterTableType_AT_ForceRowSecurity,
				pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions,
			}, command.GetAlterTableCmd().GetSubtype())
		})
	}
	return false
}
