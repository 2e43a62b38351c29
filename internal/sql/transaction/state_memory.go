package transaction

import (
	"cmp"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sql/settings"
)

// FreeStateSize is the memory that an idle session may retain without a charge.
const FreeStateSize = 32 << 10

func getSettingsSize(current, session *settings.Values) int {
	if current == session {
		return current.GetMemorySize()
	}
	return current.GetMemorySize() + session.GetMemorySize()
}

// GetSettingsSize returns the memory of the run-time parameters, which a checkpoint retains.
func (r *Runner) GetSettingsSize() int {
	return getSettingsSize(r.state.settings, r.state.sessionSettings)
}

// getUnsharedStateSize returns the memory that r.state retains besides that of an earlier state.
func (r *Runner) getUnsharedStateSize(earlier *sessionState) (size int) {
	state := &r.state
	if state.settings != earlier.settings {
		size += state.settings.GetMemorySize()
	}
	if state.sessionSettings != earlier.sessionSettings && state.sessionSettings != state.settings {
		size += state.sessionSettings.GetMemorySize()
	}
	if state.editedCatalog != nil {
		size += state.editedCatalog.GetUnsharedSize(cmp.Or(earlier.editedCatalog, r.schema.Catalog))
	}
	return size
}

// GetStateSize returns the memory of the session's settings and temporary objects, with those that a rollback restores.
func (r *Runner) GetStateSize() int {
	size := r.GetSettingsSize() + r.environment.Catalog.GetTemporarySize()
	if committed := &r.committedState; committed.sessionSettings != r.state.sessionSettings {
		size += committed.sessionSettings.GetMemorySize()
	}
	return size
}

// checkStateGrowth precedes the growth of a part of GetStateSize. The session is charged once it idles, which cannot fail.
func (r *Runner) checkStateGrowth(previousSize, size int) error {
	if size <= max(previousSize, FreeStateSize) {
		return nil
	}
	return r.meter.GetMemoryAccount().CheckAvailable(size)
}

// holdSchemas tells the database's cache which committed catalogs the session retains.
func (r *Runner) holdSchemas() {
	r.database.Schemas.Hold(&r.schemaHolder, [2]*schema.Snapshot{r.schema, r.temporaryBase})
}

// releasedSchema stands for the schema of an idle session after ReleaseCatalog.
var releasedSchema = &schema.Snapshot{Catalog: catalog.Empty}

// ReleaseCatalog keeps a session that idles between transactions from retaining a large catalog, which a schema change would
// make its own. RecordInput must precede its next statement.
func (r *Runner) ReleaseCatalog() {
	if !r.IsStarted() && r.storage.Txn == nil && r.state.editedCatalog == nil && r.schema.Catalog.GetMemorySize() > schema.MaxUntrackedSize {
		r.schema = releasedSchema
		r.applyState()
	}
}

// restoreCatalog undoes ReleaseCatalog, with the latest catalog.
func (r *Runner) restoreCatalog() {
	if r.schema == releasedSchema {
		r.schema = r.database.Schemas.GetLatest()
		r.applyState()
	}
}
