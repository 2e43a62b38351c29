package control

import (
	"context"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kvclient/routing"
)

var (
	// MergeSettingsProcedure returns once the storage node has durably stored the entries that it lacked.
	MergeSettingsProcedure = Procedure[clusterconfig.Settings, None]("MergeSettings")
	// CommitSettingsProcedure is served by the system range's leader. It stores each entry whose revision is above the stored one,
	// offers the result to the live storage nodes, and returns it.
	CommitSettingsProcedure = Procedure[clusterconfig.Settings, clusterconfig.Settings]("CommitSettings")
)

// UpdateSetting atomically applies update to a setting, unless that fails, and returns all settings. update may run several
// times, also on its own result. A storage node that misses the change receives it by gossip.
func UpdateSetting[Value any](
	ctx context.Context, router *routing.Router, key clusterconfig.Key[Value], update func(value *Value) error,
) (clusterconfig.Settings, error) {
	name := string(key)
	for change := (clusterconfig.Settings{}); ; {
		stored, err := CommitSettingsProcedure.CallRange(ctx, router, keys.SystemPrefix, change)
		if err != nil || len(change) > 0 && stored[name].Compare(change[name]) == 0 {
			return stored, err
		}
		value := key.Get(stored)
		unchanged := key.MakeChange(stored, value)
		if err := update(&value); err != nil {
			return nil, err
		}
		if change = key.MakeChange(stored, value); change[name].Compare(unchanged[name]) == 0 {
			return stored, nil
		}
	}
}

// GetSettingsCache returns this process's copy of the settings. With AnnounceQueryNode, it follows those of the storage nodes
// within AnnounceInterval.
func (c *Client) GetSettingsCache() *clusterconfig.Cache { return c.settings }

// GetSupportContext is rpc.Endpoint.GetSupportContext.
func (c *Client) GetSupportContext() context.Context { return c.endpoint.GetSupportContext() }

// FetchSettings returns settings that include every change that was acknowledged before the call. It needs the system range.
func (c *Client) FetchSettings(ctx context.Context) (clusterconfig.Settings, error) {
	settings, err := CommitSettingsProcedure.CallRange(ctx, c.router, keys.SystemPrefix, nil)
	c.adoptSettings(settings)
	return settings, err
}

// adoptSettings ignores settings that this binary is too old for, which GetSupportContext reports.
func (c *Client) adoptSettings(settings clusterconfig.Settings) {
	if !c.settings.GetSettings().Covers(settings) && c.endpoint.ApplySettings(settings) == nil {
		c.settings.Merge(settings)
	}
}
