// Package compiler turns query text into syntax trees and plans, through caches that all tenants share.
package compiler

import (
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/output"
)

// Caches holds a query node's syntax trees and plans. It is safe for concurrent use.
type Caches struct {
	shapes                *cache.Shared[*queryShape]
	queries               *cache.Shared[*Query]
	plans                 *cache.Shared[*cachedPlan]
	parseCount, planCount prometheus.Counter
}

// NewCaches returns empty caches of size bytes in all, which count their misses in parseCount and planCount.
func NewCaches(size int, parseCount, planCount prometheus.Counter) *Caches {
	return &Caches{
		shapes: cache.NewShared[*queryShape](size / 20), queries: cache.NewShared[*Query](size / 5),
		plans: cache.NewShared[*cachedPlan](size * 3 / 4), parseCount: parseCount, planCount: planCount,
	}
}

// Quotas is one tenant's part of the Caches.
type Quotas struct{ shape, query, plan cache.Quota }

// GetMemorySize returns the bytes that the quotas themselves retain.
func (q *Quotas) GetMemorySize() int {
	return q.shape.GetMemorySize() + q.query.GetMemorySize() + q.plan.GetMemorySize()
}

// Compiler parses and plans for one session, in the catalog and search path of its environment.
type Compiler struct {
	caches      *Caches
	quotas      *Quotas
	environment *exec.Environment
	// checkBudget precedes the work of a cache miss.
	checkBudget func() error
	// lastQuery and lastPlan spare the lookups of consecutive messages, and hold what is too large for the caches.
	lastQuery *Query
	lastPlan  *cachedPlan
}

// New returns the compiler of a session.
func New(caches *Caches, quotas *Quotas, environment *exec.Environment, checkBudget func() error) *Compiler {
	return &Compiler{caches: caches, quotas: quotas, environment: environment, checkBudget: checkBudget}
}

// ReleaseLargeEntries keeps an idle session from retaining a large tree or plan.
func (c *Compiler) ReleaseLargeEntries() {
	const maxRetainedSize = 64 << 10
	if c.lastQuery != nil && c.lastQuery.size > maxRetainedSize || c.lastPlan != nil && c.lastPlan.size.Load() > maxRetainedSize {
		c.lastQuery, c.lastPlan = nil, nil
	}
}

// Argument is the value of a parameter as the client sent it.
type Argument struct {
	Value  string
	IsNull bool
	Format output.Format
}

// Binding is a statement with its arguments.
type Binding struct {
	Statement *Statement
	Signature Signature
	Arguments []Argument
	// OriginalText is the client's text if the arguments were its literals. Outside a transaction block, it is valid
	// only while that simple query runs.
	OriginalText string
}

// GetArgumentSize returns the bytes that the arguments retain.
func (b *Binding) GetArgumentSize() int {
	size := len(b.Arguments) * int(unsafe.Sizeof(Argument{}))
	for index := range b.Arguments {
		size += len(b.Arguments[index].Value)
	}
	return size
}
