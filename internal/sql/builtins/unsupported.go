package builtins

import (
	"regexp"
	"strings"
)

// unsupportedFunctions matches functions of PostgreSQL and its extensions that are not implemented. A call of one
// is reported as unsupported, not as a mistake in the query.
var unsupportedFunctions = regexp.MustCompile("^(" + strings.Join(strings.Fields(`
	ts_(debug|lexize|parse|rewrite|stat|token_type) querytree
	(int4|int8|num|ts|tstz|date)multirange multirange range_(intersect_)?agg
	point box circle line lseg path polygon xml\w+ xpath\w* \w+_to_xml\w*
	lo_(close|create?|export|from_bytea|get|import|lseek\d*|open|put|tell\d*|truncate\d*|unlink) loread lowrite
	_pg_(index_position|interval_type)
	pg_(available|backup|control|copy|create|event_trigger|extension|indexam|last|log|logical|ls|prepared|read|replication|show)_\w+
	pg_(snapshot|wal|walfile|xact)_\w+ pg_stat_(get_\w+|reset\w*|file|force_next_flush|have_stats) pg_identify_object\w*
	pg_column_(compression|toast_chunk_id) pg_relation_file(node|path) pg_filenode_relation pg_partition_(root|tree)
	pg_get_(catalog_foreign_keys|function_arg_default|object_address|replica_identity_index) pg_tablespace_(databases|size)
	pg_(collation_for|conf_load_time|current_logfile|encoding_max_length|export_snapshot|index_has_property|jit_available)
	pg_(notification_queue_usage|promote|reload_conf|rotate_logfile|switch_wal|timezone_abbrevs|visible_in_snapshot)
	pg_\w*collation_actual_version pg_drop_replication_slot pg_is_wal_replay_paused pg_safe_snapshot_blocking_pids
	has_(foreign_data_wrapper|language|server|tablespace)_privilege makeaclitem brin_\w*summarize_\w+ gin_clean_pending_list
	current_query mxid_age (icu_)?unicode_version unicode_assigned cash_words
	pg_listening_channels txid_(current_\w+|s\w+|visible\w+) pg_current_(xact_id\w*|snapshot|wal_\w+) pg_postmaster_start_time
	pg_size_bytes pg_input_error_info
	inet_server_(addr|port) inet_merge
	to_ascii convert setseed d?metaphone\w* levenshtein_less_equal daitch_mokotoff
	jsonb_populate_record_valid
	pgp_\w+ (en|de)crypt(_iv)? (de)?armor
`), "|") + ")$")
