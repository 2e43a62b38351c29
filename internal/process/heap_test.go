package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomGrowsInStepsAndShrinksWhenIdle(t *testing.T) {
	require.EqualValues(t, minHeadroom+headroomStep, getNextHeadroom(minHeadroom, maxHeadroom, 0))
	require.EqualValues(t, maxHeadroom, getNextHeadroom(maxHeadroom, maxHeadroom, time.Second))
	require.EqualValues(t, maxHeadroom/2, getNextHeadroom(maxHeadroom, maxHeadroom, 2*collectionInterval))
	require.EqualValues(t, minHeadroom, getNextHeadroom(maxHeadroom, maxHeadroom, 2*time.Minute))
}
