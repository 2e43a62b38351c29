package transaction

import (
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/portal"
)

// TakeCursorSnapshot follows the start of a cursor, which reads no row before its first fetch. It gives a block that has only read
// the cursor's snapshot, and locks the catalog records of the cursor's tables.
func (r *Runner) TakeCursorSnapshot(cursor *portal.Portal) error {
	if !cursor.IsOpenScan() || !r.storage.isInteractive || r.transaction.isSnapshotOnly || !r.HasOnlyRead() {
		return nil
	}
	_, err := r.storage.Read(r.environment.StatementContext, []kv.Read{{Start: unusedKey}}, kv.ReadOptions{})
	return err
}

// keepsSnapshot returns kv.Statement.KeepsSnapshot for source, the running statement.
func (r *Runner) keepsSnapshot(source *compiler.Statement) bool {
	return r.storage.isInteractive && (r.retryScope.isStatementReadOnly || source.Node.GetFetchStmt() != nil) && r.portals.HasOpenScan()
}
