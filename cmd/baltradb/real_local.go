package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/workload"
	"github.com/baltra/baltradb/internal/workload/nullserver"
)

// startDelay lets every generator read the start file in time.
const startDelay = 2 * time.Second

// runLocally does what an operator does on many machines, with one process per generator.
func (c *realCommand) runLocally(ctx context.Context) error {
	directory, err := os.MkdirTemp("", "baltradb-real-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	merge := mergeCommand{reportFlags: c.reportFlags}
	var setupPaths []string
	for index := range max(2, c.GeneratorCount) {
		setupPaths = append(setupPaths, filepath.Join(directory, fmt.Sprint("setup-", index, ".json")))
		merge.Files = append(merge.Files, filepath.Join(directory, fmt.Sprint(index, ".json")))
	}
	if err := runGenerators(ctx, setupPaths, "--step=setup"); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	storageAddress, storageError := startNullServer(ctx, c.DelayedAddress)
	nullAddress, err := startNullServer(ctx, "127.0.0.1:0", storageAddress)
	if err := errors.Join(storageError, err); err != nil {
		return err
	}
	startPath := filepath.Join(directory, "start")
	group.Go(func() error {
		return runGenerators(ctx, merge.Files, "--step=run", "--start-file", startPath, "--null-addr", nullAddress)
	})
	group.Go(func() error { return c.scheduleRun(ctx, startPath, len(merge.Files)) })
	if err := group.Wait(); err != nil {
		// Generators that have seen a wrong answer have still written their reports.
		_ = merge.Run()
		return err
	}
	return merge.Run()
}

// runGenerators repeats this command line with flags, once for each of outputPaths. A failure without a report ends the others.
func runGenerators(ctx context.Context, outputPaths []string, flags ...string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	for index, outputPath := range outputPaths {
		group.Go(func() error {
			ownFlags := []string{fmt.Sprint("--generator-count=", len(outputPaths)), fmt.Sprint("--generator-index=", index), "--output", outputPath}
			command := exec.CommandContext(ctx, executable, slices.Concat(os.Args[1:], flags, ownFlags)...)
			command.Stderr = os.Stderr
			err := command.Run()
			if err == nil {
				return nil
			} else if _, statError := os.Stat(outputPath); statError != nil {
				cancel()
			}
			return fmt.Errorf("generator %d: %w", index, err)
		})
	}
	return group.Wait()
}

// startNullServer returns the address of a null server that ends with ctx.
func startNullServer(ctx context.Context, address string, peers ...string) (string, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	go func() { _ = nullserver.Serve(ctx, listener, nil, peers) }() // Its clients report a failure.
	return listener.Addr().String(), nil
}

// scheduleRun starts the generators once all are ready. With --failover it pauses the first storage node, which is a failure domain.
func (c *realCommand) scheduleRun(ctx context.Context, startPath string, generatorCount int) error {
	manifest, err := c.loadManifest()
	for index := 0; index < generatorCount && err == nil; index++ {
		_, err = workload.WaitForFile(ctx, workload.MakeReadyPath(startPath, index))
	}
	if err == nil {
		err = os.WriteFile(startPath, []byte(time.Now().Add(startDelay).Format(time.RFC3339Nano)+"\n"), 0o600)
	}
	if err != nil || c.Failover == 0 {
		return err
	} else if err := clock.SystemRuntime.Sleep(ctx, startDelay+c.GetFaultTime()); err != nil {
		return err
	}
	processID := manifest.Nodes[0].ProcessID
	return errors.Join(syscall.Kill(processID, syscall.SIGSTOP), clock.SystemRuntime.Sleep(ctx, c.Failover), syscall.Kill(processID, syscall.SIGCONT))
}
