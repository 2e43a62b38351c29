// Package workload generates open-loop, seeded load with checked answers, on baltradb or on PostgreSQL.
package workload

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"time"

	"github.com/baltra/baltradb/internal/workload/client"
)

// Environment is what a workload runs against.
type Environment struct {
	Target client.Target
	CPU    client.CPUMeter
	// Progress receives about one line per second.
	Progress io.Writer
}

// Options are common to all workloads. The tags of the option types define the command-line flags.
type Options struct {
	Seed             uint64        `default:"1" json:"seed" help:"Seed of arrival times, tenants, operations and keys."`
	Timeout          time.Duration `default:"5s" json:"timeout_ns" help:"Limit on an operation's wait for a connection, and on its execution. A failed operation counts with at least this latency."`
	Statements       string        `default:"mixed" enum:"mixed,prepared,unnamed" json:"statements" help:"One of prepared, unnamed, or mixed (half of the tenants each)."`
	Pools            string        `default:"${pools=full}" enum:"full,growing" json:"pools" help:"One of full (all connections are open before the run) or growing (from one connection, on demand; an error closes a connection)."`
	FirstQueryRate   float64       `default:"50" json:"first_query_rate" help:"First queries per second to idle databases: connect, authenticate, join."`
	SetupConcurrency int           `default:"32" json:"-" help:"Databases to create and load at a time."`

	GeneratorCount int       `group:"Several machines" default:"1" json:"generator_count" help:"Number of generators, which divide the databases among them."`
	GeneratorIndex int       `group:"Several machines" default:"0" json:"-" help:"Index of this generator, from 0."`
	StartAt        time.Time `group:"Several machines" json:"-" placeholder:"TIME" help:"Common start of the measurement, in RFC 3339 format. Default: when ready."`
	StartFile      string    `group:"Several machines" json:"-" type:"path" placeholder:"FILE" help:"When ready, create FILE.ready-INDEX, and wait until FILE holds a line with the value of --start-at."`
}

var prefixExpression = regexp.MustCompile(`^[a-z][a-z0-9_]{0,23}$`)

func (o Options) validate(prefix string) error {
	if !prefixExpression.MatchString(prefix) {
		return fmt.Errorf("--prefix %q does not match %s", prefix, prefixExpression)
	}
	return cmp.Or(
		checkRange("--timeout", o.Timeout, time.Millisecond, time.Minute),
		checkRange("--first-query-rate", o.FirstQueryRate, 0, maxRate),
		checkRange("--setup-concurrency", o.SetupConcurrency, 1, maxConnectionCount),
		checkRange("--generator-count", o.GeneratorCount, 1, maxDatabaseCount),
		checkRange("--generator-index", o.GeneratorIndex, 0, o.GeneratorCount-1),
	)
}

// The limits of options.
const (
	maxRate            = 1_000_000
	maxConnectionCount = 100_000
	maxDatabaseCount   = 100_000_000
	maxUserCount       = 100_000
	maxPhaseDuration   = 12 * time.Hour
)

func checkRange[Value cmp.Ordered](flag string, value, minimum, maximum Value) error {
	if minimum <= value && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", flag, value, minimum, maximum)
}

// getOwnCount returns how many of the indexes below count belong to this generator. It owns every GeneratorCount-th
// one, from GeneratorIndex.
func (o Options) getOwnCount(count int) int {
	return (count + o.GeneratorCount - 1 - o.GeneratorIndex) / o.GeneratorCount
}

func (o Options) usesPreparedStatements(tenantIndex int) bool {
	return o.Statements == "prepared" || o.Statements == "mixed" && tenantIndex%2 == 0
}
