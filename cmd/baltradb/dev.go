package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/devcluster"
)

const (
	sampleDatabaseName = "sample"
	devStartTimeout    = 3 * time.Minute
)

type devCommand struct {
	DataDir      string         `default:"${data_directory}" help:"Directory of the cluster; initialized on first use."`
	StorageNodes int            `default:"3" help:"Number of storage nodes. Those of an earlier run always start."`
	QueryNodes   int            `default:"2" help:"Number of query nodes."`
	BasePort     int            `default:"5432" help:"First query node's SQL port. Each node uses ports from a block of 10 above it."`
	NodeCPUs     uint16         `name:"node-cpus" placeholder:"N" help:"Most processors that each node uses. Default: all."`
	NodeMemory   byteSize       `placeholder:"SIZE" help:"Each node's memory. Default: an equal share of half of the machine's."`
	BackupURL    string         `name:"backup-url" placeholder:"URL" help:"Object store of the continuous backup. Default: the directory backup in --data-dir."`
	StorageFlag  []string       `sep:"none" placeholder:"--FLAG=VALUE" help:"Further flag for the storage nodes; repeatable."`
	QueryFlag    []string       `sep:"none" placeholder:"--FLAG=VALUE" help:"Further flag for the query nodes; repeatable."`
	Placement    placementFlags `embed:"" group:"Placement"`
}

func (c *devCommand) Run(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := c.Placement.makeConfig().Validate(); err != nil {
		return err
	}
	startContext, cancel := context.WithTimeoutCause(ctx, devStartTimeout,
		fmt.Errorf("the cluster did not serve within %v; see the logs in %s", devStartTimeout, c.DataDir))
	defer cancel()
	cluster, err := devcluster.Start(startContext, devcluster.Config{
		Executable:       executable,
		DataDirectory:    c.DataDir,
		StorageNodeCount: c.StorageNodes,
		QueryNodeCount:   c.QueryNodes,
		BasePort:         c.BasePort,
		NodeCPUCount:     int(c.NodeCPUs),
		NodeMemorySize:   int64(c.NodeMemory),
		BackupURL:        c.BackupURL,
		StorageFlags:     append(c.Placement.formatArguments(), c.StorageFlag...),
		QueryFlags:       c.QueryFlag,
		OnExit: func(node *devcluster.Node, err error) {
			fmt.Fprintf(os.Stderr, "%v. It is not restarted; its log is %s\n", err, node.LogPath)
		},
	})
	if err != nil {
		return err
	}
	defer cluster.Close()

	password := cluster.Admin.DerivePassword(sampleDatabaseName)
	_, err = cluster.Admin.CreateDatabase(startContext, sampleDatabaseName, adminapi.DatabaseSettings{Password: &password})
	if err != nil && !adminapi.HasStatus(err, http.StatusConflict) {
		return fmt.Errorf("creating database %q: %w", sampleDatabaseName, err)
	}
	if err := cluster.WriteManifest(); err != nil {
		return err
	}
	fmt.Printf("baltradb is serving: %d storage nodes, %d query nodes. Ctrl-C stops it.\n\n", len(cluster.StorageNodes), len(cluster.QueryNodes))
	fmt.Printf("  psql %s\n\n", adminapi.MakeConnectionURI(cluster.QueryNodes[0].Address, sampleDatabaseName, password))
	fmt.Printf("The admin API is at %s, and its token in %s.\n", cluster.QueryNodes[0].HTTPURL, filepath.Join(c.DataDir, devcluster.ManifestFileName))
	<-ctx.Done()
	fmt.Println("Stopping the nodes.")
	return nil
}
