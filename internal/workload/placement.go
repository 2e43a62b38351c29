package workload

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/workload/client"
)

// settleInterval covers two placement rounds.
const settleInterval, initialSplitTimeout = 1100 * time.Millisecond, 11 * time.Second

// waitForPlacement reports whether, within timeout, the ranges have kept their leaders and replicas for stableDuration.
func (g *generator) waitForPlacement(ctx context.Context, stableDuration, timeout time.Duration) (isStable bool, err error) {
	cluster, isCluster := g.Target.(*client.Cluster)
	if !isCluster {
		return true, nil
	}
	var previous, current string
	var changeTime time.Time
	for startTime := time.Now(); err == nil && time.Since(startTime) < timeout; err = clock.SystemRuntime.Sleep(ctx, settleInterval) {
		if err := g.retry(ctx, func(ctx context.Context) (err error) {
			current, err = describePlacement(ctx, cluster)
			return err
		}); err != nil {
			return false, err
		}
		if current != previous {
			previous, changeTime = current, time.Now()
		} else if time.Since(changeTime) >= stableDuration {
			return true, nil
		}
	}
	return false, err
}

func describePlacement(ctx context.Context, cluster *client.Cluster) (string, error) {
	var description strings.Builder
	for listed, err := range cluster.Admin.ListRanges(ctx) {
		if err != nil {
			return "", err
		}
		fmt.Fprintln(&description, listed.RangeID, listed.LeaderNodeID, listed.ReplicaNodeIDs)
	}
	return description.String(), nil
}
