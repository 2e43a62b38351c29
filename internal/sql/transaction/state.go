package transaction

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// sessionState is the part of a session that outlives a transaction if that commits. It is immutable.
type sessionState struct {
	// settings includes the effects of SET LOCAL, and sessionSettings does not.
	settings, sessionSettings *settings.Values
	// editedCatalog is the result of the session's last DDL statement, or nil. Unless hasSchemaChange is set, only its
	// temporary objects are in use.
	editedCatalog   *catalog.Catalog
	hasSchemaChange bool
	// excludesCatalogReaders is set while the transaction holds the whole catalog as a kv.RecordLock.
	excludesCatalogReaders bool
}

// appliedState is what the execution environment reflects.
type appliedState struct {
	state  sessionState
	schema *schema.Snapshot
	// searchPathKey identifies environment.SearchPath.
	searchPathKey string
}

// GetSettings returns the run-time parameters in effect.
func (r *Runner) GetSettings() *settings.Values { return r.state.settings }

// GetSessionSettings returns the run-time parameters without the effects of SET LOCAL.
func (r *Runner) GetSessionSettings() *settings.Values { return r.state.sessionSettings }

// SetSettings replaces the results of GetSettings and GetSessionSettings.
func (r *Runner) SetSettings(current, session *settings.Values) error {
	if err := r.checkStateGrowth(r.GetSettingsSize(), getSettingsSize(current, session)); err != nil {
		return err
	}
	if err := r.RecordEffect(EffectSession); err != nil {
		return err
	}
	r.state.settings, r.state.sessionSettings = current, session
	r.applyState()
	return nil
}

// IsReadOnly returns the parameter transaction_read_only.
func (r *Runner) IsReadOnly() bool { return r.transaction.isReadOnly }

// SetReadOnly sets the parameter transaction_read_only.
func (r *Runner) SetReadOnly(isReadOnly bool) error {
	if r.isSessionReadOnly && !isReadOnly {
		return kv.NewReadOnlyError("set transaction read-write mode")
	}
	t := &r.transaction
	if t.isReadOnly && !isReadOnly && (t.hasQueried || t.savepoints != nil) {
		return sqlstate.Errorf(sqlstate.ActiveSQLTransaction, "transaction read-write mode must be set before any query")
	}
	if err := r.RecordEffect(EffectSession); err != nil {
		return err
	}
	t.isReadOnly = isReadOnly
	return nil
}

// GetSearchPathKey returns a string that identifies the environment's search path.
func (r *Runner) GetSearchPathKey() string { return r.applied.searchPathKey }

// applyState derives the execution environment from r.state and r.schema.
func (r *Runner) applyState() {
	if r.state == r.applied.state && r.schema == r.applied.schema {
		return
	}
	r.holdSchemas()
	environment := r.environment
	if values := r.state.settings; values != r.applied.state.settings {
		environment.Location, environment.IntervalStyle = values.Location, values.IntervalStyle
		environment.FloatDigitReduction = values.FloatDigitReduction
		environment.SettingsVersion++
		r.applyLockTimeout()
	}
	switch edited := r.state.editedCatalog; {
	case environment.IsChangingSchema:
		// A function that DDL calls must not discard that statement's unfinished catalog. Its own DDL continues from it.
		if edited != nil && edited != r.applied.state.editedCatalog {
			environment.Catalog = edited
		}
	case r.state.hasSchemaChange:
		environment.Catalog = edited
	case edited != nil && edited.HasTemporaryObjects():
		environment.Catalog = ddl.MergeTemporaryObjects(r.schema.Catalog, edited)
	default:
		environment.Catalog = r.schema.Catalog
	}
	r.applied = appliedState{r.state, r.schema, r.applySearchPath()}
}

// applySearchPath replaces "$user" only if that schema exists, so that tenants normally have equal search paths.
func (r *Runner) applySearchPath() (key string) {
	const userSchema = "$user"
	path, key := r.state.settings.SearchPath, r.state.settings.SearchPathText
	if index := slices.Index(path, userSchema); index >= 0 && r.environment.Catalog.FindSchema(r.database.Name) != nil {
		path = slices.Clone(path)
		path[index] = r.database.Name
		key = "\x00" + strings.Join(path, "\x00")
	} else if index >= 0 {
		path = slices.Concat(path[:index], path[index+1:])
	}
	r.environment.SearchPath = path
	return key
}
