package exec

import (
	"hash/maphash"

	"github.com/baltra/baltradb/internal/sql/plan"
)

// changedRowSize is the memory of one entry of changedRows.keyHashes.
const changedRowSize = 24

var changedRowSeed = maphash.MakeSeed()

// changedRows tells the rows that a statement has updated or deleted itself from those that its triggers and functions have
// written. As in PostgreSQL, the statement passes over the former if it reaches them again, and fails at the latter.
type changedRows struct {
	// canRepeat is set if the statement can reach a row twice, and runsUserCode if other code can write before it ends.
	canRepeat, runsUserCode bool
	// keyHashes is filled only if both are set.
	keyHashes map[uint64]struct{}
	memory    memoryCharge
}

// addMutation accounts for one mutation of the statement, while the execution is built.
func (c *changedRows) addMutation(target *plan.WritableTable) {
	statement := c.memory.execution.statement
	c.canRepeat = c.canRepeat || len(statement.Writers) > 0
	c.runsUserCode = c.runsUserCode || statement.CallsUserFunctions || target.CallsUserFunctions || target.BeforeEvents != 0
}

func (c *changedRows) addKey(key []byte) error {
	if !c.canRepeat || !c.runsUserCode {
		return nil
	}
	if c.keyHashes == nil {
		c.keyHashes = map[uint64]struct{}{}
	}
	c.keyHashes[maphash.Bytes(changedRowSeed, key)] = struct{}{}
	return c.memory.grow(changedRowSize)
}

// containsKey reports whether the statement itself has changed the row with key, which must have been written since its start.
func (c *changedRows) containsKey(key []byte) bool {
	_, isRecorded := c.keyHashes[maphash.Bytes(changedRowSeed, key)]
	return isRecorded || c.canRepeat && !c.runsUserCode
}

func (c *changedRows) reset() {
	c.keyHashes = nil
	c.memory.clear()
}
