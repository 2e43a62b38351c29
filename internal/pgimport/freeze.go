package pgimport

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	terminationTimeout      = 30 * time.Second
	terminationPollInterval = 10 * time.Millisecond
)

// otherSessionsQuery omits background processes, and those that only read.
const otherSessionsQuery = `SELECT pid, usesysid FROM pg_stat_activity WHERE datname = current_database() AND usesysid IS NOT NULL AND pid <> pg_backend_pid()
	AND application_name NOT IN ('pg_dump', 'baltradb import') AND backend_type IS DISTINCT FROM 'walsender'`

// freezeState describes what a freeze of the current database depends on.
type freezeState struct {
	Database            string // Quoted.
	IsFrozen, CanFreeze bool
	// OverridingRoles have their own default_transaction_read_only, which has precedence.
	OverridingRoles []string
}

const describeFreezeQuery = `WITH db AS (SELECT * FROM pg_database WHERE datname = current_database()), settings AS (
	SELECT setrole, split_part(setting, '=', 2)::boolean AS is_read_only FROM pg_db_role_setting, unnest(setconfig) setting, db
	WHERE (setdatabase = db.oid OR setdatabase = 0 AND setrole <> 0) AND lower(split_part(setting, '=', 1)) = 'default_transaction_read_only')
SELECT json_build_object('Database', quote_ident(datname), 'IsFrozen', EXISTS (SELECT FROM settings WHERE setrole = 0 AND is_read_only),
	'CanFreeze', pg_has_role(datdba, 'USAGE') AND NOT pg_is_in_recovery(),
	'OverridingRoles', (SELECT json_agg(pg_get_userbyid(setrole)) FROM settings WHERE setrole <> 0 AND NOT is_read_only)) FROM db`

// readFreezeState fails if the source cannot be frozen.
func readFreezeState(ctx context.Context, connection *pgconn.PgConn) (state freezeState, _ error) {
	results, err := connection.Exec(ctx, describeFreezeQuery).ReadAll()
	if err == nil {
		err = json.Unmarshal(results[0].Rows[0][0], &state)
	}
	switch {
	case err != nil:
		return state, err
	case !state.CanFreeze:
		return state, errors.New("--freeze-source needs the database's owner or a superuser, on the primary server")
	case len(state.OverridingRoles) > 0:
		return state, fmt.Errorf("--freeze-source would not stop role %s, which sets default_transaction_read_only = off", strings.Join(state.OverridingRoles, ", "))
	}
	return state, nil
}

// alterFreeze applies action, which is SET or RESET, in a session that may itself be read-only.
func alterFreeze(ctx context.Context, connection *pgconn.PgConn, database, action string) error {
	return execute(ctx, connection, "BEGIN READ WRITE", "ALTER DATABASE "+database+" "+action, "COMMIT")
}

// freezeSource makes the source's new sessions read-only, and ends the others. The state file first records that this is to be undone after a failure.
func (i *Importer) freezeSource(ctx context.Context, connection *pgconn.PgConn, record *Record) error {
	state, err := readFreezeState(ctx, connection)
	if err != nil {
		return err
	}
	if !state.IsFrozen {
		record.FrozenDatabase = state.Database
		if err := i.StateFile.saveState(record, StateFreezing); err != nil {
			return err
		}
		if err := alterFreeze(ctx, connection, state.Database, "SET default_transaction_read_only = on"); err != nil {
			return err
		}
	}
	return terminateSessions(ctx, connection)
}

// terminateSessions returns once every session has ended that may have read the database's settings before the call.
func terminateSessions(ctx context.Context, connection *pgconn.PgConn) error {
	// A starting session locks its database before it reads the settings, and until pg_stat_activity shows it. So the locks are read first.
	results, err := connection.Exec(ctx, `SELECT pid FROM pg_locks WHERE locktype = 'object' AND classid = 'pg_database'::regclass AND pid <> pg_backend_pid()
		AND objid = (SELECT oid FROM pg_database WHERE datname = current_database());`+otherSessionsQuery).ReadAll()
	if err != nil {
		return err
	}
	var processIDs []string
	for _, result := range results {
		for _, row := range result.Rows {
			processIDs = append(processIDs, string(row[0]))
		}
	}
	// The function is false for a process that has ended, even if pg_stat_activity has never shown it.
	query := "SELECT FROM unnest('{" + strings.Join(processIDs, ",") + "}'::int[]) pid WHERE pg_terminate_backend(pid);" +
		"SELECT gid FROM pg_prepared_xacts WHERE database = current_database()"
	for start := time.Now(); time.Since(start) < terminationTimeout; time.Sleep(terminationPollInterval) {
		switch results, err := connection.Exec(ctx, query).ReadAll(); {
		case err != nil:
			return fmt.Errorf("ending the other sessions: %w", err)
		case len(results[0].Rows) > 0:
		case len(results[1].Rows) > 0:
			return fmt.Errorf("prepared transaction %q could still commit", results[1].Rows[0][0])
		default:
			return nil
		}
	}
	return fmt.Errorf("the other sessions did not end within %v", terminationTimeout)
}

// unfreezeSource undoes freezeSource. It ends the sessions again, because they would stay read-only.
func unfreezeSource(ctx context.Context, job Job, database string) error {
	connection, err := connect(ctx, job.source.String())
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if err := alterFreeze(ctx, connection, database, "RESET default_transaction_read_only"); err != nil {
		return err
	}
	// This skips the sessions that the user may not end, and that the freeze has therefore failed to end.
	return execute(ctx, connection, `SELECT pg_terminate_backend(pid) FROM (`+otherSessionsQuery+`) sessions JOIN pg_roles r ON r.oid = usesysid
		WHERE current_setting('is_superuser')::boolean OR NOT rolsuper AND (pg_has_role(usesysid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))`)
}
