package querynode

import (
	"context"
	"strings"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/tenant"
)

const checkIndexesQuery = "SELECT * FROM pg_catalog.baltradb_check_indexes()"

var errCheckCanceled = &sqlstate.Error{
	Severity: sql.SeverityFatal, Code: sqlstate.QueryCanceled, Message: "canceling the index check because its request ended",
}

// checkIndexes compares a database's indexes with their tables, and describes each one that differs. The admin token
// stands in for the password. The session is the operator's, so it uses none of the database's budget.
func (n *node) checkIndexes(ctx context.Context, name string) ([]string, error) {
	login, err := n.engine.StartLogin(ctx, tenant.MakeOperatorName(name), name)
	if err != nil {
		return nil, err
	}
	var collector textCollector
	session, err := login.OpenSession(sql.SessionOptions{Client: &collector, IsSingleRequest: true, Parameters: [][2]string{
		{"statement_timeout", "0"}, {"lock_timeout", "0"}, {"transaction_timeout", "0"},
	}})
	if sqlstate.HasCode(err, sqlstate.InvalidPassword) {
		return nil, kv.ErrDatabaseNotFound
	} else if err != nil {
		return nil, err
	}
	defer session.Close()
	defer context.AfterFunc(ctx, func() { session.Interrupt(errCheckCanceled) })()
	session.Resume()
	if err := session.ExecuteQuery(checkIndexesQuery); err != nil {
		return nil, err
	}
	if err := session.Sync(); err != nil {
		return nil, err
	}
	err = session.Flush()
	return collector.values, err
}

// textCollector is a sql.Client that collects a text column. Values pass through the session's output, which a retry
// discards, each with a NUL terminator, which no text contains.
type textCollector struct{ values []string }

func (*textCollector) AppendDescription(output []byte, _ *sql.Result) []byte { return output }

func (*textCollector) AppendCompletion(output []byte, _ *sql.Result, _ []byte) []byte { return output }

func (*textCollector) AppendNotice(output []byte, _ *sqlstate.Error) []byte { return output }

func (*textCollector) AppendRow(output []byte, _ *sql.Result, row []types.Datum) []byte {
	return append(append(output, row[0].GetText()...), 0)
}

func (c *textCollector) Send(output []byte) error {
	values := strings.Split(string(output), "\x00")
	c.values = append(c.values, values[:len(values)-1]...)
	return nil
}
