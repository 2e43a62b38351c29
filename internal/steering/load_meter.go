package steering

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// A database should have one query node for each requestUnitsPerNode per second, or for each sessionsPerNode. Sessions count
	// because a pool can open before its load arrives, and then stays.
	requestUnitsPerNode, sessionsPerNode = 2000, 100
	workTimeConstant                     = time.Second
	// minReportedWidth is far below 1, so that a database stays visible once it has spread.
	minReportedWidth         = 0.1
	maxReportedDatabaseCount = 32
	// MinCountedSessionCount is the least session count that a LoadMeter keeps. It is above the size of a default pool.
	MinCountedSessionCount = 12
	// WorkQuantum is the number of request units that a caller should collect for one call of AddWork.
	WorkQuantum = 50
)

// LoadMeter finds the heaviest databases of one query node, in bounded memory. It is safe for concurrent use.
type LoadMeter struct {
	mutex sync.Mutex
	// work is nil while nobody reads it.
	work          decayingCounts[string]
	sessionCounts map[string]int
}

// AddWork counts request units of the named database.
func (m *LoadMeter) AddWork(name string, requestUnits float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.work != nil {
		m.work.addAmount(name, requestUnits)
	}
}

// SetSessionCount takes each change of a database's session count, unless both counts are below MinCountedSessionCount.
func (m *LoadMeter) SetSessionCount(name string, sessionCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sessionCounts == nil {
		m.sessionCounts = map[string]int{}
	}
	if sessionCount < MinCountedSessionCount {
		delete(m.sessionCounts, name)
	} else {
		m.sessionCounts[name] = sessionCount
	}
}

// StopCounting forgets the work, and ignores more until the next ListHeaviest.
func (m *LoadMeter) StopCounting() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.work = nil
}

// ListHeaviest returns Report.Databases. interval is the time since the last call.
func (m *LoadMeter) ListHeaviest(interval time.Duration, makeKey func(name string) Key) (loads []DatabaseLoad) {
	widths := m.collectWidths(interval)
	names := slices.SortedFunc(maps.Keys(widths), func(a, b string) int { return cmp.Or(cmp.Compare(widths[b], widths[a]), cmp.Compare(a, b)) })
	for _, name := range names[:min(len(names), maxReportedDatabaseCount)] {
		loads = append(loads, DatabaseLoad{Key: makeKey(name), Width: float32(widths[name])})
	}
	return loads
}

func (m *LoadMeter) collectWidths(interval time.Duration) map[string]float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.work == nil {
		m.work = decayingCounts[string]{}
	}
	// At a constant rate, the sum before a decay is the work of this many seconds.
	seconds := interval.Seconds() / -math.Expm1(-float64(interval)/float64(workTimeConstant))
	widths := map[string]float64{}
	for name, requestUnits := range m.work {
		if width := requestUnits / seconds / requestUnitsPerNode; width >= minReportedWidth {
			widths[name] = width
		}
	}
	for name, sessionCount := range m.sessionCounts {
		widths[name] = max(widths[name], float64(sessionCount)/sessionsPerNode)
	}
	m.work.decayCounts(interval, workTimeConstant, WorkQuantum/2)
	return widths
}
