package storage

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
)

var getFormat3DirectoryProcedure = control.Procedure[control.None, string]("GetFormat3Directory")

// followBackupSetting replaces the store of the command line by the cluster's.
func (n *node) followBackupSetting(ctx context.Context, clusterID string) (err error) {
	flags := n.config.Backup
	flags.Logger, flags.IsFormat3Directory = n.logger, n.isFormat3Directory
	flags.SaveLastWrite = func(last backup.LastWrite) error { return saveLastBackupWrite(n.config.FS, n.engine.Directory, last) }
	if flags.LastWrite, err = loadLastBackupWrite(n.config.FS, n.engine.Directory); err != nil {
		n.logger.Warn("cannot check whether the backup store is an outdated copy", "file", lastBackupWriteFileName, "error", err)
	}
	n.storeCoordinator = &backup.StoreCoordinator{ClusterStore: backup.NewClusterStore(flags, clusterID, backup.SettingSource{
		Cache: n.settings.Cache,
		Update: func(ctx context.Context, update func(*backup.Setting) error) (clusterconfig.Settings, error) {
			return control.UpdateSetting(ctx, n.router, backup.SettingKey, update)
		},
	})}
	n.config.Backup.Store, err = n.storeCoordinator.MakeStore(ctx)
	return err
}

// isFormat3Directory implements backup.Config.IsFormat3Directory. It fails unless every node of the layout answers.
func (n *node) isFormat3Directory(ctx context.Context, path string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, control.CallTimeout)
	defer cancel()
	nodeIDs, err := n.controller.ReadLayoutNodeIDs(ctx)
	for _, nodeID := range nodeIDs {
		member, isKnown := n.gossip.GetView().FindMember(nodeID)
		if !isKnown {
			return false, fmt.Errorf("node %d is down, and may have used that path", nodeID)
		} else if member.IsReplaced {
			continue
		}
		if usedPath, err := getFormat3DirectoryProcedure.CallNode(ctx, n.endpoint, member.Address, nodeID, control.None{}); err != nil {
			return false, fmt.Errorf("node %d may have used that path: %w", nodeID, err)
		} else if usedPath == path {
			return true, nil
		}
	}
	return path == n.getRecord().BackupDirectory.Path, err
}

func (n *node) startStoreCoordinator(ctx context.Context) {
	getFormat3DirectoryProcedure.HandleNode(n.mux, func(context.Context, control.None) (string, error) { return n.getRecord().BackupDirectory.Path, nil })
	control.CheckStoreProcedure.HandleNode(n.mux, func(ctx context.Context, proposed clusterconfig.Settings) (problem string, _ error) {
		if err := n.checkBackupStore(ctx, proposed); err != nil {
			problem = strings.ReplaceAll(err.Error(), "\n", "; ")
		}
		return problem, nil
	})
	if !n.config.Backup.IsDisabled {
		n.background.Go(func() { n.storeCoordinator.Run(ctx, n.server) })
	}
}

// errFirstBackupStore makes Run open the node again, because it starts its change log and its uploader only then.
var errFirstBackupStore = errors.New("the cluster has received its first backup store")

// watchForFirstStore returns a channel that is closed if this node makes no backup although the cluster has a store.
func (n *node) watchForFirstStore(ctx context.Context) <-chan struct{} {
	if n.uploader != nil || n.config.Backup.IsDisabled {
		return nil
	}
	received := make(chan struct{})
	n.background.Go(func() {
		for settings, changed := n.settings.WatchSettings(); backup.SettingKey.Get(settings).URL == ""; settings, changed = n.settings.WatchSettings() {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
		close(received)
	})
	return received
}

func (n *node) checkBackupStore(ctx context.Context, proposed clusterconfig.Settings) error {
	// A node whose store is silent must answer before its caller gives up.
	ctx, cancel := context.WithTimeout(ctx, control.CallTimeout/2)
	defer cancel()
	switch coordinator := n.storeCoordinator; {
	case len(proposed) > 0:
		return coordinator.CheckAccess(ctx, backup.SettingKey.Get(proposed))
	case n.uploader != nil:
		return errors.Join(coordinator.CheckFlags(), coordinator.GetLastError(), n.uploader.GetRoundError())
	case coordinator.GetSetting().Epoch != 0:
		return errors.New("it has started without a backup store")
	default:
		return nil
	}
}
