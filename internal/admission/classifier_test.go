package admission

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runClassified runs a statement unless it is expected to be expensive, and reports whether it has run.
func runClassified(classifier *Classifier, text string, requestUnits Cost) bool {
	meter := NewUnlimitedMeter()
	meter.SetClassifier(classifier)
	meter.SwitchStatement(text)
	defer meter.SwitchStatement("")
	if meter.IsExpectedExpensive() {
		return false
	}
	meter.statement.hasRun = true
	meter.Charge(requestUnits * RequestUnit)
	meter.ClassifyRunningCost()
	return true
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
	require.True(t, runClassified(&classifier, "scan 1 'a'", 1000))
	require.True(t, runClassified(&classifier, "scan 22 'b'", 1000))
	for range 3 {
		require.False(t, runClassified(&classifier, "scan 3 'cd'", 1000))
		require.True(t, runClassified(&classifier, "read", 1000))
		require.True(t, runClassified(&classifier, "read", 1))
	}
	for length := range maxShapeCount {
		runClassified(&classifier, strings.Repeat("x", 1+length), 1000)
	}
	require.False(t, runClassified(&classifier, "unknown", 1000))
	classifier.SetLevel(LevelElastic)
	require.True(t, runClassified(&classifier, "scan 1 'a'", 1000))
}

func TestStalledAndNestedWorkBelongsToItsStatement(t *testing.T) {
	var classifier Classifier
	classifier.SetLevel(LevelOnlyCheap)
	meter := NewUnlimitedMeter()
	meter.SetClassifier(&classifier)
	for meter.SwitchStatement("loop"); meter.totalCost < 10*RequestUnit && !meter.IsExpectedExpensive(); meter.SwitchStatement("loop") {
		meter.statement.hasRun = true
		meter.NameStatement("nested")
		meter.Charge(RequestUnit)
		meter.watch.reportedCost.Add(int64(MinExpensiveCost))
	}
	require.Equal(t, minExpensiveCount*RequestUnit, classifier.TakeExpensiveCost())
}

func TestConcurrentExecutionsOfOneTextSpareOtherTexts(t *testing.T) {
	var classifier Classifier
	meters := make([]*Meter, 2*maxShapeCount)
	for index := range meters {
		meters[index] = NewUnlimitedMeter()
		meters[index].SetClassifier(&classifier)
		meters[index].SwitchStatement("scan")
	}
	classifier.SetLevel(LevelOnlyCheap)
	for _, meter := range meters {
		meter.Charge(1000 * RequestUnit)
		meter.SwitchStatement("")
	}
	require.True(t, runClassified(&classifier, "read", 1))
}

func TestCheapExecutionsBoundTheExpensiveOnesOfTheirText(t *testing.T) {
	for cheapCount, isExpectedToRun := range map[int]bool{1: false, 100: true} {
		var classifier Classifier
		classifier.SetLevel(LevelOnlyCheap)
		for range 100 {
			runClassified(&classifier, "page 100000", 400)
			for range cheapCount {
				runClassified(&classifier, "page 1", 5)
			}
		}
		require.Equal(t, isExpectedToRun, runClassified(&classifier, "page 1", 5), "cheapCount %d", cheapCount)
		require.True(t, runClassified(&classifier, "read", 1))
	}
}
