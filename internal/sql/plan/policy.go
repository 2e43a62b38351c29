package plan

import (
	"github.com/baltra/baltradb/internal/sqlstate"
)

// PolicyCheckKind selects the rows to which a PolicyCheck applies.
type PolicyCheckKind uint8

// The kinds of policy check. A new row is checked after its BEFORE triggers, and before its constraints.
const (
	CheckInsertedRow PolicyCheckKind = iota
	CheckUpdatedRow
	CheckConflictingRow // The existing row of ON CONFLICT DO UPDATE.
	CheckMergeUpdate    // The existing row of an action of MERGE.
	CheckMergeDelete
)

// PolicyCheck is a condition of row-level security over MutationBase.Outputs, whose violation is an error.
type PolicyCheck struct {
	Kind PolicyCheckKind
	// PolicyName is empty for the permissive policies.
	PolicyName string
	Condition  *Expr
}

// NewViolation returns the error for a row of the named table. It shows no value.
func (c *PolicyCheck) NewViolation(tableName string) error {
	subject, policy := "new", "policy"
	if c.PolicyName != "" {
		policy += ` "` + c.PolicyName + `"`
	}
	if c.Kind >= CheckConflictingRow {
		policy += " (USING expression)"
	}
	if c.Kind >= CheckMergeUpdate {
		subject = "target"
	}
	return sqlstate.Errorf(sqlstate.InsufficientPrivilege, `%s row violates row-level security %s for table "%s"`, subject, policy, tableName)
}
