package sql

import (
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/tenant"
)

// rebuildScript rebuilds the index with an OID, unless another query node has done so.
const rebuildScript = `SAVEPOINT rebuild; DO $$ BEGIN
	IF EXISTS (SELECT FROM pg_catalog.pg_index WHERE indexrelid = %[1]d AND NOT indisvalid) THEN
		EXECUTE 'REINDEX INDEX ' || %[1]d::pg_catalog.regclass::pg_catalog.text;
	END IF;
END $$`

// listInvalidIndexes puts those that enforce a constraint first, so that no other one takes the storage that they need.
func listInvalidIndexes(current *catalog.Catalog) []*catalog.Index {
	var invalid []*catalog.Index
	for table := range catalog.IterateObjects[*catalog.Table](current) {
		for _, index := range table.Indexes {
			if index.IsInvalid {
				invalid = append(invalid, index)
			}
		}
	}
	constraining, others := plan.Partition(invalid, (*catalog.Index).EnforcesConstraint)
	return append(constraining, others...)
}

// isTransientFailure reports whether a statement that failed with err can succeed later, without a step by the operator.
func isTransientFailure(err error) bool {
	code := sqlstate.Convert(err).Code
	return slices.Contains([]sqlstate.Code{"08", "40", "57", "58"}, code[:2]) || code == sqlstate.InsufficientResources || code == sqlstate.LockNotAvailable
}

// finishUpgrade rebuilds the invalid indexes of current once per tenantState, while other logins wait. After a transient
// failure it returns the error, and the next login tries again.
func (l *Login) finishUpgrade(state *tenantState, current *catalog.Catalog) error {
	state.upgradeMutex.Lock()
	defer state.upgradeMutex.Unlock()
	if state.isUpgraded {
		return nil
	}
	if err := l.rebuildInvalidIndexes(current); err != nil && isTransientFailure(err) {
		return err
	} else if err != nil {
		state.Logger.Warn("rebuilding the invalid indexes of format 1 failed", "error", err)
	}
	state.isUpgraded = true
	return nil
}

// rebuildInvalidIndexes rebuilds the indexes that the migration of current has marked invalid. It runs as the operator,
// so that an upgrade uses none of the database's request units. An index that cannot be built, such as a unique one with
// duplicates, stays invalid. All others are built in one transaction, because the first commit ends the migration.
func (l *Login) rebuildInvalidIndexes(current *catalog.Catalog) error {
	indexes := listInvalidIndexes(current)
	if len(indexes) == 0 {
		return nil
	}
	operator := *l
	if operator.name == operator.databaseName {
		operator.name, operator.database = tenant.MakeOperatorName(l.databaseName), l.database.OpenForOperator()
	}
	// The session keeps the database's search_path, under which the quoted bodies of an index's functions are bound.
	s, _, err := operator.openSession(SessionOptions{Client: discardingClient{}, IsSingleRequest: true, Parameters: [][2]string{
		{"statement_timeout", "0"}, {"lock_timeout", "0"}, {"default_transaction_read_only", "off"},
	}})
	if err != nil {
		return err
	}
	defer s.Close()
	s.Resume()
	if err := s.ExecuteQuery("BEGIN"); err != nil {
		return err
	}
	for _, index := range indexes {
		err := s.ExecuteQuery(fmt.Sprintf(rebuildScript, index.OID))
		if err != nil && !isTransientFailure(err) {
			s.tenant.Logger.Warn("rebuilding an invalid index of format 1 failed", "index", index.Name, "error", err)
			err = s.ExecuteQuery("ROLLBACK TO rebuild")
		}
		if err != nil {
			return err
		}
	}
	return s.ExecuteQuery("COMMIT")
}

// discardingClient is the Client of a session whose output nobody reads.
type discardingClient struct{}

func (discardingClient) AppendDescription(data []byte, _ *output.Result) []byte          { return data }
func (discardingClient) AppendRow(data []byte, _ *output.Result, _ []types.Datum) []byte { return data }
func (discardingClient) AppendCompletion(data []byte, _ *output.Result, _ []byte) []byte { return data }
func (discardingClient) AppendNotice(data []byte, _ *sqlstate.Error) []byte              { return data }
func (discardingClient) Send([]byte) error                                               { return nil }
