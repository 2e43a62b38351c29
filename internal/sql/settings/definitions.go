package settings

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/textsearch"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// assignFunc validates text, stores its parsed form in values and returns it as SHOW prints it.
type assignFunc func(values *Values, name, text string) (string, error)

// definition describes a built-in parameter. It is read-only if assign is nil.
type definition struct {
	name, defaultText string
	assign            assignFunc
}

// TransactionReadOnly names the parameter whose value belongs to the transaction, and is not stored in Values.
const TransactionReadOnly = "transaction_read_only"

// The parameters that name a session's roles. Values.Get and Values.With do not know SessionAuthorization.
const (
	Role                 = "role"
	SessionAuthorization = "session_authorization"
	// NoRole is the value of Role without SET ROLE.
	NoRole = "none"
)

var messageLevels = []string{"debug5", "debug4", "debug3", "debug2", "debug1", "log", "notice", "warning", "error"}

var reportedNames = []string{
	"application_name", "client_encoding", "DateStyle", "default_transaction_read_only", "in_hot_standby",
	"integer_datetimes", "IntervalStyle", "is_superuser", "server_encoding", "server_version",
	"standard_conforming_strings", "TimeZone",
}

var definitions = []definition{
	// Parameters that change behavior.
	{"check_function_bodies", "on", assignBoolean},
	{"client_min_messages", "notice", assignMessageLevel},
	{"createrole_self_grant", "", assignList("set", "inherit")},
	{"default_transaction_read_only", "off", assignReadOnlyDefault},
	{"default_text_search_config", "pg_catalog.english", assignTextSearchConfiguration},
	{"extra_float_digits", "1", assignFloatDigits},
	{"idle_in_transaction_session_timeout", "5min", assignTimeout(func(v *Values) *time.Duration { return &v.IdleInTransactionTimeout })},
	{"idle_session_timeout", "0", assignTimeout(func(v *Values) *time.Duration { return &v.IdleSessionTimeout })},
	{"IntervalStyle", "postgres", assignIntervalStyle},
	{"lock_timeout", "0", assignTimeout(func(v *Values) *time.Duration { return &v.LockTimeout })},
	{"pg_trgm.similarity_threshold", "0.3", assignReal(1)},
	{"pg_trgm.strict_word_similarity_threshold", "0.5", assignReal(1)},
	{"pg_trgm.word_similarity_threshold", "0.6", assignReal(1)},
	{"plpgsql.check_asserts", "on", assignBoolean},
	{"restrict_nonsystem_relation_kind", "", assignList("view", "foreign-table")},
	{Role, NoRole, assignRole},
	{"row_security", "on", assignRowSecurity},
	{"search_path", `"$user", public`, assignSearchPath},
	{"statement_timeout", "0", assignTimeout(func(v *Values) *time.Duration { return &v.StatementTimeout })},
	{"TimeZone", "UTC", assignTimeZone},
	{TransactionReadOnly, "off", assignBoolean},

	// Parameters of which only the default is supported.
	{"array_nulls", "on", restrict(assignBoolean, "on")},
	{"bytea_output", "hex", restrict(assignEnum("hex", "escape"), "hex")},
	{"client_encoding", "UTF8", assignEncoding},
	{"DateStyle", "ISO, MDY", assignDateStyle},
	{"default_table_access_method", "heap", restrict(assignText, "heap")},
	{"default_tablespace", "", restrict(assignText, "")},
	{"default_transaction_isolation", "serializable", assignIsolation},
	{"default_with_oids", "off", restrict(assignBoolean, "off")},
	{"lc_messages", "C.UTF-8", assignLocale("en_US")},
	{"lc_monetary", "C.UTF-8", assignLocale()},
	{"lc_numeric", "C.UTF-8", assignLocale("en_US")},
	{"lc_time", "C.UTF-8", assignLocale("en_US")},
	{"plpgsql.extra_errors", "none", assignExtraChecks},
	{"plpgsql.extra_warnings", "none", assignExtraChecks},
	{"plpgsql.print_strict_params", "off", restrict(assignBoolean, "off")},
	{"plpgsql.variable_conflict", "error", restrict(assignEnum("error", "use_variable", "use_column"), "error")},
	{"quote_all_identifiers", "off", restrict(assignBoolean, "off")},
	{"session_replication_role", "origin", restrict(assignEnum("origin", "replica", "local"), "origin")},
	{"standard_conforming_strings", "on", restrict(assignBoolean, "on")},
	{"transaction_isolation", "serializable", assignIsolation},
	{"transaction_timeout", "0", restrict(assignTimeout(func(*Values) *time.Duration { return new(time.Duration) }), "0")},
	{"transform_null_equals", "off", restrict(assignBoolean, "off")},

	// Parameters that change no result: labels, and hints for PostgreSQL's planner and storage.
	{"application_name", "", assignLabel},
	{"default_statistics_target", "100", assignInteger(unitless, 1, 10_000)},
	{"default_toast_compression", "pglz", assignEnum("pglz", "lz4")},
	{"default_transaction_deferrable", "off", assignBoolean},
	{"effective_cache_size", "4GB", assignInteger(blocks, 1, math.MaxInt32)},
	{"enable_bitmapscan", "on", assignBoolean},
	{"enable_hashagg", "on", assignBoolean},
	{"enable_hashjoin", "on", assignBoolean},
	{"enable_indexonlyscan", "on", assignBoolean},
	{"enable_indexscan", "on", assignBoolean},
	{"enable_material", "on", assignBoolean},
	{"enable_memoize", "on", assignBoolean},
	{"enable_mergejoin", "on", assignBoolean},
	{"enable_nestloop", "on", assignBoolean},
	{"enable_partition_pruning", "on", assignBoolean},
	{"enable_partitionwise_join", "off", assignBoolean},
	{"constraint_exclusion", "partition", assignSwitch("partition")},
	{"debug_parallel_query", "off", assignSwitch("regress")},
	{"enable_seqscan", "on", assignBoolean},
	{"enable_sort", "on", assignBoolean},
	{"escape_string_warning", "on", assignBoolean},
	{"from_collapse_limit", "8", assignInteger(unitless, 1, math.MaxInt32)},
	{"jit", "off", assignBoolean},
	{"jit_optimize_above_cost", "500000", assignText},
	{"join_collapse_limit", "8", assignInteger(unitless, 1, math.MaxInt32)},
	{"maintenance_work_mem", "64MB", assignInteger(kilobytes, 64, math.MaxInt32)},
	{"max_parallel_maintenance_workers", "0", assignInteger(unitless, 0, 1024)},
	{"max_parallel_workers_per_gather", "0", assignInteger(unitless, 0, 1024)},
	{"plan_cache_mode", "auto", assignEnum("auto", "force_generic_plan", "force_custom_plan")},
	{"random_page_cost", "4", assignReal(math.MaxFloat64)},
	{"seq_page_cost", "1", assignReal(math.MaxFloat64)},
	{"synchronize_seqscans", "on", assignBoolean},
	{"synchronous_commit", "on", assignSwitch("local", "remote_write", "remote_apply")},
	{"tcp_keepalives_count", "0", assignInteger(unitless, 0, math.MaxInt32)},
	{"tcp_keepalives_idle", "0", assignInteger(seconds, 0, math.MaxInt32)},
	{"tcp_keepalives_interval", "0", assignInteger(seconds, 0, math.MaxInt32)},
	{"temp_buffers", "8MB", assignInteger(blocks, 100, math.MaxInt32/2)},
	{"transaction_deferrable", "off", assignBoolean},
	{"work_mem", "4MB", assignInteger(kilobytes, 64, math.MaxInt32)},
	{"xmloption", "content", assignEnum("content", "document")},

	// Facts about the server.
	{"block_size", "8192", nil},
	{"in_hot_standby", "off", nil},
	{"integer_datetimes", "on", nil},
	{"is_superuser", "off", nil},
	{"max_locks_per_transaction", "64", nil},
	{"wal_level", "replica", nil},
	{"max_connections", "1000", nil},
	{"max_function_args", "100", nil},
	{"max_identifier_length", "63", nil},
	{"max_index_keys", "32", nil},
	{"max_prepared_transactions", "0", nil},
	{"password_encryption", "scram-sha-256", nil},
	{"server_encoding", "UTF8", nil},
	{"server_version", "17.0", nil},
	{"server_version_num", "170000", nil},
}

var assignExtraChecks = restrict(assignList("none", "all", "shadowed_variables", "too_many_rows", "strict_multi_assignment"), "none", "")

var definitionsByName = indexDefinitions()

func indexDefinitions() map[string]*definition {
	byName := make(map[string]*definition, len(definitions))
	for index := range definitions {
		byName[strings.ToLower(definitions[index].name)] = &definitions[index]
	}
	return byName
}

func assignReadOnlyDefault(values *Values, name, text string) (string, error) {
	text, err := assignBoolean(values, name, text)
	values.IsReadOnlyByDefault = text == "on"
	return text, err
}

func assignRole(values *Values, _, text string) (string, error) {
	values.RoleName = strings.Clone(text)
	return text, nil
}

func assignRowSecurity(values *Values, name, text string) (string, error) {
	text, err := assignBoolean(values, name, text)
	values.RejectsPolicies = text == "off"
	return text, err
}

func assignMessageLevel(values *Values, name, text string) (string, error) {
	switch strings.ToLower(text) {
	case "debug":
		text = "debug2"
	case "info":
		values.minMessageLevel = slices.Index(messageLevels, "notice")
		return "info", nil
	}
	text, err := assignEnum(messageLevels...)(values, name, text)
	values.minMessageLevel = slices.Index(messageLevels, text)
	return text, err
}

func assignIntervalStyle(values *Values, name, text string) (string, error) {
	styles := assignEnum("postgres", "postgres_verbose", "sql_standard", "iso_8601")
	text, err := restrict(styles, "postgres", "iso_8601")(values, name, text)
	values.IntervalStyle = types.IntervalStylePostgres
	if text == "iso_8601" {
		values.IntervalStyle = types.IntervalStyleISO8601
	}
	return text, err
}

// assignIsolation accepts every level, because serializable satisfies each of them.
func assignIsolation(values *Values, name, text string) (string, error) {
	_, err := assignEnum("serializable", "repeatable read", "read committed", "read uncommitted")(values, name, text)
	return "serializable", err
}

func assignTextSearchConfiguration(_ *Values, name, text string) (string, error) {
	configuration, err := textsearch.ResolveConfiguration(text)
	if sqlstate.HasCode(err, sqlstate.UndefinedObject) {
		return "", sqlstate.Errorf(sqlstate.InvalidParameterValue, `invalid value for parameter "%s": "%s"`, name, text)
	} else if err != nil {
		return "", err
	}
	return types.CatalogSchema + "." + configuration.Name, nil
}

func assignTimeZone(values *Values, name, text string) (string, error) {
	if text == "UTC" {
		values.Location = time.UTC
		return text, nil
	}
	location, err := types.LoadTimeZone(text)
	if err != nil {
		return "", newInvalidValueError(name, text)
	}
	values.Location = location
	return location.String(), nil
}

// assignEncoding accepts SQL_ASCII, for which PostgreSQL converts nothing either.
func assignEncoding(_ *Values, name, text string) (string, error) {
	switch strings.ToUpper(strings.NewReplacer("-", "", "_", "", "'", "").Replace(text)) {
	case "UTF8", "UNICODE":
		return "UTF8", nil
	case "SQLASCII":
		return "SQL_ASCII", nil
	}
	return "", sqlstate.Unsupportedf(`%s "%s"`, name, text)
}

func assignDateStyle(_ *Values, name, text string) (string, error) {
	for word := range strings.SplitSeq(strings.ToLower(text), ",") {
		switch strings.TrimSpace(word) {
		case "iso", "mdy", "us", "noneuro", "noneuropean", "default":
		case "sql", "postgres", "german", "dmy", "ymd", "euro", "european":
			return "", sqlstate.Unsupportedf(`%s "%s"`, name, text)
		default:
			return "", newInvalidValueError(name, text)
		}
	}
	return "ISO, MDY", nil
}
