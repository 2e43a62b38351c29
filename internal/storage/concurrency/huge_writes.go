package concurrency

import (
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
	hugeWriteTurnTimeout = 1500 * time.Millisecond
)

// hugeWritePacer spaces the huge commands of a node.
type hugeWritePacer struct {
	mutex sync.Mutex
	// nextTurnAt ends the pause after the last command, which belonged to the database with lastPrefix.
	nextTurnAt time.Duration
	lastPrefix string
	// hasWaiter is set if another database has been refused since.
	hasWaiter bool
}

// admitHugeWrite reports whether a command of size bytes may be proposed now. No database takes two turns while another waits.
func (a *attempt) admitHugeWrite(size int64) bool {
	if commit, isCommit := a.request.Body.(*message.Commit); isCommit && len(commit.Patches) > 0 && len(commit.Mutations) == 1 {
		return true // No huge row is patched, so this commit fails without a command.
	}
	pacer := &a.server.requestMemory.hugeWrites
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	isRepeated := pacer.lastPrefix == string(a.tenant.prefix)
	if a.now < pacer.nextTurnAt || isRepeated && pacer.hasWaiter && a.now < pacer.nextTurnAt+hugeWriteTurnTimeout {
		pacer.hasWaiter = pacer.hasWaiter || !isRepeated
		a.getDetails().IsAwaitingTurn = true
		return false
	}
	rate := min(a.server.config.RequestMemorySize/hugeWriteRateDivisor, maxHugeWriteRate)
	pacer.nextTurnAt, pacer.lastPrefix, pacer.hasWaiter = a.now+time.Duration(size*int64(time.Second)/rate), string(a.tenant.prefix), false
	return true
}
