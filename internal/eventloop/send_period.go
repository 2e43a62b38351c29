package eventloop

import (
	"slices"
	"time"
)

// While polls are paced, the requests of several batches share one write, and so one wake-up of their receiver and one log sync.
// The period is below a round trip, so that a task's next request usually leaves two periods after its last. See journal/send-windows.md.
const pollsPerSendPeriod = 3

// sendQueue holds the flushers that wait for the end of the send period. The loop's mutex guards it.
type sendQueue struct {
	flushers     []Flusher
	nextSendTime time.Duration
}

// FlushAfterPeriod calls flusher at the end of the current send period. Without paced polls, that is the end of the current batch.
func FlushAfterPeriod(flusher Flusher) {
	l := &processLoop
	l.mutex.Lock()
	isPaced := l.pacer.period > 0
	if isPaced {
		l.sendQueue.flushers = append(l.sendQueue.flushers, flusher)
	}
	wasWaiting := l.isWaiting
	l.mutex.Unlock()
	if !isPaced {
		FlushAfterBatch(flusher)
	} else if wasWaiting {
		l.poller.interruptWait()
	}
}

// flushSendQueueLocked calls the flushers, without the mutex, if the send period has ended.
func (l *loop) flushSendQueueLocked(now time.Duration) {
	queue := &l.sendQueue
	if len(queue.flushers) == 0 || now+minSleepTime <= queue.nextSendTime {
		return
	}
	// Batches end at varying times after their polls. The margin keeps a period from lasting one poll longer.
	queue.nextSendTime = now + pollsPerSendPeriod*l.pacer.period - l.pacer.period/4
	var storage [16]Flusher
	flushers := append(storage[:0], queue.flushers...)
	queue.flushers = slices.Delete(queue.flushers, 0, len(queue.flushers))
	l.mutex.Unlock()
	defer l.mutex.Lock()
	for _, flusher := range flushers {
		flusher.Flush()
	}
}

// getSendDelayLocked returns how long an idle loop with waiting flushers sleeps before its next poll.
func (l *loop) getSendDelayLocked(now time.Duration) time.Duration {
	return max(minSleepTime, min(l.sendQueue.nextSendTime-now, l.pacer.period))
}
