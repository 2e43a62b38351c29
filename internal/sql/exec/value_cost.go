package exec

import (
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// A statement whose steps fall short of its CPU time is charged that time, which varies with the load. These counts keep
// ordinary statements above it; BenchmarkChargeUnderLoad in test/containment checks them.

// maxSmallValueSize bounds the bytes that count here. The code that handles larger values steps the meter itself.
const maxSmallValueSize = 1024

// valueCost is the work of building or converting a value.
type valueCost struct{ fixedStepCount, stepsPerKibibyte int }

func (c valueCost) getStepCount(size int) int {
	return c.fixedStepCount + min(size, maxSmallValueSize)*c.stepsPerKibibyte>>10
}

func getValueCost(t *types.Type) valueCost {
	switch {
	case t == nil:
		return valueCost{}
	case t.Family == types.FamilyNumeric:
		return valueCost{fixedStepCount: 12}
	case t.Family == types.FamilyJSONB:
		return valueCost{fixedStepCount: 8, stepsPerKibibyte: 350}
	case t.Family == types.FamilyTSVector, t.Family == types.FamilyTSQuery:
		return valueCost{fixedStepCount: 40, stepsPerKibibyte: 1400}
	case t.Family == types.FamilyJSON, t.Family == types.FamilyArray:
		return valueCost{fixedStepCount: 4, stepsPerKibibyte: 100}
	case t.Length < 0:
		return valueCost{fixedStepCount: 3, stepsPerKibibyte: 32}
	case t.Category == types.CategoryDateTime, t.Category == types.CategoryTimespan, t.Family == types.FamilyUUID:
		return valueCost{fixedStepCount: 8}
	}
	return valueCost{}
}

// getResultCost counts a cast twice, because it reads one representation and writes another.
func getResultCost(expr *plan.Expr) valueCost {
	cost := getValueCost(expr.Type)
	if expr.Kind == plan.ExprCast {
		cost = valueCost{2 * cost.fixedStepCount, 2 * cost.stepsPerKibibyte}
	}
	return cost
}

// getRowStepCount returns the steps for encoding, comparing or accumulating one value of each type.
func getRowStepCount(valueTypes []*types.Type) (stepCount int) {
	for _, t := range valueTypes {
		stepCount += getValueCost(t).fixedStepCount * 2 / 3
	}
	return stepCount
}

// GetOutputStepCount returns the steps for a row of size bytes that is written to the client.
func GetOutputStepCount(columnCount, size int) int {
	const bytesPerStep = 64
	return valueCost{fixedStepCount: 1 + 2*columnCount, stepsPerKibibyte: 100}.getStepCount(size) + size/bytesPerStep
}

func (e *execution) countSteps(stepCount int, evaluate evaluator) evaluator {
	if stepCount == 0 {
		return evaluate
	}
	return func() (types.Datum, error) {
		e.meter.CountSteps(stepCount)
		return evaluate()
	}
}
