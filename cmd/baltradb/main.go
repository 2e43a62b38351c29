// Command baltradb runs every role of a baltradb cluster, and the tools that operate it.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/baltra/baltradb/internal/clusterconfig"
)

const description = `A multi-tenant, PostgreSQL-compatible distributed database.

Start a local cluster with "baltradb dev". Most flags can also be set as BALTRADB_<FLAG> in the environment.`

type commandLine struct {
	Dev     devCommand     `cmd:"" group:"Run a cluster" help:"Start a cluster on loopback, one process per node."`
	Storage storageCommand `cmd:"" group:"Run a cluster" help:"Run a storage node."`
	Query   queryCommand   `cmd:"" group:"Run a cluster" help:"Run a stateless query node."`
	Init    initCommand    `cmd:"" group:"Run a cluster" help:"Initialize a new cluster, once, and print its admin token."`

	DB      databaseCommands `cmd:"" group:"Operate a cluster" name:"db" help:"Manage databases."`
	Backup  backupCommands   `cmd:"" group:"Operate a cluster" help:"Restore from the backup of a lost cluster."`
	Node    nodeCommands     `cmd:"" group:"Operate a cluster" help:"List and drain nodes."`
	Range   rangeCommands    `cmd:"" group:"Operate a cluster" help:"List and check ranges."`
	Upgrade upgradeCommands  `cmd:"" group:"Operate a cluster" help:"Show the versions of the nodes, and finalize an upgrade."`
	Status  statusCommand    `cmd:"" group:"Operate a cluster" help:"Count databases and ranges."`
	Top     topCommand       `cmd:"" group:"Operate a cluster" help:"Show the nodes and the busiest databases, live."`

	Workload workloadCommands `cmd:"" group:"Test a cluster" help:"Generate load and check every answer."`
	Testbed  testbedCommand   `cmd:"" group:"Test a cluster" help:"Run a command against many query nodes with a delayed network to storage. Needs root on Linux."`

	Version kong.VersionFlag `env:"-" help:"Print the version."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)

	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	hostName, _ := os.Hostname()
	command := kong.Parse(&commandLine{},
		kong.Name("baltradb"),
		kong.Description(description),
		kong.DefaultEnvars("BALTRADB"),
		kong.ShortUsageOnError(),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, FlagsLast: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Vars{"version": "baltradb " + clusterconfig.Release + " " + runtime.Version(), "host_name": hostName, "data_directory": "baltradb-data"},
		placementDefaults,
	)
	err := command.Run()
	if ctx.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, context.Cause(ctx))) {
		command.Fatalf("interrupted")
	}
	command.FatalIfErrorf(err)
}
