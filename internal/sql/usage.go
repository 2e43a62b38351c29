package sql

import (
	"cmp"
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/compiler"
)

const maxTrackedStatementCount = 32

// StatementUsage is what the executions of one statement have cost on one query node.
type StatementUsage struct {
	// Text is truncated to 1 KiB.
	Text           string
	ExecutionCount int64
	RequestUnits   float64
}

// usageTable finds a tenant's most expensive statements in bounded memory, by the Space-Saving algorithm: a new
// statement replaces the entry with the least weight and inherits it. Any statement that causes more than
// 1/maxTrackedStatementCount of the cost is present.
type usageTable struct {
	mutex sync.Mutex
	// hashes[i] identifies the statement of entries[i].
	hashes  []uint64
	entries []usageEntry
}

type usageEntry struct {
	text           string
	executionCount int64
	// cost counts from the entry's creation; weight adds what it inherited.
	cost, weight admission.Cost
}

func (c *connection) RecordRepetition(repeated *compiler.Statement, cost admission.Cost) {
	c.repeatedCost += cost
	c.tenant.usage.record(repeated, 0, cost)
}

// record ignores transaction control.
func (u *usageTable) record(executed *compiler.Statement, executionCount int64, cost admission.Cost) {
	if executed.Node.GetTransactionStmt() != nil || executed == compiler.EmptyStatement {
		return
	}
	u.mutex.Lock()
	index := slices.Index(u.hashes, executed.Hash)
	if index < 0 {
		index = u.allocateEntryLocked()
		u.hashes[index] = executed.Hash
		u.entries[index] = usageEntry{text: executed.Summary, weight: u.entries[index].weight}
	}
	entry := &u.entries[index]
	entry.executionCount += executionCount
	entry.cost += cost
	entry.weight += cost
	u.mutex.Unlock()
}

func (u *usageTable) allocateEntryLocked() int {
	if len(u.entries) < maxTrackedStatementCount {
		u.hashes, u.entries = append(u.hashes, 0), append(u.entries, usageEntry{})
		return len(u.entries) - 1
	}
	leastIndex := 0
	for index := range u.entries {
		if u.entries[index].weight < u.entries[leastIndex].weight {
			leastIndex = index
		}
	}
	return leastIndex
}

func (u *usageTable) getMemorySize() int {
	const entrySize = 64
	u.mutex.Lock()
	defer u.mutex.Unlock()
	size := 0
	for index := range u.entries {
		size += entrySize + len(u.entries[index].text)
	}
	return size
}

// ListExpensiveStatements returns the statements that have cost a database the most on this node since it came into
// use, most expensive first.
func (e *Engine) ListExpensiveStatements(databaseName string, incarnation kv.Version) []StatementUsage {
	state := e.tenants.find(databaseName)
	if state == nil || state.Incarnation != incarnation {
		return nil
	}
	state.usage.mutex.Lock()
	usages := make([]StatementUsage, len(state.usage.entries))
	for index, entry := range state.usage.entries {
		usages[index] = StatementUsage{entry.text, entry.executionCount, entry.cost.ToRequestUnits()}
	}
	state.usage.mutex.Unlock()
	slices.SortFunc(usages, func(a, b StatementUsage) int { return cmp.Compare(b.RequestUnits, a.RequestUnits) })
	return usages
}
