package verify

import (
	"fmt"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

// Load N replaces the rows of `loaded` by the IDs from 1 to row_count, each with version N. `batches` holds whole
// batches of batchRowCount rows.
const (
	createLoadedSQL = `CREATE TABLE loaded (id int, version bigint, tag int, note text);`
	indexLoadedSQL  = `ALTER TABLE loaded ADD PRIMARY KEY (id); CREATE UNIQUE INDEX ON loaded (note);` + createTagIndexSQL
	loadSchema      = createLoadedSQL + indexLoadedSQL + `;
		CREATE TABLE load_state (id int PRIMARY KEY, version bigint, row_count bigint);
		CREATE TABLE batches (batch bigint, id int, version bigint, tag int, note text, PRIMARY KEY (batch, id));
		INSERT INTO load_state VALUES (1, 0, 1);
		INSERT INTO loaded VALUES (1, 0, 0, 'first')`
	createTagIndexSQL = `CREATE INDEX IF NOT EXISTS loaded_tag ON loaded (tag)`
	copyLoadedSQL     = `COPY loaded FROM STDIN`

	loadTagCount = 50
)

// loader loads and indexes tables of up to maxRowCount rows.
type loader struct{ maxRowCount, batchRowCount int }

// makeLoadScenarios returns the clients that run large statements, and those that read and write beside them.
func makeLoadScenarios(maxRowCount int) []scenario {
	l := loader{maxRowCount: maxRowCount, batchRowCount: 1 + maxRowCount/3}
	return []scenario{
		{name: history.Load, schema: loadSchema, clientCount: 1, interval: 300 * time.Millisecond, runOperation: l.replaceRows},
		{name: history.Load, clientCount: 2, interval: 2 * time.Second, runOperation: l.runAutocommitOperation},
		{name: history.Load, clientCount: 1, interval: 300 * time.Millisecond, runOperation: l.readTables, readFinalState: l.readTables},
		{name: history.Load, clientCount: 2, interval: 20 * time.Millisecond, runOperation: l.updateTag},
	}
}

// formatRows returns COPY's text form of the rows with the IDs from firstID, each after prefix.
func formatRows(prefix string, firstID, rowCount int, version int64) string {
	var rows strings.Builder
	for id := firstID; id < firstID+rowCount; id++ {
		fmt.Fprintf(&rows, "%s%d\t%d\t%d\tnote %060d\n", prefix, id, version, id%loadTagCount, id)
	}
	return rows.String()
}

func (l loader) replaceRows(s *session) {
	rowCount := 1 + s.random.IntN(l.maxRowCount)
	s.recordTransaction(func() {
		version := getSingleValue(s.query(incrementStep,
			`UPDATE load_state SET version = version + 1, row_count = $1 WHERE id = 1 RETURNING version`, rowCount))
		rows := formatRows("", 1, rowCount, version)
		switch s.random.IntN(4) {
		case 0:
			s.execute(history.Step{}, `DROP TABLE loaded;`+createLoadedSQL)
			s.copyFrom(history.Step{}, copyLoadedSQL, rows)
			s.execute(history.Step{}, indexLoadedSQL)
		case 1:
			s.execute(history.Step{}, `TRUNCATE loaded`)
			s.copyFrom(history.Step{}, copyLoadedSQL, rows)
		case 2:
			s.execute(history.Step{}, `DELETE FROM loaded`)
			s.copyFrom(history.Step{}, copyLoadedSQL, rows)
		default:
			s.query(history.Step{}, `DELETE FROM loaded WHERE id > $1`, rowCount)
			s.query(history.Step{}, `UPDATE loaded SET version = $1`, version)
			s.query(history.Step{}, `INSERT INTO loaded SELECT id, $2::bigint, 0, 'added ' || id
				FROM generate_series((SELECT max(id) + 1 FROM loaded), $1::int) AS id`, rowCount, version)
		}
		s.query(compareStep, `SELECT count(*), $1::bigint FROM loaded`, rowCount)
	})
}

func (l loader) runAutocommitOperation(s *session) {
	switch s.random.IntN(3) {
	case 0:
		s.record(func() { s.execute(history.Step{}, `DROP INDEX IF EXISTS loaded_tag`) })
		s.record(func() { s.execute(history.Step{}, createTagIndexSQL) })
	case 1:
		// Only the last row repeats a key of the table.
		rows := formatRows("", l.maxRowCount+1, l.batchRowCount, 0) + formatRows("", 1, 1, 0)
		s.record(func() { s.copyFrom(history.Step{Action: history.Violate}, copyLoadedSQL, rows) })
	default:
		batch := s.random.Int64()
		rows := formatRows(fmt.Sprint(batch, "\t"), 1, l.batchRowCount, 0)
		if s.record(func() { s.copyFrom(history.Step{}, `COPY batches FROM STDIN`, rows) }) {
			compareBatchSize(s, batch, l.batchRowCount)
		}
		if s.record(func() { s.query(history.Step{}, `DELETE FROM batches WHERE batch = $1`, batch) }) {
			compareBatchSize(s, batch, 0)
		}
	}
}

// compareBatchSize reads through a random query node.
func compareBatchSize(s *session, batch int64, expectedRowCount int) {
	reader := s.fork(s.database)
	defer reader.disconnect()
	reader.recordStatement(compareStep, `SELECT count(*), $2::bigint FROM batches WHERE batch = $1`, batch, expectedRowCount)
}

func (l loader) updateTag(s *session) {
	s.recordStatement(history.Step{}, `UPDATE loaded SET tag = $2 WHERE id = $1`, 1+s.random.IntN(l.maxRowCount/2+1), s.random.IntN(loadTagCount))
}

func (l loader) readTables(s *session) {
	s.recordTransaction(func() {
		s.query(readCounterStep, `SELECT (SELECT version FROM load_state), min(version), max(version) FROM loaded`)
		s.query(compareStep, `SELECT row_count, (SELECT count(version) FROM loaded), (SELECT max(id) FROM loaded),
			(SELECT count(*) FROM loaded WHERE note >= ''), (SELECT count(*) FROM loaded WHERE tag >= 0) FROM load_state`)
		s.query(compareStep, `SELECT (SELECT coalesce(sum(id), 0) FROM loaded WHERE tag = $1),
			(SELECT coalesce(sum(id), 0) FROM loaded WHERE tag + 0 = $1)`, s.random.IntN(loadTagCount))
		s.query(compareStep, `SELECT count(*) % $1, 0 FROM batches`, l.batchRowCount)
	})
}
