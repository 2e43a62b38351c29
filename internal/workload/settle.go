package workload

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/workload/client"
)

const (
	placementPollInterval = 3 * time.Second
	// maxMergeWait exceeds the default --merge-delay. A database that stays isolated for longer is large or hot.
	maxMergeWait = 70 * time.Second
)

// placementSample is the state of the ranges, without their sizes.
type placementSample struct {
	ranges        []adminapi.Range
	isolatedCount int
}

// waitForPlacement keeps the merges and moves that the setup causes out of the measurement.
func (f *fleet) waitForPlacement(ctx context.Context) error {
	cluster, isCluster := f.Target.(*client.Cluster)
	if !isCluster || f.options.SettleTimeout == 0 {
		return nil
	}
	isSettled, err := waitUntilSettled(ctx, f.options.SettleTimeout, func() (sample placementSample, err error) {
		err = f.retry(ctx, func(ctx context.Context) (err error) {
			sample, err = samplePlacement(ctx, cluster.Admin)
			return err
		})
		fmt.Fprintf(f.Progress, "waiting for placement: %d ranges, %d isolated databases\n", len(sample.ranges), sample.isolatedCount)
		return sample, err
	})
	if !isSettled {
		f.recorder.AddNote("warning: placement had not settled after --settle-timeout %v", f.options.SettleTimeout)
	}
	return err
}

// waitUntilSettled waits until the samples stop changing, and no isolated database is about to be merged.
func waitUntilSettled(ctx context.Context, timeout time.Duration, takeSample func() (placementSample, error)) (isSettled bool, err error) {
	previous, err := takeSample()
	if err != nil || previous.isolatedCount == 0 {
		return true, err
	}
	for startTime, changeTime := time.Now(), time.Now(); time.Since(startTime) < timeout; {
		if err := clock.SystemRuntime.Sleep(ctx, placementPollInterval); err != nil {
			return false, err
		}
		switch sample, err := takeSample(); {
		case err != nil:
			return false, err
		case !reflect.DeepEqual(sample, previous):
			previous, changeTime = sample, time.Now()
		case sample.isolatedCount == 0 || time.Since(changeTime) >= maxMergeWait:
			return true, nil
		}
	}
	return false, nil
}

// samplePlacement counts a range of one database as isolated if none of many other names falls in it.
func samplePlacement(ctx context.Context, admin *adminapi.Client) (sample placementSample, err error) {
	if sample.ranges, err = adminapi.Collect(admin.ListRanges(ctx)); err != nil {
		return sample, err
	}
	isolatedIDs := map[uint64]bool{}
	for index := range sample.ranges {
		listed := &sample.ranges[index]
		if listed.DatabaseCount == 1 {
			isolatedIDs[listed.RangeID] = true
		}
		listed.SizeBytes, listed.DatabaseCount = 0, 0
	}
	names := make([]string, adminapi.MaxLocateNameCount)
	for index := range names {
		names[index] = fmt.Sprint("sample_", index)
	}
	locations, err := admin.LocateDatabases(ctx, names)
	for _, location := range locations {
		delete(isolatedIDs, location.RangeID)
	}
	sample.isolatedCount = len(isolatedIDs)
	return sample, err
}
