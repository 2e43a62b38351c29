package main

import (
	"context"
	"net"
	"net/url"
	"time"

	"github.com/baltra/baltradb/internal/workload/objectstore"
)

type objectStoreCommand struct {
	Listen   string        `required:"" placeholder:"ADDR" help:"Address to listen on."`
	PutDelay time.Duration `default:"60ms" help:"Delay of a PUT, beyond its transfer at 80 MB/s. Other requests take 42% of it."`
	Upstream *url.URL      `placeholder:"URL" help:"S3 server that holds the objects. Default: keep them in memory, and accept any credentials."`
}

func (c *objectStoreCommand) Run(ctx context.Context) error {
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	return objectstore.Serve(ctx, listener, c.PutDelay, c.Upstream)
}
