package pgimport

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"slices"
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

	SnapshotID                                                  string
	Encoding, Collation, CharacterType                          string
	LargeObjectCount, ReplicationObjectCount, OtherSessionCount int
	Size                                                        int64
	Tables                                                      []table
	Sequences, MaterializedViews, ForcedPolicyTables            []string
	Roles                                                       []role
	OmittedRoles                                                []string
	Memberships                                                 []membership
	Settings, SessionDefaults                                   []setting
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
	results, err := connection.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY;\n"+describeSourceQuery).ReadAll()
	if err != nil {
		return nil, err
	}
	s := &source{connection: connection}
	if err := json.Unmarshal(results[1].Rows[0][0], s); err != nil {
		return nil, err
	} else if s.LargeObjectCount > 0 {
		return nil, fmt.Errorf("it has %d large objects, which are not supported; convert them to bytea", s.LargeObjectCount)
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

// listDifferences describes what will behave differently in the target, as far as the source's catalog shows it.
func (s *source) listDifferences() (differences []string) {
	reportIf := func(condition bool, format string, arguments ...any) {
		if condition {
			differences = append(differences, fmt.Sprintf(format, arguments...))
		}
	}
	asciiLocales := []string{"C", "POSIX"}
	reportIf(!slices.Contains(asciiLocales, s.Collation) && !strings.HasPrefix(s.Collation, "C.") && s.Collation != "PG_UNICODE_FAST",
		"collation %s: ORDER BY and comparisons of text will use code point order, as in Bob, Zed, alice", s.Collation)
	reportIf(slices.Contains(asciiLocales, s.CharacterType), "character type %s: lower, upper and ILIKE will also convert non-ASCII letters", s.CharacterType)
	reportIf(s.Encoding != "UTF8", "encoding %s: text is converted to UTF8, the only client encoding", s.Encoding)
	reportIf(s.OtherSessionCount > 0, "the source has %d other sessions: what they commit from now on is not copied", s.OtherSessionCount)
	reportIf(s.ReplicationObjectCount > 0, "%d publications and subscriptions are not copied", s.ReplicationObjectCount)
	reportIf(len(s.MaterializedViews) > 0, "materialized views are refreshed instead of copied: %s", strings.Join(s.MaterializedViews, ", "))
	reportIf(len(s.ForcedPolicyTables) > 0, "the owner is no superuser, so policies apply to it and to its views and functions on %s", strings.Join(s.ForcedPolicyTables, ", "))
	reportIf(len(s.OmittedRoles) > 0, "roles that no object names are not copied: %s", strings.Join(s.OmittedRoles, ", "))
	return differences
}
