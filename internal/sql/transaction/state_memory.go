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
func (s *SessionState) GetSettingsSize() int {
	return getSettingsSize(s.current.settings, s.current.sessionSettings)
}

// getUnsharedStateSize returns the memory that s.current retains besides that of an earlier state.
func (s *SessionState) getUnsharedStateSize(earlier *stateVersion) (size int) {
	state := &s.current
	if state.settings != earlier.settings {
		size += state.settings.GetMemorySize()
	}
	if state.sessionSettings != earlier.sessionSettings && state.sessionSettings != state.settings {
		size += state.sessionSettings.GetMemorySize()
	}
	if state.editedCatalog != nil {
		size += state.editedCatalog.GetUnsharedSize(cmp.Or(earlier.editedCatalog, s.schema.Catalog))
	}
	return size
}

// GetStateSize returns the memory of the session's settings and temporary objects, with those that a rollback restores.
func (s *SessionState) GetStateSize() int {
	size := s.GetSettingsSize() + s.environment.Catalog.GetTemporarySize()
	if committed := &s.committed; committed.sessionSettings != s.current.sessionSettings {
		size += committed.sessionSettings.GetMemorySize()
	}
	return size
}

// checkStateGrowth precedes the growth of a part of GetStateSize. The session is charged once it idles, which cannot fail.
func (s *SessionState) checkStateGrowth(previousSize, size int) error {
	if size <= max(previousSize, FreeStateSize) {
		return nil
	}
	return s.meter.GetMemoryAccount().CheckAvailable(size)
}

// holdSchemas tells the database's cache which committed catalogs the session retains.
func (s *SessionState) holdSchemas() {
	s.database.Schemas.Hold(&s.schemaHolder, [2]*schema.Snapshot{s.schema, s.temporaryBase})
}

// GetCommittedCatalogs implements compiler.CatalogSource.
func (s *SessionState) GetCommittedCatalogs() (base, latest *catalog.Catalog) {
	if snapshot := s.database.Schemas.GetLatest(); snapshot != nil {
		latest = snapshot.Catalog
	}
	return s.schema.Catalog, latest
}

// releasedSchema stands for the schema of an idle session after ReleaseCatalog.
var releasedSchema = &schema.Snapshot{Catalog: catalog.Empty}

// ReleaseCatalog keeps a session that idles between transactions from retaining a large catalog, which a schema change would
// make its own. RecordInput must precede its next statement.
func (r *Runner) ReleaseCatalog() {
	if !r.IsStarted() && r.storage.Txn == nil && r.Session.current.editedCatalog == nil && r.Session.schema.Catalog.GetMemorySize() > schema.MaxUntrackedSize {
		r.Session.setSchema(releasedSchema)
	}
}

// restoreCatalog undoes ReleaseCatalog, with the latest catalog.
func (s *SessionState) restoreCatalog() {
	if s.schema == releasedSchema {
		s.setSchema(s.database.Schemas.GetLatest())
	}
}
