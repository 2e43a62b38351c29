package sql

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/hotrow"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// A tenant's state outlives its last session by up to idleTenantTimeout, so that a client that connects for each request
// does not fetch the catalog each time.
const idleTenantTimeout = 10 * time.Minute

// readOnlyConnectionDivisor is Options.MaxConnectionCount divided by the limit of the read-only password.
const readOnlyConnectionDivisor = 10

// tenantState is what the sessions of one incarnation of a database share on this node.
type tenantState struct {
	transaction.Database
	// userName is the key in the registry.
	userName string
	share    admission.Share
	// sessionCount, forwardedCount and hasBeenIdle are guarded by tenantRegistry.mutex.
	sessionCount int
	// readOnlySessionCount, which the same mutex guards, is the part of sessionCount that has a limit of its own.
	readOnlySessionCount int
	// forwardedCount is the number of other nodes' statements that are running.
	forwardedCount int
	hasBeenIdle    bool

	// sessions is guarded by sessionRegistry.mutex.
	sessions map[*Session]struct{}
	// nextThrottleLogTime is a time of clock.System.
	nextThrottleLogTime atomic.Int64

	// upgradeMutex guards isUpgraded.
	upgradeMutex   sync.Mutex
	isUpgraded     bool
	checkPredictor checkPredictor
	quotas         compiler.Quotas
	hotRows        hotrow.Queues
	usage          usageTable
	// unreportedCost is the admission.Cost that Options.Loads has yet to learn.
	unreportedCost    atomic.Int64
	forwardedSettings atomic.Pointer[decodedSettings]
	// forwardedSessions holds the closed sessions of forwarded statements that have succeeded.
	forwardedSessions sync.Pool
}

// tenantRegistry holds the state of the tenants that are or were recently in use.
type tenantRegistry struct {
	options  Options
	memory   *admission.MemoryAccount
	metrics  *metrics
	catalogs *cache.Shared[*catalog.Catalog]
	hotRows  hotrow.Node
	// newBatchMeter returns the meter of a batch of updates of a hot row.
	newBatchMeter func(*tenantState) *admission.Meter
	evictPlans    func(*compiler.Quotas)
	// evictSession is sessionRegistry.evictIdleSession.
	evictSession func(sessionCount int) bool

	mutex  sync.Mutex
	active map[string]*tenantState
	idle   *otter.Cache[string, *tenantState]
	// sessionCount is the sum over all tenants. It changes under mutex.
	sessionCount atomic.Int64
}

func newTenantRegistry(options Options, memory *admission.MemoryAccount, metrics *metrics) *tenantRegistry {
	r := &tenantRegistry{
		options: options, memory: memory, metrics: metrics, catalogs: cache.NewShared[*catalog.Catalog](options.getCacheSize() / 3),
		hotRows: hotrow.Node{
			Peers: options.Peers, Address: options.NodeAddress, BatchedCount: metrics.batchedCount, ForwardedCount: metrics.forwardedCount,
		},
		active: map[string]*tenantState{},
	}
	r.idle = otter.Must(&otter.Options[string, *tenantState]{
		MaximumWeight:    uint64(options.getCacheSize() / 6),
		Weigher:          func(_ string, state *tenantState) uint32 { return uint32(state.getMemorySize()) },
		ExpiryCalculator: otter.ExpiryWriting[string, *tenantState](idleTenantTimeout),
		OnAtomicDeletion: func(event otter.DeletionEvent[string, *tenantState]) {
			if event.WasEvicted() {
				go r.handleIdleEviction(event.Value) // The caller may hold r.mutex.
			}
		},
	})
	return r
}

// handleIdleEviction evicts the plans of a state that the registry no longer has, because they retain its catalogs.
func (r *tenantRegistry) handleIdleEviction(state *tenantState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state.sessionCount+state.forwardedCount == 0 && r.findLocked(state.userName) != state {
		r.evictPlans(&state.quotas)
	}
}

func (r *tenantRegistry) close() { r.idle.StopAllGoroutines() }

// find returns the state of the named database, or nil.
func (r *tenantRegistry) find(name string) *tenantState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.findLocked(name)
}

func (r *tenantRegistry) findLocked(name string) *tenantState {
	if state := r.active[name]; state != nil {
		return state
	}
	state, _ := r.idle.GetIfPresent(name)
	return state
}

func (r *tenantRegistry) newTenantState(userName, name string, incarnation kv.Version, database kv.Database) *tenantState {
	memoryLimit := r.options.MemoryLimit / tenantMemoryDivisor
	state := &tenantState{
		Database: transaction.Database{
			ClusterSettings: r.options.ClusterSettings,
			Name:            name, IsOperator: userName != name, Incarnation: incarnation, Storage: database,
			Schemas: schema.NewCache(database, r.catalogs, schema.MemoryLimits{Node: r.memory, MaxReplacedSize: memoryLimit}, r.metrics.catalogReloadCount),
			Memory:  admission.NewMemoryAccount(r.memory, memoryLimit),
			Metrics: &r.metrics.transactions, Logger: r.options.Logger,
		},
		userName: userName,
	}
	state.hotRows = hotrow.Queues{Node: &r.hotRows, Database: &state.Database, NewMeter: func() *admission.Meter { return r.newBatchMeter(state) }}
	return state
}

// isSupersededLocked reports whether a later incarnation is in use, whose state holds the database's limits and must stay.
func (r *tenantRegistry) isSupersededLocked(userName string, incarnation kv.Version) bool {
	state := r.active[userName]
	return state != nil && state.Incarnation > incarnation
}

// acquire counts one more session of a database. The sessions of a deleted incarnation keep their own state.
func (r *tenantRegistry) acquire(userName, name string, incarnation kv.Version, database kv.Database, isReadOnly bool) (*tenantState, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isSupersededLocked(userName, incarnation) {
		return nil, sqlstate.Errorf(sqlstate.CannotConnectNow, `database "%s" was restored or replaced during the login`, name).WithHint("Connect again.")
	}
	state := r.findLocked(userName)
	if state == nil || state.Incarnation != incarnation {
		state = r.newTenantState(userName, name, incarnation, database)
	}
	count, maxCount := state.sessionCount-state.readOnlySessionCount, r.options.MaxConnectionCount
	if isReadOnly {
		count, maxCount = state.readOnlySessionCount, max(1, maxCount/readOnlyConnectionDivisor)
	}
	if count >= maxCount {
		return nil, sqlstate.Errorf(sqlstate.TooManyConnections, `too many connections for database "%s"`, name).
			WithDetail("A database can have %d connections with this password on each query node.", maxCount)
	} else if err := r.checkNodeLimitLocked(state.sessionCount); err != nil {
		return nil, err
	}
	r.activateLocked(state)
	r.sessionCount.Add(1)
	state.sessionCount++
	r.reportSessionCountLocked(state)
	if isReadOnly {
		state.readOnlySessionCount++
	}
	return state, nil
}

// activateLocked precedes the counting of a session or a forwarded statement.
func (r *tenantRegistry) activateLocked(state *tenantState) {
	r.active[state.userName] = state
	if state.sessionCount+state.forwardedCount == 0 {
		state.Schemas.SetActive(true)
	}
}

func (r *tenantRegistry) release(state *tenantState, isReadOnly bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sessionCount.Add(-1)
	state.sessionCount--
	r.reportSessionCountLocked(state)
	if isReadOnly {
		state.readOnlySessionCount--
	}
	r.deactivateIfUnusedLocked(state)
}

// acquireForwarded counts a forwarded statement. It returns nil if the node lacks the database and database is nil, or
// serves a later incarnation.
func (r *tenantRegistry) acquireForwarded(name string, incarnation kv.Version, database kv.Database) *tenantState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := r.findLocked(name)
	if isMissing := state == nil || state.Incarnation != incarnation; isMissing && database == nil || r.isSupersededLocked(name, incarnation) {
		return nil
	} else if isMissing {
		state = r.newTenantState(name, name, incarnation, database)
		state.hasBeenIdle = true // Its catalog is used again at once.
	}
	r.activateLocked(state)
	state.forwardedCount++
	return state
}

func (r *tenantRegistry) releaseForwarded(state *tenantState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state.forwardedCount--
	r.deactivateIfUnusedLocked(state)
}

func (r *tenantRegistry) deactivateIfUnusedLocked(state *tenantState) {
	if state.sessionCount+state.forwardedCount > 0 {
		return
	}
	state.Schemas.SetActive(false)
	if r.active[state.userName] == state {
		delete(r.active, state.userName)
		// As in cache.Shared, a catalog that was used once is not kept.
		if !state.hasBeenIdle && r.idle.EstimatedSize() >= cache.UnfilteredEntryCount {
			state.Schemas.Clear()
		}
		state.hasBeenIdle = true
		if previous, isNew := r.idle.Set(state.userName, state); !isNew && previous != state {
			r.evictPlans(&previous.quotas)
		}
	} else {
		r.evictPlans(&state.quotas)
	}
}

func (t *tenantState) getMemorySize() int {
	const fixedSize = 1 << 10
	return fixedSize + t.usage.getMemorySize() + t.quotas.GetMemorySize() + max(t.Schemas.GetMemorySize(), t.quotas.GetCatalogSize()) + t.Statistics.GetMemorySize()
}
