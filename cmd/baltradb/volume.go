package main

import (
	"context"

	"github.com/baltra/baltradb/internal/workload"
	"github.com/baltra/baltradb/internal/workload/report"
)

type volumeCommand struct {
	workload.VolumeOptions
	generatorFlags
}

func (c *volumeCommand) Run(ctx context.Context) error {
	return c.runWorkload(func(environment workload.Environment) (*report.Report, error) {
		return workload.RunVolume(ctx, environment, c.VolumeOptions)
	})
}
