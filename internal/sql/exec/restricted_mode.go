package exec

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// RestrictedMode is the context in which the code of an index or a materialized view runs as the relation's owner. The session's
// user cannot put code into it, and the owner's code cannot leave any in the session. It is immutable.
type RestrictedMode struct {
	OwnerOID catalog.OID
	Settings *settings.Values
	// TrustedOwnerOIDs is that of the catalog.SearchPath. Under a function's own search_path, it hides only temporary objects.
	TrustedOwnerOIDs []catalog.OID
	// IsHint makes the mode read-only, and applies all of TrustedOwnerOIDs under any search_path.
	IsHint bool
}

// newRestrictedMode replaces the search_path of values by schemaNames and pg_temp. functionOIDs are those that the relation calls.
func (e *Environment) newRestrictedMode(relation *catalog.Table, functionOIDs []catalog.OID, values *settings.Values,
	schemaNames []string) (_ *RestrictedMode, err error) {
	mode := &RestrictedMode{OwnerOID: relation.GetOwner(), TrustedOwnerOIDs: []catalog.OID{catalog.UserRoleOID, relation.GetOwner()}}
	for _, function := range e.listFunctions(functionOIDs) {
		mode.TrustedOwnerOIDs = append(mode.TrustedOwnerOIDs, function.GetOwner())
	}
	var path []string
	for _, name := range schemaNames {
		if quoted := types.QuoteIdentifier(name); name != catalog.TemporarySchemaName && !slices.Contains(path, quoted) {
			path = append(path, quoted)
		}
	}
	mode.Settings, err = values.With("search_path", strings.Join(append(path, catalog.TemporarySchemaName), ", "))
	return mode, err
}

// listFunctions omits the functions that a running statement has dropped.
func (e *Environment) listFunctions(oids []catalog.OID) (functions []*catalog.Function) {
	for _, oid := range oids {
		if function := e.Catalog.GetFunction(oid); function != nil {
			functions = append(functions, function)
		}
	}
	return functions
}

// NewViewMode returns the mode of the query of a materialized view, which has PostgreSQL's search_path.
func (e *Environment) NewViewMode(view *catalog.Table, functionOIDs []catalog.OID) (*RestrictedMode, error) {
	return e.newRestrictedMode(view, functionOIDs, e.Identity.GetSettings(), []string{catalog.SystemSchemaName})
}

// newIndexMode returns the mode of an index expression. Its values must equal those of the session's writes and queries, so it keeps
// the session's settings, and only appends to the search_path.
func (e *Environment) newIndexMode(definition *catalog.Table, functionOIDs []catalog.OID) (*RestrictedMode, error) {
	values := e.Identity.GetSettings()
	schemaNames := slices.Clone(values.SearchPath)
	for _, function := range e.listFunctions(functionOIDs) {
		schemaNames = append(schemaNames, e.Catalog.GetSchemaName(function))
	}
	schemaNames = append(schemaNames, e.Catalog.GetSchemaName(definition))
	for extension := range e.Catalog.IterateExtensions() {
		schemaNames = append(schemaNames, e.Catalog.GetSchemaName(extension))
	}
	return e.newRestrictedMode(definition, functionOIDs, values, schemaNames)
}

// RunRestricted calls run in mode, and undoes its changes of settings and of SET CONSTRAINTS. It fails if run defers a trigger or
// a check, which the commit would execute as the session's user.
func (e *Environment) RunRestricted(mode *RestrictedMode, run func() error) error {
	deferred, stableVersion := e.Deferred, e.SettingsVersion-e.calls.undoneSettingsCount
	e.Deferred = DeferredChecks{modes: deferred.modes}
	restore := e.Identity.EnterRestrictedMode(mode)
	defer func() {
		restore()
		e.Deferred, e.calls.undoneSettingsCount = deferred, e.SettingsVersion-stableVersion
	}()
	if err := run(); err != nil || e.Deferred.IsEmpty() {
		return err
	}
	return NewRestrictionError("fire deferred trigger")
}

// NewRestrictionError reports that action is not allowed in a RestrictedMode.
func NewRestrictionError(action string) error {
	return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "cannot %s within security-restricted operation", action)
}
