package admission

import (
	"math"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// MemoryAccount bounds the memory of a node or of one tenant on it, or counts a session's part of its tenant's. It is safe for
// concurrent use.
type MemoryAccount struct {
	parent    *MemoryAccount
	limit     int64
	used      atomic.Int64
	isSession bool
	// reclaim is that of SetReclaimer, or nil.
	reclaim func()
}

// NewMemoryAccount returns an account of limit bytes. A tenant's account has the node's account as its parent; the
// node's account has none.
func NewMemoryAccount(parent *MemoryAccount, limit int64) *MemoryAccount {
	return &MemoryAccount{parent: parent, limit: limit}
}

// NewSessionAccount returns an account that takes its bytes from the tenant's account a, and counts them.
func (a *MemoryAccount) NewSessionAccount() *MemoryAccount {
	return &MemoryAccount{parent: a, limit: a.limit, isSession: true}
}

// closedAccountSize is what a closed account holds. No sum of reservations makes it positive.
const closedAccountSize = math.MinInt64 / 2

// Close returns what a session's account still holds to its tenant. Later reservations and releases are not passed on.
func (a *MemoryAccount) Close() {
	if size := a.used.Swap(closedAccountSize); !isClosedSize(size) {
		a.parent.Release(size)
	}
}

func isClosedSize(size int64) bool { return size < closedAccountSize/2 }

const (
	// SmallTenantSize is what a tenant may use even if the node's account is full, so that the tenants that filled it
	// cannot fail their neighbors' small queries.
	SmallTenantSize = 4 << 20
	// overdraftDivisor is the node's limit divided by how far it may be exceeded while memory is being reclaimed.
	overdraftDivisor = 8
)

// SetReclaimer lets a tenant that holds at most half of its limit overdraw the node's account a. reclaim is then called, and
// must have the largest holders release GetExcessSize bytes, without blocking. It precedes every reservation.
func (a *MemoryAccount) SetReclaimer(reclaim func()) { a.reclaim = reclaim }

// GetExcessSize returns the reserved bytes above the limit, which may be negative.
func (a *MemoryAccount) GetExcessSize() int64 { return a.used.Load() - a.limit }

// Reserve takes size bytes from a tenant's account, or returns SQLSTATE 53200 or 53000.
func (a *MemoryAccount) Reserve(size int64) error {
	if a.isSession {
		err := a.parent.Reserve(size)
		if err == nil && isClosedSize(a.used.Add(size)) {
			a.parent.Release(size)
		}
		return err
	}
	used, excessSize := a.used.Add(size), int64(0)
	if a.parent != nil {
		excessSize = a.parent.used.Add(size) - a.parent.limit
	}
	switch {
	case used > a.limit:
		a.Release(size)
		return newMemoryLimitError(a.limit)
	case excessSize <= 0 || used <= SmallTenantSize:
	case a.parent.reclaim != nil && used <= a.limit/2 && excessSize <= a.parent.limit/overdraftDivisor:
		a.parent.reclaim()
	default:
		a.Release(size)
		return NewNodeMemoryError(a.parent.limit)
	}
	return nil
}

// NewNodeMemoryError returns the error of a statement that does not fit in a node's query memory of limit bytes.
func NewNodeMemoryError(limit int64) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.InsufficientResources, "query node is out of query memory (%d bytes)", limit)
}

func newMemoryLimitError(limit int64) error {
	return sqlstate.Errorf(sqlstate.OutOfMemory, "out of memory").WithDetail("The database exceeded its query memory limit of %d bytes.", limit)
}

// CheckAvailable fails as Reserve would, and takes nothing.
func (a *MemoryAccount) CheckAvailable(size int) error {
	err := a.Reserve(int64(size))
	if err == nil {
		a.Release(int64(size))
	}
	return err
}

// Release returns size bytes.
func (a *MemoryAccount) Release(size int64) {
	for account := a; account != nil && !isClosedSize(account.used.Add(-size)); {
		account = account.parent
	}
}

// ReserveAllocated takes size bytes that are already in use, even beyond the limit, at which later reservations fail. It starts
// the reclaimer if a tenant above SmallTenantSize overdraws the node's account.
func (a *MemoryAccount) ReserveAllocated(size int64) {
	a.Release(-size)
	if a.isSession {
		a = a.parent
	}
	if node := a.parent; size > 0 && node != nil && node.reclaim != nil && node.GetExcessSize() > 0 && a.GetUsed() > SmallTenantSize {
		node.reclaim()
	}
}

// TryReserveSpare takes size bytes for an optional buffer, if that leaves half of each limit free.
func (a *MemoryAccount) TryReserveSpare(size int64) bool {
	for account := a; account != nil; account = account.parent {
		if account.GetUsed()+size > account.limit/2 {
			return false
		}
	}
	return a.Reserve(size) == nil
}

// GetUsed returns the reserved bytes.
func (a *MemoryAccount) GetUsed() int64 { return a.used.Load() }

// memoryChunkSize is the granularity of a meter's reservations, which keeps small statements off the shared counters.
const memoryChunkSize = 64 << 10

// Grow accounts for size more bytes, before they are allocated. It returns SQLSTATE 53200 past the tenant's limit.
// Whoever grows the meter shrinks it again.
func (m *Meter) Grow(size int) error {
	if shortfall := m.usedSize + int64(size) - m.reservedSize - memoryChunkSize; shortfall > 0 {
		// What is accounted for now may be the values that the working memory has covered so far.
		m.releaseWorkingMemory(shortfall + memoryChunkSize)
		if err := m.memory.Reserve(shortfall + memoryChunkSize); err != nil {
			return err
		}
		m.reservedSize += shortfall + memoryChunkSize
	}
	m.usedSize += int64(size)
	return nil
}

// ReserveWorkingMemory makes the meter hold at least size bytes until the statement ends, for values that have no owner to
// grow and shrink it, such as a function's arguments. Many statements hold such values while they wait for a slot.
func (m *Meter) ReserveWorkingMemory(size int) error {
	shortfall := int64(size) - m.reservedSize - m.workingSize
	if shortfall <= 0 {
		return nil
	}
	err := m.memory.Reserve(shortfall)
	if err == nil {
		m.addWorkingSize(shortfall)
	}
	return err
}

func (m *Meter) releaseWorkingMemory(maxSize int64) {
	if size := min(maxSize, m.workingSize); size > 0 {
		m.memory.Release(size)
		m.addWorkingSize(-size)
	}
}

// addWorkingSize counts working memory a second time in the node's account, for the results that are computed from it.
func (m *Meter) addWorkingSize(size int64) {
	m.workingSize += size
	node := m.memory.parent
	if m.memory.isSession {
		node = node.parent
	}
	if node != nil {
		node.used.Add(size)
	}
}

// Shrink returns size bytes.
func (m *Meter) Shrink(size int) {
	m.usedSize -= int64(size)
	if excess := m.reservedSize - m.usedSize; excess > 0 {
		m.memory.Release(excess)
		m.reservedSize -= excess
	}
}

// GetMemoryAccount returns the account of the session, or of the tenant if the meter has no session.
func (m *Meter) GetMemoryAccount() *MemoryAccount { return m.memory }

// GetMemoryLimit returns the bytes that all of the tenant's meters can hold together.
func (m *Meter) GetMemoryLimit() int { return int(m.memory.limit) }

// GetUsedSize returns the bytes that are accounted for. Between transactions, a session shrinks the meter by it.
func (m *Meter) GetUsedSize() int { return int(m.usedSize) }
