package admin

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/keys"
)

// defaultBucketCount applies to the affinity map of a node without affinity ports.
const defaultBucketCount = 1024

// PortRange is an inclusive range of TCP ports. The zero value is empty.
type PortRange struct{ first, last uint16 }

// UnmarshalText parses FIRST-LAST.
func (r *PortRange) UnmarshalText(text []byte) error {
	firstText, lastText, _ := strings.Cut(string(text), "-")
	first, firstError := strconv.ParseUint(firstText, 10, 16)
	last, lastError := strconv.ParseUint(lastText, 10, 16)
	if firstError != nil || lastError != nil || first == 0 || first > last {
		return fmt.Errorf("port range is %q, expected FIRST-LAST with 1 <= FIRST <= LAST <= 65535", text)
	}
	*r = PortRange{uint16(first), uint16(last)}
	return nil
}

func (r PortRange) countBuckets() int {
	if r.first == 0 {
		return defaultBucketCount
	}
	return int(r.last-r.first) + 1
}

// findPort returns the port of the named database, which depends on no layout and is the same on every node, or zero if r is empty.
func (r PortRange) findPort(hashKey []byte, name string) int {
	if r.first == 0 {
		return 0
	}
	return int(r.first) + keys.FindHashBucket(hashKey, name, r.countBuckets())
}

func (s *server) findAffinityPort(name string) int {
	return s.AffinityPorts.findPort(s.Control.GetIdentity().HashKey, name)
}

// replacePort leaves address unchanged if port is zero.
func replacePort(address string, port int) string {
	if port == 0 {
		return address
	}
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = address
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

func (s *server) getAffinityMap(ctx context.Context, _ *struct{}) (*body[adminapi.AffinityMap], error) {
	nodes, nodeIndexes, err := s.Control.MapBuckets(ctx, s.AffinityPorts.countBuckets())
	affinityMap := adminapi.AffinityMap{Buckets: nodeIndexes, FirstPort: int(s.AffinityPorts.first), HashKey: s.Control.GetIdentity().HashKey}
	for _, node := range nodes {
		affinityMap.QueryNodes = append(affinityMap.QueryNodes, node.Address)
	}
	return &body[adminapi.AffinityMap]{affinityMap}, err
}
