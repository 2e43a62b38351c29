package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/rpc"
)

const (
	// storeWitnessCount is the number of storage nodes that a node asks whether the backup store fails for them too.
	storeWitnessCount = 4
	// storeWitnessTimeout is above the time that a witness waits for its store.
	storeWitnessTimeout = 5 * time.Second
)

// StoreQuery asks a storage node about its backup store.
type StoreQuery struct {
	// ChecksOnlyStall makes the node set only StoreReport.HasRecentStall. Otherwise it writes to the store.
	ChecksOnlyStall bool
}

// StoreReport answers a StoreQuery. The zero value is that of a node that knows nothing.
type StoreReport struct{ HasNoStore, IsReachable, HasRecentStall bool }

// InspectStoreProcedure is served by every storage node.
var InspectStoreProcedure = Procedure[StoreQuery, StoreReport]("InspectStore")

// AskStoreWitnesses returns a report for each of the oldest live members, apart from those without a store.
func AskStoreWitnesses(ctx context.Context, endpoint *rpc.Endpoint, members []Node, query StoreQuery) (reports []StoreReport) {
	ctx, cancel := context.WithTimeout(ctx, storeWitnessTimeout)
	defer cancel()
	members = slices.DeleteFunc(members, func(member Node) bool { return !member.IsLive })
	slices.SortFunc(members, func(left, right Node) int { return cmp.Compare(left.NodeID, right.NodeID) })
	members = members[:min(len(members), storeWitnessCount)]
	replies := callNodes(ctx, &Client{endpoint: endpoint}, members, InspectStoreProcedure, query)
	for _, member := range members {
		if report := replies[member.NodeID]; !report.HasNoStore {
			reports = append(reports, report)
		}
	}
	return reports
}

// HasStoreWitness is false if each of the oldest live storage nodes answers that it makes no backup.
func (c *Client) HasStoreWitness(ctx context.Context) (bool, error) {
	members, err := callAnyNode(ctx, c, ListMembersProcedure, None{})
	return len(AskStoreWitnesses(ctx, c.endpoint, members, StoreQuery{ChecksOnlyStall: true})) > 0, err
}

// CheckStoreProcedure returns what keeps a storage node from using the backup store of the request's settings. Without
// settings, it returns the node's problems with the current ones.
var CheckStoreProcedure = Procedure[clusterconfig.Settings, string]("CheckStore")

// CheckBackupStore joins the results of CheckStoreProcedure on the storage nodes that answer.
func (c *Client) CheckBackupStore(ctx context.Context, proposed clusterconfig.Settings) error {
	members, err := callAnyNode(ctx, c, ListMembersProcedure, None{})
	problems := callNodes(ctx, c, members, CheckStoreProcedure, proposed)
	for _, nodeID := range slices.Sorted(maps.Keys(problems)) {
		if problems[nodeID] != "" {
			err = errors.Join(err, fmt.Errorf("node %d: %s", nodeID, problems[nodeID]))
		}
	}
	return err
}

// MakeSettingUpdater returns UpdateSetting for key in the cluster of c.
func MakeSettingUpdater[Value any](c *Client, key clusterconfig.Key[Value]) func(context.Context, func(*Value) error) (clusterconfig.Settings, error) {
	return func(ctx context.Context, update func(*Value) error) (clusterconfig.Settings, error) {
		return UpdateSetting(ctx, c.router, key, update)
	}
}
