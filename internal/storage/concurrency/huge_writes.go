package concurrency

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/kv/message"
)

// One command holds a whole row and the value that it replaces. While a huge one is replicated, the log that a node's ranges share
// takes nothing else, and each replica holds several copies of it. So a node leads them one at a time, with pauses.
const (
	// The rate, in bytes per second, is Config.RequestMemorySize divided by hugeWriteRateDivisor, up to maxHugeWriteRate.
	hugeWriteRateDivisor, maxHugeWriteRate = 3, 32 << 20
	// hugeWriteTurnTimeout is how long a turn is kept for a refused database, and exceeds the delay of its coordinator.
	hugeWriteTurnTimeout = 2 * time.Second
)

// hugeWritePacer spaces the huge commands of a node.
type hugeWritePacer struct {
	mutex sync.Mutex
	// nextTurnAt ends the pause after the last command.
	nextTurnAt time.Duration
	// waiting holds each refused database once, in the order of their turns.
	waiting []waitingDatabase
}

type waitingDatabase struct {
	prefix    string
	refusedAt time.Duration
}

// admitHugeWrite reports whether a command of size bytes may be proposed now, and otherwise queues its database.
func (a *attempt) admitHugeWrite(size int64) bool {
	if commit, isCommit := a.request.Body.(*message.Commit); isCommit && len(commit.Patches) > 0 && len(commit.Mutations) == 1 {
		return true // No huge row is patched, so this commit fails without a command.
	}
	pacer := &a.server.requestMemory.hugeWrites
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.waiting = slices.DeleteFunc(pacer.waiting, func(other waitingDatabase) bool { return a.now-other.refusedAt > hugeWriteTurnTimeout })
	index := slices.IndexFunc(pacer.waiting, func(other waitingDatabase) bool { return other.prefix == string(a.tenant.prefix) })
	if index < 0 {
		index, pacer.waiting = len(pacer.waiting), append(pacer.waiting, waitingDatabase{prefix: string(a.tenant.prefix)})
	}
	if index > 0 || a.now < pacer.nextTurnAt {
		pacer.waiting[index].refusedAt, a.getDetails().IsAwaitingTurn = a.now, true
		a.reader.Cost = 0 // The database does not pay for the attempts that its neighbors cause.
		return false
	}
	rate := min(a.server.config.RequestMemorySize/hugeWriteRateDivisor, maxHugeWriteRate)
	pacer.nextTurnAt, pacer.waiting = a.now+time.Duration(size*int64(time.Second)/rate), slices.Delete(pacer.waiting, 0, 1)
	return true
}
