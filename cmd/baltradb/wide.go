package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/wide"
)

type wideCommand struct {
	wide.Options
	outputFlags
	adminFlags
	SQLAddr []string `group:"Cluster" name:"sql-addr" placeholder:"ADDR" help:"SQL address of a query node; needed with --admin-url."`
	PeerURL string   `name:"peer-url" required:"" placeholder:"URL" help:"The PostgreSQL server to compare with, as a role that can create databases."`
}

func (c *wideCommand) Run(ctx context.Context) error {
	target, err := targetFlags{adminFlags: c.adminFlags, SQLAddr: c.SQLAddr}.makeEnvironment()
	if err != nil {
		return err
	}
	manifest, err := c.loadManifest()
	if err != nil {
		return err
	}
	peer, err := client.NewPostgreSQL(c.PeerURL)
	if err != nil {
		return fmt.Errorf("--peer-url: %w", err)
	}
	measurements, err := wide.Run(ctx, wide.Environment{
		Cluster: target.Target.(wide.System), Peer: peer, Progress: os.Stderr,
		HTTPURL: manifest.AdminURLs[0], HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: target.CPU.TLSConfig}},
	}, c.Options)
	for _, measurement := range measurements {
		if measurement.Failure != "" {
			err = errors.Join(err, fmt.Errorf("%s, %s, %s: %s", measurement.Feature, measurement.Size, measurement.Transport, measurement.Failure))
		}
	}
	if len(measurements) == 0 {
		return err
	}
	return errors.Join(c.printResult(measurements, wide.MakeTable(measurements, c.Transports)), err)
}
