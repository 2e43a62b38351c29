package devcluster

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/process"
)

// PortsPerNode is the size of a node's block of ports. Query node N and storage node N share block N, so that no
// address changes when a cluster is reopened with other node counts.
const PortsPerNode = 10

// The offsets of ports within a block.
const (
	sqlPortOffset = iota
	httpPortOffset
	storagePortOffset
	metricsPortOffset
)

// maxJoinAddressCount bounds the length of the command lines of a large cluster.
const maxJoinAddressCount = 5

// Config describes a cluster on loopback.
type Config struct {
	// Executable is the absolute path of the baltradb binary.
	Executable    string
	DataDirectory string
	// StorageNodeCount is a minimum: every storage node that exists in DataDirectory is started.
	StorageNodeCount int
	QueryNodeCount   int
	BasePort         int
	// NodeCPUCount is each node's GOMAXPROCS; zero means all processors.
	NodeCPUCount int
	// NodeMemorySize is each node's memory in bytes; zero means an equal share of half of the machine's.
	NodeMemorySize int64
	// BackupURL defaults to a directory in DataDirectory.
	BackupURL string
	// StorageFlags and QueryFlags are appended to the command lines.
	StorageFlags, QueryFlags []string
	// OnExit is called, from another goroutine, when a node exits that was not stopped through its Node.
	OnExit func(*Node, error)
}

func (c Config) validate() error {
	if c.StorageNodeCount < 1 || c.QueryNodeCount < 1 {
		return fmt.Errorf("--storage-nodes is %d and --query-nodes is %d, expected at least 1 each", c.StorageNodeCount, c.QueryNodeCount)
	}
	blockCount := max(c.StorageNodeCount, c.QueryNodeCount)
	if c.BasePort < 1 || blockCount > (math.MaxUint16-c.BasePort)/PortsPerNode {
		return fmt.Errorf("--base-port %d leaves no room for %d blocks of %d ports from 1 to %d",
			c.BasePort, blockCount, PortsPerNode, math.MaxUint16)
	}
	return nil
}

// MakeNodeName returns the name of the node with a role and a zero-based index.
func MakeNodeName(role string, index int) string { return fmt.Sprintf("%s-%d", role, index+1) }

// GetStoragePort returns the port on which the storage node with a zero-based index serves other nodes.
func GetStoragePort(basePort, index int) int {
	return basePort + index*PortsPerNode + storagePortOffset
}

func (c Config) makeAddress(nodeIndex, portOffset int) string {
	return fmt.Sprintf("127.0.0.1:%d", c.BasePort+nodeIndex*PortsPerNode+portOffset)
}

func (c Config) makeJoinAddresses() []string {
	addresses := make([]string, min(c.StorageNodeCount, maxJoinAddressCount))
	for index := range addresses {
		addresses[index] = c.makeAddress(index, storagePortOffset)
	}
	return addresses
}

func (c Config) makeNode(role string, index, portOffset, httpOffset int) *Node {
	name, httpURL := MakeNodeName(role, index), "http://"+c.makeAddress(index, httpOffset)
	memorySize := c.NodeMemorySize
	if memorySize == 0 {
		memorySize = process.GetAvailableMemory() / 2 / int64(c.StorageNodeCount+c.QueryNodeCount)
	}
	backupURL := cmp.Or(c.BackupURL, filepath.Join(c.DataDirectory, "backup"))
	command := []string{
		c.Executable, role, "--join", strings.Join(c.makeJoinAddresses(), ","), "--failure-domain", name,
		"--memory", fmt.Sprintf("%dMiB", memorySize>>20), "--backup-url", backupURL,
	}
	if c.BackupURL == "" {
		command = append(command, "--bundled-backup-url="+backupURL)
	}
	if c.NodeCPUCount > 0 {
		command = append(command, "--cpus", strconv.Itoa(c.NodeCPUCount))
	}
	return &Node{
		NodeInfo: NodeInfo{Name: name, Role: role, MetricsURL: httpURL + "/metrics", Command: command},
		Address:  c.makeAddress(index, portOffset),
		HTTPURL:  httpURL,
		LogPath:  filepath.Join(c.DataDirectory, name+".log"),
		onExit:   c.OnExit,
	}
}

func (c Config) makeStorageNode(index int) *Node {
	node := c.makeNode(adminapi.StorageRole, index, storagePortOffset, metricsPortOffset)
	node.DataDirectory = filepath.Join(c.DataDirectory, node.Name)
	flags := []string{"--data-dir", node.DataDirectory, "--listen", node.Address, "--metrics-listen", c.makeAddress(index, metricsPortOffset)}
	node.Command = slices.Concat(node.Command, flags, c.StorageFlags)
	return node
}

func (c Config) makeQueryNode(index int) *Node {
	node := c.makeNode(adminapi.QueryRole, index, sqlPortOffset, httpPortOffset)
	flags := []string{"--sql-listen", node.Address, "--http-listen", c.makeAddress(index, httpPortOffset)}
	node.Command = slices.Concat(node.Command, flags, c.QueryFlags)
	return node
}
