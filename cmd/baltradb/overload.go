package main

import (
	"context"

	"github.com/baltra/baltradb/internal/workload"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
)

type overloadCommand struct {
	workload.OverloadOptions
	generatorFlags
}

func (c *overloadCommand) Run(ctx context.Context) error {
	return c.runWorkload(func(environment workload.Environment) (*report.Report, error) {
		if err := c.setHTTPURLs(environment); err != nil {
			return nil, err
		}
		return workload.RunOverload(ctx, environment, c.OverloadOptions)
	})
}

// setHTTPURLs gives a target that is a cluster the HTTP endpoints of its query nodes.
func (c *generatorFlags) setHTTPURLs(environment workload.Environment) error {
	cluster, isCluster := environment.Target.(*client.Cluster)
	if !isCluster {
		return nil
	}
	manifest, err := c.loadManifest()
	if err == nil {
		cluster.SetHTTPURLs(manifest.AdminURLs, environment.CPU.TLSConfig)
	}
	return err
}
