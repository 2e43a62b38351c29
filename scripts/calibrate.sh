#!/usr/bin/env bash
# Prints, for each of several query shapes, the request units that it is charged and the CPU time that all nodes spend on
# it. Needs Linux, jq, psql and pgbench.
set -euo pipefail

: "${SERVER_CPUS:=0-3}"
: "${CLIENT_CPUS:=4-7}"
: "${DURATION:=3}"                          # seconds per shape
: "${BASE_PORT:=6400}"
: "${BALTRADB:=$(dirname "$0")/../bin/baltradb}"

BALTRADB_DATA_DIR=$(mktemp -d -t baltradb-calibrate-XXXXXX)
PGPASSWORD=$(od -An -N16 -tx1 /dev/urandom | tr -d ' \n')
export BALTRADB_DATA_DIR PGPASSWORD PGHOST=127.0.0.1 PGPORT=$BASE_PORT PGUSER=bench PGDATABASE=bench PGSSLMODE=disable
taskset -c "$SERVER_CPUS" "$BALTRADB" dev --base-port "$BASE_PORT" --query-nodes 1 > /dev/null &
cluster_pid=$!
trap 'kill $cluster_pid; wait $cluster_pid || true; rm -rf "$BALTRADB_DATA_DIR"' EXIT
until [[ -f $BALTRADB_DATA_DIR/cluster.json ]]; do kill -0 $cluster_pid && sleep 0.1; done
BALTRADB_PASSWORD=$PGPASSWORD "$BALTRADB" db create bench --ru-per-second 100000000 --burst-ru 1000000000 > /dev/null
psql --quiet <<'SQL'
CREATE TABLE items (id int PRIMARY KEY, owner int, price int, details jsonb);
CREATE INDEX ON items (owner);
CREATE TABLE events (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), item int);
INSERT INTO items SELECT i, i % 1000, i, jsonb_build_object('name', 'item ' || i) FROM generate_series(1, 20000) i;
SQL

# Prints the request units of the database and the CPU microseconds of the nodes.
get_counters() {
  "$BALTRADB" db show bench --json | jq .usage.request_units
  jq -r '.nodes[] | "/proc/\(.pid)/stat"' "$BALTRADB_DATA_DIR/cluster.json" | xargs cat |
    awk -v hertz="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { printf "%.0f\n", ticks * 1e6 / hertz }'
}

printf '%-26s %10s %10s %7s\n' SHAPE RU 'CPU US' 'US/RU'
while IFS='|' read -r shape statement; do
  before=$(get_counters)
  count=$(printf '\\set id random(1, 19000)\n%s;\n' "$statement" |
    taskset -c "$CLIENT_CPUS" pgbench --no-vacuum --client 32 --jobs 4 --time "$DURATION" --protocol prepared --file - 2>&1 |
    awk '/actually processed/ { print $6 }')
  # shellcheck disable=SC2046,SC2086
  echo $before $(get_counters) | awk -v shape="$shape" -v count="$count" \
    '{ printf "%-26s %10.1f %10.0f %7.0f\n", shape, ($3 - $1) / count, ($4 - $2) / count, ($4 - $2) / ($3 - $1) }'
done <<'SHAPES'
read by key|SELECT * FROM items WHERE id = :id
20 rows by index|SELECT * FROM items WHERE owner = :id % 1000
join by key|SELECT * FROM items a JOIN items b ON b.id = a.owner WHERE a.id = :id
scan of 1,000 rows|SELECT sum(price) FROM items WHERE id >= :id AND id < :id + 1000
scan of 20,000 rows|SELECT count(*) FROM items WHERE price > :id
sort of 20,000 rows|SELECT id FROM items ORDER BY md5(price::text) OFFSET 19999
JSON of 1,000 rows|SELECT length(jsonb_agg(details)::text) FROM items WHERE id >= :id AND id < :id + 1000
100,000 generated rows|SELECT sum(i) FROM generate_series(1, 100000) i
update by key|UPDATE items SET price = price + 1 WHERE id = :id
insert|INSERT INTO events (item) VALUES (:id)
insert of 100 rows|INSERT INTO events (item) SELECT generate_series(1, 100)
SHAPES
