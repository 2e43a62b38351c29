package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/process"
	"github.com/baltra/baltradb/internal/workload"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
)

// generatorGCPercent keeps the generator's own garbage collection out of the latencies that it measures.
const generatorGCPercent = 800

type workloadCommands struct {
	Real        realCommand            `cmd:"" set:"pools=growing" help:"Run the app mix, noisy tests and first queries together, and compare the results with the targets."`
	NullServer  nullServerCommand      `cmd:"" help:"Answer the first queries of the real test with the same round trips and no work."`
	ObjectStore objectStoreCommand     `cmd:"" help:"Serve S3 with the latency of a cloud's object store, for measurements."`
	Fleet       fleetCommand           `cmd:"" help:"Run the app mix over many databases, with first queries to idle ones."`
	Noisy       noisyCommand           `cmd:"" help:"Measure idle and steady tenants beside viral and runaway ones."`
	Overload    overloadCommand        `cmd:"" help:"Measure pools that reconnect after errors through a load spike, a connection storm, a loss of nodes or a cold start."`
	Volume      volumeCommand          `cmd:"" help:"Load databases of log-normal sizes, and measure a large one that goes viral beside them."`
	Contention  contentionCommand      `cmd:"" help:"Run the contended transactions of ORMs without retries, and count their failures."`
	Wide        wideCommand            `cmd:"" help:"Time each feature against PostgreSQL, by input size and transport."`
	Restore     restoreWorkloadCommand `cmd:"" help:"Time snapshots, restores, clones and creations from a template."`
	Verify      verifyCommand          `cmd:"" help:"Record what clients send and receive, and check it against the guarantees."`
	Merge       mergeCommand           `cmd:"" help:"Merge the JSON reports of simultaneous generators, or print or plot one."`
}

// targetFlags choose the system under test.
type targetFlags struct {
	adminFlags
	client.Steering
	SQLAddr     []string `group:"Cluster" name:"sql-addr" placeholder:"ADDR" help:"SQL addresses of query nodes; needed with --admin-url. They use TLS if the admin URL does."`
	MetricsURL  []string `group:"Cluster" name:"metrics-url" placeholder:"URL" help:"Metrics URLs of all nodes, to measure their CPU time. Default: the dev cluster's."`
	PostgresURL string   `group:"PostgreSQL" name:"postgres-url" placeholder:"URL" help:"Drive this PostgreSQL server in place of baltradb, as a role that can create databases."`
	PostgresPID []int    `group:"PostgreSQL" name:"postgres-pid" placeholder:"PID" help:"Local postmaster processes, to measure their CPU time."`
}

// makeEnvironment returns the system under test.
func (f targetFlags) makeEnvironment() (workload.Environment, error) {
	environment := workload.Environment{Progress: os.Stderr}
	var err error
	if f.PostgresURL != "" {
		environment.CPU.ProcessIDs = f.PostgresPID
		environment.Target, err = client.NewPostgreSQL(f.PostgresURL)
		return environment, err
	}
	manifest, err := f.loadManifest()
	if err != nil {
		return environment, err
	}
	if environment.CPU.TLSConfig, err = f.loadTLSConfig(); err != nil {
		return environment, err
	}
	environment.CPU.MetricsURLs = f.MetricsURL
	if len(f.MetricsURL) == 0 {
		for _, node := range manifest.Nodes {
			environment.CPU.MetricsURLs = append(environment.CPU.MetricsURLs, node.MetricsURL)
		}
	}
	if len(f.SQLAddr) > 0 {
		manifest.SQLAddresses = f.SQLAddr
	} else if len(manifest.SQLAddresses) == 0 {
		return environment, errors.New("--admin-url needs --sql-addr")
	}
	var sqlTLSConfig *tls.Config
	if strings.HasPrefix(manifest.AdminURLs[0], "https://") {
		sqlTLSConfig = cmp.Or(environment.CPU.TLSConfig, &tls.Config{})
	}
	admin := adminapi.NewClient(manifest.AdminURLs, manifest.AdminToken, environment.CPU.TLSConfig)
	cluster, err := client.NewCluster(admin, manifest.SQLAddresses, sqlTLSConfig)
	if err != nil {
		return environment, err
	}
	environment.Target = cluster
	return environment, cluster.SetSteering(context.Background(), f.Steering)
}

// reportFlags say where a report goes.
type reportFlags struct {
	outputFlags
	Output string `type:"path" placeholder:"FILE" help:"Also write the report to this file, as JSON."`
	Plot   string `type:"path" placeholder:"FILE" help:"Plot the timeline in this file, as SVG."`
}

// publish writes a report, unless it is nil, and fails if an answer was wrong.
func (f reportFlags) publish(result *report.Report) error {
	if result == nil {
		return nil
	}
	writeJSON := func(output io.Writer) error { return json.NewEncoder(output).Encode(result) }
	writeStandardOutput := result.WriteTable
	if f.JSON {
		writeStandardOutput = writeJSON
	} else if result.Workload == workload.RealWorkload && len(result.Phases) > 0 {
		writeStandardOutput = func(output io.Writer) error { return workload.WriteRealSummary(output, result) }
	}
	err := errors.Join(writeStandardOutput(os.Stdout), writeFile(f.Output, writeJSON), writeFile(f.Plot, result.WriteSVG))
	if result.WrongAnswerCount > 0 {
		return errors.Join(err, fmt.Errorf("%d answers were wrong", result.WrongAnswerCount))
	}
	return err
}

// writeFile does nothing if path is empty.
func writeFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

type generatorFlags struct {
	reportFlags
	targetFlags
}

func (f generatorFlags) runWorkload(run func(workload.Environment) (*report.Report, error)) error {
	environment, err := f.makeEnvironment()
	if err != nil {
		return err
	}
	debug.SetGCPercent(generatorGCPercent)
	process.ReserveDescriptors()
	result, err := run(environment)
	return errors.Join(f.publish(result), err)
}

type fleetCommand struct {
	workload.FleetOptions
	generatorFlags
}

func (c *fleetCommand) Run(ctx context.Context) error {
	return c.runWorkload(func(environment workload.Environment) (*report.Report, error) {
		if err := c.setHTTPURLs(environment); err != nil {
			return nil, err
		}
		return workload.RunFleet(ctx, environment, c.FleetOptions)
	})
}

type noisyCommand struct {
	workload.NoisyOptions
	generatorFlags
}

func (c *noisyCommand) Run(ctx context.Context) error {
	return c.runWorkload(func(environment workload.Environment) (*report.Report, error) {
		return workload.RunNoisy(ctx, environment, c.NoisyOptions)
	})
}

type mergeCommand struct {
	Files []string `arg:"" type:"existingfile" help:"Reports written by --output or --json."`
	reportFlags
}

func (c *mergeCommand) Run() error {
	merged, err := report.Read(c.Files[0])
	if err != nil {
		return err
	}
	for _, path := range c.Files[1:] {
		other, err := report.Read(path)
		if err != nil {
			return err
		}
		if err := merged.Merge(other); err != nil {
			return fmt.Errorf("merging %s: %w", path, err)
		}
	}
	return c.publish(merged)
}
