package transaction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/baltra/baltradb/internal/sql/types"
)

func TestIDsIncreaseWhenTheClockStandsOrStepsBack(t *testing.T) {
	startTime := types.TimestampFromTime(time.Now())
	first, second, third := AllocateID(startTime), AllocateID(startTime), AllocateID(startTime-1000)
	assert.IsIncreasing(t, []int64{startTime<<processBitCount - 1, first, second, third})
}
