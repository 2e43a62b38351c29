package control

import "context"

// WitnessSaveTimeout bounds the wait for storage nodes that hang, or that cannot use the backup store.
const WitnessSaveTimeout = CallTimeout

// SaveReplicaVersionsProcedure makes a majority of a range save disk versions that contain its commits in the backup store.
var SaveReplicaVersionsProcedure = Procedure[None, None]("SaveReplicaVersions")

// SaveReplicaVersions lets the backup store expose every majority of disks that loses the latest commits of a database's home range.
func (c *Client) SaveReplicaVersions(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, WitnessSaveTimeout)
	defer cancel()
	// A leader of cluster version 5 fails for one silent voter, until it considers that down.
	return Retry(ctx, func() error {
		_, err := SaveReplicaVersionsProcedure.CallRange(ctx, c.router, c.makeDatabaseSpan(name).Start, None{})
		return err
	})
}
