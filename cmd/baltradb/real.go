package main

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/baltra/baltradb/internal/devcluster/testbed"
	"github.com/baltra/baltradb/internal/workload"
	"github.com/baltra/baltradb/internal/workload/nullserver"
	"github.com/baltra/baltradb/internal/workload/report"
)

const fullSizeDefaults = `{"databases": "1200000", "rate": 300000, "connections": "128000", "first_query_rate": 100, "setup_concurrency": 256,
"modes": "reads,writes,hot-row,uuid-inserts,hot-mixed", "viral_rate": 20000, "neighbors": 5000, "steady": 10, "runaway_rows": 20000,
"idle": "20s", "warmup": "20s", "mix": "30s", "ramp": "60s", "duration": "5m"}`

type fullSizeFlag bool

// BeforeResolve is called if the flag is given.
func (fullSizeFlag) BeforeResolve(parsed *kong.Context) error {
	resolver, err := kong.JSON(strings.NewReader(fullSizeDefaults))
	parsed.AddResolver(resolver)
	return err
}

type realCommand struct {
	Step           string       `default:"all" enum:"all,local,setup,run,delete" help:"One of all (start a testbed, and run local in it), local (set up and run on the dev cluster, with all generators), or one generator's setup, run or delete."`
	FullSize       fullSizeFlag `env:"-" help:"Take the defaults of the whole fleet: 1.2 million databases, 300,000 operations per second, and five noisy tests, for five minutes."`
	DelayedAddress string       `hidden:"" default:"127.0.0.1:0" help:"Address of the null server that stands for storage. The testbed sets it."`
	workload.RealOptions
	Testbed testbed.ClusterOptions `embed:"" group:"Testbed" set:"query_nodes=6" set:"network_threads=1"` //nolint:staticcheck // kong reads repeated tags.
	generatorFlags
}

func (c *realCommand) Run(ctx context.Context) error {
	switch {
	case c.Step != "all" && c.Step != "local":
		return c.runWorkload(func(environment workload.Environment) (*report.Report, error) {
			return workload.RunReal(ctx, environment, c.Step, c.RealOptions)
		})
	case len(c.AdminURL) > 0:
		return errors.New("--admin-url needs --step setup, run or delete")
	case c.Step == "local":
		return c.runLocally(ctx)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := testbedCommand{testbed.Options{ClusterOptions: c.Testbed, Command: slices.Concat([]string{executable}, os.Args[1:], []string{"--step=local"})}}
	return command.Run(ctx)
}

type nullServerCommand struct {
	Listen      string   `required:"" placeholder:"ADDR" help:"Address to listen on."`
	TLSCertFile string   `name:"tls-cert-file" type:"existingfile" and:"tls" placeholder:"FILE" help:"PEM certificate chain. Default: plaintext."`
	TLSKeyFile  string   `name:"tls-key-file" type:"existingfile" and:"tls" placeholder:"FILE" help:"PEM private key of the certificate."`
	Peer        []string `placeholder:"ADDR" help:"Null servers that stand for the storage nodes. Default: answer without a round trip."`
}

func (c *nullServerCommand) Run(ctx context.Context) error {
	var tlsConfig *tls.Config
	if c.TLSCertFile != "" {
		certificate, err := tls.LoadX509KeyPair(c.TLSCertFile, c.TLSKeyFile)
		if err != nil {
			return err
		}
		tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}}
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	return nullserver.Serve(ctx, listener, tlsConfig, c.Peer)
}
