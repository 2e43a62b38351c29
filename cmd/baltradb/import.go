package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/pgimport"
)

const importProgressInterval = 2 * time.Second

type importCommand struct {
	Name             string          `arg:"" optional:"" help:"Name of the new database."`
	From             string          `placeholder:"URL" help:"Connection URI of the PostgreSQL database."`
	Manifest         string          `placeholder:"FILE" help:"Import many databases. Each line has a name and a connection URI."`
	StateFile        string          `placeholder:"FILE" help:"Progress and new connection URIs; a repeated command resumes from it. Default: the name or the manifest's base name, with .import.jsonl."`
	Jobs             int             `default:"16" help:"Databases that are copied at once. Each uses two connections to its source."`
	MaxRate          byteSize        `placeholder:"SIZE" help:"Most bytes of rows per second, over all databases. Default: no limit."`
	DryRun           bool            `help:"Report what would fail or differ. It copies into a temporary database, and leaves the source unchanged."`
	FreezeSource     bool            `help:"Make the source read-only and end its sessions, so that no write is lost. It stays read-only unless its import fails."`
	Allow            []pgimport.Kind `placeholder:"KIND" help:"Accept these kinds of differences. The kind all stands for those that lose no write."`
	Recheck          bool            `help:"Fail each database that is already imported if its source has changed since."`
	ExcludeExtension []string        `placeholder:"NAME" help:"Extensions to omit, such as pg_stat_statements."`
	PgDump           string          `default:"pg_dump" placeholder:"PROGRAM" help:"The pg_dump that reads the schemas. It must be as new as the source."`
	settingsFlags
	clientFlags
}

type importResult struct {
	pgimport.Record
	// Outcome is "imported", "already imported", "importable", "refused", "failed" or "not started".
	Outcome string `json:"outcome"`
	Error   string `json:"error,omitempty"`
}

func (c *importCommand) listJobs() ([]pgimport.Job, error) {
	for _, kind := range c.Allow {
		if !slices.Contains(pgimport.Kinds, kind) {
			return nil, fmt.Errorf("--allow is %q, expected some of %v", kind, pgimport.Kinds)
		}
	}
	switch {
	case c.Jobs < 1:
		return nil, fmt.Errorf("--jobs is %d, expected at least 1", c.Jobs)
	case c.Manifest == "" && c.Name != "" && c.From != "":
		job, err := pgimport.NewJob(c.Name, c.From)
		return []pgimport.Job{job}, err
	case c.Manifest == "" || c.Name != "" || c.From != "":
		return nil, errors.New("expected either NAME and --from, or --manifest")
	case c.Password != nil || c.ReadOnlyPassword != nil:
		return nil, errors.New("--password and --read-only-password would be shared by all databases of --manifest")
	}
	file, err := os.Open(c.Manifest)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	jobs, err := pgimport.ReadManifest(file)
	if err == nil && c.FreezeSource {
		err = pgimport.CheckDistinctSources(jobs)
	}
	if err != nil {
		return nil, fmt.Errorf("--manifest %s: %w", c.Manifest, err)
	}
	return jobs, nil
}

// printImportMessage keeps the control characters of a tenant's names and values from the operator's terminal.
func printImportMessage(name, kind, message string) {
	for line := range strings.SplitSeq(message, "\n") {
		fmt.Fprintf(os.Stderr, "%s: %s: %s\n", name, kind, strings.Map(func(character rune) rune {
			if unicode.IsControl(character) {
				return ' '
			}
			return character
		}, line))
	}
}

func (c *importCommand) Run(ctx context.Context, client *adminapi.Client) error {
	jobs, err := c.listJobs()
	if err != nil {
		return err
	}
	if _, err := exec.LookPath(c.PgDump); err != nil {
		return fmt.Errorf("--pg-dump: %w; install PostgreSQL's client programs", err)
	}
	importer := &pgimport.Importer{Client: client, Options: pgimport.Options{
		Settings: c.makeSettings(), DumpProgram: c.PgDump, ExcludedExtensions: c.ExcludeExtension, AllowedKinds: c.Allow,
		FreezesSource: c.FreezeSource, IsDryRun: c.DryRun, RechecksSource: c.Recheck,
	}}
	if c.MaxRate > 0 {
		importer.LimitRate(int64(c.MaxRate))
	}
	if importer.StateFile, err = pgimport.OpenStateFile(cmp.Or(c.StateFile, cmp.Or(c.Name, filepath.Base(c.Manifest))+".import.jsonl")); err != nil {
		return err
	}
	defer importer.StateFile.Close()
	if err := importer.DeleteAbandonedDryRuns(ctx); err != nil {
		return err
	}
	results, failedCount := c.runJobs(ctx, importer, jobs)
	rows := [][]any{{"NAME", "OUTCOME", "TABLES", "ROWS", "COLLATION", "DIFFERENCES", "CONNECTION URI"}}
	for _, result := range results {
		rows = append(rows, []any{result.Name, result.Outcome, result.TableCount, result.RowCount, result.Collation, len(result.Differences), result.ConnectionURI})
	}
	if err := cmp.Or(c.printResult(map[string]any{"databases": results}, rows), ctx.Err()); err != nil || failedCount == 0 {
		return err
	}
	return fmt.Errorf("%d of %d databases failed or were refused", failedCount, len(jobs))
}

// runJobs returns the results in the order of jobs, and prints the progress meanwhile.
func (c *importCommand) runJobs(ctx context.Context, importer *pgimport.Importer, jobs []pgimport.Job) (_ []importResult, failedCount int64) {
	var finishedJobs, failedJobs atomic.Int64
	results, done := make([]importResult, len(jobs)), make(chan struct{})
	go func() {
		defer close(done)
		var group errgroup.Group
		group.SetLimit(c.Jobs)
		for index, job := range jobs {
			group.Go(func() error {
				if results[index] = c.runJob(ctx, importer, job); results[index].Error != "" {
					failedJobs.Add(1)
					printImportMessage(job.Name, "error", results[index].Error)
				}
				finishedJobs.Add(1)
				return nil
			})
		}
		_ = group.Wait() // The results hold the errors.
	}()
	for start := time.Now(); ; {
		select {
		case <-done:
			return results, failedJobs.Load()
		case <-time.After(importProgressInterval):
			fmt.Fprintf(os.Stderr, "%v: %d of %d databases finished, %d failed or refused; %d rows and %s copied\n", time.Since(start).Round(time.Second),
				finishedJobs.Load(), len(jobs), failedJobs.Load(), importer.CopiedRowCount.Load(), formatSize(importer.CopiedSize.Load()))
		}
	}
}

func (c *importCommand) runJob(ctx context.Context, importer *pgimport.Importer, job pgimport.Job) importResult {
	if ctx.Err() != nil {
		return importResult{Record: pgimport.Record{Name: job.Name}, Outcome: "not started"}
	}
	record, wasComplete, err := importer.RunJob(ctx, job)
	if wasComplete && err == nil {
		return importResult{Record: record, Outcome: "already imported"}
	}
	for _, difference := range record.Differences {
		printImportMessage(job.Name, "difference ("+string(difference.Kind)+")", difference.Message)
	}
	failed := pgimport.Record{Name: job.Name, Source: record.Source, Collation: record.Collation, Differences: record.Differences}
	switch _, isRefused := errors.AsType[*pgimport.RefusalError](err); {
	case isRefused:
		return importResult{Record: failed, Outcome: "refused", Error: err.Error()}
	case err != nil:
		return importResult{Record: failed, Outcome: "failed", Error: err.Error()}
	case c.DryRun:
		return importResult{Record: record, Outcome: "importable"}
	}
	return importResult{Record: record, Outcome: "imported"}
}
