#!/usr/bin/env bash
# Runs benchmarks against baltradb and against PostgreSQL with two standbys under quorum commit, in turn and on the same
# cores, and prints throughput, p99 latency and the CPU time of all server processes per operation. It needs
# Linux, PostgreSQL 17, jq and, for its benchmarks, sysbench.
#
# Usage: scripts/compare.sh [BENCHMARK...]
#
# Benchmarks (default: all):
#   select-unnamed select-prepared update tpcb      pgbench; closed loop
#   point-select read-only read-write               sysbench's oltp scripts; closed loop
#   app-mix many-tenants                            baltradb workload fleet on 16 and on 200 databases; closed loop
#   fleet noisy                                     baltradb workload; open loop
#   fleet-shape                                     the same in baltradb testbed, beside PostgreSQL at one query node's rate;
#                                                   not among the defaults, because it needs root and about 12 server cores
#   wide                                            baltradb workload; one statement at a time, with its own table
#   cold                                            some of its reads, as the first after a restart with the files out of the page cache
#
# The variables below are the settings; the environment overrides them.
set -euo pipefail

: "${SERVER_CPUS:=0-3}"                     # taskset list for all server processes
: "${CLIENT_CPUS:=4-7}"                     # taskset list for the load generators
: "${SYSTEMS:=postgresql baltradb}"
: "${ROUNDS:=3}"
: "${DURATION:=15}"                         # seconds per run, except for noisy
: "${CLIENTS:=32 128 256}"                  # connection counts of the closed-loop benchmarks
: "${SCALE:=5}"                             # pgbench scale; sysbench gets 20,000 rows per unit
: "${BASE_PORT:=6400}"                      # uses the 100 ports from here
: "${BALTRADB:=$(dirname "$0")/../bin/baltradb}"
: "${GENERATOR:=$BALTRADB}"                 # runs the workloads; set it when BALTRADB is an older version
: "${POSTGRES_BIN:=$(pg_config --bindir 2>/dev/null || true)}"
: "${POSTGRES_USER:=nobody}"                # runs PostgreSQL if this script runs as root
: "${DEV_ARGUMENTS:=--query-nodes 1}"
: "${FLEET_ARGUMENTS:=--databases 200 --active-percent 25 --connections 150 --rate 8000}"
: "${APP_MIX_ARGUMENTS:=--databases 32 --active-percent 50 --first-query-rate 0 --warmup 2s}"
: "${MANY_TENANTS_ARGUMENTS:=--databases 200 --active-percent 100 --connections 400 --first-query-rate 0 --warmup 4s}"
: "${SHAPE_ARGUMENTS:=--databases 200 --active-percent 100 --first-query-rate 0 --warmup 6s}"
: "${SHAPE_QUERY_NODES:=2}"                 # each has 10,000 operations/s, 500 connections and two storage nodes
: "${NOISY_ARGUMENTS:=}"
: "${WIDE_ARGUMENTS:=}"
: "${COLD_FEATURES:=count aggregate index-range}"
: "${COLD_TRANSPORTS:=tcp http websocket}"  # for cold, in place of --transports in WIDE_ARGUMENTS
: "${POSTGRES_IDLE_DATABASES:=100}"         # noisy's --idle for PostgreSQL, where each takes 3 x 7.6 MB
: "${RESULTS_DIRECTORY:=$(mktemp -d -t baltradb-results-XXXXXX)}"

readonly CLOSED_LOOP_BENCHMARKS="select-unnamed select-prepared update tpcb point-select read-only read-write app-mix many-tenants"
readonly DEFAULT_BENCHMARKS="$CLOSED_LOOP_BENCHMARKS fleet noisy wide cold"
readonly ALL_BENCHMARKS="$DEFAULT_BENCHMARKS fleet-shape"
readonly POSTGRES_PORT=$((BASE_PORT + 90))
readonly CLIENT_THREADS=4
export PGHOST=127.0.0.1 PGUSER=bench PGDATABASE=bench PGSSLMODE=disable
PGPASSWORD=$(od -An -N16 -tx1 /dev/urandom | tr -d ' \n')
export PGPASSWORD

declare -A server_pids ports=([postgresql]=$POSTGRES_PORT [baltradb]=$BASE_PORT) loaded

fail() { echo "compare.sh: $*" >&2; exit 1; }

run_client() { taskset -c "$CLIENT_CPUS" "$@"; }

run_as_postgres() {
  local prefix=()
  if ((EUID == 0)); then prefix=(runuser -u "$POSTGRES_USER" --); fi
  (cd "$work_directory" && taskset -c "$SERVER_CPUS" "${prefix[@]}" "$@")
}

start_postgres_server() {
  local name=$1 port=$2 directory=$work_directory/postgresql/$1
  run_as_postgres "$POSTGRES_BIN/pg_ctl" start --wait --silent -D "$directory" -l "$directory.log" \
    -o "-p $port -c cluster_name=$name" || fail "PostgreSQL did not start: $(tail -n 5 "$directory.log")"
  server_pids[postgresql]+=" $(head -n 1 "$directory/postmaster.pid")"
}

start_postgresql() {
  local root=$work_directory/postgresql index
  mkdir -m 700 "$root"
  echo "$PGPASSWORD" > "$root/password"
  if ((EUID == 0)); then chown -R "$POSTGRES_USER" "$root"; fi
  run_as_postgres "$POSTGRES_BIN/initdb" -D "$root/primary" -U "$PGUSER" --pwfile "$root/password" \
    --auth scram-sha-256 --locale C --encoding UTF8 > /dev/null
  cat >> "$root/primary/postgresql.conf" <<SETTINGS
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 1000
shared_buffers = 2GB
max_wal_size = 4GB
synchronous_standby_names = 'ANY 1 (*)'
SETTINGS
  start_postgres_server primary "$POSTGRES_PORT"
  for index in 1 2; do
    run_as_postgres "$POSTGRES_BIN/pg_basebackup" -p "$POSTGRES_PORT" -D "$root/standby$index" --checkpoint fast \
      --write-recovery-conf --create-slot --slot "standby$index"
    start_postgres_server "standby$index" $((POSTGRES_PORT + index))
  done
  "$POSTGRES_BIN/createdb" -p "$POSTGRES_PORT" "$PGDATABASE"
}

start_baltradb_nodes() {
  local directory=$work_directory/baltradb
  rm -f "$directory/cluster.json"
  # shellcheck disable=SC2086
  taskset -c "$SERVER_CPUS" "$BALTRADB" dev --data-dir "$directory" --base-port "$BASE_PORT" $DEV_ARGUMENTS > /dev/null &
  server_pids[baltradb]=$!
  until [[ -f $directory/cluster.json ]]; do
    [[ -d /proc/${server_pids[baltradb]} ]] || fail "baltradb did not start"
    sleep 0.1
  done
}

start_baltradb() {
  start_baltradb_nodes
  BALTRADB_PASSWORD=$PGPASSWORD "$BALTRADB" db create "$PGDATABASE" --data-dir "$work_directory/baltradb" \
    --ru-per-second 100000000 --burst-ru 1000000000 --storage-bytes 100GiB > /dev/null
}

stop_servers() {
  local pid_file
  for pid_file in "$work_directory"/postgresql/*/postmaster.pid; do
    if [[ -f $pid_file ]]; then run_as_postgres "$POSTGRES_BIN/pg_ctl" stop --silent -m immediate -D "${pid_file%/*}" || true; fi
  done
  if [[ -v server_pids[baltradb] ]]; then
    kill "${server_pids[baltradb]}" && wait "${server_pids[baltradb]}" || true
    cp "$work_directory"/baltradb/*.log "$RESULTS_DIRECTORY" || true
  fi
  rm -rf "$work_directory"
}

# Prints the CPU microseconds of a system's servers, their children, and the children that they have reaped.
get_cpu_microseconds() {
  # A process can exit between the listing and the read. The command name can hold spaces, so it is removed.
  { cat /proc/[0-9]*/stat 2> /dev/null || true; } | sed 's/ (.*) / /' |
    awk -v pids=" ${server_pids[$1]} " -v hertz="$(getconf CLK_TCK)" '
      index(pids, " " $1 " ") || index(pids, " " $3 " ") { ticks += $13 + $14 + $15 + $16 }
      END { printf "%.0f\n", ticks * 1e6 / hertz }'
}

# Arguments: benchmark, system, throughput, p99, CPU per operation, failure count.
record_result() { printf '%-34s %-11s %10s %9s %10s %8s %8s\n' "$@" "$client_count" | tee -a "$RESULTS_DIRECTORY/summary.txt"; }

# Prints the medians of each system's rounds, at the connection count with its highest throughput.
print_best_results() {
  echo
  echo "Medians at each system's best connection count:"
  jq --raw-input --null-input --raw-output '
    def median: sort | (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2;
    [inputs | [splits(" +")] | select(.[-1] | test("^[0-9]+$"))] | group_by(.[0:2])[] |
    group_by(.[-1]) | map(.[0][0:2] + (map(.[2:] | map(tonumber)) | transpose | map(median))) | max_by(.[2]) | @tsv
  ' "$RESULTS_DIRECTORY/summary.txt" | awk '{ printf "%-34s %-11s %10d %9.2f %10d %8d %8d\n", $1, $2, $3, $4, $5, $6, $7 }'
}

# Waits, for at most 30 s, until a system has finished the background work that follows a load.
wait_until_idle() {
  local attempt start_cpu
  for ((attempt = 0; attempt < 30; attempt++)); do
    start_cpu=$(get_cpu_microseconds "$1")
    sleep 1
    if (($(get_cpu_microseconds "$1") - start_cpu < 200000)); then return; fi
  done
}

# Arguments: benchmark, system, CPU microseconds at the start, operation count, throughput, p99, failure count.
record_closed_loop() {
  # A PostgreSQL backend that is reaped during the reading counts neither by itself nor in its parent.
  sleep 0.2
  local cpu_microseconds=$(($(get_cpu_microseconds "$2") - $3))
  record_result "$1" "$2" "${5%.*}" "$6" $((cpu_microseconds / ($4 > 0 ? $4 : 1))) "$7"
}

run_pgbench() {
  local benchmark=$1 system=$2 log=$3 start_cpu p99
  shift 3
  local pgbench=(run_client "$POSTGRES_BIN/pgbench" -p "${ports[$system]}")
  if [[ ! -v loaded[pgbench-$system] ]]; then
    "${pgbench[@]}" --initialize --quiet --scale "$SCALE" > "$log" 2>&1 || fail "loading failed: $(tail -n 5 "$log")"
    loaded[pgbench-$system]=true
    wait_until_idle "$system"
  fi
  start_cpu=$(get_cpu_microseconds "$system")
  "${pgbench[@]}" --no-vacuum --client "$client_count" --jobs "$CLIENT_THREADS" --time "$DURATION" --scale "$SCALE" \
    --log --log-prefix "$work_directory/latency" --sampling-rate 0.1 "$@" > "$log" 2>&1 || fail "pgbench failed: $(tail -n 5 "$log")"
  p99=$(cut -d ' ' -f 3 "$work_directory"/latency.* | sort -n | awk '{ values[NR] = $1 } END { printf "%.2f", values[int(NR * 0.99)] / 1000 }')
  rm "$work_directory"/latency.*
  record_closed_loop "$benchmark" "$system" "$start_cpu" "$(awk '/actually processed/ { print $6 }' "$log")" \
    "$(awk '/^tps/ { print $3 }' "$log")" "$p99" "$(awk '/^number of failed/ { print $5 }' "$log")"
}

run_sysbench() {
  local benchmark=$1 system=$2 log=$3 start_cpu
  local sysbench=(run_client sysbench "oltp_${benchmark//-/_}" --db-driver=pgsql --pgsql-host="$PGHOST"
    --pgsql-port="${ports[$system]}" --pgsql-user="$PGUSER" --pgsql-password= --pgsql-db="$PGDATABASE" --table-size=$((SCALE * 20000)))
  if [[ ! -v loaded[sysbench-$system] ]]; then
    "${sysbench[@]}" prepare > "$log" 2>&1 || fail "loading failed: $(tail -n 5 "$log")"
    loaded[sysbench-$system]=true
    wait_until_idle "$system"
  fi
  start_cpu=$(get_cpu_microseconds "$system")
  "${sysbench[@]}" --threads="$client_count" --time="$DURATION" --percentile=99 run > "$log" 2>&1 || fail "sysbench failed: $(tail -n 5 "$log")"
  record_closed_loop "$benchmark" "$system" "$start_cpu" "$(awk '/transactions:/ { print $2 }' "$log")" \
    "$(awk -F '[(]' '/transactions:/ { print $2 }' "$log" | cut -d ' ' -f 1)" "$(awk '/99th percentile/ { print $3 }' "$log")" \
    "$(awk '/ignored errors/ { print $3 }' "$log")"
}

run_workload() {
  local benchmark=$1 system=$2 log=$3 workload=$4 target=(--data-dir "$work_directory/baltradb") pid result testbed=()
  shift 4
  if [[ $benchmark-$system == fleet-shape-baltradb ]]; then
    target=()
    testbed=(taskset -c "$SERVER_CPUS" "$GENERATOR" testbed --binary "$BALTRADB" --query-nodes "$SHAPE_QUERY_NODES"
      --storage-nodes $((SHAPE_QUERY_NODES > 1 ? 2 * SHAPE_QUERY_NODES : 3)))
  elif [[ $workload == fleet ]]; then
    local dataset=${benchmark/fleet-shape/many-tenants}-$system
    target+=(--step "$([[ -v loaded[$dataset] ]] && echo run || echo all)")
    loaded[$dataset]=true
  fi
  if [[ $system == postgresql ]]; then
    target+=(--postgres-url "postgres://$PGUSER@$PGHOST:$POSTGRES_PORT/$PGDATABASE")
    for pid in ${server_pids[postgresql]}; do target+=(--postgres-pid "$pid"); done
    if [[ $benchmark == noisy ]]; then target+=(--idle "$POSTGRES_IDLE_DATABASES"); fi
  fi
  "${testbed[@]}" taskset -c "$CLIENT_CPUS" "$GENERATOR" workload "$workload" "$@" "${target[@]}" --output "${log%.log}.json" --plot "${log%.log}.svg" \
    > "$log" 2> "${log%.log}.progress" || fail "$benchmark failed: $(tail -n 5 "$log" "${log%.log}.progress")"
  # The table's columns are separated by at least two spaces. A phase's CPU time is that of all its operations.
  awk -F '  +' -v benchmark="$benchmark" '
    / COUNT / { split($1, words, " "); phase = words[1]; count = 0 }
    /^  (app mix|first query|steady|viral) / { rows[++count] = (benchmark ~ /^(fleet|noisy)$/ ? benchmark " " phase " " $2 : benchmark) "|" $4 "|" $6; text[count] = $9 }
    /^  server CPU/ && phase != "warmup" {
      split($2, words, " ")
      for (row = 1; row <= count; row++) {
        failure_count = 0
        for (part = split(text[row], parts, ", "); part > 0; part--) failure_count += parts[part]
        print rows[row] "|" (rows[row] ~ /first query|steady/ ? "-" : words[5]) "|" failure_count
      }
    }' "$log" | while IFS='|' read -ra result; do record_result "${result[0]}" "$system" "${result[@]:1}"; done
  if ((${#testbed[@]} > 0)); then grep 'server write calls' "$log" | tail -n 1 || true; fi
}

# Runs both systems, because PostgreSQL's answers are the expected ones. Arguments: further flags of the workload.
run_wide() {
  [[ -v server_pids[postgresql] && -v server_pids[baltradb] ]] || fail "wide needs both systems in SYSTEMS"
  # shellcheck disable=SC2086
  run_client "$GENERATOR" workload wide --data-dir "$work_directory/baltradb" --repeats "$ROUNDS" --pg-dump "$POSTGRES_BIN/pg_dump" \
    --peer-url "postgres://$PGUSER@$PGHOST:$POSTGRES_PORT/$PGDATABASE" $WIDE_ARGUMENTS "$@" 2>> "$RESULTS_DIRECTORY/wide.progress" |
    tee -a "$RESULTS_DIRECTORY/wide.txt" || fail "wide failed: $(tail -n 5 "$RESULTS_DIRECTORY/wide.progress")"
}

restart_with_empty_caches() {
  local primary=$work_directory/postgresql/primary pid
  pid=$(head -n 1 "$primary/postmaster.pid")
  server_pids[postgresql]=$(tr ' ' '\n' <<< "${server_pids[postgresql]}" | grep -vx "$pid" | xargs)
  run_as_postgres "$POSTGRES_BIN/pg_ctl" stop --silent -m fast -D "$primary"
  kill "${server_pids[baltradb]}" && wait "${server_pids[baltradb]}" || true
  find "$primary/base" "$work_directory/baltradb" -type f -size +32k \
    -exec dd of={} oflag=nocache conv=notrunc,fdatasync count=0 status=none \;
  start_postgres_server primary "$POSTGRES_PORT"
  start_baltradb_nodes
  wait_until_idle baltradb
}

run_cold() {
  local feature transport round flags=(--prefix cold --keep --repeats 1 --min-time 0s)
  run_wide "${flags[@]}" --features '^count$' --transports tcp > /dev/null
  for ((round = 1; round <= ROUNDS; round++)); do
    for feature in $COLD_FEATURES; do
      for transport in $COLD_TRANSPORTS; do
        restart_with_empty_caches
        run_wide "${flags[@]}" --features "^$feature\$" --transports "$transport"
      done
    done
  done
}

run_fleet_shape() {
  local node_count=1
  if [[ $2 == baltradb ]]; then node_count=$SHAPE_QUERY_NODES; fi
  # shellcheck disable=SC2086
  run_workload "$@" --prefix many --rate $((10000 * node_count)) --connections $((500 * node_count)) $SHAPE_ARGUMENTS
}

run_benchmark() {
  local benchmark=$1 system=$2 round=$3
  local arguments=("$benchmark" "$system" "$RESULTS_DIRECTORY/$benchmark-$system-$client_count-$round.log")
  # shellcheck disable=SC2086
  case $benchmark in
    select-unnamed) run_pgbench "${arguments[@]}" --select-only --protocol extended ;;
    select-prepared) run_pgbench "${arguments[@]}" --select-only --protocol prepared ;;
    update) run_pgbench "${arguments[@]}" --file "$(dirname "$0")/update.pgbench" --protocol prepared ;;
    tpcb) run_pgbench "${arguments[@]}" --protocol prepared ;;
    point-select | read-only | read-write) run_sysbench "${arguments[@]}" ;;
    app-mix)
      run_workload "${arguments[@]}" fleet --prefix mix --closed-loop --connections "$client_count" --seed "$round" \
        --duration "${DURATION}s" $APP_MIX_ARGUMENTS ;;
    many-tenants)
      run_workload "${arguments[@]}" fleet --prefix many --closed-loop --clients "$client_count" --seed "$round" \
        --duration "${DURATION}s" $MANY_TENANTS_ARGUMENTS ;;
    fleet-shape) run_fleet_shape "${arguments[@]}" fleet --seed "$round" --duration "${DURATION}s" ;;
    fleet) run_workload "${arguments[@]}" fleet --seed "$round" --duration "${DURATION}s" $FLEET_ARGUMENTS ;;
    noisy) run_workload "${arguments[@]}" noisy --seed "$round" --prefix "noisy$round" $NOISY_ARGUMENTS ;;
  esac
}

benchmarks=${*:-$DEFAULT_BENCHMARKS}
for benchmark in $benchmarks; do
  [[ " $ALL_BENCHMARKS " == *" $benchmark "* ]] || fail "unknown benchmark '$benchmark'; expected some of: $ALL_BENCHMARKS"
done
[[ -x $BALTRADB ]] || fail "$BALTRADB is missing; run 'make build' or set BALTRADB"
[[ -x $POSTGRES_BIN/initdb ]] || fail "set POSTGRES_BIN to the directory of PostgreSQL 17's initdb and pgbench"

mkdir -p "$RESULTS_DIRECTORY"
work_directory=$(mktemp -d -t baltradb-compare-XXXXXX)
chmod 711 "$work_directory"
trap stop_servers EXIT
for system in $SYSTEMS; do "start_$system"; done

echo "$("$BALTRADB" --version), $("$POSTGRES_BIN/postgres" --version)"
echo "servers on CPUs $SERVER_CPUS, clients on CPUs $CLIENT_CPUS; full output in $RESULTS_DIRECTORY"
client_count=CLIENTS record_result BENCHMARK SYSTEM OPS/S "P99 MS" "CPU US/OP" FAILED
for benchmark in $benchmarks; do
  if [[ $benchmark == wide || $benchmark == cold ]]; then "run_$benchmark"; continue; fi
  for client_count in $([[ " $CLOSED_LOOP_BENCHMARKS " == *" $benchmark "* ]] && echo "$CLIENTS" || echo -); do
    for ((round = 1; round <= ROUNDS; round++)); do
      for system in $SYSTEMS; do run_benchmark "$benchmark" "$system" "$round"; done
    done
  done
done
if [[ $CLIENTS == *" "* ]] && grep -q '[0-9]$' "$RESULTS_DIRECTORY/summary.txt"; then print_best_results; fi
