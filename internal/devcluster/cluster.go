// Package devcluster runs a cluster on loopback, one process per node, for `baltradb dev` and for tests.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/control"
)

// Cluster is a set of running nodes. Its methods are not safe for concurrent use.
type Cluster struct {
	StorageNodes, QueryNodes []*Node
	AdminToken               string
	// Admin reaches any running query node.
	Admin *adminapi.Client

	config Config
	// directoryLock is the data directory, locked against a second launcher.
	directoryLock *os.File
}

// Start starts a cluster, initializes it if its directory is new, and returns once it serves.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	cluster := &Cluster{config: config}
	if err := cluster.openDirectory(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	cluster.config.OnExit = func(node *Node, err error) {
		// A node that fails ends a start that is still in progress.
		cancel(fmt.Errorf("%w; the end of %s:\n%s", err, node.LogPath, node.ReadLogTail(20)))
		config.OnExit(node, err)
	}
	if err := cluster.startNodes(ctx); err != nil {
		if cause := context.Cause(ctx); cause != nil && !errors.Is(err, cause) {
			err = cause
		}
		cluster.Kill()
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) openDirectory() (err error) {
	if c.config.DataDirectory, err = filepath.Abs(c.config.DataDirectory); err != nil {
		return err
	}
	directory := c.config.DataDirectory
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if c.directoryLock, err = os.Open(directory); err != nil {
		return err
	}
	if err := syscall.Flock(int(c.directoryLock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		c.directoryLock.Close()
		return fmt.Errorf("another cluster is running in %s: %w", directory, err)
	}
	if err := os.Remove(filepath.Join(directory, ManifestFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.directoryLock.Close()
		return err
	}
	for hasData(c.config.makeStorageNode(c.config.StorageNodeCount)) {
		c.config.StorageNodeCount++
	}
	return nil
}

func hasData(node *Node) bool {
	entries, err := os.ReadDir(node.DataDirectory)
	return err == nil && len(entries) > 0
}

func (c *Cluster) startNodes(ctx context.Context) error {
	for index := range c.config.StorageNodeCount {
		c.StorageNodes = append(c.StorageNodes, c.config.makeStorageNode(index))
	}
	for index := range c.config.QueryNodeCount {
		c.QueryNodes = append(c.QueryNodes, c.config.makeQueryNode(index))
	}
	// A node must not be started while another cluster holds one of the join addresses, or it would join that one.
	for _, node := range c.ListNodes() {
		if err := checkPortsAreFree(node); err != nil {
			return err
		}
	}
	if err := startAll(c.StorageNodes); err != nil {
		return err
	}
	var err error
	if c.AdminToken, err = c.initialize(ctx); err != nil {
		return err
	}
	if err := startAll(c.QueryNodes); err != nil {
		return err
	}
	c.Admin = adminapi.NewClient(c.GetManifest().AdminURLs, c.AdminToken, nil)
	return c.WaitUntilServing(ctx)
}

func checkPortsAreFree(node *Node) error {
	for _, address := range []string{node.Address, strings.TrimPrefix(node.HTTPURL, "http://")} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("%s: %w; choose another --base-port", node.Name, err)
		}
		listener.Close()
	}
	return nil
}

func startAll(nodes []*Node) error {
	for _, node := range nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	return nil
}

// initialize initializes the cluster unless that was done before, and returns its admin token.
func (c *Cluster) initialize(ctx context.Context) (string, error) {
	config := control.Config{JoinAddresses: c.config.makeJoinAddresses(), Logger: slog.New(slog.DiscardHandler)}
	identity, err := control.InitializeCluster(ctx, config)
	if errors.Is(err, control.ErrAlreadyInitialized) {
		identity, err = control.FetchIdentity(ctx, config)
	}
	return identity.AdminToken, err
}

// AddStorageNode starts one more storage node, and does not wait until it has joined.
func (c *Cluster) AddStorageNode() (*Node, error) {
	node := c.config.makeStorageNode(len(c.StorageNodes))
	c.StorageNodes = append(c.StorageNodes, node)
	return node, node.Start()
}

// ListNodes returns the storage nodes, then the query nodes.
func (c *Cluster) ListNodes() []*Node { return slices.Concat(c.StorageNodes, c.QueryNodes) }

// GetManifest describes the cluster.
func (c *Cluster) GetManifest() Manifest {
	manifest := Manifest{AdminToken: c.AdminToken}
	for _, node := range c.QueryNodes {
		manifest.AdminURLs = append(manifest.AdminURLs, node.HTTPURL)
		manifest.SQLAddresses = append(manifest.SQLAddresses, node.Address)
	}
	for _, node := range c.ListNodes() {
		manifest.Nodes = append(manifest.Nodes, node.NodeInfo)
	}
	return manifest
}

// WriteManifest writes ManifestFileName in the data directory.
func (c *Cluster) WriteManifest() error { return c.GetManifest().write(c.config.DataDirectory) }

// Kill ends all nodes with SIGKILL. Each can be started again.
func (c *Cluster) Kill() { applyInParallel(c.ListNodes(), (*Node).Kill) }

// Close stops the query nodes, then the storage nodes, and unlocks the data directory.
func (c *Cluster) Close() {
	applyInParallel(c.QueryNodes, (*Node).Stop)
	applyInParallel(c.StorageNodes, (*Node).Stop)
	c.directoryLock.Close()
}

func applyInParallel(nodes []*Node, action func(*Node)) {
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() { action(node) })
	}
	group.Wait()
}
