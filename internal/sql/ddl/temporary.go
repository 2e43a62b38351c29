package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var commitActions = map[pg.OnCommitAction]catalog.CommitAction{
	pg.OnCommitAction_ONCOMMIT_DELETE_ROWS: catalog.CommitDeleteRows, pg.OnCommitAction_ONCOMMIT_DROP: catalog.CommitDrop,
}

// setCommitAction applies the ON COMMIT clause of a new table.
func (t *tableEditor) setCommitAction(action pg.OnCommitAction) error {
	if action > pg.OnCommitAction_ONCOMMIT_NOOP && !catalog.IsTemporary(t.table.OID) {
		return sqlstate.Errorf(sqlstate.InvalidTableDefinition, "ON COMMIT can only be used on temporary tables")
	}
	t.table.OnCommit = commitActions[action]
	return nil
}

// ApplyCommitActions empties or drops the temporary tables whose ON COMMIT clause says so.
func ApplyCommitActions(environment *exec.Environment, host Host) (Result, error) {
	return execute(environment, host, "", func(e *executor) error {
		var dropped []catalog.Dependency
		for _, object := range e.Catalog.ListTemporaryObjects() {
			switch table, isTable := object.(*catalog.Table); {
			case isTable && table.OnCommit == catalog.CommitDrop:
				dropped = append(dropped, catalog.Dependency{OID: table.OID})
			case isTable && table.OnCommit == catalog.CommitDeleteRows:
				if err := e.checkEmptiedTogether(table); err != nil {
					return err
				}
				e.dropStorage(table)
			}
		}
		return e.dropObjects(dropped, pg.DropBehavior_DROP_CASCADE)
	})
}

// checkEmptiedTogether fails if a table that keeps its rows at commit references table.
func (e *executor) checkEmptiedTogether(table *catalog.Table) error {
	for _, inbound := range e.Catalog.GetInboundForeignKeys(table) {
		if inbound.Table.OnCommit == catalog.CommitPreserveRows {
			return sqlstate.Errorf(sqlstate.FeatureNotSupported, "unsupported ON COMMIT and foreign key combination").
				WithDetail(`Table "%s" references "%s", but they do not have the same ON COMMIT setting.`, inbound.Table.Name, table.Name)
		}
	}
	return nil
}

// DropTemporaryObjects drops every object of schema pg_temp. No permanent object depends on one.
func DropTemporaryObjects(environment *exec.Environment, host Host) (Result, error) {
	return execute(environment, host, "", func(e *executor) error {
		for _, object := range e.Catalog.ListTemporaryObjects() {
			if err := e.removeObject(object.GetHeader().OID); err != nil {
				return err
			}
		}
		return nil
	})
}
