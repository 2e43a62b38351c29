package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/devcluster"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/storagenode"
)

const connectTimeout, firstUploadTimeout = time.Minute, 20 * time.Second

// backupFlags initialize the cluster's backup.Setting.
type backupFlags struct {
	BackupURL     string        `name:"backup-url" placeholder:"URL" help:"Object store of the continuous backup: s3://BUCKET?region=REGION, or a directory that all nodes share. Snapshots and restores need it. It only initializes the cluster's setting, which \"backup set-store\" changes. \"none\" makes a storage node ignore that setting. A storage node that does not listen on loopback requires this flag."`
	RestoreWindow time.Duration `placeholder:"DURATION" help:"How far back a database can be restored to any time. It only initializes the cluster's setting. Default: 168h."`

	BundledBackupURL string `name:"bundled-backup-url" hidden:"" help:"The directory store within the data directory of \"baltradb dev\"."`
}

// checkIsExplicit keeps a storage node that other machines can reach at listenAddress from running without a backup by accident.
func (f backupFlags) checkIsExplicit(listenAddress string) error {
	if f.BackupURL != "" {
		return nil
	}
	resolved, err := net.ResolveTCPAddr("tcp", listenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	} else if !resolved.IP.IsLoopback() {
		return fmt.Errorf("--listen %s is not a loopback address, so it needs --backup-url; pass --backup-url none to run without a backup", listenAddress)
	}
	return nil
}

// openBackup returns a configuration without a store if there is no --backup-url.
func (f backupFlags) openBackup(ctx context.Context) (config backup.Config, err error) {
	config.InitialWindow, config.IsDisabled = f.RestoreWindow, f.BackupURL == "none"
	config.OpenStore = func(ctx context.Context, url string) (*backup.Store, error) {
		return storagenode.OpenBackupStore(ctx, network.System, url)
	}
	if f.RestoreWindow != 0 && f.RestoreWindow < backup.MinWindow {
		return config, fmt.Errorf("--restore-window is %v, expected at least %v", f.RestoreWindow, backup.MinWindow)
	} else if f.BackupURL != "" && !config.IsDisabled {
		config.Store, err = config.OpenStore(ctx, f.BackupURL)
		config.IsBundled = f.BackupURL == f.BundledBackupURL
	}
	return config, err
}

type backupCommands struct {
	SetStore setStoreCommand      `cmd:"" help:"Change the backup store or the restore window of a running cluster."`
	Status   backupStatusCommand  `cmd:"" help:"Show the backup store, and the time through which it has every commit."`
	Verify   verifyBackupCommand  `cmd:"" help:"Read the whole backup, and ask the cluster to replace what is missing or corrupt."`
	Restore  restoreBackupCommand `cmd:"" help:"Create the databases of a lost cluster from its backup, all or one."`
}

type restoreBackupCommand struct {
	BackupURL         string    `name:"backup-url" required:"" placeholder:"URL" help:"The lost cluster's --backup-url."`
	SourceCluster     string    `placeholder:"ID" help:"The lost cluster's ID. Default: the only other cluster in the store."`
	Database          string    `placeholder:"NAME" xor:"selection" help:"Restore only this database."`
	Part              fleetPart `placeholder:"I/N" xor:"selection" help:"Restore only the Ith of N disjoint sets of databases. Run one process for each I."`
	Timestamp         time.Time `placeholder:"RFC3339" help:"Restore the state of this time. Default: the latest."`
	SkipSnapshots     bool      `help:"Restore the databases without their snapshots."`
	Replace           bool      `help:"Restore the databases that an earlier attempt has created in place, to correct it. Each keeps its replaced state as a snapshot."`
	IgnoreSeal        bool      `help:"Restore from a store that its cluster has left. That lacks the later commits, and returns databases that were deleted later."`
	IgnoreDeletionsIn []string  `placeholder:"ID" help:"Restore databases although this other cluster has deleted its copy, as after a drill."`
	outputFlags

	Join              []string `group:"New cluster" placeholder:"ADDR" help:"Addresses of some storage nodes. Default: those of the dev cluster in --data-dir."`
	ClusterSecretFile string   `group:"New cluster" type:"existingfile" placeholder:"FILE" help:"The nodes' --cluster-secret-file."`
	DataDir           string   `group:"New cluster" default:"${data_directory}" help:"Directory of a running dev cluster."`
	TargetBackupURL   string   `group:"New cluster" name:"target-backup-url" placeholder:"URL" help:"This machine's URL of the new cluster's store, which gets the snapshots. Default: that of the cluster's setting."`

	devBackupURL string
}

func (c *restoreBackupCommand) connectToTarget(ctx context.Context) (*control.Client, error) {
	flags := joinFlags{Join: c.Join, ClusterSecretFile: c.ClusterSecretFile}
	if len(flags.Join) == 0 {
		manifest, err := devcluster.ReadManifest(c.DataDir)
		if err != nil {
			return nil, fmt.Errorf("found no cluster: %w\nRun \"baltradb dev\", or pass --data-dir or --join", err)
		}
		for _, node := range manifest.Nodes {
			if address := node.GetFlagValue("--listen"); address != "" {
				flags.Join, c.devBackupURL = append(flags.Join, address), node.GetFlagValue("--backup-url")
			}
		}
	}
	if err := flags.Validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, fmt.Errorf("no initialized cluster answered at %v within %v", flags.Join, connectTimeout))
	defer cancel()
	return control.Connect(ctx, flags.makeControlConfig(slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))))
}

func (c *restoreBackupCommand) Run(ctx context.Context) error {
	store, err := storagenode.OpenBackupStore(ctx, network.System, c.BackupURL)
	if err != nil {
		return err
	}
	defer store.Close()
	target, err := c.connectToTarget(ctx)
	if err != nil {
		return err
	}
	defer target.Close()
	sourceID, err := selectSourceCluster(ctx, store, c.BackupURL, c.SourceCluster, target.GetIdentity().ClusterID)
	if err != nil {
		return err
	}
	if err := store.SelectCluster(sourceID).CheckRestorable(ctx); err != nil && (!c.IgnoreSeal || !errors.Is(err, backup.ErrSealedStore)) {
		return err
	}
	if settings, err := target.FetchSettings(ctx); err != nil {
		return err
	} else if err := store.SelectCluster(sourceID).CheckTargetVersion(ctx, settings.GetVersions().Active); err != nil {
		return err
	}
	targetID := target.GetIdentity().ClusterID
	recovery := backup.ClusterRestore{
		Source: store.SelectCluster(sourceID), Name: c.Database, Time: c.Timestamp, TargetClusterID: targetID,
		SkipsSnapshots: c.SkipSnapshots, Replaces: c.Replace, IgnoredClusterIDs: c.IgnoreDeletionsIn, PartIndex: c.Part.index, PartCount: c.Part.count,
	}
	recovery.Target.Client = kvclient.New(kvclient.Config{Sender: target.GetSender(), HashKey: target.GetIdentity().HashKey})
	clusterStore := backup.ConnectClusterStore(backup.Config{}, target)
	targetStore, err := c.openTargetStore(ctx, clusterStore, targetID)
	if err != nil {
		return err
	}
	defer targetStore.Close()
	if !c.SkipSnapshots {
		if err := waitForCluster(ctx, targetStore, targetID); err != nil {
			return err
		}
	}
	if clusterIDs, err := targetStore.ListClusters(ctx); err != nil {
		return err
	} else if slices.Contains(clusterIDs, targetID) {
		// The store follows the target's setting, so that a concurrent change of its store loses no snapshot.
		if recovery.Target.Store, err = clusterStore.MakeAliasedStore(ctx, targetStore); err != nil {
			return err
		}
	}
	report, err := recovery.Run(ctx)
	if err != nil {
		return err
	}
	return c.printReport(report, sourceID)
}

// openTargetStore returns the target's current store, as this machine reaches it.
func (c *restoreBackupCommand) openTargetStore(ctx context.Context, clusterStore *backup.ClusterStore, targetID string) (*backup.Store, error) {
	if setting, err := clusterStore.FetchSetting(ctx); err != nil {
		return nil, err
	} else if setting.Epoch != 0 && cmp.Or(c.TargetBackupURL, setting.URL) == setting.URL {
		return clusterStore.MakeStore(ctx)
	}
	store, err := backup.OpenStore(ctx, cmp.Or(c.TargetBackupURL, c.devBackupURL, c.BackupURL))
	if err != nil {
		return nil, err
	}
	return store, store.SelectCluster(targetID).CheckRestorable(ctx)
}

// waitForCluster checks that a cluster uses store, which a new one shows soon after its initialization.
func waitForCluster(ctx context.Context, store *backup.Store, clusterID string) error {
	for deadline := time.Now().Add(firstUploadTimeout); time.Now().Before(deadline); {
		if clusterIDs, err := store.ListClusters(ctx); err != nil || slices.Contains(clusterIDs, clusterID) {
			return err
		} else if err := clock.SystemRuntime.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	return fmt.Errorf("the new cluster %s has another backup store or none; pass its --backup-url as --target-backup-url, or pass --skip-snapshots", clusterID)
}

func selectSourceCluster(ctx context.Context, store *backup.Store, backupURL, requestedID, targetID string) (string, error) {
	clusterIDs, err := store.ListClusters(ctx)
	if err != nil || slices.Contains(clusterIDs, requestedID) {
		return requestedID, err
	}
	clusterIDs = slices.DeleteFunc(clusterIDs, func(id string) bool { return id == targetID })
	switch {
	case len(clusterIDs) == 0:
		return "", fmt.Errorf("--backup-url %s holds no backup of another cluster", backupURL)
	case len(clusterIDs) > 1 || requestedID != "":
		return "", fmt.Errorf("--source-cluster is %q, expected one of %v", requestedID, clusterIDs)
	}
	return clusterIDs[0], nil
}

func (c *restoreBackupCommand) printReport(report backup.RestoreReport, sourceID string) error {
	if clusterID, isDeleted := report.DeletedElsewhere[c.Database]; isDeleted {
		return fmt.Errorf("database %q was deleted in the cluster %s; if that was a drill or the name had no database, pass --ignore-deletions-in %[2]s", c.Database, clusterID)
	} else if c.Part.count <= 1 && report.RestoredCount+report.ExistingCount+len(report.Failures)+len(report.CorruptObjects)+len(report.ManifestGaps)+len(report.DeletedElsewhere) == 0 {
		return fmt.Errorf("the backup of cluster %s holds no such database; a deleted one cannot be restored", sourceID)
	} else if c.Database != "" && report.ExistingCount > len(report.NameConflicts) {
		return fmt.Errorf("database %q exists; --replace restores it from this backup, and \"baltradb db restore\" from its own", c.Database)
	}
	rows := [][]any{{"restored", report.RestoredCount}, {"already present", report.ExistingCount}, {"last change in the backup", report.LastChangeTime.Format(time.RFC3339Nano)}}
	rows = appendNamedRows(appendNamedRows(rows, "failed: ", report.Failures), "lost snapshots: ", report.LostSnapshots)
	rows = appendNamedRows(rows, "lost role passwords: ", report.LostRolePasswords)
	for _, name := range slices.Sorted(maps.Keys(report.DeletedElsewhere)) {
		rows = append(rows, []any{"omitted: " + name, "deleted in the cluster " + report.DeletedElsewhere[name]})
	}
	for _, name := range report.NameConflicts {
		rows = append(rows, []any{"omitted: " + name, "another database has the name"})
	}
	// Every dev cluster starts with a sample of its own.
	hasConflict := slices.ContainsFunc(report.NameConflicts, func(name string) bool { return name != sampleDatabaseName || name == c.Database })
	for _, corruption := range report.CorruptObjects {
		rows = append(rows, []any{"skipped", corruption})
	}
	rows = appendGapRows(rows, report.ManifestGaps)
	switch err := c.printResult(report, rows); {
	case len(report.Failures) > 0:
		return fmt.Errorf("%d databases were not restored; the same command retries them", len(report.Failures))
	case len(report.ManifestGaps) > 0:
		return fmt.Errorf("the backup is incomplete, so databases may be missing or lack their last changes: %s", report.ManifestGaps[0])
	case len(report.CorruptObjects) > 0:
		return fmt.Errorf("%d objects are corrupt, so databases may be missing or lack their last changes", len(report.CorruptObjects))
	case hasConflict:
		return fmt.Errorf("%d databases were not restored, because other databases have their names; delete those, and repeat the command", len(report.NameConflicts))
	case len(report.LostSnapshots) > 0:
		return fmt.Errorf("%d databases were restored without some of their snapshots, whose states the store lacks", len(report.LostSnapshots))
	case len(report.LostRolePasswords) > 0:
		return fmt.Errorf("%d databases were restored without the passwords of their roles, since the store lacks the latest ones; set them with ALTER ROLE", len(report.LostRolePasswords))
	default:
		return err
	}
}
