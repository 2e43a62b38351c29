package storagetest

import (
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

const slowdownFactor = 1000

// SlowClock runs at a thousandth of the real rate, for tests in which no timeout may expire, however loaded the machine.
var SlowClock clock.Clock = slowClock{}

type slowClock struct{}

func (slowClock) Now() time.Duration { return clock.System.Now() / slowdownFactor }

func (slowClock) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	return clock.System.AfterFunc(delay*slowdownFactor, callback)
}
