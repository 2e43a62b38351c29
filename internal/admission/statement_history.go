package admission

import (
	"hash/maphash"
	"strings"
)

const (
	// A statement is expected to be expensive after minExpensiveCount such executions in a row with the same arguments.
	minExpensiveCount = 2
	// All statements of a shape are after minShapeExpensiveCount executions that have cost maxShapeDeficit more than its cheap ones.
	minShapeExpensiveCount, maxShapeDeficit = 32, 25 * MinExpensiveCost
	// All unknown shapes of a history are while maxExpensiveShapeCount shapes have a deficit.
	maxExpensiveShapeCount = 32
	// maxHistorySize bounds the statements, and the cheap shapes, of a statementHistory.
	maxHistorySize = 256
	// A shape covers maxShapeLength bytes of its text.
	maxShapeLength = 64 << 10
)

// statementKey has the hashes of a statement's shape, and of its exact text and arguments. The latter is zero for a COMMIT.
type statementKey struct{ shape, statement uint64 }

// keyAccessBit is set in the shape of a text that may access rows only by key.
const keyAccessBit = 1

var keySeed = maphash.MakeSeed()

func makeStatementKey(text string, argumentHash uint64) statementKey {
	return statementKey{shape: hashShape(text) &^ keyAccessBit, statement: maphash.String(keySeed, text) ^ argumentHash}
}

// hashShape ignores literals, parameters and the punctuation of their lists, so that texts which differ only in those are equal.
func hashShape(text string) uint64 {
	var hash maphash.Hash
	hash.SetSeed(keySeed)
	isQuoted := false
	for _, character := range []byte(text[:min(len(text), maxShapeLength)]) {
		isQuoted = isQuoted != (character == '\'')
		if !isQuoted && (character >= 'A' || strings.IndexByte("0123456789'$.-,() \n", character) < 0) {
			_ = hash.WriteByte(character) // It never fails.
		}
	}
	return hash.Sum64()
}

// statementHistory predicts from a database's executions which statements are expensive. It only saves the cost of starting
// those: Limiter bounds the work that it misses. The zero value is empty. It is not safe for concurrent use.
type statementHistory struct {
	// expensiveCounts holds, by statement, the expensive executions since the last cheap one.
	expensiveCounts map[uint64]int
	// deficits holds the shapes whose expensive executions have cost more than their later cheap ones.
	deficits    map[uint64]shapeDeficit
	cheapShapes map[uint64]bool
}

type shapeDeficit struct {
	cost           Cost
	expensiveCount int
}

func (h *statementHistory) allocateMaps() {
	if h.deficits == nil {
		*h = statementHistory{expensiveCounts: map[uint64]int{}, deficits: map[uint64]shapeDeficit{}, cheapShapes: map[uint64]bool{}}
	}
}

func (h *statementHistory) recordExpensive(key statementKey, cost Cost) {
	h.allocateMaps()
	if key.statement != 0 {
		// Further executions of one statement, such as concurrent ones, say nothing about other arguments.
		if h.expensiveCounts[key.statement] == minExpensiveCount {
			return
		} else if len(h.expensiveCounts) == maxHistorySize {
			clear(h.expensiveCounts)
		}
		h.expensiveCounts[key.statement]++
	}
	if deficit, isListed := h.deficits[key.shape]; isListed || len(h.deficits) < maxExpensiveShapeCount || h.cheapShapes[key.shape] {
		h.deficits[key.shape] = shapeDeficit{cost: deficit.cost + cost, expensiveCount: deficit.expensiveCount + 1}
	}
}

func (h *statementHistory) recordCheap(key statementKey, cost Cost) {
	h.allocateMaps()
	delete(h.expensiveCounts, key.statement)
	if len(h.cheapShapes) < maxHistorySize {
		h.cheapShapes[key.shape] = true
	}
	if deficit := h.deficits[key.shape]; deficit.cost > cost {
		deficit.cost -= cost
		h.deficits[key.shape] = deficit
	} else {
		delete(h.deficits, key.shape)
	}
}

func (h *statementHistory) isExpectedExpensive(key statementKey) bool {
	deficit := h.deficits[key.shape]
	return h.expensiveCounts[key.statement] == minExpensiveCount ||
		deficit.expensiveCount >= minShapeExpensiveCount && deficit.cost >= maxShapeDeficit ||
		len(h.deficits) >= maxExpensiveShapeCount && !h.cheapShapes[key.shape]
}
