package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseOfTheProcessIsNoStallOfTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &s3Bucket{}
		uploader := NewUploader(Config{Store: &Store{bucket: link}}, DefaultInterval)
		pendingTime := uploader.config.getTime()
		uploader.ObserveChange("app", pendingTime, false)
		uploader.pauses.recordHeartbeat()
		time.Sleep(stallTime + time.Second)
		link.recordStall()
		require.True(t, uploader.ExpediteUpload("app", pendingTime), "before the first heartbeat after the pause")

		go uploader.pauses.detectPauses(t.Context())
		time.Sleep(resumptionDelay + time.Second)
		link.recordProgress()
		require.True(t, uploader.ExpediteUpload("app", pendingTime), "after resumptionDelay")
		link.recordStall()
		require.False(t, uploader.ExpediteUpload("app", pendingTime), "after a stall without a pause")
	})
}
