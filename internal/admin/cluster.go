package admin

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/tenant"
)

type nodeInput struct {
	NodeID uint64 `path:"node_id"`
}

type hotDatabasesInput struct {
	Limit int `query:"limit" default:"10" minimum:"1" maximum:"1000"`
}

type transferInput struct {
	Name string `path:"name"`
	Body adminapi.TransferRequest
}

func (s *server) registerClusterOperations() {
	register(s.api, route{method: http.MethodGet, path: databasePath + "/ranges", id: "list-database-ranges",
		summary: "List the ranges that hold a database"}, s.listDatabaseRanges)
	register(s.api, route{method: http.MethodPost, path: databasePath + "/isolate", id: "isolate-database",
		summary: "Give a database ranges of its own"}, s.isolateDatabase)
	register(s.api, route{method: http.MethodPost, path: databasePath + "/transfer-leadership", id: "transfer-leadership",
		summary: "Choose the leader of a database's home range"}, s.transferLeadership)
	register(s.api, route{method: http.MethodPost, path: "/v1/locate", id: "locate-databases",
		summary: "Find the home ranges for database names"}, s.locateDatabases)
	register(s.api, route{method: http.MethodGet, path: "/v1/hot-databases", id: "list-hot-databases",
		summary: "List the busiest databases"}, s.listHotDatabases)
	register(s.api, route{method: http.MethodGet, path: "/v1/status", id: "get-status",
		summary: "Count databases and ranges"}, s.getStatus)
	register(s.api, route{method: http.MethodGet, path: "/v1/ranges", id: "list-ranges",
		summary: "List ranges"}, s.listRanges)
	register(s.api, route{method: http.MethodGet, path: "/v1/nodes", id: "list-nodes",
		summary: "List nodes"}, s.listNodes)
	register(s.api, route{method: http.MethodGet, path: "/v1/affinity-map", id: "get-affinity-map",
		summary: "Map the databases to query nodes, for a load balancer"}, s.getAffinityMap)
	register(s.api, route{method: http.MethodPost, path: "/v1/nodes/{node_id}/drain", id: "drain-node",
		summary: "Start moving all replicas off a storage node", status: http.StatusAccepted}, s.drainNode)
	register(s.api, route{method: http.MethodPost, path: "/v1/check-consistency", id: "check-consistency",
		summary: "Compare the replicas of every range", timeout: 6 * time.Hour}, s.checkConsistency)
}

func (s *server) listDatabaseRanges(ctx context.Context, input *nameInput) (*body[adminapi.RangePage], error) {
	if _, err := s.Tenants.GetDatabase(ctx, input.Name); err != nil {
		return nil, err
	}
	ranges, err := s.Control.ListDatabaseRanges(ctx, input.Name)
	return &body[adminapi.RangePage]{adminapi.RangePage{Ranges: convertAll(ranges, convertRange)}}, err
}

func (s *server) isolateDatabase(ctx context.Context, input *nameInput) (*body[adminapi.RangePage], error) {
	if _, err := s.Tenants.GetDatabase(ctx, input.Name); err != nil {
		return nil, err
	}
	if err := s.Control.IsolateDatabase(ctx, input.Name); err != nil {
		return nil, err
	}
	return s.listDatabaseRanges(ctx, input)
}

func (s *server) transferLeadership(ctx context.Context, input *transferInput) (*struct{}, error) {
	page, err := s.listDatabaseRanges(ctx, &nameInput{input.Name})
	if err != nil {
		return nil, err
	}
	nodeID := input.Body.NodeID
	if ranges := page.Body.Ranges; len(ranges) > 0 && !slices.Contains(ranges[0].ReplicaNodeIDs, nodeID) {
		return nil, huma.Error409Conflict(fmt.Sprintf("node %d holds no replica of range %d", nodeID, ranges[0].RangeID))
	}
	return nil, s.Control.TransferLeadership(ctx, s.makeHomeKey(input.Name), kv.NodeID(nodeID))
}

func (s *server) locateDatabases(ctx context.Context, input *body[adminapi.LocateRequest]) (*body[adminapi.LocationList], error) {
	// The range cache is only a hint, so the ranges come from their leaders.
	ranges, err := s.Control.ListRanges(ctx, keys.DatabasesSpan, 0)
	if err != nil {
		return nil, err
	}
	locations := make([]adminapi.Location, len(input.Body.Names))
	for index, name := range input.Body.Names {
		if !tenant.IsValidName(name) {
			return nil, fmt.Errorf("%w: names[%d] does not match %s", tenant.ErrInvalidArgument, index, tenant.NamePattern)
		}
		homeKey := s.makeHomeKey(name)
		homeIndex := sort.Search(len(ranges), func(rangeIndex int) bool {
			return bytes.Compare(homeKey, ranges[rangeIndex].Descriptor.Span.End) < 0
		})
		if homeIndex == len(ranges) {
			return nil, fmt.Errorf("no known range holds database %q", name)
		}
		locations[index] = adminapi.Location{Name: name, RangeID: uint64(ranges[homeIndex].Descriptor.RangeID), Key: hex.EncodeToString(homeKey)}
	}
	return &body[adminapi.LocationList]{adminapi.LocationList{Locations: locations}}, nil
}

func (s *server) makeHomeKey(name string) []byte {
	return keys.MakeDatabasePrefix(s.Control.GetIdentity().HashKey, name)
}

func (s *server) listHotDatabases(ctx context.Context, input *hotDatabasesInput) (*body[adminapi.HotDatabaseList], error) {
	databases, err := s.Control.ListHotDatabases(ctx, input.Limit)
	converted := convertAll(databases, func(database control.HotDatabase) adminapi.HotDatabase {
		return adminapi.HotDatabase{Name: database.Name, RUPerSecond: database.RUPerSecond}
	})
	return &body[adminapi.HotDatabaseList]{adminapi.HotDatabaseList{Databases: converted}}, err
}

func (s *server) getStatus(ctx context.Context, _ *struct{}) (*body[adminapi.Status], error) {
	status, err := s.Control.GetStatus(ctx)
	return &body[adminapi.Status]{adminapi.Status(status)}, err
}

func (s *server) listRanges(ctx context.Context, input *pageInput) (*body[adminapi.RangePage], error) {
	span := keys.ClusterSpan
	if input.After != "" {
		var err error
		if span.Start, err = hex.DecodeString(input.After); err != nil || !keys.ClusterSpan.Contains(span.Start) {
			return nil, huma.Error400BadRequest(fmt.Sprintf("after %.80q is not the next field of a page of ranges", input.After))
		}
	}
	ranges, err := s.Control.ListRanges(ctx, span, input.Limit)
	if err != nil {
		return nil, err
	}
	page := adminapi.RangePage{Ranges: convertAll(ranges, convertRange)}
	if len(ranges) > 0 {
		if end := ranges[len(ranges)-1].Descriptor.Span.End; keys.ClusterSpan.Contains(end) {
			page.Next = hex.EncodeToString(end)
		}
	}
	return &body[adminapi.RangePage]{page}, nil
}

func (s *server) listNodes(ctx context.Context, _ *struct{}) (*body[adminapi.NodeList], error) {
	nodes, err := s.Control.ListNodes(ctx)
	return &body[adminapi.NodeList]{adminapi.NodeList{Nodes: convertAll(nodes, convertNode)}}, err
}

func (s *server) drainNode(ctx context.Context, input *nodeInput) (*struct{}, error) {
	return nil, s.Control.DrainNode(ctx, kv.NodeID(input.NodeID))
}

func (s *server) checkConsistency(ctx context.Context, _ *struct{}) (*body[adminapi.ConsistencyReport], error) {
	inconsistencies, err := s.Control.CheckConsistency(ctx)
	converted := convertAll(inconsistencies, func(found control.Inconsistency) adminapi.Inconsistency {
		return adminapi.Inconsistency{RangeID: uint64(found.RangeID), Detail: found.Detail}
	})
	return &body[adminapi.ConsistencyReport]{adminapi.ConsistencyReport{Inconsistencies: converted}}, err
}

func convertRange(info control.Range) adminapi.Range {
	voterIDs := make([]uint64, 0, len(info.Descriptor.Replicas))
	for _, replica := range info.Descriptor.Replicas {
		if !replica.IsLearner {
			voterIDs = append(voterIDs, uint64(replica.NodeID))
		}
	}
	slices.Sort(voterIDs)
	return adminapi.Range{
		RangeID:        uint64(info.Descriptor.RangeID),
		LeaderNodeID:   uint64(info.LeaderNodeID),
		Fenced:         info.IsFenced,
		ReplicaNodeIDs: voterIDs,
		SizeBytes:      info.SizeBytes,
		DatabaseCount:  info.DatabaseCount,
	}
}

func convertNode(node control.Node) adminapi.Node {
	return adminapi.Node{
		NodeID:        uint64(node.NodeID),
		Role:          node.Role,
		Address:       node.Address,
		FailureDomain: node.FailureDomain,
		Live:          node.IsLive,
		Draining:      node.IsDraining,
		Degraded:      node.IsDegraded,
		ReplicaGroup:  node.ReplicaGroup,
		ReplicaCount:  node.ReplicaCount,
		LeaderCount:   node.LeaderCount,
	}
}
