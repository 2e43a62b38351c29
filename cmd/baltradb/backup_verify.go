package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/baltra/baltradb/internal/backup"
)

// fleetPart selects one of several disjoint sets of database names. The zero value selects all.
type fleetPart struct{ index, count int }

// UnmarshalText parses I/N.
func (p *fleetPart) UnmarshalText(text []byte) error {
	const maxPartCount = 1 << 16
	var number int
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &number, &p.count); err != nil || number < 1 || number > p.count || p.count > maxPartCount {
		return fmt.Errorf("part is %q, expected I/N with 1 <= I <= N <= %d", text, maxPartCount)
	}
	p.index = number - 1
	return nil
}

type verifyBackupCommand struct {
	BackupURL     string    `name:"backup-url" placeholder:"URL" help:"The backup store. Default: that of the running cluster."`
	SourceCluster string    `placeholder:"ID" help:"The cluster whose backup is checked. Default: the running one, or the only one in --backup-url."`
	Part          fleetPart `placeholder:"I/N" help:"Check only the Ith of N disjoint sets of databases."`
	clientFlags
}

// applyClusterDefaults asks the running cluster for its store, unless --backup-url is set.
func (c *verifyBackupCommand) applyClusterDefaults(ctx context.Context) error {
	if c.BackupURL != "" {
		return nil
	}
	client, err := c.ProvideClient()
	if err != nil {
		return err
	}
	status, err := client.GetBackupStatus(ctx)
	if err == nil && status.Store.URL == "" {
		return errors.New("the cluster has no backup store; `backup set-store` sets one")
	}
	c.BackupURL, c.SourceCluster = status.Store.URL, cmp.Or(c.SourceCluster, status.ClusterID)
	return err
}

func (c *verifyBackupCommand) Run(ctx context.Context) error {
	if err := c.applyClusterDefaults(ctx); err != nil {
		return err
	}
	store, err := backup.OpenStore(ctx, c.BackupURL)
	if err != nil {
		return err
	}
	defer store.Close()
	clusterID, err := selectSourceCluster(ctx, store, c.BackupURL, c.SourceCluster, "")
	if err != nil {
		return err
	} else if err := store.SelectCluster(clusterID).CheckRestorable(ctx); err != nil {
		return err
	}
	report, err := store.SelectCluster(clusterID).VerifyBackup(ctx, c.Part.index, max(1, c.Part.count))
	if report.CountDefects() > 0 {
		err = errors.Join(fmt.Errorf("%d databases cannot be restored, %d objects are missing or corrupt, and the manifest has %d gaps; "+
			"a running cluster uploads their latest states again", len(report.Failures), len(report.DamagedObjects), len(report.ManifestGaps)), err)
	} else if err != nil {
		return err
	}
	rows := [][]any{{"databases", report.DatabaseCount}, {"objects", report.ObjectCount}}
	rows = appendNamedRows(appendNamedRows(rows, "failed: ", report.Failures), "damaged: ", report.DamagedObjects)
	rows = appendGapRows(appendNamedRows(rows, "history lost from: ", report.LostHistory), report.ManifestGaps)
	return errors.Join(c.printResult(report, rows), err)
}

func appendNamedRows[Value any](rows [][]any, labelPrefix string, values map[string]Value) [][]any {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		rows = append(rows, []any{labelPrefix + name, values[name]})
	}
	return rows
}

func appendGapRows(rows [][]any, gaps []string) [][]any {
	for _, gap := range gaps {
		rows = append(rows, []any{"incomplete", gap})
	}
	return rows
}
