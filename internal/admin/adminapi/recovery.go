package adminapi

import (
	"context"
	"net/http"
	"time"
)

// RecoverRequest confirms that the storage nodes which do not run are lost for good.
type RecoverRequest struct {
	AcceptDataLoss  bool     `json:"accept_data_loss,omitempty" doc:"Required unless dry_run is set. Commits that only the lost replicas had are lost."`
	RangeIDs        []uint64 `json:"range_ids,omitempty" doc:"The request fails if one of these ranges has a majority."`
	SkipRestore     bool     `json:"skip_restore,omitempty" doc:"Restore nothing from the backup."`
	BackupStoreLost bool     `json:"backup_store_lost,omitempty" doc:"Allow storage nodes that ignore the cluster's backup store. Every recovered database is then suspended."`
	DryRun          bool     `json:"dry_run,omitempty" doc:"Only compute the plan."`
}

// Recovery is a recovery's plan. Ranges, Databases and BackupDefects are empty until it has finished.
type Recovery struct {
	Version       uint64              `json:"version" doc:"Identifies the plan. A later one has a higher version."`
	LostNodeIDs   []uint64            `json:"lost_node_ids" nullable:"false"`
	Steps         []RecoveryStep      `json:"steps" nullable:"false"`
	Finished      bool                `json:"finished"`
	LastError     string              `json:"last_error,omitempty" doc:"Why the last attempt has failed. The cluster repeats it."`
	Ranges        []Range             `json:"ranges" nullable:"false"`
	Databases     []RecoveredDatabase `json:"databases" nullable:"false" doc:"Those that do not simply continue from a surviving replica."`
	BackupDefects []string            `json:"backup_defects,omitempty" doc:"The parts of the backup, or the keys without a copy, in which further databases may be missing."`
}

// RecoveryStep rebuilds some keys on one node.
type RecoveryStep struct {
	RangeID       uint64 `json:"range_id" doc:"Zero for a new range."`
	NodeID        uint64 `json:"node_id"`
	SourceRangeID uint64 `json:"source_range_id" doc:"The range of the node's surviving copy, or zero if only the backup has the keys."`
}

// RecoveredDatabase is what a recovery has done with a database.
type RecoveredDatabase struct {
	Name         string    `json:"name"`
	Outcome      string    `json:"outcome" enum:"restored,suspended,lost"`
	RestorePoint time.Time `json:"restore_point,omitzero" doc:"The time of the last restored commit."`
	CopyName     string    `json:"copy_name,omitempty" doc:"A suspended database with the replaced rows, which may have commits that the backup lacks."`
	Reason       string    `json:"reason,omitempty" doc:"Why the database was not restored."`
}

// StartRecovery returns once the plan is durable.
func (c *Client) StartRecovery(ctx context.Context, request RecoverRequest) (Recovery, error) {
	return call[Recovery](ctx, c, http.MethodPost, "/v1/recovery", request)
}

// GetRecovery returns the last recovery.
func (c *Client) GetRecovery(ctx context.Context) (Recovery, error) {
	return call[Recovery](ctx, c, http.MethodGet, "/v1/recovery", nil)
}
