package backup

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUrgentJobsShareOneBatchWhileMoreAreQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount = 500
		uploader := NewUploader(Config{}, DefaultInterval)
		uploader.queue.startRound()
		for index := range jobCount {
			uploader.queue.addJob(jobKey{database: databaseKey{name: strconv.Itoa(index)}}, changeLane, 1, true)
		}
		go func() {
			for range jobCount {
				time.Sleep(time.Millisecond)
				run, _ := uploader.queue.takeJob(changeLane)
				select {
				case uploader.exported[smallWriter] <- exportedJob{job: run, export: &export{}}:
				case <-t.Context().Done():
					return
				}
			}
		}()
		require.Len(t, uploader.collectBatch(t.Context(), smallWriter), jobCount)
	})
}
