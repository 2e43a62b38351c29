// Package testbed runs a command against a cluster in the shape of a fleet: many query nodes, a network delay to and
// between the storage nodes, and optionally broken links. Everything runs in a private network namespace.
package testbed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/devcluster"
)

// basePort is below the ephemeral ports, so that no TCP connection is opened from a storage node's port.
const basePort = 5432

// ClusterOptions define the command-line flags of a cluster without broken links.
type ClusterOptions struct {
	Binary         string        `type:"existingfile" placeholder:"FILE" help:"The baltradb binary of the nodes, such as that of another commit. Default: this one."`
	StorageNodes   int           `default:"6" help:"Number of storage nodes."`
	QueryNodes     int           `default:"${query_nodes=40}" help:"Number of query nodes."`
	NodeCPUs       int           `name:"node-cpus" default:"4" help:"Most processors that each node uses."`
	NodeMemory     string        `default:"2GiB" placeholder:"SIZE" help:"Each node's memory."`
	DevFlag        []string      `sep:"none" placeholder:"--FLAG=VALUE" help:"Further flag for \"baltradb dev\"; repeatable."`
	KeepDir        string        `type:"path" placeholder:"DIR" help:"Keep the cluster's data and logs in this directory; needs --store-delay 0s. Default: a temporary one."`
	RoundTrip      time.Duration `group:"Network" default:"3ms" help:"Delay that is added to each round trip with a storage node."`
	StoreDelay     time.Duration `group:"Network" default:"60ms" help:"Time of a PUT in the backup store, which is in the testbed's memory. With 0s, the store is a directory."`
	NetworkThreads int           `group:"Network" default:"${network_threads=3}" help:"Threads that forward packets."`
}

// Options define the command-line flags.
type Options struct {
	ClusterOptions
	BrokenNodes   int      `group:"Network" placeholder:"N" help:"Number of random storage nodes that lose links once the cluster serves."`
	BrokenPercent int      `group:"Network" default:"50" help:"Percentage of the other nodes that each of them cannot reach."`
	LossPercent   int      `group:"Network" default:"100" help:"Percentage of its packets that a broken link loses, in each direction."`
	Seed          uint64   `group:"Network" default:"1" help:"Seed of the broken links."`
	Command       []string `arg:"" passthrough:"" help:"The command. Its environment has BALTRADB_DATA_DIR, so baltradb commands find the cluster."`
}

func (o Options) validate() error {
	switch {
	case o.RoundTrip < 0 || o.RoundTrip > time.Second:
		return fmt.Errorf("--round-trip is %v, expected 0s to 1s", o.RoundTrip)
	case o.StoreDelay < 0:
		return fmt.Errorf("--store-delay is %v, expected at least 0s", o.StoreDelay)
	case o.StoreDelay > 0 && o.KeepDir != "":
		return errors.New("--keep-dir needs --store-delay 0s, because a delayed store is not kept")
	case o.NetworkThreads < 1:
		return fmt.Errorf("--network-threads is %d, expected at least 1", o.NetworkThreads)
	case o.BrokenNodes < 0 || o.BrokenNodes > o.StorageNodes:
		return fmt.Errorf("--broken-nodes is %d, expected 0 to --storage-nodes (%d)", o.BrokenNodes, o.StorageNodes)
	case o.BrokenPercent < 0 || o.BrokenPercent > 100:
		return fmt.Errorf("--broken-percent is %d, expected 0 to 100", o.BrokenPercent)
	case o.LossPercent < 0 || o.LossPercent > 100:
		return fmt.Errorf("--loss-percent is %d, expected 0 to 100", o.LossPercent)
	}
	return nil
}

// chooseBrokenLinks maps the name of each broken node to the nodes that it cannot reach.
func (o Options) chooseBrokenLinks() map[string][]string {
	random, peersByNode := rand.New(rand.NewPCG(o.Seed, 0)), map[string][]string{}
	for _, brokenIndex := range random.Perm(o.StorageNodes)[:o.BrokenNodes] {
		brokenName := devcluster.MakeNodeName(adminapi.StorageRole, brokenIndex)
		choosePeers := func(role string, nodeCount int) (names []string) {
			for _, index := range random.Perm(nodeCount) {
				if name := devcluster.MakeNodeName(role, index); name != brokenName {
					names = append(names, name)
				}
			}
			return names[:(len(names)*o.BrokenPercent+50)/100]
		}
		peersByNode[brokenName] = slices.Concat(choosePeers(adminapi.StorageRole, o.StorageNodes), choosePeers(adminapi.QueryRole, o.QueryNodes))
	}
	return peersByNode
}
