package pgimport

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5/pgconn"
)

// describeSchemaQuery yields text that each schema change alters, because it replaces a row of a catalog. Temporary tables do not count.
const describeSchemaQuery = `WITH relations AS (SELECT oid, xmin FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't' AND relkind <> 't')
SELECT count(*) || ' ' || coalesce(sum(xmin::text::bigint), 0) FROM (
	SELECT xmin FROM relations
	UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = ANY (ARRAY(SELECT oid FROM relations))
	UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid = ANY (ARRAY(SELECT oid FROM relations))
	UNION ALL SELECT xmin FROM pg_constraint WHERE conrelid = ANY (ARRAY(SELECT oid FROM relations) || 0::oid)
	UNION ALL SELECT xmin FROM pg_rewrite WHERE ev_class = ANY (ARRAY(SELECT oid FROM relations))
	UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384
	UNION ALL SELECT xmin FROM pg_trigger UNION ALL SELECT xmin FROM pg_policy UNION ALL SELECT xmin FROM pg_enum
	UNION ALL SELECT xmin FROM pg_namespace WHERE nspname !~ '^pg_') catalog_rows`

// makeFingerprint summarizes a source's schema, rows and sequences. checksums parallels s.Tables.
func (s *source) makeFingerprint(checksums []checksum, sequenceStates []string) string {
	return fmt.Sprintf("%016x", xxhash.Sum64(fmt.Append(nil, s.SchemaVersion, s.Tables, checksums, sequenceStates)))
}

// readFingerprint reads all of a source in a new snapshot.
func readFingerprint(ctx context.Context, connection *pgconn.PgConn, targetName string) (string, error) {
	s, err := readSource(ctx, connection, targetName)
	if err != nil {
		return "", err
	}
	checksums := make([]checksum, len(s.Tables))
	for index, table := range s.Tables {
		if err := table.exportRows(ctx, connection, &checksums[index]); err != nil {
			return "", err
		}
	}
	sequenceStates, err := readSequences(ctx, connection, s.Sequences)
	return s.makeFingerprint(checksums, sequenceStates), err
}

// hasChanged ends the snapshot of s, and reports whether the source now differs from copiedFingerprint.
func (s *source) hasChanged(ctx context.Context, targetName, copiedFingerprint string) (bool, error) {
	results, err := s.connection.Exec(ctx, "COMMIT; SELECT txid_current_snapshot()").ReadAll()
	// Equal snapshots show that no writing transaction of the whole server has ended between them.
	if err != nil || string(results[1].Rows[0][0]) == s.Visibility {
		return false, err
	}
	fingerprint, err := readFingerprint(ctx, s.connection, targetName)
	return fingerprint != copiedFingerprint, err
}

// checkSourceUnchanged fails if the source differs from the copy that an earlier attempt has made.
func checkSourceUnchanged(ctx context.Context, job Job, record Record) error {
	connection, err := connect(ctx, job.source.String())
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	defer connection.Close(ctx)
	fingerprint, err := readFingerprint(ctx, connection, job.Name)
	if err != nil {
		return fmt.Errorf("source: %w", err)
	} else if fingerprint != record.SourceFingerprint {
		return fmt.Errorf("the source has changed since database %s was copied; delete that copy and repeat the import, or pass --allow=%s", job.Name, KindChangedSource)
	}
	return nil
}
