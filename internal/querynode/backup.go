package querynode

import (
	"context"

	"github.com/baltra/baltradb/internal/tenant"
)

// checkHistory implements tenant.Options.CheckHistory. "--backup-url none" applies only while the storage nodes make no
// backup either, since a deletion needs a tombstone otherwise.
func (n *node) checkHistory(ctx context.Context) error {
	if n.config.Backup.IsDisabled {
		if hasStore, err := n.control.HasStoreWitness(ctx); err != nil {
			return err
		} else if !hasStore {
			return tenant.ErrNoHistory
		}
	}
	if n.config.Backup.Store != nil || n.clusterStore.GetSetting().Epoch != 0 {
		return nil
	} else if setting, err := n.clusterStore.FetchSetting(ctx); err != nil || setting.Epoch != 0 {
		return err
	}
	return tenant.ErrNoHistory
}
