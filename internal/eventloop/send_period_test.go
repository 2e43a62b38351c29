package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type flusherFunc func()

func (f flusherFunc) Flush() { f() }

func TestBatchesOfOneSendPeriodShareAFlush(t *testing.T) {
	const pollPeriod = 750 * time.Microsecond
	l := loop{pacer: pacer{period: pollPeriod}}
	var flushedCounts []int
	flushedCount := 0
	l.mutex.Lock()
	for index := range 7 {
		l.sendQueue.flushers = append(l.sendQueue.flushers, flusherFunc(func() { flushedCount++ }))
		l.flushSendQueueLocked(time.Duration(index) * pollPeriod)
		flushedCounts = append(flushedCounts, flushedCount)
	}
	require.Equal(t, []int{1, 1, 1, 4, 4, 4, 7}, flushedCounts)
}

func TestSendPeriodEndsWithoutFurtherInput(t *testing.T) {
	require.NoError(t, processLoop.start())
	for range 20 {
		processLoop.mutex.Lock()
		processLoop.pacer.period = time.Millisecond
		processLoop.mutex.Unlock()
		flushed := make(chan struct{})
		FlushAfterPeriod(flusherFunc(func() { close(flushed) }))
		<-flushed
	}
}
