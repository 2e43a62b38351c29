#!/usr/bin/env bash
# Runs the latency and isolation benchmarks against one system, each on a new cluster, and prints one line per phase. Needs Linux,
# root and jq, and for PostgreSQL what compare.sh needs.
#
# Usage: scripts/isolation.sh [BENCHMARK...]
#
# The benchmarks are the keys of ARGUMENTS below (default: all). The columns are:
#   FIRST, STEADY           p99 in ms of idle databases' first queries, and of the steady databases
#   FAILED                  Failed operations of those two
#   P50, P99, P99.9, MAX    Latency in ms of the viral databases, in which a failure counts as at least the timeout
#   SERVED                  Percentage of the viral operations that succeeded
#   SPLIT                   Seconds from the start of the phase until the last viral database had its own range
#   CORES                   CPU seconds per second of all servers
#   RU/S                    Consumption of one runaway, or of a viral database with a limited budget, in the second half of its traffic
#   RUNAWAY                 The runaways' SQLSTATEs
#
# The variables below are the settings; the environment overrides them.
set -euo pipefail

scripts_directory=$(dirname "$0")
: "${BALTRADB:=$scripts_directory/../bin/baltradb}"
: "${SERVER:=$BALTRADB}"                    # the nodes' binary, or "postgresql"
: "${SHAPE:=fleet}"                         # fleet: "baltradb testbed"; loopback: five nodes of two processors. PostgreSQL has no delay.
: "${SERVER_CPUS:=$(taskset -pc $$ | cut -d ' ' -f 6)}"
: "${CLIENT_CPUS:=$SERVER_CPUS}"
: "${RUNAWAY_KINDS:=all}"                   # PostgreSQL has no memory limit, so huge-plan can exhaust the machine's
: "${EXTRA_ARGUMENTS:=}"                    # override the benchmarks' own, such as "--ramp 60s"
: "${RESULTS_DIRECTORY:=$(mktemp -d -t baltradb-results-XXXXXX)}"
export BALTRADB SERVER SERVER_CPUS CLIENT_CPUS

readonly NEIGHBORS="--idle 1000 --first-query-rate 200 --runaway-rows 2000 --warmup 2s --quiet 0s --ramp 2s --hold 3s"
readonly KINDS="$NEIGHBORS --runaway-kinds $RUNAWAY_KINDS --viral 0 --modes reads --quiet 3s --ramp 0s --hold 2s"
readonly VIRAL="--idle 20 --steady 2 --runaways 0 --quiet 0s --ramp 2s --hold 3s"
readonly FAULT="$VIRAL --modes hot-upsert --hold 5s --timeout 4s"
readonly FAULT_SECOND=3
declare -rA ARGUMENTS=(
  [noisy]="$NEIGHBORS --idle 5000 --quiet 5s --modes reads,uuid-inserts,hot-row"
  [step]="$NEIGHBORS --modes uuid-inserts --ramp 0s --hold 4s"
  [large-budget]="$NEIGHBORS --modes uuid-inserts --large-runaway-budget"
  [50-runaways]="$NEIGHBORS --modes uuid-inserts --runaways 50"
  [five-viral]="$NEIGHBORS --viral 5 --hold 2s --modes reads,uuid-inserts"
  [hot]="$VIRAL --hold 2s --modes hot-row,hot-upsert,hot-check,hot-trigger"
  [inserts]="$VIRAL --modes uuid-inserts --viral-rate 40000"
  [reads]="$VIRAL --modes reads --viral-rate 100000"
  [overload]="$VIRAL --modes hot-check --ramp 0s --hold 2s --viral-rate 30000 --overload 2s --overload-rate 120000"
  [over-budget]="$VIRAL --modes pages --statements unnamed --viral-budget 9000 --ramp 0s --hold 8s --viral-rate 300 --overload 8s --overload-rate 6000"
  [charge]="--idle 0 --steady 0 --viral 0 --modes reads --runaway-rows 2000 --warmup 1s --quiet 3s --ramp 0s --hold 4s --large-runaway-budget
    --runaway-kinds queries,cross-join,huge-sort,long-calls"
  [kill]=$FAULT [pause]=$FAULT [kill-query]=$FAULT [pause-query]=$FAULT
  [kinds]=$KINDS
  [kinds-large-budget]="$KINDS --large-runaway-budget"
)
readonly ALL_BENCHMARKS="noisy step large-budget 50-runaways five-viral hot inserts reads overload over-budget charge kill pause kill-query pause-query kinds kinds-large-budget"

# Prints the pool size of a viral database, which must exceed its rate times its latency. PostgreSQL is fastest with few.
get_connection_count() {
  case $SERVER/$SHAPE/$1 in
    postgresql/*/hot | postgresql/*/overload) echo 32 ;;
    postgresql/*/five-viral) echo 64 ;;
    postgresql/*) echo 128 ;;
    */loopback/*) echo 256 ;;
    */five-viral | */over-budget) echo 400 ;;
    */inserts | */reads | */overload) echo 1600 ;;
    *) echo 1000 ;;
  esac
}

# Arguments: the benchmark, and the directory that receives report.json.
run_benchmark() {
  local fault=none
  if [[ ${ARGUMENTS[$1]} == "$FAULT" ]]; then fault=$1; fi
  NOISY_ARGUMENTS="--keep --timeout 1s --viral-users 50 --viral-connections $(get_connection_count "$1") ${ARGUMENTS[$1]} $EXTRA_ARGUMENTS --output $2/report.json"
  export NOISY_ARGUMENTS FAULT_SECOND
  case $SERVER/$SHAPE/$fault in
    postgresql/*/none) SYSTEMS=postgresql ROUNDS=1 RESULTS_DIRECTORY=$2 "$scripts_directory/compare.sh" noisy && mv "$2"/noisy-*.json "$2/report.json" ;;
    postgresql/*) echo "PostgreSQL has no automatic failover" ;;
    */fleet/*) IN_TESTBED=1 taskset -c "$SERVER_CPUS" "$BALTRADB" testbed --binary "$SERVER" "$scripts_directory/failover.sh" noisy "$fault" ;;
    */loopback/*) "$scripts_directory/failover.sh" noisy "$fault" ;;
    *) echo "SHAPE is '$SHAPE', expected fleet or loopback" && false ;;
  esac
}

print_report() {
  jq --raw-output --arg benchmark "$1" '
    def format_number: if . == null then "-" elif . < 10 then (. * 10 | round) / 10 else round end;
    (.events // []) as $events | ([.notes[]? | capture("[(](?<name>.*)[)] used .* and (?<rate>[0-9]+) RU/s in")] | INDEX(.name)) as $rates |
    .phases[] | select(.name != "warmup") | . as $phase | (.rows // [] | INDEX(.name)) as $rows |
    [$benchmark, (.name | rtrimstr("/reads")), ($rows["first query", "steady"].p99_ms | format_number),
      ([$rows["first query", "steady"].error_count] | add),
      ($rows.viral | (.p50_ms, .p99_ms, .p999_ms, .max_ms | format_number), if . then (10000 - 10000 * .error_count / .count | floor) / 100 else "-" end),
      ([$events[] | select(.kind == "split" and .second < $phase.end_second) | .second - $phase.start_second | select(. > 0)] | max | format_number),
      ((.cpu_seconds // 0) / (.end_second - .start_second) | format_number),
      (($rates[.name | rtrimstr("/reads")] // (select($rows.runaway) | $rates.queries)).rate // "-"),
      ([$rows.runaway.errors // {} | keys[] | select(test("^[0-9]"))] | join(","))] | join(" ")' "$2"
}

exit_status=0
for benchmark in "$@"; do
  [[ -v ARGUMENTS[$benchmark] ]] || { echo "isolation.sh: unknown benchmark '$benchmark'; expected some of: $ALL_BENCHMARKS" >&2; exit 1; }
done
echo "full output in $RESULTS_DIRECTORY" >&2
echo "BENCHMARK PHASE FIRST STEADY FAILED P50 P99 P99.9 MAX SERVED SPLIT CORES RU/S RUNAWAY" >&2
for benchmark in ${*:-$ALL_BENCHMARKS}; do
  output_directory=$RESULTS_DIRECTORY/$benchmark
  mkdir -p "$output_directory"
  rm -f "$output_directory/report.json"
  is_complete=true
  run_benchmark "$benchmark" "$output_directory" > "$output_directory/output.txt" 2>&1 || { is_complete=false exit_status=1; }
  if [[ -f $output_directory/report.json ]]; then print_report "$benchmark" "$output_directory/report.json"; else is_complete=false; fi
  $is_complete || echo "$benchmark: $(grep -v '^The network used' "$output_directory/output.txt" | tail -n 2 | head -c 160 | tr '\n' ' ')"
done
exit "$exit_status"
