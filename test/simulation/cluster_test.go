package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/querynode"
	"github.com/baltra/baltradb/internal/storage"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/replica"
	"github.com/baltra/baltradb/internal/storagenode"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/test/simulation/machine"
)

const (
	storagePort, sqlPort, httpPort = 17000, 17001, 17002
	queryNodeCount                 = 2
)

// dataDirectory exists only on the simulated disks, so an access that bypasses storage.Config.FS fails.
var dataDirectory = filepath.Join(os.TempDir(), "data")

// cluster is a set of nodes, each on its own machine.
type cluster struct {
	*simulation
	// snapshotBytesPerSecond is zero for the production default.
	snapshotBytesPerSecond int

	settings                 settings
	identity                 control.Identity
	backupURL                string
	joinAddresses            []string
	storageNodes, queryNodes []*node
	client                   *client.Cluster
	// historyStartTime is the time from which every past state can be cloned.
	historyStartTime time.Time
}

type node struct {
	*machine.Machine
	name       string
	runProgram func(*node, *machine.Process) error
	// nodeID is the last ID under which a storage node has served.
	nodeID  atomic.Uint64
	process *machine.Process
	// exited is closed when runProgram has returned.
	exited chan struct{}
	// hasFault gives one fault at a time the right to stop and start the node.
	hasFault atomic.Bool
	// maxVersion is the highest cluster version that the next process supports.
	maxVersion clusterconfig.Version
	// mayExit is set while the disk is corrupt.
	mayExit atomic.Bool
}

// startCluster returns an initialized cluster whose ranges are fully replicated.
func (s *simulation) startCluster(name string, storageNodeCount int, backupURL string) *cluster {
	c := &cluster{simulation: s, settings: drawSettings(s.makeRandom(name)), backupURL: backupURL}
	s.logger.Info("starting a cluster", "name", name, "storage_node_count", storageNodeCount, "settings", fmt.Sprintf("%+v", c.settings))
	for index := range storageNodeCount {
		added := &node{Machine: s.network.AddMachine(), name: fmt.Sprint(name, "-storage", index), runProgram: c.runStorageNode}
		added.SetSyncDelay(c.settings.SyncDelay)
		c.storageNodes, c.joinAddresses = append(c.storageNodes, added), append(c.joinAddresses, added.FormatAddress(storagePort))
	}
	var sqlAddresses, httpURLs []string
	for index := range queryNodeCount {
		added := &node{Machine: s.network.AddMachine(), name: fmt.Sprint(name, "-query", index), runProgram: c.runQueryNode}
		c.queryNodes = append(c.queryNodes, added)
		sqlAddresses, httpURLs = append(sqlAddresses, added.FormatAddress(sqlPort)), append(httpURLs, "http://"+added.FormatAddress(httpPort))
	}
	for _, added := range c.listNodes() {
		c.startNode(added)
	}
	s.requireNoError(callWithTimeout(func(ctx context.Context) (err error) {
		c.identity, err = control.InitializeCluster(ctx, c.makeControlConfig(s.clientProcess, s.logger))
		return err
	}), "initialize the cluster")
	var err error
	c.client, err = client.NewCluster(adminapi.NewClientOnNetwork(s.clientProcess, httpURLs, c.identity.AdminToken, nil), sqlAddresses, nil)
	s.requireNoError(err, "create the client")
	c.client.Network = s.clientProcess
	c.client.SetHTTPURLs(httpURLs, nil)
	c.waitUntilReplicated()
	return c
}

func (c *cluster) listNodes() []*node { return slices.Concat(c.storageNodes, c.queryNodes) }

func listMachines(nodes ...*node) (machines []*machine.Machine) {
	for _, listed := range nodes {
		machines = append(machines, listed.Machine)
	}
	return machines
}

// startNode starts a process, which must not exit unless it is terminated or killed.
func (c *cluster) startNode(target *node) {
	process, exited := target.StartProcess(), make(chan struct{})
	target.process, target.exited = process, exited
	go func() {
		defer close(exited)
		if err := target.runProgram(target, process); !process.IsKilled() && !target.mayExit.Load() && (err != nil || process.Context.Err() == nil) {
			c.reportViolation("node %s has exited: %v", target.name, err)
		}
	}()
}

func (c *cluster) makeControlConfig(process *machine.Process, logger *slog.Logger) control.Config {
	return control.Config{JoinAddresses: c.joinAddresses, Network: process, Logger: logger}
}

func (c *cluster) openBackupStore(process *machine.Process) *backup.Store {
	store, err := storagenode.OpenBackupStore(context.Background(), process, c.backupURL)
	c.requireNoError(err, "open the backup store")
	return store
}

func (c *cluster) makeBackupConfig(process *machine.Process) backup.Config {
	return backup.Config{Store: c.openBackupStore(process), InitialWindow: backup.MinWindow, OpenStore: func(ctx context.Context, url string) (*backup.Store, error) {
		return storagenode.OpenBackupStore(ctx, process, url)
	}}
}

func (c *cluster) runStorageNode(target *node, process *machine.Process) error {
	return storagenode.Run(process.Context, storage.Config{
		DataDirectory: dataDirectory, ListenAddress: target.FormatAddress(storagePort), JoinAddresses: c.joinAddresses, FailureDomain: target.name,
		FS: process.FS, MaxVersion: target.maxVersion, Network: process, Clock: process, Logger: c.makeLogger(target.name),
		CacheSize: c.settings.CacheSize, Placement: c.settings.Placement, Backup: c.makeBackupConfig(process),
		AdjustStoreConfig: func(config *replica.Config) {
			config.LogSegmentBytes, config.MinBulkBytes = c.settings.LogSegmentBytes, c.settings.MinBulkBytes
			config.SnapshotChunkBytes, config.SnapshotTableBytes = c.settings.SnapshotChunkBytes, 8*c.settings.SnapshotChunkBytes
			config.SnapshotBytesPerSecond, config.MountID = c.snapshotBytesPerSecond, c.mountID
			if c.settings.DisablesInlineTasks {
				config.TryRunAfterHandlers = nil
			}
		},
		AdjustServerConfig: func(config *concurrency.Config) { config.ScanCacheSize = c.settings.ScanCacheSize },
		OnServing:          func(nodeID kv.NodeID, _ control.Identity) { target.nodeID.Store(uint64(nodeID)) },
	})
}

func (c *cluster) runQueryNode(target *node, process *machine.Process) error {
	logger := c.makeLogger(target.name)
	controlConfig := c.makeControlConfig(process, logger)
	controlConfig.MaxVersion = target.maxVersion
	return querynode.Run(process.Context, querynode.Config{
		SQLAddress: target.FormatAddress(sqlPort), HTTPAddress: target.FormatAddress(httpPort), FailureDomain: target.name,
		Control: controlConfig, Backup: c.makeBackupConfig(process), Logger: logger,
		DisableRowBatching: c.settings.DisablesRowBatching, ReadCacheMode: c.settings.ReadCacheMode, ReadCacheSize: c.settings.ReadCacheSize,
	})
}

func (c *cluster) createDatabaseWithSchema(name, schema string) {
	c.requireNoError(c.client.CreateDatabase(context.Background(), name, largeBudget), "create database "+name)
	c.requireNoError(client.RunScript(context.Background(), c.client, name, schema), "create the schema of database "+name)
}

// waitUntilReplicated waits until every range has a leader and three replicas on the nodes that are running now.
func (c *cluster) waitUntilReplicated() {
	c.retryUntilSuccess("replication of every range", func(ctx context.Context) error {
		status, err := c.client.Admin.GetStatus(ctx)
		if err != nil {
			return err
		} else if status.UnavailableRangeCount+status.UnderReplicatedRangeCount > 0 {
			return fmt.Errorf("the status is %+v", status)
		}
		ranges, err := adminapi.Collect(c.client.Admin.ListRanges(ctx))
		for _, listed := range ranges {
			if len(listed.ReplicaNodeIDs) < 3 || slices.ContainsFunc(listed.ReplicaNodeIDs, func(nodeID uint64) bool { return c.findNode(nodeID) == nil }) {
				return fmt.Errorf("range %d has replicas on nodes %v", listed.RangeID, listed.ReplicaNodeIDs)
			}
		}
		return err
	})
}

// findNode returns the storage node with nodeID, or nil.
func (c *cluster) findNode(nodeID uint64) *node {
	for _, candidate := range c.storageNodes {
		if candidate.nodeID.Load() == nodeID {
			return candidate
		}
	}
	return nil
}

// checkConsistency compares the replicas of each range, and the indexes of each database with their tables.
func (c *cluster) checkConsistency() {
	c.waitUntilReplicated()
	c.retryUntilSuccess("the comparison of replicas", func(ctx context.Context) error {
		report, err := c.client.Admin.CheckConsistency(ctx)
		if len(report.Inconsistencies) > 0 {
			c.reportViolation("replicas differ: %+v", report.Inconsistencies)
		}
		return err
	})
	c.retryUntilSuccess("the comparison of indexes", func(ctx context.Context) error {
		for database, err := range c.client.Admin.ListDatabases(ctx) {
			if err != nil {
				return err
			} else if c.hasPartialTransactions[database.Name] {
				continue
			}
			if report, err := c.client.Admin.CheckIndexes(ctx, database.Name); err != nil && !adminapi.HasStatus(err, http.StatusNotFound) {
				return err
			} else if len(report.Inconsistencies) > 0 {
				c.reportViolation("indexes of database %s differ from their tables: %v", database.Name, report.Inconsistencies)
			}
		}
		return nil
	})
}
