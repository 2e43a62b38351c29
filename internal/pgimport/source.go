package pgimport

import (
	"context"
	_ "embed"
	"encoding/json"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const defaultConnectTimeout = 30 * time.Second

// sessionSetup gives a value the same text on both servers, and makes a policy fail a query instead of filtering its rows.
const sessionSetup = `SET client_encoding = 'UTF8'; SET TimeZone = 'UTC'; SET DateStyle = 'ISO, MDY'; SET IntervalStyle = 'postgres';
	SET extra_float_digits = 3; SET bytea_output = 'hex'; SET standard_conforming_strings = on; SET row_security = off; SET search_path = '';
	SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;`

//go:embed source.sql
var describeSourceQuery string

// A source is an open snapshot of a PostgreSQL database. The names of its relations and columns are quoted.
type source struct {
	connection *pgconn.PgConn

	// SnapshotID exports the snapshot, and Visibility lists the transactions that it sees.
	SnapshotID, Visibility string
	// SchemaVersion is the result of describeSchemaQuery.
	SchemaVersion                                               string
	Encoding, Locale                                            string
	SortedProbes                                                []string
	HasUnicodeLetters                                           bool
	TextColumns                                                 []textColumn
	LargeObjectCount, ReplicationObjectCount, OtherSessionCount int
	Size                                                        int64
	// ComputedTables has the materialized views, and the generated columns of Tables.
	Tables, ComputedTables        []table
	Sequences, ForcedPolicyTables []string
	RoutineReferences             []routineReference
	Roles                         []role
	OmittedRoles                  []string
	Memberships                   []membership
	Settings, SessionDefaults     []setting
}

// A table's Columns are a comma-separated list without the generated ones.
type table struct{ Name, Columns string }

// A setting with an empty Role belongs to the database.
type setting struct{ Role, Name, Value string }

func connect(ctx context.Context, uri string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(uri)
	if err != nil {
		return nil, err
	}
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = defaultConnectTimeout
	}
	config.RuntimeParams["application_name"] = "baltradb import"
	return pgconn.ConnectConfig(ctx, config)
}

func execute(ctx context.Context, connection *pgconn.PgConn, statements ...string) error {
	if len(statements) == 0 {
		return nil
	}
	return connection.Exec(ctx, strings.Join(statements, ";\n")).Close()
}

func quoteIdentifier(name string) string { return pgx.Identifier{name}.Sanitize() }

// quoteLiteral requires standard_conforming_strings.
func quoteLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// readSource starts a read-only transaction on connection, which lasts until the caller closes it.
func readSource(ctx context.Context, connection *pgconn.PgConn, targetName string) (*source, error) {
	// The compilation of describeSourceQuery would take longer than its execution.
	if err := execute(ctx, connection, sessionSetup+"SET jit = off"); err != nil {
		return nil, err
	}
	results, err := connection.Exec(ctx, strings.Join([]string{
		"BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY", describeSourceQuery, makeProbeQuery(connection.ParameterStatus("server_encoding") == "UTF8"),
		"SELECT json_build_object('SchemaVersion', (" + describeSchemaQuery + "), 'OtherSessionCount', (SELECT count(*) FROM (" + otherSessionsQuery + ") sessions))",
	}, ";\n")).ReadAll()
	if err != nil {
		return nil, err
	}
	s := &source{connection: connection}
	for _, result := range results[1:] {
		if err := json.Unmarshal(result.Rows[0][0], s); err != nil {
			return nil, err
		}
	}
	for index := range s.Roles {
		s.Roles[index].IsOwnerAlias = s.Roles[index].IsOwnerAlias || s.Roles[index].Name == targetName
	}
	// TRUNCATE and table rewrites would otherwise remove rows from the snapshot.
	var locks []string
	for _, table := range s.Tables {
		locks = append(locks, "LOCK TABLE ONLY "+table.Name+" IN ACCESS SHARE MODE")
	}
	return s, execute(ctx, connection, locks...)
}

// listDifferences reports what will behave differently in the target, as far as the source's catalog shows it.
func (s *source) listDifferences(differences *differenceList) {
	if !s.HasUnicodeLetters {
		differences.add(KindLetterCase, "lower, upper and ILIKE will convert letters by Unicode's rules, unlike locale %s", s.Locale)
	}
	if s.Encoding != "UTF8" {
		differences.add(KindEncoding, "text is converted from %s to UTF8, the only client encoding", s.Encoding)
	}
	if s.ReplicationObjectCount > 0 {
		differences.add(KindReplication, "%d publications and subscriptions are not copied", s.ReplicationObjectCount)
	}
	if len(s.ForcedPolicyTables) > 0 {
		differences.add(KindPolicies, "the owner is no superuser, so policies apply to it and to its views and functions on %s", strings.Join(s.ForcedPolicyTables, ", "))
	}
	if len(s.OmittedRoles) > 0 {
		differences.add(KindRoles, "roles that no object names are not copied: %s", strings.Join(s.OmittedRoles, ", "))
	}
}
