package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func addSamples(controller *processorController, load float64, sampleCount int) int {
	for range sampleCount {
		controller.addSample(load, false)
	}
	return controller.count
}

func TestProcessorCountShrinksToTheSustainedLoad(t *testing.T) {
	controller := &processorController{limit: 30, count: 30}
	addSamples(controller, 5, 2)
	require.Equal(t, 30, addSamples(controller, 0, shrinkSampleCount-3))
	require.Equal(t, 7, addSamples(controller, 0, 1))
	require.Equal(t, 7, addSamples(controller, 5, 3*shrinkSampleCount))
	require.Equal(t, minProcessorCount, addSamples(controller, 0, shrinkSampleCount))
}

func TestProcessorCountGrowsOnlyWithSustainedLoad(t *testing.T) {
	controller := &processorController{limit: 30, count: 4}
	require.Equal(t, 4, controller.addSample(4, false))
	require.Equal(t, 4, controller.addSample(1, true))
	require.Equal(t, 6, addSamples(controller, 4, 2))
}

func TestBusySlotsRaiseProcessorCountToTheLimit(t *testing.T) {
	controller := &processorController{limit: 30, count: 5}
	for _, expected := range []int{10, 20, 30, 30} {
		require.Equal(t, expected, controller.addSample(float64(controller.count*3/4), true))
	}
}

func TestSaturationRaisesAndKeepsProcessorCountAtAnyLoad(t *testing.T) {
	controller := &processorController{limit: 8, count: 4}
	for range 2 * shrinkSampleCount {
		controller.recordSaturation()
		require.Equal(t, 8, controller.addSample(2, false))
	}
	require.Equal(t, 4, addSamples(controller, 2, shrinkSampleCount))
}

func TestNodeIsIdleAfterLowLoadUntilOneBusySample(t *testing.T) {
	var detector idlenessDetector
	for range 2 * idleSampleCount {
		require.False(t, detector.addSample(0.1))
	}
	for range idleSampleCount - 1 {
		require.False(t, detector.addSample(0.02))
	}
	require.True(t, detector.addSample(0.02))
	require.True(t, detector.addSample(0.1))
	require.False(t, detector.addSample(activeLoad))
}
