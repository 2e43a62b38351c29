package transaction

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// SessionState holds a session's settings and catalog, and derives the execution environment from them.
type SessionState struct {
	*sessionContext
	// storage receives lock_timeout.
	storage *storageTxn
	// schema is the catalog that the storage transaction's schema version refers to.
	schema *schema.Snapshot
	// temporaryBase is the catalog from which committed.editedCatalog was derived, or nil.
	temporaryBase *schema.Snapshot
	schemaHolder  schema.Holder
	// The end of the transaction replaces current by committed.
	current, committed stateVersion
	applied            appliedState
	// loginRoleOID is 0 for the database's owner.
	loginRoleOID catalog.OID
	role         resolvedRole
}

// stateVersion is the part of a session that outlives a transaction if that commits. It is immutable.
type stateVersion struct {
	// settings includes the effects of SET LOCAL, and sessionSettings does not.
	settings, sessionSettings *settings.Values
	// editedCatalog is the result of the session's last DDL statement, or nil. Unless hasSchemaChange is set, only its
	// temporary objects are in use.
	editedCatalog   *catalog.Catalog
	hasSchemaChange bool
	// excludesCatalogReaders is set while the transaction holds the whole catalog as a kv.RecordLock.
	excludesCatalogReaders bool
	// definerOID is the argument of SwapDefiner.
	definerOID catalog.OID
	// restrictedMode is the argument of EnterRestrictedMode, or nil.
	restrictedMode *exec.RestrictedMode
}

// appliedState is what the execution environment reflects.
type appliedState struct {
	state  stateVersion
	schema *schema.Snapshot
}

// GetSettings returns the run-time parameters in effect.
func (s *SessionState) GetSettings() *settings.Values { return s.current.settings }

// GetSessionSettings returns the run-time parameters without the effects of SET LOCAL.
func (s *SessionState) GetSessionSettings() *settings.Values { return s.current.sessionSettings }

// SetSettings replaces the results of GetSettings and GetSessionSettings.
func (r *Runner) SetSettings(current, session *settings.Values) error {
	if err := r.Session.checkStateGrowth(r.Session.GetSettingsSize(), getSettingsSize(current, session)); err != nil {
		return err
	}
	if err := r.RecordEffect(EffectSession); err != nil {
		return err
	}
	previousRoleOID := r.environment.Access.RoleOID
	r.Session.current.settings, r.Session.current.sessionSettings = current, session
	r.Session.applyState()
	if r.environment.Access.RoleOID != previousRoleOID {
		r.Verifier.recordCurrentRole()
	}
	return nil
}

// IsReadOnly returns the parameter transaction_read_only.
func (r *Runner) IsReadOnly() bool {
	mode := r.Session.current.restrictedMode
	return r.transaction.isReadOnly || mode != nil && mode.IsHint
}

// SetReadOnly sets the parameter transaction_read_only.
func (r *Runner) SetReadOnly(isReadOnly bool) error {
	if r.isSessionReadOnly && !isReadOnly {
		return kv.NewReadOnlyError("set transaction read-write mode")
	}
	t := &r.transaction
	if t.isReadOnly && !isReadOnly && !r.canEndReadOnlyMode() {
		return sqlstate.Errorf(sqlstate.ActiveSQLTransaction, "transaction read-write mode must be set before any query")
	}
	if err := r.RecordEffect(EffectSession); err != nil {
		return err
	}
	t.isReadOnly = isReadOnly
	if !isReadOnly && t.hasQueried && t.isSnapshotOnly {
		return r.storage.endSnapshotOnlyMode()
	}
	return nil
}

// canEndReadOnlyMode accepts a block whose statements, like LOCK TABLE, have read no row. hasTakenSnapshot misses the reads that follow
// a routine's COMMIT, so a transaction that storage has seen as read-only must have been a block since its first query.
func (r *Runner) canEndReadOnlyMode() bool {
	t := &r.transaction
	return t.savepoints == nil && (!t.hasQueried || !t.hasTakenSnapshot && t.state.isInBlock() && (t.isSnapshotOnly || !r.storage.statement.IsReadOnly))
}

// applyState derives the execution environment from current and schema.
func (s *SessionState) applyState() {
	if s.current == s.applied.state && s.schema == s.applied.schema {
		return
	}
	s.holdSchemas()
	environment := s.environment
	if s.current.settings != s.applied.state.settings {
		s.applySettings()
		s.applyLockTimeout()
	}
	switch edited := s.current.editedCatalog; {
	case environment.IsChangingSchema:
		// A function that DDL calls must not discard that statement's unfinished catalog. Its own DDL continues from it.
		if edited != nil && edited != s.applied.state.editedCatalog {
			environment.Catalog = edited
		}
	case s.current.hasSchemaChange:
		environment.Catalog = edited
	case edited != nil && edited.HasTemporaryObjects():
		environment.Catalog = ddl.MergeTemporaryObjects(s.schema.Catalog, edited)
	default:
		environment.Catalog = s.schema.Catalog
	}
	environment.Identity = s
	s.applyAccess()
	s.applySearchPath()
	s.applied = appliedState{s.current, s.schema}
}

func (s *SessionState) applySettings() {
	environment, values := s.environment, s.current.settings
	environment.Location, environment.IntervalStyle = values.Location, values.IntervalStyle
	environment.FloatDigitReduction = values.FloatDigitReduction
	environment.SettingsVersion++
}

// applySearchPath replaces "$user" only if that schema exists, so that tenants normally have equal search paths.
// It never names a system schema: a database can have the name pg_temp.
func (s *SessionState) applySearchPath() {
	const userSchema = "$user"
	path, access := s.current.settings.SearchPath, s.environment.Access
	userName := catalog.RoleNames{Catalog: s.environment.Catalog, DatabaseName: s.database.Name}.GetName(access.RoleOID)
	schema := s.environment.Catalog.FindSchema(userName)
	if index := slices.Index(path, userSchema); index >= 0 && schema != nil && !slices.Contains(catalog.ListSystemSchemas(), schema) {
		path = slices.Clone(path)
		path[index] = userName
	} else if index >= 0 {
		path = slices.Concat(path[:index], path[index+1:])
	}
	s.environment.SearchPath = catalog.SearchPath{Schemas: path, RoleOID: access.RoleOID}
	if mode := s.current.restrictedMode; mode != nil {
		s.environment.SearchPath.TrustedOwnerOIDs = mode.TrustedOwnerOIDs
		s.environment.SearchPath.HidesOnlyTemporary = !mode.IsHint && mode.Settings.SearchPathText != s.current.settings.SearchPathText
	}
	if access.RoleOID == catalog.RevokedRoleOID {
		s.environment.SearchPath.RoleOID = 0 // So that its statements fail for lack of a privilege, and not of a name.
	}
}

// commitChanges makes the transaction's settings and temporary objects the session's.
func (s *SessionState) commitChanges() {
	previous := s.committed.editedCatalog
	s.committed = stateVersion{settings: s.current.sessionSettings, sessionSettings: s.current.sessionSettings}
	if edited := s.current.editedCatalog; edited != nil && edited.HasTemporaryObjects() {
		s.committed.editedCatalog = edited
	}
	if current := s.committed.editedCatalog; current != previous {
		s.temporaryBase = nil
		if current != nil {
			s.temporaryBase = s.schema
		}
		s.holdSchemas()
	}
}

// discardChanges returns to the committed state.
func (s *SessionState) discardChanges() {
	s.committed.keepCustomNames(s.current.settings)
	s.current = s.committed
	s.applyState()
}

func (s *SessionState) setSchema(snapshot *schema.Snapshot) {
	s.schema = snapshot
	s.applyState()
}

// GetSchemaVersion returns the version of the catalog that the running statement was planned with.
func (s *SessionState) GetSchemaVersion() kv.Version { return s.schema.Version }

// fetchLatestSchema returns a schema with every acknowledged change. FetchNewer alone can return an older one from the cache.
func (s *SessionState) fetchLatestSchema(ctx context.Context) (*schema.Snapshot, error) {
	for known := s.database.Schemas.GetLatest(); ; {
		fetched, err := s.database.Schemas.FetchNewer(ctx, s.meter, known)
		if err != nil || fetched.Version == known.Version {
			return fetched, err
		}
		known = fetched
	}
}

func (s *SessionState) refreshCatalog() error {
	_, err := s.database.Schemas.FetchNewer(s.environment.StatementContext, s.meter, s.schema)
	return err
}

// LimitLockWait applies lock_timeout to a wait that storage does not see.
func (s *SessionState) LimitLockWait(ctx context.Context) (context.Context, context.CancelFunc) {
	if timeout := s.current.settings.LockTimeout; timeout > 0 {
		return context.WithTimeoutCause(ctx, timeout, errLockTimeout)
	}
	return ctx, func() {}
}

func (s *SessionState) applyLockTimeout() {
	if s.storage.Txn != nil && s.execution != executingBatch {
		s.storage.SetLockTimeout(s.current.settings.LockTimeout)
	}
}

var errLockTimeout = sqlstate.Errorf(sqlstate.LockNotAvailable, "canceling statement due to lock timeout")
