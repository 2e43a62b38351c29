package admission

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

const (
	// A statement of up to MaxCheapCost is cheap, and one from MinExpensiveCost on is not. One in between is an outlier, which
	// counts as cheap within an allowance: cold code and garbage collections make some of any text.
	MaxCheapCost, MinExpensiveCost = 50 * RequestUnit, ReportThreshold
	// The allowance is maxOutlierDeficit, and is refilled by the cost of cheap statements over outlierDivisor.
	maxOutlierDeficit, outlierDivisor = 3 * MinExpensiveCost, 20
	// A shape is expected to be expensive from minExpensiveCount such executions in a row on. All are once maxShapeCount shapes have had one.
	minExpensiveCount, maxShapeCount = 2, 32
	maxUnreportedExpensiveCost       = 5 * MinExpensiveCost
	maxShapeLength                   = 1 << 10
	// A shape is also expected to be expensive once such executions have cost maxShapeDeficit more than its cheap ones.
	maxShapeDeficit = 25 * MinExpensiveCost
)

// Classifier separates the expensive statements of one database on one query node from the cheap ones. A statement's cost is
// known only after it has run, so at LevelOnlyCheap it also learns which texts to refuse. It is safe for concurrent use.
type Classifier struct {
	level                          atomic.Uint32
	unreportedCost, outlierDeficit atomic.Int64
	unnamedCount                   atomic.Uint64

	mutex sync.Mutex
	// expensiveCounts holds, by shape, the expensive statements that have started since the level became LevelOnlyCheap.
	expensiveCounts map[uint64]int
	// shapeDeficits holds their cost less that of the later cheap ones, for up to maxShapeCount shapes.
	shapeDeficits map[uint64]Cost
}

// SetLevel follows a reply of home.
func (c *Classifier) SetLevel(level BudgetLevel) {
	if c.level.Load() == uint32(level) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.level.Store(uint32(level))
	if level&LevelOnlyCheap == 0 {
		c.expensiveCounts, c.shapeDeficits = nil, nil
	} else if c.expensiveCounts == nil {
		c.expensiveCounts, c.shapeDeficits = map[uint64]int{}, map[uint64]Cost{}
	}
}

func (c *Classifier) hasLevel(flag BudgetLevel) bool {
	return c != nil && BudgetLevel(c.level.Load())&flag != 0
}

// AddExpensiveCost adds an argument for Limiter.MarkExpensive.
func (c *Classifier) AddExpensiveCost(cost Cost) { c.unreportedCost.Add(int64(cost)) }

// ShouldReport reports whether the next statement must not start before home has the result of TakeExpensiveCost.
func (c *Classifier) ShouldReport() bool {
	return Cost(c.unreportedCost.Load()) >= maxUnreportedExpensiveCost && c.hasLevel(LevelElastic)
}

// TakeExpensiveCost returns what has been added since the last call.
func (c *Classifier) TakeExpensiveCost() Cost {
	if c.unreportedCost.Load() == 0 {
		return 0
	}
	return Cost(c.unreportedCost.Swap(0))
}

// countAsCheap reports whether a finished statement was cheap.
func (c *Classifier) countAsCheap(cost Cost) bool {
	switch deficit := Cost(c.outlierDeficit.Load()); {
	case cost > MaxCheapCost && (cost >= MinExpensiveCost || deficit+cost > maxOutlierDeficit):
		return false
	case cost > MaxCheapCost:
		c.outlierDeficit.Add(int64(cost))
	case deficit > 0:
		c.outlierDeficit.Add(-int64(cost / outlierDivisor))
	}
	return true
}

func (c *Classifier) recordExecution(text string, cost Cost, isExpensive bool) {
	shape := hashShape(text)
	if text == "" {
		// Such work, as of a COMMIT, cannot be refused by its text, so each counts toward maxShapeCount.
		shape = c.unnamedCount.Add(1)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case !isExpensive:
		delete(c.expensiveCounts, shape)
		c.addShapeDeficitLocked(shape, -cost)
	case !c.hasLevel(LevelOnlyCheap) || len(c.expensiveCounts) == maxShapeCount:
	default:
		c.expensiveCounts[shape]++
		c.addShapeDeficitLocked(shape, cost)
	}
}

func (c *Classifier) addShapeDeficitLocked(shape uint64, cost Cost) {
	if deficit, isListed := c.shapeDeficits[shape]; deficit+cost <= 0 {
		delete(c.shapeDeficits, shape)
	} else if isListed || len(c.shapeDeficits) < maxShapeCount {
		c.shapeDeficits[shape] = deficit + cost
	}
}

var shapeSeed = maphash.MakeSeed()

// hashShape ignores digits and quoted strings, so that texts which differ only in their literals are equal.
func hashShape(text string) uint64 {
	var hash maphash.Hash
	hash.SetSeed(shapeSeed)
	isQuoted := false
	for _, character := range []byte(text[:min(len(text), maxShapeLength)]) {
		isQuoted = isQuoted != (character == '\'')
		if !isQuoted && (character < '0' || character > '9') {
			_ = hash.WriteByte(character) // It never fails.
		}
	}
	return hash.Sum64()
}

// classifiedStatement is a meter's work since startCost, of which expensiveCost has gone to the classifier.
type classifiedStatement struct {
	classifier               *Classifier
	startCost, expensiveCost Cost
	// startStalledCost is the part of startCost that the watchdog has reported. Its Owner classifies such cost.
	startStalledCost Cost
	// text is set only if the statement has started at LevelOnlyCheap, and isNamed at any level.
	text    string
	isNamed bool
	// hasRun is set by StepStatement.
	hasRun   bool
	isExempt bool
}

func (s *classifiedStatement) getOwnStartCost() Cost { return s.startCost - s.startStalledCost }

// SetClassifier precedes the first statement. Without one, all of a meter's work is cheap.
func (m *Meter) SetClassifier(classifier *Classifier) { m.statement.classifier = classifier }

// SwitchStatement classifies the work since the last call. The next work is for text, or for no statement if that is empty.
func (m *Meter) SwitchStatement(text string) {
	ended, classifier := m.statement, m.statement.classifier
	if classifier == nil {
		return
	}
	m.statement = classifiedStatement{classifier: classifier, startCost: m.GetTotalCost(), startStalledCost: Cost(m.watch.reportedCost.Load())}
	cost := m.statement.startCost - ended.startCost
	isExpensive := !classifier.countAsCheap(cost)
	if isExpensive {
		classifier.AddExpensiveCost(max(0, m.statement.getOwnStartCost()-ended.getOwnStartCost()-ended.expensiveCost))
	}
	// A cheap parse or a refusal says nothing about the execution.
	if ended.text != "" && (isExpensive || cost <= MaxCheapCost && ended.hasRun) || !ended.isNamed && cost >= MinExpensiveCost {
		classifier.recordExecution(ended.text, cost, isExpensive)
	}
	m.NameStatement(text)
}

// NameStatement precedes the parsing or planning of text. It does nothing within another statement.
func (m *Meter) NameStatement(text string) {
	if m.statement.hasRun {
		return
	}
	m.statement.isNamed = text != ""
	if m.statement.classifier.hasLevel(LevelOnlyCheap) {
		m.statement.text = text
	}
}

// SwitchToExemptStatement is SwitchStatement for one whose first maxExemptCost is never refused.
func (m *Meter) SwitchToExemptStatement() {
	m.SwitchStatement("")
	m.statement.isExempt = true
}

// IsExempt reports whether the statement's requests are at StageCommit.
func (m *Meter) IsExempt() bool {
	const maxExemptCost = 5 * MinExpensiveCost
	return m.statement.isExempt && m.totalCost-m.statement.getOwnStartCost() < maxExemptCost
}

// ClassifyRunningCost precedes a report to home. It passes on the cost of a statement that is already expensive.
func (m *Meter) ClassifyRunningCost() {
	running := &m.statement
	if cost := m.totalCost - running.getOwnStartCost(); running.classifier != nil && cost >= max(MinExpensiveCost, running.expensiveCost) {
		running.classifier.AddExpensiveCost(cost - running.expensiveCost)
		running.expensiveCost = cost
	}
}

// IsExpectedExpensive reports whether the statement must be admitted as an expensive one before it starts.
func (m *Meter) IsExpectedExpensive() bool {
	if m.statement.text == "" {
		return false
	}
	classifier, shape := m.statement.classifier, hashShape(m.statement.text)
	classifier.mutex.Lock()
	defer classifier.mutex.Unlock()
	return len(classifier.expensiveCounts) == maxShapeCount || classifier.expensiveCounts[shape] >= minExpensiveCount || classifier.shapeDeficits[shape] >= maxShapeDeficit
}
