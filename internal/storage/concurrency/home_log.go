package concurrency

import (
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// homeLogRangeCount turns on a prototype that measures the commit path of another design: a database commits once in its home log,
// and this many other ranges apply its rows later. It is only for benchmarks of inserts in a disposable cluster whose nodes all hold every
// range: reads do not wait for the rows, and a change of leader loses them. See journal/large-ranges.md.
var homeLogRangeCount, _ = strconv.Atoi(os.Getenv("BALTRADB_UNSAFE_HOME_LOG_RANGES"))

const homeLogForwardingDelay = 5 * time.Millisecond

// homeLog proposes each command without its rows, which its change log still has. Other led ranges stand in for those of the indexes.
type homeLog struct {
	replica.Leadership
	server *Server

	mutex sync.Mutex
	// pendingRows has one batch per range, or is nil.
	pendingRows []pebble.Batch
}

// Propose implements replica.Leadership.
func (h *homeLog) Propose(command *replica.Command, done func(replica.Outcome)) {
	var home pebble.Batch
	whole := command.Batch
	if !visitSets(whole, false, func(key, value []byte) { _ = home.Set(key, value, nil) }) {
		h.Leadership.Propose(command, done)
		return
	}
	command.Batch = home.Repr()
	h.Leadership.Propose(command, func(outcome replica.Outcome) {
		if outcome == replica.Applied {
			h.queueRows(whole)
		}
		done(outcome)
	})
}

// visitSets reports whether batch has only writes of values.
func visitSets(batch []byte, selectsRows bool, visit func(key, value []byte)) bool {
	for reader := batchrepr.Read(batch); len(reader) > 0; {
		kind, key, value, _, _ := reader.Next()
		if kind != pebble.InternalKeyKindSet {
			return false
		} else if (keys.Space(key) == keys.DataSpace) == selectsRows {
			visit(key, value)
		}
	}
	return true
}

func (h *homeLog) queueRows(batch []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.pendingRows == nil {
		h.pendingRows = make([]pebble.Batch, homeLogRangeCount)
		h.server.config.Clock.AfterFunc(homeLogForwardingDelay, h.forwardRows)
	}
	indexOffset := keys.SpaceLength + len(h.GetDescriptor().Span.Start) + keys.IncarnationLength
	visitSets(batch, true, func(key, value []byte) {
		_ = h.pendingRows[int(key[indexOffset])%homeLogRangeCount].Set(key, value, nil)
	})
}

func (h *homeLog) forwardRows() {
	h.mutex.Lock()
	batches := h.pendingRows
	h.pendingRows = nil
	h.mutex.Unlock()
	others := slices.DeleteFunc(slices.Clone(h.server.listLeaders()), func(other *leader) bool { return other.rangeID == h.GetDescriptor().RangeID })
	for index := range batches {
		target := h.Leadership
		if len(others) > 0 {
			target = others[index%len(others)].leadership
		}
		target.Propose(&replica.Command{Batch: batches[index].Repr()}, func(replica.Outcome) {})
	}
}
