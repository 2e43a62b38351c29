package admission

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runClassified runs a statement unless it is expected to be expensive, and reports whether it has run.
func runClassified(classifier *Classifier, text string, requestUnits Cost) bool {
	meter := NewUnlimitedMeter()
	meter.SetClassifier(classifier)
	meter.NameStatement(text, 0)
	defer meter.SwitchStatement()
	if meter.IsExpectedExpensive() {
		return false
	}
	meter.statement.hasRun = true
	meter.Charge(requestUnits * RequestUnit)
	meter.ClassifyRunningCost()
	return true
}

func TestRefusalKeepsCostOfLogin(t *testing.T) {
	meter := NewUnlimitedMeter()
	meter.ChargeOwedCost(ConnectionCost)
	meter.Charge(RequestUnit)
	meter.DiscardRefusedCost()
	require.Equal(t, ConnectionCost, meter.TakeUnreportedCost())
}

func TestOutliersAreCheapOnlyAmongCheapStatements(t *testing.T) {
	var classifier Classifier
	for range 20 {
		for range 500 {
			runClassified(&classifier, "read", 5)
		}
		runClassified(&classifier, "read", 100)
	}
	require.Zero(t, classifier.TakeExpensiveCost())
	for range 25 {
		runClassified(&classifier, "scan", 100)
	}
	runClassified(&classifier, "join", 1000)
	require.Equal(t, 3000*RequestUnit, classifier.TakeExpensiveCost())
}

func TestClassifierLearnsExpensiveShapesWhileTheyAreRefused(t *testing.T) {
	var classifier Classifier
	classifier.SetLevel(LevelOnlyCheap)
	for index := range minShapeExpensiveCount {
		require.True(t, runClassified(&classifier, fmt.Sprintf("scan %d 'x%x' (%s)", index, index, strings.Repeat("$1, ", index)), 1000))
	}
	for range 3 {
		require.False(t, runClassified(&classifier, "scan 3 'cd'", 1000))
		require.True(t, runClassified(&classifier, "read", 1000))
		require.True(t, runClassified(&classifier, "read", 1))
	}
	for length := range maxExpensiveShapeCount {
		runClassified(&classifier, strings.Repeat("x", 1+length), 1000)
	}
	require.False(t, runClassified(&classifier, "unknown", 1000))
	require.True(t, runClassified(&classifier, "read", 1))
	classifier.SetLevel(LevelElastic)
	require.True(t, runClassified(&classifier, "scan 1 'a'", 1000))
}

func TestStalledAndNestedWorkBelongsToItsStatement(t *testing.T) {
	var classifier Classifier
	classifier.SetLevel(LevelOnlyCheap)
	meter := NewUnlimitedMeter()
	meter.SetClassifier(&classifier)
	for meter.NameStatement("loop", 0); meter.totalCost < 10*RequestUnit && !meter.IsExpectedExpensive(); meter.NameStatement("loop", 0) {
		meter.statement.hasRun = true
		meter.NameStatement("nested", 0)
		meter.Charge(RequestUnit)
		meter.watch.reportedCost.Add(int64(MinExpensiveCost))
		meter.SwitchStatement()
	}
	require.Equal(t, minExpensiveCount*RequestUnit, classifier.TakeExpensiveCost())
}

func TestConcurrentExecutionsOfOneTextSpareOtherTexts(t *testing.T) {
	var classifier Classifier
	meters := make([]*Meter, 2*maxExpensiveShapeCount)
	for index := range meters {
		meters[index] = NewUnlimitedMeter()
		meters[index].SetClassifier(&classifier)
		meters[index].NameStatement("scan", 0)
	}
	classifier.SetLevel(LevelOnlyCheap)
	for _, meter := range meters {
		meter.Charge(1000 * RequestUnit)
		meter.SwitchStatement()
	}
	require.True(t, runClassified(&classifier, "read", 1))
}

func TestCheapExecutionsBoundTheExpensiveOnesOfTheirText(t *testing.T) {
	for cheapCount, isExpectedToRun := range map[int]bool{1: false, 100: true} {
		var classifier Classifier
		classifier.SetLevel(LevelOnlyCheap)
		for index := range 100 {
			runClassified(&classifier, fmt.Sprint("page ", 100000+index), 400)
			for range cheapCount {
				runClassified(&classifier, "page 1", 5)
			}
		}
		require.Equal(t, isExpectedToRun, runClassified(&classifier, "page 1", 5), "cheapCount %d", cheapCount)
		require.True(t, runClassified(&classifier, "read", 1))
	}
}

func TestExpensiveStatementSparesOtherArgumentsAndOtherEndings(t *testing.T) {
	for _, prefixLength := range []int{0, 2000, 60_000} {
		var classifier Classifier
		classifier.SetLevel(LevelOnlyCheap)
		prefix := strings.Repeat("x", prefixLength)
		for index := range 2 * minShapeExpensiveCount {
			runClassified(&classifier, fmt.Sprint(prefix, "search ", index), 1000)
			require.Equal(t, index < minExpensiveCount, runClassified(&classifier, prefix+"customer 1", 50_000))
		}
		require.False(t, runClassified(&classifier, prefix+"search 1000", 1000))
		require.True(t, runClassified(&classifier, prefix+"customer 2", 1))
	}
}

func TestExpensiveCommitsRefuseOnlyTheTextThatWrote(t *testing.T) {
	var classifier Classifier
	classifier.SetLevel(LevelOnlyCheap)
	meter := NewUnlimitedMeter()
	meter.SetClassifier(&classifier)
	for range minShapeExpensiveCount {
		for _, text := range []string{"insert", "read"} {
			meter.NameStatement(text, 0)
			require.False(t, meter.IsExpectedExpensive(), text)
			meter.statement.hasRun = true
			meter.Charge(RequestUnit)
			if text == "insert" {
				meter.RecordWrite()
			}
			meter.SwitchStatement()
		}
		meter.StartCommit(4000 * RequestUnit)
		meter.Charge(1000 * RequestUnit)
		meter.EndCommit()
		meter.SwitchStatement()
	}
	require.False(t, runClassified(&classifier, "insert", 1))
	require.True(t, runClassified(&classifier, "read", 1))
	require.True(t, runClassified(&classifier, "unknown", 1))
}

func TestRefusalKeepsTheCostOfEarlierStatements(t *testing.T) {
	meter := NewUnlimitedMeter()
	meter.SetClassifier(new(Classifier))
	meter.statement.hasRun = true
	meter.Charge(40 * RequestUnit)
	for range 10 {
		meter.SwitchStatement()
		meter.Charge(5 * RequestUnit)
		meter.DiscardRefusedCost()
		// The next refusal discards the cost of the COMMIT that ends the failed block.
		meter.SwitchStatement()
		meter.StartCommit(RequestUnit)
		meter.Charge(RequestUnit)
	}
	require.Equal(t, 41*RequestUnit, meter.TakeUnreportedCost())
}

func TestExpensiveAccessesByKeyAreBoundedSeparately(t *testing.T) {
	var classifier Classifier
	classifier.SetLevel(LevelOnlyCheap)
	for length := range maxExpensiveShapeCount {
		runClassified(&classifier, strings.Repeat("x", 1+length), 1000)
	}
	for length := range 2 * maxExpensiveShapeCount {
		meter := NewUnlimitedMeter()
		meter.SetClassifier(&classifier)
		meter.NameStatement(strings.Repeat("y", 1+length), 0)
		meter.MarkKeyAccess()
		require.Equal(t, length >= maxExpensiveShapeCount, meter.IsExpectedExpensive(), "length %d", length)
		meter.Charge(1000 * RequestUnit)
		meter.SwitchStatement()
	}
}

func TestCompilationAllowanceIsBoundedInCostAndCount(t *testing.T) {
	var classifier Classifier
	classifier.SetLevel(LevelOnlyCheap)
	meter := NewUnlimitedMeter()
	meter.SetClassifier(&classifier)
	for index := range maxCompilationCount + 1 {
		meter.NameStatement(fmt.Sprint("scan ", index), 0)
		require.False(t, meter.IsWithinCompilationAllowance())
		meter.AllowCompilation()
		meter.Charge(maxCompilationCost - RequestUnit)
		require.Equal(t, index < maxCompilationCount, meter.IsWithinCompilationAllowance(), "index %d", index)
		meter.Charge(RequestUnit)
		require.False(t, meter.IsWithinCompilationAllowance())
		meter.SwitchStatement()
	}
	require.Equal(t, (maxCompilationCount+1)*maxCompilationCost, classifier.TakeExpensiveCost())
}

func TestRoutineRequestsAdmissionAfterEachExpensiveTransaction(t *testing.T) {
	var classifier Classifier
	classifier.SetLevel(LevelElastic)
	refusal := NewThrottleError("request unit", 0)
	meter := NewUnlimitedMeter()
	meter.SetClassifier(&classifier)
	meter.SetReporter(failingReporter{refusal})
	for _, transactionCost := range []Cost{MaxCheapCost, MinExpensiveCost, MaxCheapCost, MinExpensiveCost} {
		meter.RecordStorageCost(transactionCost)
		meter.DeferAdmission()
		if err := meter.PaceRoutine(); transactionCost >= MinExpensiveCost {
			require.ErrorIs(t, err, refusal)
			require.True(t, meter.IsExpensiveInDebt())
		} else {
			require.NoError(t, err)
		}
		classifier.TakeExpensiveCost()
	}
}
