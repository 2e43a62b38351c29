package verify

import (
	"time"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

// The table's size varies between nothing and several MiB, so commits are staged and its ranges split and merge.
const (
	bulkSchema = `
		CREATE TABLE bulk_state (id int PRIMARY KEY, version bigint, row_count bigint);
		CREATE TABLE bulk (id int PRIMARY KEY, version bigint, {padding});
		CREATE INDEX bulk_version ON bulk (version);
		INSERT INTO bulk_state VALUES (1, 0, 1);
		INSERT INTO bulk VALUES (1, 0)`
	maxBulkRowCount = 600
)

// makeBulkScenario replaces a whole table in one transaction, and scans it.
func makeBulkScenario() scenario {
	return scenario{
		name: history.Bulk, schema: bulkSchema, clientCount: 2, interval: 300 * time.Millisecond,
		runOperation: runBulkOperation, readFinalState: scanBulkTable,
	}
}

func runBulkOperation(s *session) {
	if s.random.IntN(3) > 0 {
		scanBulkTable(s)
		return
	}
	rowCount := 1 + s.random.IntN(maxBulkRowCount)
	s.recordTransaction(func() {
		version := getSingleValue(s.query(incrementStep,
			`UPDATE bulk_state SET version = version + 1, row_count = $1 WHERE id = 1 RETURNING version`, rowCount))
		s.query(history.Step{}, `DELETE FROM bulk WHERE id > $1`, rowCount)
		s.query(history.Step{}, `INSERT INTO bulk (id, version) SELECT id, $2::bigint FROM generate_series(1, $1::int) AS id
			ON CONFLICT (id) DO UPDATE SET version = excluded.version`, rowCount, version)
	})
}

func scanBulkTable(s *session) {
	s.recordTransaction(func() {
		s.query(readCounterStep, `SELECT (SELECT version FROM bulk_state), min(version), max(version) FROM bulk`)
		s.query(compareStep, `SELECT row_count, (SELECT count(padding) FROM bulk), (SELECT max(id) FROM bulk),
			(SELECT count(*) FROM bulk WHERE version = bulk_state.version) FROM bulk_state`)
	})
}
