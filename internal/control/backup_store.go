package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/rpc"
)

const (
	// storeWitnessCount is the number of storage nodes with which a node compares its view of the backup store.
	storeWitnessCount = 4
	// storeWitnessTimeout is above the time that a witness waits for its store.
	storeWitnessTimeout = 5 * time.Second
)

// StoreQuery asks a storage node about its backup store.
type StoreQuery struct {
	// RequiresWrite makes the node write to the store too.
	RequiresWrite bool
	// ChecksDirectory makes the node set StoreReport.IsDirectoryReplaced.
	ChecksDirectory bool
	// ChecksOnlyStall makes the node set only StoreReport.HasRecentStall, without a request to the store.
	ChecksOnlyStall bool
	// UsesCachedIDs makes the node set only StoreReport.StoreIDs, without a request to the store.
	UsesCachedIDs bool
	// AsksAllMembers makes AskStoreWitnesses return a report for every member, also for one that is down or has no store.
	AsksAllMembers bool `json:"-"`
}

// StoreReport answers a StoreQuery. The zero value is that of a node that knows nothing.
type StoreReport struct {
	HasNoStore, IsReachable bool
	// StoreIDs are the store's identities: the current ones if IsReachable is set, and otherwise the last that the node has read.
	StoreIDs []uint64
	// IsDirectoryReplaced means that an unconfirmed directory has taken the path of the node's directory store.
	IsDirectoryReplaced bool
	HasRecentStall      bool
}

// InspectStoreProcedure is served by every storage node.
var InspectStoreProcedure = Procedure[StoreQuery, StoreReport]("InspectStore")

// AskStoreWitnesses returns a report for each of the oldest live members, apart from those without a store.
func AskStoreWitnesses(ctx context.Context, endpoint *rpc.Endpoint, members []Node, query StoreQuery) (reports []StoreReport) {
	ctx, cancel := context.WithTimeout(ctx, storeWitnessTimeout)
	defer cancel()
	if !query.AsksAllMembers {
		members = slices.DeleteFunc(members, func(member Node) bool { return !member.IsLive })
		slices.SortFunc(members, func(left, right Node) int { return cmp.Compare(left.NodeID, right.NodeID) })
		members = members[:min(len(members), storeWitnessCount)]
	}
	replies := callNodes(ctx, &Client{endpoint: endpoint}, members, InspectStoreProcedure, query)
	for _, member := range members {
		if report := replies[member.NodeID]; query.AsksAllMembers || !report.HasNoStore {
			reports = append(reports, report)
		}
	}
	return reports
}

// AskStoreWitnesses asks among all storage nodes. Without their list, it returns one zero report.
func (c *Client) AskStoreWitnesses(ctx context.Context, query StoreQuery) []StoreReport {
	members, err := callAnyNode(ctx, c, ListMembersProcedure, None{})
	if err != nil {
		return []StoreReport{{}}
	}
	return AskStoreWitnesses(ctx, c.endpoint, members, query)
}
