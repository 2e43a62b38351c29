package main

import (
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/process"
	"github.com/baltra/baltradb/internal/storage/placement"
)

const minMemorySize = 64 << 20

// byteSize is a flag value such as 1048576, 64MB or 1GiB.
type byteSize int64

func (s *byteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("expected a size such as 1048576, 64MB or 1GiB, but got %q", text)
	}
	*s = byteSize(size)
	return nil
}

// joinFlags say how to reach the storage nodes.
type joinFlags struct {
	Join               []string `required:"" placeholder:"ADDR" help:"Addresses of some storage nodes."`
	ClusterSecretFile  string   `type:"existingfile" placeholder:"FILE" help:"File of at least 32 random bytes, the same on all nodes, by which they authenticate each other. Required off loopback."`
	AcceptedSecretFile []string `type:"existingfile" placeholder:"FILE" help:"Other cluster secrets that this node accepts from its peers, during a rotation."`
}

func (f joinFlags) Validate() error {
	for _, address := range f.Join {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--join: %w", err)
		}
	}
	return nil
}

func (f joinFlags) makeControlConfig(logger *slog.Logger) control.Config {
	return control.Config{JoinAddresses: f.Join, SecretFile: f.ClusterSecretFile, AcceptedSecretFiles: f.AcceptedSecretFile, Logger: logger}
}

// nodeFlags are common to both node kinds.
type nodeFlags struct {
	joinFlags
	FailureDomain string `default:"${host_name}" placeholder:"NAME" help:"Machine, rack or zone of this node; no two replicas of a range share one. Default: the host name."`

	CPUs         int      `name:"cpus" group:"Resources" placeholder:"N" help:"Most processors to use. Above 4, a node uses only as many as its load needs. Default: all."`
	MinimizeCPUs bool     `name:"minimize-cpus" group:"Resources" help:"Also use fewer than 4 processors while the load allows it. This saves up to a quarter of the CPU time, and adds up to a few milliseconds to a statement."`
	Memory       byteSize `group:"Resources" placeholder:"SIZE" help:"Memory to use. Default: 3/4 of the machine's or control group's."`

	TLSCertFile    string `group:"Security" name:"tls-cert-file" type:"existingfile" and:"tls" placeholder:"FILE" help:"PEM certificate chain for SQL and HTTP listeners; reloaded when it changes. Required off loopback."`
	TLSKeyFile     string `group:"Security" name:"tls-key-file" type:"existingfile" and:"tls" placeholder:"FILE" help:"PEM private key of the certificate."`
	AllowPlaintext bool   `group:"Security" help:"Accept plaintext SQL and HTTP off loopback, as behind a proxy that terminates TLS."`
	AdminTokenFile string `group:"Security" type:"existingfile" placeholder:"FILE" help:"Admin tokens, one per line, that replace the generated one; reloaded when it changes."`

	TrustedProxies []netip.Prefix `group:"Security" placeholder:"CIDR" help:"Networks of the load balancers whose PROXY headers order new SQL connections. Default: all."`

	Backup backupFlags `embed:"" group:"Backup"`

	LogLevel  slog.Level `group:"Logging" default:"info" help:"One of debug, info, warn, error."`
	LogFormat string     `group:"Logging" default:"text" enum:"text,json" help:"One of text, json."`
}

func (f nodeFlags) Validate() error {
	if f.CPUs < 0 {
		return fmt.Errorf("--cpus is %d, expected at least 1", f.CPUs)
	}
	if f.Memory != 0 && f.Memory < minMemorySize {
		return fmt.Errorf("--memory is %d bytes, expected at least %s", f.Memory, humanize.IBytes(minMemorySize))
	}
	return f.joinFlags.Validate()
}

func (f nodeFlags) getMemorySize() int64 {
	if f.Memory != 0 {
		return int64(f.Memory)
	}
	return process.GetAvailableMemory() / 4 * 3
}

func (f nodeFlags) makeLogger() *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}

func (f nodeFlags) loadSecurity(logger *slog.Logger) (security process.Security, err error) {
	security.AllowsPlaintext, security.TrustedProxies = f.AllowPlaintext, f.TrustedProxies
	if f.TLSCertFile != "" {
		err = security.LoadCertificate(f.TLSCertFile, f.TLSKeyFile, clock.System, logger)
	}
	if err == nil && f.AdminTokenFile != "" {
		err = security.LoadAdminTokens(f.AdminTokenFile, clock.System, logger)
	}
	return security, err
}

// placementFlags mirror placement.Config.
type placementFlags struct {
	MaxRangeBytes     byteSize      `placeholder:"SIZE" help:"Split a range above this size. Default: ${max_range_bytes}, and only between databases."`
	MaxRangeDatabases int64         `default:"${max_range_databases}" help:"Split a range above this number of databases."`
	ReplicaCount      int           `default:"${replica_count}" help:"Replicas of each range."`
	RangesPerNode     int           `default:"${ranges_per_node}" help:"Split until each storage node can lead this many ranges; -1 turns that off."`
	PlacementInterval time.Duration `default:"${placement_interval}" help:"Time between placement decisions."`
	DeadNodeTimeout   time.Duration `default:"${dead_node_timeout}" help:"Rebuild a node's replicas once it is unreachable for this long."`

	DegradedNodeTimeout time.Duration `default:"${degraded_node_timeout}" help:"Move a node's replicas away once it is slow, flapping or partly reachable for this long."`
	MaxNodeReplicas     int           `default:"${max_node_replicas}" help:"Accept no further replica once this node holds this many."`

	MaxIsolatedRangeBytes byteSize `placeholder:"SIZE" help:"Split a range inside a database above this size. Default: --max-range-bytes if that is given, or else an eighth of the disk, up to ${max_isolated_bytes}."`

	MergeDelay     time.Duration `default:"${merge_delay}" help:"Merge ranges that stay small and cool for this long."`
	HotRUPerSecond int64         `default:"${hot_ru_per_second}" name:"hot-ru-per-second" help:"Isolate a database that stays above this load, or above a quarter of it on a node that is short of capacity."`

	PrimaryRUPerSecond int64 `default:"${primary_ru_per_second}" name:"primary-ru-per-second" help:"Lead a cell's packed ranges on its primary up to this load; -1 spreads the leaderships evenly."`
	SpareNodes         int   `default:"2" help:"Nodes of a replica group beyond the replica count; -1 means none."`
}

var placementDefaults = kong.Vars{
	"max_range_bytes":       fmt.Sprintf("%dMiB", placement.DefaultConfig.MaxRangeBytes>>20),
	"max_isolated_bytes":    fmt.Sprintf("%dGiB", placement.DefaultConfig.MaxIsolatedRangeBytes>>30),
	"max_range_databases":   fmt.Sprint(placement.DefaultConfig.MaxRangeDatabases),
	"replica_count":         fmt.Sprint(placement.DefaultConfig.ReplicaCount),
	"ranges_per_node":       fmt.Sprint(placement.DefaultConfig.RangesPerNode),
	"placement_interval":    fmt.Sprint(placement.DefaultConfig.Interval),
	"dead_node_timeout":     fmt.Sprint(placement.DefaultConfig.DeadNodeTimeout),
	"degraded_node_timeout": fmt.Sprint(placement.DefaultConfig.DegradedNodeTimeout),
	"max_node_replicas":     fmt.Sprint(placement.DefaultConfig.MaxNodeReplicas),
	"merge_delay":           fmt.Sprint(placement.DefaultConfig.MergeDelay),
	"primary_ru_per_second": fmt.Sprint(placement.DefaultConfig.PrimaryRUPerSecond),
	"hot_ru_per_second":     fmt.Sprint(placement.DefaultConfig.HotRUPerSecond),
}

func (f placementFlags) makeConfig() placement.Config {
	return placement.Config{
		MaxRangeBytes:       int64(f.MaxRangeBytes),
		MaxRangeDatabases:   f.MaxRangeDatabases,
		ReplicaCount:        f.ReplicaCount,
		RangesPerNode:       f.RangesPerNode,
		Interval:            f.PlacementInterval,
		DeadNodeTimeout:     f.DeadNodeTimeout,
		DegradedNodeTimeout: f.DegradedNodeTimeout,
		MaxNodeReplicas:     f.MaxNodeReplicas,
		MergeDelay:          f.MergeDelay,
		HotRUPerSecond:      f.HotRUPerSecond,
		PrimaryRUPerSecond:  f.PrimaryRUPerSecond,
		SpareNodeCount:      f.SpareNodes,

		MaxIsolatedRangeBytes: int64(f.MaxIsolatedRangeBytes),
	}
}

// formatArguments returns the command-line form of the flags.
func (f placementFlags) formatArguments() []string {
	arguments := []string{
		fmt.Sprint("--max-range-bytes=", f.MaxRangeBytes),
		fmt.Sprint("--max-range-databases=", f.MaxRangeDatabases),
		fmt.Sprint("--replica-count=", f.ReplicaCount),
		fmt.Sprint("--ranges-per-node=", f.RangesPerNode),
		fmt.Sprint("--placement-interval=", f.PlacementInterval),
		fmt.Sprint("--dead-node-timeout=", f.DeadNodeTimeout),
		fmt.Sprint("--degraded-node-timeout=", f.DegradedNodeTimeout),
		fmt.Sprint("--max-node-replicas=", f.MaxNodeReplicas),
		fmt.Sprint("--merge-delay=", f.MergeDelay),
		fmt.Sprint("--hot-ru-per-second=", f.HotRUPerSecond),
		fmt.Sprint("--primary-ru-per-second=", f.PrimaryRUPerSecond),
		fmt.Sprint("--spare-nodes=", f.SpareNodes),
	}
	if f.MaxIsolatedRangeBytes != 0 {
		arguments = append(arguments, fmt.Sprint("--max-isolated-range-bytes=", f.MaxIsolatedRangeBytes))
	}
	return arguments
}
