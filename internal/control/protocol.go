// Package control is the control plane's protocol and client: it initializes a cluster, connects a query node, and
// inspects and changes ranges and nodes. There is no master, so the client asks the storage nodes and combines their
// answers.
package control

import (
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/recovery"
)

// The values of Node.Role.
const (
	RoleStorage = "storage"
	RoleQuery   = "query"
)

// ErrAlreadyInitialized means that a node already belongs to a cluster.
const ErrAlreadyInitialized Failure = "cluster is already initialized"

// Identity is generated once, by InitializeCluster, and every node holds it.
type Identity struct {
	ClusterID string
	// HashKey is the argument of keys.MakeDatabasePrefix.
	HashKey    []byte
	AdminToken string
}

// NodeState is a storage node's identity and its copy of the settings. It is zero until the node has joined a cluster.
type NodeState struct {
	Identity Identity
	NodeID   kv.NodeID
	Settings clusterconfig.Settings `json:",omitempty"`
	// RecoveryPlan is nil unless one is unfinished. A node that joins meanwhile needs its fence too.
	RecoveryPlan *recovery.Plan `json:",omitempty"`
}

// Node describes a node to an operator.
type Node struct {
	NodeID                       kv.NodeID
	Role, Address, FailureDomain string
	IsLive, IsDraining           bool
	ReplicaCount, LeaderCount    int
	// IsDegraded is the node's own verdict that it is slow, flapping or partly reachable.
	IsDegraded bool
	// ReplicaGroup counts from 1, and is zero if the node is in no group.
	ReplicaGroup int
	// Release names the binary, and MaxVersion is the highest cluster version that it supports. Both are zero if the node does not answer.
	Release    string
	MaxVersion clusterconfig.Version
}

// GetLocation tells query nodes apart across restarts. Their addresses alone may be equal, as behind a load balancer.
func (n Node) GetLocation() string { return n.FailureDomain + " " + n.Address }

// DiskVersions holds, for storage nodes, the opaque value by which each recognizes an old copy of its disk.
type DiskVersions map[kv.NodeID][]byte

// Announcement describes a live query node.
type Announcement struct {
	Node Node
	// DiskVersions combines the replies to its earlier announcements.
	DiskVersions DiskVersions
	// Settings updates a storage node that has missed a change, and has no live peer.
	Settings clusterconfig.Settings
}

// AnnouncementReply is a storage node's answer to an Announcement.
type AnnouncementReply struct {
	DiskVersions DiskVersions
	Settings     clusterconfig.Settings
}

// ReplicaReport is one node's knowledge of a range that it has a replica of.
type ReplicaReport struct {
	routing.Route
	SizeBytes, DatabaseCount int64
	AppliedIndex             uint64
	// TargetReplicaCount is the number of voters that placement aims for.
	TargetReplicaCount int
	// LaggingNodeIDs is set by a leader. It holds the followers that it does not hear, or that are behind.
	LaggingNodeIDs []kv.NodeID `json:",omitempty"`
	// IsCorrupt means that the replica is quarantined, or has an unreadable block.
	IsCorrupt bool `json:",omitempty"`
	// IsSuspended means that the replica's disk is old, so that only a forced recovery can use it.
	IsSuspended bool `json:",omitempty"`
	// IsFenced means that the node redirects the requests of some of the range's databases, because of a forced recovery.
	IsFenced bool `json:",omitempty"`
	// IsWithheld means that the disk is old or an unchecked copy, so the node creates no replica.
	IsWithheld bool `json:",omitempty"`
}

// HotDatabase is a database with its recent load.
type HotDatabase struct {
	Name        string
	RUPerSecond float64
}

// NodeReport is what a storage node knows at first hand.
type NodeReport struct {
	// Nodes holds the node itself, and the query nodes that announce themselves to it.
	Nodes []Node
	// HotDatabases holds the busiest databases of the ranges that the node leads.
	HotDatabases []HotDatabase
	// Throttles holds the databases that the node has refused lately.
	Throttles []kv.Throttle
	// IsDiscovering means that the node has just started, so gossip may still lack running nodes.
	IsDiscovering bool
}

// CheckResult is the outcome of comparing one range's replicas.
type CheckResult struct {
	Descriptor *kv.RangeDescriptor
	// Difference is empty if the replicas are equal.
	Difference string
}

// The procedures of a storage node.
var (
	// GetStateProcedure is served from the node's start.
	GetStateProcedure = Procedure[None, NodeState]("GetState")
	// BootstrapProcedure makes the node the first of a new cluster. It is idempotent for one identity.
	BootstrapProcedure = Procedure[Identity, None]("Bootstrap")
	// AllocateNodeIDProcedure returns the cluster's identity with an unused node ID.
	AllocateNodeIDProcedure = Procedure[None, NodeState]("AllocateNodeID")
	// ListMembersProcedure returns the storage nodes that gossip knows, without counts.
	ListMembersProcedure = Procedure[None, []Node]("ListMembers")
	// GetReportProcedure returns the node's report.
	GetReportProcedure = Procedure[None, NodeReport]("GetReport")
	// ListReplicasProcedure returns the node's replicas that overlap a span.
	ListReplicasProcedure = Procedure[keys.Span, []ReplicaReport]("ListReplicas")
	// AnnounceProcedure tells the node that a query node is live.
	AnnounceProcedure = Procedure[Announcement, AnnouncementReply]("Announce")
	// DrainProcedure tells the node to drain, if the ID is its own, and otherwise that a node is not coming back.
	DrainProcedure = Procedure[kv.NodeID, None]("Drain")
)

// The procedures of a range's leader.
var (
	// SplitProcedure makes the routing key the start of a range.
	SplitProcedure = Procedure[None, None]("Split")
	// TransferProcedure moves the leadership to a node that holds a voter.
	TransferProcedure = Procedure[kv.NodeID, None]("Transfer")
	// CheckProcedure compares the replicas.
	CheckProcedure = Procedure[None, CheckResult]("Check")
)
