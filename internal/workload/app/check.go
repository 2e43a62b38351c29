package app

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/workload/client"
)

// ErrWrongAnswer is wrapped by the error for an answer that no correct database could give.
var ErrWrongAnswer = errors.New("wrong answer")

func newWrongAnswer(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrWrongAnswer, fmt.Sprintf(format, arguments...))
}

// expectRows runs a query and compares its result with expected.
func expectRows(connection *client.Connection, expected client.Rows, statement string, arguments ...string) error {
	actual, err := connection.Query(statement, arguments...)
	if err == nil && !slices.EqualFunc(actual, expected, slices.Equal) {
		return newWrongAnswer("%s with %q returned %q, expected %q", statement, arguments, actual, expected)
	}
	return err
}

// counter bounds a value that the workload only increments: acknowledged <= committed value <= attempted. Increments
// with an unknown outcome stay in the gap.
type counter struct{ acknowledged, attempted atomic.Int64 }

func (c *counter) reset(value int64) {
	c.acknowledged.Store(value)
	c.attempted.Store(value)
}

// track runs write, which increments the value once.
func (c *counter) track(write func() error) error {
	c.attempted.Add(1)
	err := write()
	if err == nil {
		c.acknowledged.Add(1)
	} else if client.HadNoEffect(err) {
		c.attempted.Add(-1)
	}
	return err
}

// expectValue runs a query that returns the counter's value after addedCount increments of its own. The result is one
// row: prefix, then the value.
func (c *counter) expectValue(connection *client.Connection, addedCount int64, prefix []string, statement string, arguments ...string) error {
	minimum := c.acknowledged.Load() + addedCount
	rows, err := connection.Query(statement, arguments...)
	if err != nil {
		return err
	}
	maximum := c.attempted.Load()
	if len(rows) == 1 && len(rows[0]) == len(prefix)+1 && slices.Equal(rows[0][:len(prefix)], prefix) {
		if value, err := strconv.ParseInt(rows[0][len(prefix)], 10, 64); err == nil && minimum <= value && value <= maximum {
			return nil
		}
	}
	return newWrongAnswer("%s with %q returned %q, expected %q and a value from %d to %d", statement, arguments, rows, prefix, minimum, maximum)
}

// increment runs a statement that increments the counter and returns the new value.
func (c *counter) increment(connection *client.Connection, statement string, arguments ...string) error {
	return c.track(func() error { return c.expectValue(connection, 1, nil, statement, arguments...) })
}
