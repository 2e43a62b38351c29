package app

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/workload/client"
)

// The tables of ViralSchema. Each has one counter: the row count of an event table, or the total of a table with one row.
const (
	serialEvents = iota
	uuidEvents
	countedEvents
	eventTotals
	upsertedTotals
	checkedTotals
	triggeredTotals
	mixedTotals
	viralTableCount
)

var viralTableNames = [viralTableCount]string{
	"serial_events", "uuid_events", "counted_events", "event_totals", "upserted_totals", "checked_totals", "triggered_totals", "mixed_totals",
}

// ViralSchema adds the tables that ViralMixes write to a Dataset's.
var ViralSchema = makeEventTable(serialEvents, "bigserial") + makeEventTable(uuidEvents, "uuid DEFAULT gen_random_uuid()") +
	makeEventTable(countedEvents, "bigserial") + makeTotalTable(eventTotals) + makeTotalTable(upsertedTotals) +
	makeTotalTable(checkedTotals) + makeTotalTable(triggeredTotals) + makeTotalTable(mixedTotals) + `
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at = now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON triggered_totals FOR EACH ROW EXECUTE FUNCTION set_updated_at();
CREATE TRIGGER set_updated_at BEFORE UPDATE ON mixed_totals FOR EACH ROW EXECUTE FUNCTION set_updated_at();
ALTER TABLE checked_totals ADD CHECK (total >= 0);
ALTER TABLE mixed_totals ADD CHECK (total >= 0);
`

func makeEventTable(table int, keyType string) string {
	return fmt.Sprintf(`
CREATE TABLE %s (
  id %s PRIMARY KEY,
  post_id uuid NOT NULL REFERENCES posts (id) ON DELETE CASCADE,
  user_id uuid NOT NULL REFERENCES users (id),
  kind text NOT NULL,
  details jsonb NOT NULL,
  created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON %[1]s (post_id, created_at);
CREATE INDEX ON %[1]s (user_id);
CREATE INDEX ON %[1]s (created_at);`, viralTableNames[table], keyType)
}

func makeTotalTable(table int) string {
	return fmt.Sprintf(`
CREATE TABLE %s (page text PRIMARY KEY, total bigint NOT NULL, updated_at timestamptz NOT NULL DEFAULT now());
INSERT INTO %[1]s (page, total) VALUES ('home', 0);`, viralTableNames[table])
}

// The statements on a table of totals. Each takes the page, and returns the total.
const (
	selectTotal        = `SELECT total FROM %s WHERE page = $1`
	updateTotal        = `UPDATE %s SET total = total + 1 WHERE page = $1 RETURNING total`
	updateTotalAndTime = `UPDATE %s SET total = total + 1, updated_at = now() WHERE page = $1 RETURNING total`
	upsertTotal        = `INSERT INTO %s (page, total) VALUES ($1, 1) ON CONFLICT (page) DO UPDATE SET total = %[1]s.total + 1 RETURNING total`
)

// ViralMixes are the kinds of traffic that a viral tenant can have, by name.
var ViralMixes = map[string]Mix{
	"reads":          ReadMix,
	"pages":          {{"page", 1, (*Tenant).loadPage}},
	"writes":         WriteMix,
	"hot-row":        HotRowMix,
	"serial-inserts": {makeEventInsert(serialEvents)},
	"uuid-inserts":   {makeEventInsert(uuidEvents)},
	"hot-upsert":     {makeTotalIncrement(upsertedTotals, upsertTotal, 1)},
	"hot-check":      {makeTotalIncrement(checkedTotals, updateTotal, 1)},
	"hot-trigger":    {makeTotalIncrement(triggeredTotals, updateTotal, 1)},
	"hot-mixed": {
		makeTotalIncrement(mixedTotals, updateTotal, 4), makeTotalIncrement(mixedTotals, updateTotalAndTime, 2),
		makeTotalIncrement(mixedTotals, upsertTotal, 3), makeTotalRead(mixedTotals, 1),
	},
	"insert-counter":       {makeCountedInsert(true)},
	"insert-blind-counter": {makeCountedInsert(false)},
}

func makeTotalIncrement(table int, template string, weight int) Operation {
	statement := fmt.Sprintf(template, viralTableNames[table])
	return Operation{"increment", weight, func(t *Tenant, connection *client.Connection, _ *rand.Rand) error {
		return t.viralCounters[table].increment(connection, statement, "home")
	}}
}

func makeTotalRead(table int, weight int) Operation {
	statement := fmt.Sprintf(selectTotal, viralTableNames[table])
	return Operation{"read", weight, func(t *Tenant, connection *client.Connection, _ *rand.Rand) error {
		return t.viralCounters[table].expectValue(connection, 0, nil, statement, "home")
	}}
}

func makeEventInsert(table int) Operation {
	statement := formatEventInsert(table)
	return Operation{"insert", 1, func(t *Tenant, connection *client.Connection, random *rand.Rand) error {
		return t.viralCounters[table].track(func() error { return t.insertEvent(connection, random, statement) })
	}}
}

func formatEventInsert(table int) string {
	return "INSERT INTO " + viralTableNames[table] + " (post_id, user_id, kind, details) VALUES ($1, $2, 'view', $3) RETURNING id, details"
}

func (t *Tenant) insertEvent(connection *client.Connection, random *rand.Rand, statement string) error {
	details := `{"duration": ` + strconv.Itoa(random.IntN(10_000)) + `}`
	rows, err := connection.Query(statement, t.makePostID(PickZipf(random, len(t.posts))), t.makeUserID(random.IntN(len(t.users))), details)
	if err == nil && (len(rows) != 1 || rows[0][1] != details) {
		return newWrongAnswer("%s returned %q, expected an ID and %s", statement, rows, details)
	}
	return err
}

// makeCountedInsert returns a transaction block that holds one row from its last statement until it commits.
func makeCountedInsert(returnsTotal bool) Operation {
	insert, update := formatEventInsert(countedEvents), fmt.Sprintf(updateTotal, viralTableNames[eventTotals])
	return Operation{"insert and count", 1, func(t *Tenant, connection *client.Connection, random *rand.Rand) error {
		total := &t.viralCounters[eventTotals]
		return t.viralCounters[countedEvents].track(func() error {
			return total.track(func() error {
				return runBlock(connection, func() error {
					if err := t.insertEvent(connection, random, insert); err != nil {
						return err
					}
					if returnsTotal {
						return total.expectValue(connection, 1, nil, update, "home")
					}
					_, err := connection.Query(strings.TrimSuffix(update, " RETURNING total"), "home")
					return err
				}, func() error { return connection.Execute("COMMIT") })
			})
		})
	}}
}

// listViralCounterGroups returns nothing for a database without ViralSchema.
func (t *Tenant) listViralCounterGroups() (groups []counterGroup) {
	for table := range t.viralCounters {
		statement := "SELECT 0, total FROM "
		if table < eventTotals {
			statement = "SELECT 0, count(*) FROM "
		}
		groups = append(groups, counterGroup{statement + viralTableNames[table], 1, strconv.Itoa, func(int) *counter { return &t.viralCounters[table] }})
	}
	return groups
}

// loadPage runs the three queries of one page, and stops at the first that fails.
func (t *Tenant) loadPage(connection *client.Connection, random *rand.Rand) error {
	for _, runQuery := range []func(*client.Connection, *rand.Rand) error{t.getUser, t.listPosts, t.getPostWithAuthor} {
		if err := runQuery(connection, random); err != nil {
			return err
		}
	}
	return nil
}
