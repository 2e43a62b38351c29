package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/workload/client"
)

// A ledger is a database with one client. Each commit appends a random token to three tables, so the list of tokens identifies a
// state, and a partial commit shows as a difference between the tables.
const ledgerSchema = `
	CREATE TABLE entries (position int PRIMARY KEY, token bigint UNIQUE, id serial UNIQUE, padding text);
	CREATE TABLE mirror (position int, token bigint);
	CREATE TABLE total (id int PRIMARY KEY, token_sum bigint);
	INSERT INTO total VALUES (0, 0);`

// content is the tokens of a ledger, separated by spaces, or one of the constants.
type content string

const (
	noDatabase content = "<no database>"
	noTables   content = "<no tables>"
)

func (c content) String() string {
	if tokens := strings.Fields(string(c)); len(tokens) > 3 {
		return fmt.Sprintf("<%d tokens that end with %s>", len(tokens), tokens[len(tokens)-1])
	}
	return string(c)
}

// state is a content that a request has or may have produced.
type state struct {
	content   content
	startTime time.Time
	// acknowledgmentTime is zero unless the request has succeeded.
	acknowledgmentTime time.Time
}

// ledger is the model of one database name, across deletions and restores.
type ledger struct {
	name   string
	states []state
	// currentIndex is that of the last state that was acknowledged or read. The later ones have an unknown outcome.
	currentIndex int
	// uploadedIndex is that of the last state whose acknowledgment has waited for the backup store.
	uploadedIndex int
	// deletionIndex is that of the last acknowledged deletion.
	deletionIndex int
	// snapshots has the content of each acknowledged snapshot, by ID.
	snapshots map[string]content
}

func (l *ledger) getContent() content { return l.states[l.currentIndex].content }

// applyChange runs request, which produces next if it takes effect.
func (l *ledger) applyChange(next content, request func(context.Context) error) error {
	l.states = append(l.states, state{content: next, startTime: time.Now()})
	err := callWithTimeout(request)
	if err == nil {
		l.currentIndex = len(l.states) - 1
		l.states[l.currentIndex].acknowledgmentTime = time.Now()
	} else if client.HadNoEffect(err) {
		l.states = l.states[:len(l.states)-1]
	}
	return err
}

// findAcknowledgedIndex returns the index of the last state that was acknowledged before limit.
func (l *ledger) findAcknowledgedIndex(limit time.Time) int {
	for index, candidate := range slices.Backward(l.states) {
		if !candidate.acknowledgmentTime.IsZero() && candidate.acknowledgmentTime.Before(limit) {
			return index
		}
	}
	return 0
}

// setObservedContent makes observed the current state.
func (l *ledger) setObservedContent(observed content) {
	if observed != l.getContent() {
		l.states = append(l.states, state{content: observed, startTime: time.Now()})
		l.currentIndex = len(l.states) - 1
	}
}

func (s *simulation) requireContent(subject string, observed content, expected []state) {
	if !slices.ContainsFunc(expected, func(candidate state) bool { return candidate.content == observed }) {
		s.reportViolation("%s has %v, expected one of %d states from %v, requested at %.3f s, to %v", subject, observed, len(expected),
			expected[0].content, expected[0].startTime.Sub(s.startTime).Seconds(), expected[len(expected)-1].content)
	}
}

// readContent also checks that the tables and the sequence of a ledger agree.
func (s *simulation) readContent(connection *client.Connection, name string) (content, error) {
	rows, err := connection.Query(`SELECT string_agg(token::text, ' ' ORDER BY position), (SELECT string_agg(token::text, ' ' ORDER BY position) FROM mirror),
		sum(token) = (SELECT token_sum FROM total), max(id) <= (SELECT last_value FROM entries_id_seq) FROM entries`)
	if client.GetSQLState(err) == sqlstate.UndefinedTable {
		return noTables, nil
	} else if err != nil {
		return "", err
	}
	row := rows[0]
	if row[0] != row[1] || row[2] != "t" || row[3] != "t" {
		s.reportViolation("database %s has %v in entries and %v in mirror; the total matches: %s; the sequence covers the IDs: %s",
			name, content(row[0]), content(row[1]), row[2], row[3])
	}
	return content(row[0]), nil
}

// fetchContent retries readContent on new connections.
func (c *cluster) fetchContent(name string) (observed content) {
	c.retryUntilSuccess("a read of database "+name, func(ctx context.Context) error {
		connection, err := c.client.Connect(ctx, name)
		if client.GetSQLState(err) == sqlstate.InvalidPassword {
			observed = noDatabase
			return nil
		} else if err != nil {
			return err
		}
		defer connection.Close()
		observed, err = c.readContent(connection, name)
		return err
	})
	return observed
}
