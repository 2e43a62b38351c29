package admission

import (
	"sync/atomic"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// MemoryAccount bounds the memory of a node or of one tenant on it. It is safe for concurrent use.
type MemoryAccount struct {
	parent *MemoryAccount
	limit  int64
	used   atomic.Int64
}

// NewMemoryAccount returns an account of limit bytes. A tenant's account has the node's account as its parent; the
// node's account has none.
func NewMemoryAccount(parent *MemoryAccount, limit int64) *MemoryAccount {
	return &MemoryAccount{parent: parent, limit: limit}
}

// smallTenantSize is what a tenant may use even if the node's account is full, so that the tenants that filled it
// cannot fail their neighbors' small queries.
const smallTenantSize = 4 << 20

// Reserve takes size bytes from a tenant's account, or returns SQLSTATE 53200 or 53000.
func (a *MemoryAccount) Reserve(size int64) error {
	used := a.used.Add(size)
	isNodeFull := a.parent != nil && a.parent.used.Add(size) > a.parent.limit
	switch {
	case used > a.limit:
		a.Release(size)
		return sqlstate.Errorf(sqlstate.OutOfMemory, "out of memory").
			WithDetail("The database exceeded its query memory limit of %d bytes.", a.limit)
	case isNodeFull && used > smallTenantSize:
		a.Release(size)
		return sqlstate.Errorf(sqlstate.InsufficientResources, "query node is out of query memory (%d bytes)", a.parent.limit)
	}
	return nil
}

// Release returns size bytes.
func (a *MemoryAccount) Release(size int64) {
	for account := a; account != nil; account = account.parent {
		account.used.Add(-size)
	}
}

// GetUsed returns the reserved bytes.
func (a *MemoryAccount) GetUsed() int64 { return a.used.Load() }
