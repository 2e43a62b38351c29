// Package storage is the storage node. It gives a data directory its identity in a cluster, and connects replication,
// concurrency control and placement to the network.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strconv"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/placement"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// Config configures Run. DataDirectory and ListenAddress are required.
type Config struct {
	DataDirectory string
	// ListenAddress is the node's one port, for TCP and UDP.
	ListenAddress string
	// AdvertiseAddress is where other nodes reach that port. It defaults to ListenAddress, with the source
	// address of the route to JoinAddresses in place of a wildcard.
	AdvertiseAddress string
	// JoinAddresses are the addresses of some storage nodes, which may include this one.
	JoinAddresses []string
	// FailureDomain defaults to the host name.
	FailureDomain string
	// SecretFile is the path of the cluster secret. Without it, only loopback addresses are allowed.
	SecretFile string
	// AcceptedSecretFiles hold other secrets that peers may have during a rotation.
	AcceptedSecretFiles []string
	// CacheSize is the bytes of memory outside the Go heap. Zero selects defaults.
	CacheSize int64
	// MaxVersion is rpc.Config.MaxVersion.
	MaxVersion clusterconfig.Version
	// AcceptsOldDisk is replica.Config.AcceptsOldDisk.
	AcceptsOldDisk bool
	// FilterDrops is kvclient.Config.FilterDrops.
	FilterDrops kv.DropFilter
	// DecodeRoleName is required for the recovery of a database with passwords of roles.
	DecodeRoleName func(record kv.Pair) (string, error)
	// RecoveryCounter is concurrency.Config.RecoveryCounter.
	RecoveryCounter concurrency.CounterRecord
	Placement       placement.Config
	// Backup needs only its store and its window. Without a store, the node makes no backup.
	Backup backup.Config
	// BackupBacklogLimit is concurrency.Config.MaxBacklogSize.
	BackupBacklogLimit int

	// FS holds DataDirectory. It defaults to the operating system's filesystem.
	FS vfs.FS
	// Network is rpc.Config.Network.
	Network network.Network
	// Clock times replication and concurrency control. It defaults to clock.System.
	Clock clock.Clock
	// AdjustStoreConfig and AdjustServerConfig, if set, let a simulation change the thresholds that have no flag.
	AdjustStoreConfig  func(*replica.Config)
	AdjustServerConfig func(*concurrency.Config)
	// ReadProcessorTimes, if set, lets the node find out that it is short of CPU time.
	ReadProcessorTimes func() placement.ProcessorTimes
	// MapAddress is rpc.Config.MapAddress.
	MapAddress func(address string) string

	Logger *slog.Logger
	// Registerer receives the node's metrics, if it is set.
	Registerer prometheus.Registerer
	// SetHealthCheck, if set, is called before each OnServing with a function that says why the node neither votes nor answers.
	SetHealthCheck func(checkHealth func() error)
	// OnServing is called once the node has joined, and again if it rejoins under a new ID.
	OnServing func(kv.NodeID, control.Identity)

	// hasUnstoredRollback is AcceptsOldDisk until the node record has its time. Like Backup.RequiresFlagURL, it is shared by all
	// openings of the data directory in one Run, which are one start for the operator.
	hasUnstoredRollback *atomic.Bool
}

// memoryPlan divides a node's memory. A zero size selects the default of its user.
type memoryPlan struct {
	// These add up to Config.CacheSize, with two memtables. Pebble takes further ones from the block cache.
	blockCacheSize, rowCacheSize, memTableSize int64
	// These are in the Go heap.
	scanCacheSize, requestMemorySize, logIndexSize int64
}

func (c Config) planMemory() memoryPlan {
	if c.CacheSize == 0 {
		return memoryPlan{}
	}
	plan := memoryPlan{
		rowCacheSize: min(c.CacheSize/4, 256<<20), memTableSize: min(max(c.CacheSize/8, 8<<20), 32<<20),
		scanCacheSize: c.CacheSize * 3 / 8, requestMemorySize: max(c.CacheSize/8, 4<<20), logIndexSize: c.CacheSize * 3 / 8,
	}
	plan.blockCacheSize = max(c.CacheSize-plan.rowCacheSize-2*plan.memTableSize, c.CacheSize/8)
	return plan
}

func (c Config) applyDefaults() (Config, error) {
	if c.DataDirectory == "" || c.ListenAddress == "" {
		return c, errors.New("a data directory and a listen address are required")
	}
	for _, address := range c.JoinAddresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return c, fmt.Errorf("invalid join address: %w", err)
		}
	}
	if c.FailureDomain == "" {
		var err error
		if c.FailureDomain, err = os.Hostname(); err != nil {
			return c, fmt.Errorf("cannot use the host name as the failure domain: %w", err)
		}
	}
	c.Logger, c.FS, c.Clock = cmp.Or(c.Logger, slog.Default()), cmp.Or(c.FS, vfs.Default), cmp.Or(c.Clock, clock.System)
	c.hasUnstoredRollback, c.Backup.RequiresFlagURL = new(atomic.Bool), new(atomic.Bool)
	c.hasUnstoredRollback.Store(c.AcceptsOldDisk)
	// The operator of a rollback chooses another store to keep the former one unchanged.
	c.Backup.RequiresFlagURL.Store(c.AcceptsOldDisk)
	return c, c.Placement.Validate()
}

// resolveAdvertiseAddress returns the address for other nodes, given the one that the node is bound to.
func (c Config) resolveAdvertiseAddress(bound *net.TCPAddr) (string, error) {
	address := cmp.Or(c.AdvertiseAddress, c.ListenAddress)
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("invalid advertise address: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		if host = findSourceHost(c.JoinAddresses); host == "" {
			return "", fmt.Errorf("other nodes cannot connect to %q; set --advertise to this machine's address", address)
		}
		address = net.JoinHostPort(host, port)
	}
	// Some systems map the host name to a loopback address, which gossip would pass on.
	if resolved, err := net.ResolveTCPAddr("tcp", address); err != nil {
		return "", fmt.Errorf("invalid advertise address: %w", err)
	} else if resolved.IP.IsLoopback() && !bound.IP.IsLoopback() && host != "localhost" && net.ParseIP(host) == nil {
		return "", fmt.Errorf("%q resolves to the loopback address %s; set --advertise to this machine's address", host, resolved.IP)
	}
	if port == "0" {
		port = strconv.Itoa(bound.Port)
	}
	return net.JoinHostPort(host, port), nil
}

// findSourceHost returns the IP address from which this machine reaches the first of addresses that is not loopback, or
// the empty string. Connecting a UDP socket selects a route and sends nothing.
func findSourceHost(addresses []string) string {
	for _, address := range addresses {
		socket, err := net.Dial("udp", address)
		if err != nil {
			continue
		}
		source := socket.LocalAddr().(*net.UDPAddr).IP
		socket.Close()
		if !source.IsLoopback() {
			return source.String()
		}
	}
	return ""
}
