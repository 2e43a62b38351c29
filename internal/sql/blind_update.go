package sql

import (
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// isBlindUpdate reports whether a statement updates one row by its primary key, and shows the client only whether that
// row exists. Transaction blocks then pass the row's lock on without waiting for each other's replication. See
// journal/explicit-transactions.md.
func isBlindUpdate(compiled *exec.Statement) bool {
	if compiled == nil || compiled.ReturnsRows || compiled.LocksRows || compiled.CallsUserFunctions || len(compiled.Writers) > 0 {
		return false
	}
	update, isModify := compiled.Root.(*plan.Modify)
	if !isModify || update.Command != "Update" || len(update.Target.Triggers) > 0 || update.Target.CallsUserFunctions {
		return false
	}
	scan, isScan := update.Input.(*plan.Scan)
	return isScan && scan.Filter == nil && scan.IsPointLookup() && !scan.FollowsEntries()
}

// deliverBlindResult is deliverResult for a blind update. The transaction's history must be complete, because a change
// of the leader fails a blind read's transaction, and only a replay hides that.
func (s *Session) deliverBlindResult(current step) error {
	s.isUpdatingBlindly = true
	defer func() { s.isUpdatingBlindly = false }()
	return s.deliverResult(current.portal, current.ExecuteOptions)
}
