package admission

import (
	"sync"
	"sync/atomic"
)

const (
	// A statement of up to MaxCheapCost is cheap, and one from MinExpensiveCost on is not. One in between is an outlier, which
	// counts as cheap within an allowance: cold code and garbage collections make some of any text.
	MaxCheapCost, MinExpensiveCost = 50 * RequestUnit, ReportThreshold
	// The allowance is maxOutlierDeficit, and is refilled by the cost of cheap statements over outlierDivisor.
	maxOutlierDeficit, outlierDivisor = 3 * MinExpensiveCost, 20
	maxUnreportedExpensiveCost        = 5 * MinExpensiveCost
	// A text is parsed once, and planned once for its description and once for its arguments.
	maxCompilationCount, maxCompilationCost = 3, 5 * MinExpensiveCost
)

// Classifier separates the expensive statements of one database on one query node from the cheap ones. A statement's cost is
// known only after it has run, so at LevelOnlyCheap it also learns which statements to refuse. It is safe for concurrent use.
type Classifier struct {
	level                          atomic.Uint32
	unreportedCost, outlierDeficit atomic.Int64

	mutex sync.Mutex
	// histories have the statements that have started since the level became LevelOnlyCheap. Accesses by key have their own,
	// so that no number of other expensive texts refuses them.
	histories [2]statementHistory
}

func (c *Classifier) getHistoryLocked(key statementKey) *statementHistory {
	return &c.histories[key.shape&keyAccessBit]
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
		clear(c.histories[:])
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

func (c *Classifier) recordExecution(key statementKey, cost Cost, isExpensive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case !c.hasLevel(LevelOnlyCheap):
	case isExpensive:
		c.getHistoryLocked(key).recordExpensive(key, cost)
	default:
		c.getHistoryLocked(key).recordCheap(key, cost)
	}
}

// classifiedStatement is a meter's work since startCost, of which expensiveCost has gone to the classifier.
type classifiedStatement struct {
	classifier               *Classifier
	startCost, expensiveCost Cost
	// startStalledCost is the part of startCost that the watchdog has reported. Its Owner classifies such cost.
	startStalledCost Cost
	// key is set only if the statement has started at LevelOnlyCheap.
	key statementKey
	// hasRun is set by StepStatement and StartCommit. isCommit is set if the work began with the latter.
	hasRun, isCommit bool
	isExempt         bool
	// hasCompilationAllowance is set by AllowCompilation.
	hasCompilationAllowance bool
	// transactionEndCost is the meter's total cost at a routine's last COMMIT or ROLLBACK, and transactionCost is that transaction's part.
	transactionEndCost, transactionCost Cost
}

func (s *classifiedStatement) getOwnStartCost() Cost { return s.startCost - s.startStalledCost }

// SetClassifier precedes the first statement. Without one, all of a meter's work is cheap.
func (m *Meter) SetClassifier(classifier *Classifier) { m.statement.classifier = classifier }

// SwitchStatement classifies the work since the last call, and starts work that has no name yet.
func (m *Meter) SwitchStatement() {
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
	if ended.hasRun && (!ended.isCommit || !m.isRefused) {
		m.owedCost, m.isRefused = m.statement.getOwnStartCost(), false
	}
	if ended.hasRun && !ended.isCommit && !m.hasWritten {
		m.commitShape = ended.key.shape
	}
	switch {
	// A COMMIT is never refused, so the text that has caused its work is.
	case ended.isCommit && m.commitShape != 0:
		classifier.recordExecution(statementKey{shape: m.commitShape}, cost, isExpensive)
	// A cheap parse or a refusal says nothing about the execution.
	case ended.key.shape != 0 && (isExpensive || cost <= MaxCheapCost && ended.hasRun):
		// The expensive bucket decides on a statement's further cost.
		classifier.recordExecution(ended.key, min(cost, MinExpensiveCost), isExpensive)
	}
}

// NeedsName reports whether NameStatement has an effect: at LevelOnlyCheap, and not within another statement.
func (m *Meter) NeedsName() bool {
	return !m.statement.hasRun && m.statement.classifier.hasLevel(LevelOnlyCheap)
}

// NameStatement precedes the parsing, planning or execution of text. argumentHash is zero without arguments.
func (m *Meter) NameStatement(text string, argumentHash uint64) {
	if m.NeedsName() {
		m.statement.key = makeStatementKey(text, argumentHash)
	}
}

// MarkKeyAccess follows a NameStatement that had an effect, for a text that may access rows only by key.
func (m *Meter) MarkKeyAccess() { m.statement.key.shape |= keyAccessBit }

// AllowCompilation precedes the parsing or planning of a named statement. That cost does not recur, so it must not make a debt refuse
// a text whose executions are cheap. A shape gets the allowance for its first maxCompilationCount expensive uses.
func (m *Meter) AllowCompilation() {
	if key, classifier := m.statement.key, m.statement.classifier; key.shape != 0 {
		classifier.mutex.Lock()
		defer classifier.mutex.Unlock()
		m.statement.hasCompilationAllowance = classifier.getHistoryLocked(key).deficits[key.shape].expensiveCount < maxCompilationCount
	}
}

// IsWithinCompilationAllowance reports whether the statement is admitted as a cheap one, although it may be charged as an expensive one.
func (m *Meter) IsWithinCompilationAllowance() bool {
	return m.statement.hasCompilationAllowance && m.GetTotalCost()-m.statement.startCost < maxCompilationCost
}

// RecordWrite attributes the work of the transaction's COMMIT to the running statement.
func (m *Meter) RecordWrite() {
	if !m.statement.isCommit {
		m.commitShape, m.hasWritten = m.statement.key.shape, true
	}
}

// ChargeOwedCost is Charge for a stopped meter. No later refusal discards the cost so far.
func (m *Meter) ChargeOwedCost(cost Cost) {
	m.Charge(cost)
	m.owedCost = m.totalCost
}

// DiscardRefusedCost makes a refusal free. It keeps the unreported cost of all statements that have run.
func (m *Meter) DiscardRefusedCost() {
	if !m.statement.hasRun {
		m.unreportedCost -= min(m.unreportedCost, max(0, m.totalCost-m.owedCost))
		m.owedCost, m.isRefused = max(m.owedCost, m.totalCost), true
	}
}

// SwitchToExemptStatement is SwitchStatement for one whose first maxExemptCost is never refused.
func (m *Meter) SwitchToExemptStatement() {
	m.SwitchStatement()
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

// IsExpensive reports whether ClassifyRunningCost has passed on cost of the statement, in any of its transactions.
func (m *Meter) IsExpensive() bool { return m.statement.expensiveCost > 0 }

// IsExpensiveInDebt reports whether the statement is expensive at LevelOnlyCheap, or may be: home has yet to classify much
// cost, or the commit of a routine's expensive transaction.
func (m *Meter) IsExpensiveInDebt() bool {
	classifier := m.statement.classifier
	return m.IsExpensive() && (classifier.hasLevel(LevelOnlyCheap) || classifier.ShouldReport() ||
		classifier.hasLevel(LevelElastic) && m.statement.transactionCost >= MinExpensiveCost)
}

// IsExpectedExpensive reports whether the statement must be admitted as an expensive one before it starts.
func (m *Meter) IsExpectedExpensive() bool {
	if m.statement.key.shape == 0 {
		return false
	}
	classifier := m.statement.classifier
	classifier.mutex.Lock()
	defer classifier.mutex.Unlock()
	return classifier.getHistoryLocked(m.statement.key).isExpectedExpensive(m.statement.key)
}
