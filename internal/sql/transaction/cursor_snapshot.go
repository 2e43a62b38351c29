package transaction

import (
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/portal"
)

// TakeCursorSnapshot follows the start of a cursor, which reads no row before its first fetch. In a block that has only read,
// it takes a snapshot, which later reads can advance, and so locks the catalog records of the cursor's tables.
func (r *Runner) TakeCursorSnapshot(cursor *portal.Portal) error {
	if !cursor.IsOpenScan() || !r.storage.isInteractive || r.transaction.isSnapshotOnly || !r.HasOnlyRead() {
		return nil
	}
	_, err := r.storage.Read(r.environment.StatementContext, []kv.Read{{Start: unusedKey}}, kv.ReadOptions{})
	return err
}
