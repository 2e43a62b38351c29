package blocking

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

type recordingObserver struct{ readSizes []int }

func (o *recordingObserver) ObserveBlocking(readSize int) {
	o.readSizes = append(o.readSizes, readSize)
}

func TestObserversSeeOnlyTheirOwnGoroutine(t *testing.T) {
	var group, registered sync.WaitGroup
	registered.Add(4 * len(shards))
	for index := range 4 * len(shards) {
		group.Go(func() {
			var outer, inner recordingObserver
			AddObserver(&outer)
			AddObserver(&inner)
			registered.Done()
			registered.Wait()
			NotifyObservers(index)
			RemoveObserver()
			NotifyObservers(index + 1)
			RemoveObserver()
			NotifyObservers(index + 2)
			assert.Equal(t, []int{index}, inner.readSizes)
			assert.Equal(t, []int{index, index + 1}, outer.readSizes)
		})
	}
	group.Wait()
}
