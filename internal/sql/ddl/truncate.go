package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// truncate empties tables by giving them new index IDs, so its cost does not depend on their size.
func (e *executor) truncate(statement *pg.TruncateStmt) error {
	tables, err := resolveUnowned(e, func() ([]*catalog.Table, error) { return e.listTruncatedTables(statement) })
	for index := 0; index < len(tables) && err == nil; index++ {
		err = e.CheckPrivilege(tables[index], catalog.PrivilegeTruncate)
		if err == nil && e.Deferred.HasTriggerEvents(tables[index].OID) {
			err = sqlstate.Errorf(sqlstate.ObjectInUse, `cannot TRUNCATE "%s" because it has pending trigger events`, tables[index].Name)
		}
	}
	if err != nil {
		return err
	}
	if err := e.fireTruncateTriggers(tables, true); err != nil {
		return err
	}
	for _, table := range tables {
		e.dropStorage(table)
		if err := e.editTable(table, (*tableEditor).replaceStorage); err != nil {
			return err
		}
		if !statement.RestartSeqs {
			continue
		}
		for _, sequence := range e.Catalog.GetOwnedSequences(table) {
			if err := e.checkOwner(sequence); err != nil {
				return err
			}
			err := edit(e, sequence, func(sequence *catalog.Sequence) error { return e.restartSequence(sequence, sequence.Start) })
			if err != nil {
				return err
			}
		}
	}
	return e.fireTruncateTriggers(tables, false)
}

func (e *executor) fireTruncateTriggers(tables []*catalog.Table, isBefore bool) error {
	current := make([]*catalog.Table, len(tables))
	for i, table := range tables {
		current[i] = e.Catalog.GetTable(table.OID)
	}
	for _, table := range current {
		err := e.runWithNestedChanges(current, func() error {
			return exec.FireTruncateTriggers(e.Environment, e.getPlanOptions(), table, isBefore)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// listTruncatedTables returns the named tables and, under CASCADE, those that reference them.
func (e *executor) listTruncatedTables(statement *pg.TruncateStmt) ([]*catalog.Table, error) {
	var tables []*catalog.Table
	isListed := map[*catalog.Table]bool{}
	for _, name := range statement.Relations {
		relation, err := e.resolveRelationOfKind(name.GetRangeVar(), pg.ObjectType_OBJECT_TABLE)
		if err != nil {
			return nil, err
		}
		if !isListed[relation.Table] {
			tables, isListed[relation.Table] = append(tables, relation.Table), true
		}
	}
	for i := 0; i < len(tables); i++ {
		if err := e.Meter.Step(stepsPerObject); err != nil {
			return nil, err
		}
		for _, inbound := range e.Catalog.GetInboundForeignKeys(tables[i]) {
			if isListed[inbound.Table] {
				continue
			}
			if statement.Behavior != pg.DropBehavior_DROP_CASCADE {
				return nil, sqlstate.Errorf(sqlstate.FeatureNotSupported, "cannot truncate a table referenced in a foreign key constraint").
					WithDetail(`Table "%s" references "%s".`, inbound.Table.Name, tables[i].Name).
					WithHint(`Truncate table "%s" at the same time, or use TRUNCATE ... CASCADE.`, inbound.Table.Name)
			}
			e.addNotice(sqlstate.SuccessfulCompletion, `truncate cascades to table "%s"`, inbound.Table.Name)
			tables, isListed[inbound.Table] = append(tables, inbound.Table), true
		}
	}
	return tables, nil
}
