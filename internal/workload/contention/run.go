// Package contention runs the transactions of ORMs and content management systems concurrently,
// and checks what was stored against what was acknowledged.
package contention

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/workload/client"
)

const (
	maxClientCount = 1000
	// paddingRowSize is the size of a row of a padding table, in bytes.
	paddingRowSize    = 1 << 10
	splitPollInterval = 100 * time.Millisecond
)

// Options define the command-line flags.
type Options struct {
	Patterns   string        `default:"." placeholder:"REGEXP" help:"Run the patterns whose names match. Default: all."`
	Clients    []int         `default:"2,8,32" help:"Numbers of concurrent clients, one measurement each."`
	Duration   time.Duration `default:"3s" help:"Time in which a measurement starts operations."`
	Timeout    time.Duration `default:"1m" help:"Limit on one operation, and on setting up or checking a database."`
	Seed       uint64        `default:"1" help:"Seed of the keys."`
	Retry      bool          `help:"Repeat a block after 40001 or 40P01, as an app must on PostgreSQL at SERIALIZABLE."`
	Prepared   bool          `help:"Prepare statements. Default: use the unnamed statement, as node-postgres does."`
	PaddingKiB int           `name:"padding-kib" placeholder:"N" help:"Store this much data before each table, and wait until the database has a range per table. Use twice the cluster's --max-range-bytes."`
}

func (o Options) selectPatterns() (selected []pattern, err error) {
	expression, err := regexp.Compile(o.Patterns)
	if err != nil {
		return nil, fmt.Errorf("--patterns: %w", err)
	}
	var names []string
	for _, candidate := range patterns {
		names = append(names, candidate.name)
		if expression.MatchString(candidate.name) {
			selected = append(selected, candidate)
		}
	}
	switch {
	case len(selected) == 0:
		return nil, fmt.Errorf("--patterns %q matches none of %s", o.Patterns, strings.Join(names, ", "))
	case len(o.Clients) == 0 || slices.Min(o.Clients) < 1 || slices.Max(o.Clients) > maxClientCount:
		return nil, fmt.Errorf("--clients is %v, expected values from 1 to %d", o.Clients, maxClientCount)
	case o.Duration <= 0 || o.Timeout <= 0:
		return nil, fmt.Errorf("--duration is %v and --timeout is %v, expected positive values", o.Duration, o.Timeout)
	}
	return selected, nil
}

// Run measures each selected pattern at each client count, in a new database. After an error it returns the results so far.
func Run(ctx context.Context, target client.Target, options Options, progress io.Writer) (results []*Result, err error) {
	selected, err := options.selectPatterns()
	if err != nil {
		return nil, err
	}
	for _, pattern := range selected {
		for _, clientCount := range options.Clients {
			m := measurement{Options: options, target: target, pattern: pattern, clientCount: clientCount}
			measured, err := m.run(ctx)
			if err != nil {
				return results, fmt.Errorf("%s, %d clients: %w", pattern.name, clientCount, err)
			}
			for _, result := range measured {
				fmt.Fprintf(progress, "%s, %d clients: %.0f commits/s, %d of %d failed\n", result.Name, clientCount, result.CommitsPerSecond, result.ErrorCount, result.Count)
				for _, key := range slices.Sorted(maps.Keys(result.ErrorExamples)) {
					fmt.Fprintf(progress, "  %s: %s\n", key, result.ErrorExamples[key])
				}
			}
			results = append(results, measured...)
		}
	}
	return results, nil
}

// measurement is one pattern at one client count.
type measurement struct {
	Options
	target       client.Target
	pattern      pattern
	clientCount  int
	databaseName string
}

func (m *measurement) run(ctx context.Context) (results []*Result, err error) {
	m.databaseName = "contention_" + strings.ToLower(rand.Text())
	budget := &adminapi.BudgetUpdate{RUPerSecond: new(int64(1e9)), BurstRU: new(int64(1e10))}
	if err := m.target.CreateDatabase(ctx, m.databaseName, budget); err != nil {
		return nil, err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), m.Timeout)
		defer cancel()
		err = errors.Join(err, m.target.DeleteDatabase(ctx, m.databaseName))
	}()
	rangeCount, err := m.createTables(ctx)
	if err != nil {
		return nil, err
	}
	group, clientContext := errgroup.WithContext(ctx)
	for _, role := range m.pattern.roles {
		runner := newRoleRunner(m, role)
		runner.result.RangeCount, results = rangeCount, append(results, runner.result)
		group.Go(func() error { return runner.runClients(clientContext) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return results, m.checkDatabase(ctx, results)
}

func (m *measurement) createTables(ctx context.Context) (rangeCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, m.Timeout)
	defer cancel()
	for index, script := range m.pattern.tables {
		if m.PaddingKiB > 0 {
			script = fmt.Sprintf(`CREATE TABLE padding_%d (id int PRIMARY KEY, content text);
				INSERT INTO padding_%[1]d SELECT i, repeat(md5(i::text), %d) FROM generate_series(1, %d) i; %s`, index, paddingRowSize/32, m.PaddingKiB, script)
		}
		if err := client.RunScript(ctx, m.target, m.databaseName, script); err != nil {
			return 0, err
		}
	}
	cluster, isCluster := m.target.(*client.Cluster)
	if !isCluster || m.PaddingKiB <= 0 {
		return 0, nil
	}
	for ; ; time.Sleep(splitPollInterval) {
		ranges, err := cluster.Admin.ListDatabaseRanges(ctx, m.databaseName)
		if err != nil {
			return 0, fmt.Errorf("waiting until --padding-kib %d splits the database: %w", m.PaddingKiB, err)
		} else if len(ranges) > len(m.pattern.tables) {
			return len(ranges), nil
		}
	}
}

// checkDatabase adds the stored counts and the violations to the results of the pattern's roles.
func (m *measurement) checkDatabase(ctx context.Context, results []*Result) error {
	ctx, cancel := context.WithTimeout(ctx, m.Timeout)
	defer cancel()
	connection, err := m.target.Connect(ctx, m.databaseName)
	if err != nil {
		return err
	}
	defer connection.Close()
	for index, role := range m.pattern.roles {
		if role.storedQuery == "" {
			continue
		}
		rows, err := connection.Query(role.storedQuery)
		if err != nil {
			return err
		}
		result := results[index]
		if result.StoredCount, err = strconv.Atoi(rows[0][0]); err != nil {
			return err
		}
		if excess := result.StoredCount - result.AcknowledgedCount; excess < 0 || excess > result.AmbiguousCount {
			result.addViolation("%d writes are stored, but %d were acknowledged and %d ambiguous", result.StoredCount, result.AcknowledgedCount, result.AmbiguousCount)
		}
	}
	rows, err := connection.Query(m.pattern.violationQuery)
	if len(rows) > 0 {
		results[0].addViolation("%d rows, such as %v, violate the invariant: %s", len(rows), rows[0], m.pattern.violationQuery)
	}
	return err
}
