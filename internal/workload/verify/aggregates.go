package verify

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

// The counter is the number of events of kind 1, which no index covers. An increment adds one such event, numbered by
// a filtered count, so two increments return the same number unless a scan conflicts with the rows that it rejected or
// did not find. Transfers keep the sum of the balances constant. An account is its partner's partner. A
// trigger logs the changes of every tenth balance.
const (
	accountCount   = 200
	initialBalance = 1_000_000
	totalBalance   = accountCount * initialBalance
	regionCount    = 5
	// eventIDFactor is coprime to eventIDModulus, so it spreads consecutive numbers over distinct IDs.
	eventIDFactor, eventIDModulus = 1_000_003, 1 << 30

	depositSQL = `UPDATE accounts SET balance = balance + $2, region = $3 WHERE id = $1`
)

// eventSources select the counted events from the table, and from the rows behind an index that holds all events.
var eventSources = []string{`events WHERE kind = 1`, `events WHERE kind = 1 AND category = 0`}

var aggregateSchema = fmt.Sprintf(`
	CREATE TABLE events (id bigint PRIMARY KEY, kind int, number bigint, category int DEFAULT 0);
	CREATE INDEX events_category ON events (category);
	CREATE TABLE accounts (id int PRIMARY KEY, partner_id int, region int, balance bigint, {padding});
	CREATE INDEX accounts_balance ON accounts (balance);
	CREATE TABLE movements (id serial PRIMARY KEY, account_id int REFERENCES accounts, amount bigint);
	CREATE INDEX ON movements (account_id);
	CREATE FUNCTION log_movement() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO movements (account_id, amount) VALUES (NEW.id, NEW.balance - OLD.balance);
		RETURN NULL;
	END $$;
	CREATE TRIGGER log_movement AFTER UPDATE ON accounts FOR EACH ROW WHEN (NEW.id %% 10 = 0) EXECUTE FUNCTION log_movement();
	INSERT INTO accounts (id, partner_id, region, balance)
		SELECT id, %[2]d + 1 - id, 0, %[1]d FROM generate_series(1, %[2]d) AS id`, initialBalance, accountCount)

// makeAggregateScenario filters, aggregates and sorts whole tables while single rows change.
func makeAggregateScenario() scenario {
	var eventCount atomic.Int64
	return scenario{
		name: history.Aggregates, schema: aggregateSchema, clientCount: 3, interval: 60 * time.Millisecond,
		runOperation: func(s *session) {
			switch choice := s.random.IntN(10); {
			case choice < 2:
				addEvent(s, eventCount.Add(1)*eventIDFactor%eventIDModulus)
			case choice < 4:
				countEvents(s)
			case choice < 8:
				transferBalance(s)
			default:
				compareBalances(s)
			}
		},
		readFinalState: countEvents,
	}
}

func addEvent(s *session, id int64) {
	source := eventSources[s.random.IntN(len(eventSources))]
	countEventsSQL := `SELECT count(*) FROM ` + source
	switch s.random.IntN(3) {
	case 0:
		s.recordStatement(incrementStep, `INSERT INTO events SELECT $1::bigint, 1, count(*) + 1 FROM `+source+` RETURNING number`, id)
	case 1:
		if s.record(func() { s.query(history.Step{}, `INSERT INTO events VALUES ($1, 0, 0)`, id) }) {
			s.recordStatement(incrementStep, `UPDATE events SET kind = 1, number = (`+countEventsSQL+`) + 1 WHERE id = $1 RETURNING number`, id)
		}
	default:
		s.recordTransaction(func() {
			count := getSingleValue(s.query(readCounterStep, countEventsSQL))
			s.query(incrementStep, `INSERT INTO events VALUES ($1, 1, $2) RETURNING number`, id, count+1)
			s.query(compareStep, `SELECT count(*), $1::bigint FROM `+source, count+1)
		})
	}
}

func countEvents(s *session) {
	s.recordStatement(readCounterStep, `SELECT count(*), coalesce(max(number), 0) FROM events WHERE kind = $1`, 1)
}

// transferBalance locks accounts in the order of their IDs.
func transferBalance(s *session) {
	source := 1 + s.random.IntN(accountCount-1)
	target := source + 1 + s.random.IntN(accountCount-source)
	amount, region := s.random.IntN(201)-100, s.random.IntN(regionCount)
	if s.random.IntN(2) == 0 {
		s.recordStatement(history.Step{}, `UPDATE accounts SET balance = balance + CASE id WHEN $1 THEN -$3::bigint ELSE $3 END, region = $4
			WHERE id IN ($1, $2)`, source, target, amount, region)
		return
	}
	s.recordTransaction(func() {
		s.query(history.Step{}, depositSQL, source, -amount, region)
		if s.random.IntN(4) == 0 {
			s.query(compareStep, `SELECT sum(balance), $1::bigint FROM accounts`, totalBalance-amount)
		}
		s.query(history.Step{}, depositSQL, target, amount, region)
	})
}

func compareBalances(s *session) {
	region := s.random.IntN(regionCount)
	switch s.random.IntN(8) {
	case 0:
		s.recordStatement(compareStep, `SELECT sum(balance), $1::bigint FROM accounts`, totalBalance)
	case 1:
		s.recordStatement(compareStep,
			`SELECT sum(subtotal), $1::bigint FROM (SELECT sum(balance) AS subtotal FROM accounts GROUP BY region) AS regions`, totalBalance)
	case 2:
		s.recordStatement(compareStep, `SELECT (SELECT balance FROM accounts ORDER BY balance DESC LIMIT 1),
			(SELECT balance FROM accounts ORDER BY balance + 0 DESC LIMIT 1), (SELECT max(balance) FROM accounts WHERE region >= 0)`)
	case 3:
		s.recordStatement(compareStep, `SELECT (SELECT count(*) FROM accounts WHERE balance > $1 AND region = $2),
			(SELECT count(*) FROM accounts WHERE balance + 0 > $1 AND region + 0 = $2)`, initialBalance, region)
	case 4:
		s.recordStatement(compareStep, `SELECT sum(partner.balance), $1::bigint
			FROM accounts JOIN accounts AS partner ON partner.id = accounts.partner_id`, totalBalance)
	case 5:
		s.recordTransaction(func() {
			id := 1 + s.random.IntN(accountCount)
			balance := getSingleValue(s.query(history.Step{}, `SELECT partner.balance
				FROM accounts JOIN accounts AS partner ON partner.id = accounts.partner_id WHERE accounts.id = $1`, id))
			s.query(compareStep, `SELECT sum(balance), $2::bigint FROM accounts WHERE partner_id <> $1`, id, totalBalance-balance)
		})
	case 6:
		s.recordStatement(compareStep, `SELECT balance, $2::bigint + (SELECT coalesce(sum(amount), 0) FROM movements WHERE account_id = accounts.id)
			FROM accounts WHERE id = $1`, 10*(1+s.random.IntN(accountCount/10)), initialBalance)
	default:
		s.recordTransaction(func() {
			subtotal := getSingleValue(s.query(history.Step{}, `SELECT coalesce(sum(balance), 0) FROM accounts WHERE region < $1`, region))
			s.query(compareStep, `SELECT coalesce(sum(balance), 0), $2::bigint FROM accounts WHERE region >= $1`, region, totalBalance-subtotal)
		})
	}
}
