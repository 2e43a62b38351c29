package verify

import (
	"fmt"
	"time"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

// Migration N increments the version, and replaces a column, a table, an index, a default and a view by ones that show
// N. A query that sees half of a migration, or runs a plan of an older schema, returns different numbers.
const (
	migrationSchema = `
		CREATE TABLE schema_state (id int PRIMARY KEY, version bigint);
		INSERT INTO schema_state VALUES (1, 0);
		CREATE TABLE subjects (id int PRIMARY KEY, tag int, stamp bigint DEFAULT 0, column_0 bigint DEFAULT 0, {padding});
		INSERT INTO subjects (id, tag) VALUES (0, 0);
		CREATE INDEX index_0 ON subjects (tag);
		CREATE TABLE table_0 (version bigint);
		INSERT INTO table_0 VALUES (0);
		CREATE VIEW current_version AS SELECT 0 AS version`
	subjectCount = 100
	tagCount     = 4
)

// migrationTemplates take the new and the old version.
var migrationTemplates = []string{
	`ALTER TABLE subjects ADD COLUMN column_%[1]d bigint DEFAULT %[1]d, DROP COLUMN column_%[2]d`,
	`ALTER TABLE subjects ALTER COLUMN stamp SET DEFAULT %[1]d`,
	`CREATE INDEX index_%[1]d ON subjects (tag); DROP INDEX index_%[2]d`,
	`CREATE TABLE table_%[1]d (version bigint); INSERT INTO table_%[1]d SELECT version + 1 FROM table_%[2]d; DROP TABLE table_%[2]d`,
	`CREATE OR REPLACE VIEW current_version AS SELECT %[1]d AS version`,
}

// makeSchemaScenario migrates a table while other clients read and write it.
func makeSchemaScenario() scenario {
	return scenario{
		name: history.Schema, schema: migrationSchema, clientCount: 3, interval: 40 * time.Millisecond,
		runOperation: runSchemaOperation, readFinalState: readVersionedObjects,
	}
}

func runSchemaOperation(s *session) {
	switch choice := s.random.IntN(25); {
	case choice == 0:
		migrateSchema(s)
	case choice < 5:
		readVersionedObjects(s)
	case choice < 8:
		s.recordStatement(readCounterStep, `
			SELECT version FROM schema_state
			UNION ALL SELECT substr(relname, 7)::bigint FROM pg_class WHERE relname ~ '^(table|index)_[0-9]+$'
			UNION ALL SELECT substr(attname, 8)::bigint FROM pg_attribute WHERE attrelid = 'subjects'::regclass AND attname ~ '^column_'`)
	case choice < 13:
		s.recordStatement(readCounterStep, `SELECT version, (SELECT version FROM current_version) FROM schema_state WHERE id = $1`, 1)
	case choice < 16:
		s.recordStatement(history.Step{}, `DELETE FROM subjects WHERE id = $1`, 1+s.random.IntN(subjectCount))
	default:
		s.recordStatement(readCounterStep, `INSERT INTO subjects (id, tag) VALUES ($1, $2)
			ON CONFLICT (id) DO UPDATE SET tag = excluded.tag, stamp = excluded.stamp RETURNING stamp`,
			s.random.IntN(subjectCount), s.random.IntN(tagCount))
	}
}

func migrateSchema(s *session) {
	s.recordTransaction(func() {
		version := getSingleValue(s.query(incrementStep, `UPDATE schema_state SET version = version + 1 WHERE id = 1 RETURNING version`))
		for _, index := range s.random.Perm(len(migrationTemplates)) {
			s.execute(history.Step{}, fmt.Sprintf(migrationTemplates[index], version, version-1))
		}
	})
}

// readVersionedObjects reads the version, then the objects that it names, and compares the index with the table.
func readVersionedObjects(s *session) {
	s.recordTransaction(func() {
		version := getSingleValue(s.query(readCounterStep, `SELECT version FROM schema_state`))
		s.query(readCounterStep, fmt.Sprintf(`SELECT min(column_%[1]d), max(column_%[1]d), (SELECT version FROM table_%[1]d) FROM subjects`, version))
		s.query(compareStep, `SELECT (SELECT coalesce(sum(id + 1), 0) FROM subjects WHERE tag = $1),
			(SELECT coalesce(sum(id + 1), 0) FROM subjects WHERE tag + 0 = $1)`, s.random.IntN(tagCount))
	})
}
