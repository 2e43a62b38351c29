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
		if cluster, isCluster := environment.Target.(*client.Cluster); isCluster {
			manifest, err := c.loadManifest()
			if err != nil {
				return nil, err
			}
			cluster.SetHTTPURLs(manifest.AdminURLs, environment.CPU.TLSConfig)
		}
		return workload.RunOverload(ctx, environment, c.OverloadOptions)
	})
}
