// Package compiler turns query text into syntax trees and plans, through caches that all tenants share.
package compiler

import (
	"unsafe"
	"weak"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/output"
)

// Caches holds a query node's syntax trees and plans. It is safe for concurrent use.
type Caches struct {
	shapes                *cache.Shared[*queryShape]
	queries               *cache.Shared[*Query]
	plans                 *cache.Shared[*cachedPlan]
	variants              *cache.Shared[*cachedVariant]
	parseCount, planCount prometheus.Counter
}

// NewCaches returns empty caches of size bytes in all, besides variantCacheSize, which count their misses in parseCount and planCount.
func NewCaches(size int, parseCount, planCount prometheus.Counter) *Caches {
	return &Caches{
		shapes: cache.NewShared[*queryShape](size / 20), queries: cache.NewShared[*Query](size / 5),
		plans: cache.NewShared[*cachedPlan](size * 3 / 4), parseCount: parseCount, planCount: planCount,
		variants: cache.NewShared[*cachedVariant](variantCacheSize),
	}
}

// Quotas is one tenant's part of the Caches.
type Quotas struct{ shape, query, plan, variant cache.Quota }

// GetMemorySize returns the bytes that the quotas themselves retain.
func (q *Quotas) GetMemorySize() int {
	return q.shape.GetMemorySize() + q.query.GetMemorySize() + q.plan.GetMemorySize() + q.variant.GetMemorySize()
}

// GetCatalogSize returns the bytes of the catalogs that the tenant's cached plans may retain, which usually include its latest.
func (q *Quotas) GetCatalogSize() int {
	return max(q.plan.GetDependencySize(), q.variant.GetDependencySize())
}

// EvictPlans precedes the discarding of quotas.
func (c *Caches) EvictPlans(quotas *Quotas) {
	c.plans.EvictAll(&quotas.plan)
	c.variants.EvictAll(&quotas.variant)
}

// CatalogSource knows the committed catalogs behind that of a session's environment.
type CatalogSource interface {
	// GetCommittedCatalogs returns the session's catalog without its own changes, and the database's latest, which may be nil.
	GetCommittedCatalogs() (base, latest *catalog.Catalog)
}

// Compiler parses and plans for one session, in the catalog and search path of its environment.
type Compiler struct {
	caches      *Caches
	quotas      *Quotas
	environment *exec.Environment
	catalogs    CatalogSource
	// checkBudget precedes the work of a cache miss.
	checkBudget func() error
	// lastQuery and lastPlan spare the lookups of consecutive messages, and hold what is too large for the caches.
	lastQuery *Query
	lastPlan  *cachedPlan
	// releasedPlan is what ReleaseLargeEntries has taken from lastPlan. It serves until the next garbage collection.
	releasedPlan weak.Pointer[cachedPlan]
}

// New returns the compiler of a session.
func New(caches *Caches, quotas *Quotas, environment *exec.Environment, catalogs CatalogSource, checkBudget func() error) *Compiler {
	return &Compiler{caches: caches, quotas: quotas, environment: environment, catalogs: catalogs, checkBudget: checkBudget}
}

// ReleaseLargeEntries keeps an idle session from retaining a large tree or plan, or a plan that refers to a large catalog.
func (c *Compiler) ReleaseLargeEntries() {
	const maxRetainedSize = 64 << 10
	if c.lastQuery != nil && c.lastQuery.size > maxRetainedSize || c.lastPlan != nil && c.lastPlan.size.Load() > maxRetainedSize {
		c.lastQuery, c.lastPlan = nil, nil
	} else if c.lastPlan != nil && c.lastPlan.weakSelf != (weak.Pointer[cachedPlan]{}) {
		c.lastPlan, c.releasedPlan = nil, c.lastPlan.weakSelf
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
