package contention

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/workload/client"
)

const commitStatement = "COMMIT"

// roleRunner runs the clients of one role in a closed loop.
type roleRunner struct {
	*measurement
	role         role
	lastSequence atomic.Int64
	startTime    time.Time

	mutex  sync.Mutex
	result *Result
}

func newRoleRunner(m *measurement, role role) *roleRunner {
	result := &Result{Name: path.Join(m.pattern.name, role.name), ClientCount: m.clientCount, ErrorExamples: map[string]string{}, Kinds: map[string]KindResult{}}
	result.IntervalRates = make([]float64, m.Duration/rateInterval)
	return &roleRunner{measurement: m, role: role, result: result}
}

func (r *roleRunner) runClients(ctx context.Context) error {
	clients := make([]roleClient, cmp.Or(r.role.clientCount, r.clientCount))
	defer func() {
		for index := range clients {
			clients[index].close()
		}
	}()
	forEachClient := func(action func(*roleClient) error) error {
		var group errgroup.Group
		for index := range clients {
			group.Go(func() error { return action(&clients[index]) })
		}
		return group.Wait()
	}
	for index := range clients {
		clients[index].random = rand.New(rand.NewPCG(r.Seed, uint64(index)))
	}
	if err := forEachClient(func(c *roleClient) error { return r.connect(ctx, c) }); err != nil {
		return err
	}
	r.startTime = time.Now()
	err := forEachClient(func(c *roleClient) error {
		for ; ; time.Sleep(r.role.interval) {
			if err := cmp.Or(ctx.Err(), r.connect(ctx, c)); err != nil {
				return err
			}
			r.runOperation(c)
			if time.Since(r.startTime) >= r.Duration {
				return nil
			}
		}
	})
	r.result.ComputePercentiles()
	r.result.CommitsPerSecond = float64(r.result.Count-r.result.ErrorCount) / time.Since(r.startTime).Seconds()
	return err
}

type roleClient struct {
	connections [2]*client.Connection
	random      *rand.Rand
}

func (c *roleClient) close() {
	for _, connection := range c.connections {
		if connection != nil {
			connection.Close()
		}
	}
}

// connect opens the client's connections that are missing or closed.
func (r *roleRunner) connect(ctx context.Context, c *roleClient) (err error) {
	for index, connection := range c.connections {
		if connection != nil && !connection.IsClosed() || index > 0 && !r.role.hasSecondConnection {
			continue
		}
		connectContext, cancel := context.WithTimeout(ctx, r.Timeout)
		c.connections[index], err = r.target.Connect(connectContext, r.databaseName)
		cancel()
		if err != nil {
			return err
		}
		c.connections[index].UsesPreparedStatements = r.Prepared
	}
	return nil
}

func (r *roleRunner) runOperation(c *roleClient) {
	startTime := time.Now()
	for _, connection := range c.connections {
		if connection != nil {
			connection.SetDeadline(startTime.Add(r.Timeout))
		}
	}
	sequence, seed := int(r.lastSequence.Add(1)), c.random.Uint64()
	o, isRetried := r.attemptOperation(c, sequence, seed), false
	for r.Retry && o.wrongAnswer == "" && slices.Contains(retriedCodes, client.GetSQLState(o.err)) {
		o, isRetried = r.attemptOperation(c, sequence, seed), true
	}
	r.recordOperation(o, time.Since(startTime), isRetried)
}

var retriedCodes = []sqlstate.Code{sqlstate.SerializationFailure, sqlstate.DeadlockDetected}

// attemptOperation chooses the same keys for the same seed.
func (r *roleRunner) attemptOperation(c *roleClient, sequence int, seed uint64) *operation {
	o := &operation{
		connection: c.connections[0], secondConnection: c.connections[1], random: rand.New(rand.NewPCG(seed, 0)),
		sequence: sequence, thinkTime: r.role.thinkTime, thinkTimeJitter: r.role.thinkTimeJitter, writeCount: 1,
	}
	if r.role.isAutocommit {
		r.role.run(o)
	} else {
		o.query("BEGIN")
		r.role.run(o)
		o.query(commitStatement)
		if o.err != nil && o.connection.Execute("ROLLBACK") != nil {
			o.connection.Close()
		}
	}
	return o
}

func (r *roleRunner) recordOperation(o *operation, latency time.Duration, isRetried bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if o.wrongAnswer != "" {
		r.result.addViolation("%s", o.wrongAnswer)
	}
	if r.role.storedQuery == "" {
		o.writeCount = 0
	}
	if o.kind != "" {
		r.result.countKind(o.kind, o.err != nil)
	}
	if isRetried {
		r.result.RetriedCount++
	}
	if o.err == nil {
		if index := int(time.Since(r.startTime) / rateInterval); index < len(r.result.IntervalRates) {
			r.result.IntervalRates[index] += 1 / rateInterval.Seconds()
		}
		r.result.Add(latency, "")
		r.result.AcknowledgedCount += o.writeCount
		return
	}
	cause := cmp.Or(string(client.GetSQLState(o.err)), "connection")
	r.result.Add(latency, cause)
	if o.statement == commitStatement {
		r.result.CommitFailureCount++
	} else {
		r.result.StatementFailureCount++
	}
	if (o.statement == commitStatement || r.role.isAutocommit) && !client.HadNoEffect(o.err) {
		r.result.AmbiguousCount += o.writeCount
	}
	key := fmt.Sprintf("%s at %.60s", cause, strings.Join(strings.Fields(o.statement), " "))
	r.result.ErrorExamples[key] = cmp.Or(r.result.ErrorExamples[key], o.err.Error())
}
