package control

import (
	"context"
	"time"
)

// WitnessSaveTimeout bounds the wait for a storage node that hangs, or that cannot use the backup store.
const WitnessSaveTimeout = time.Second

// SaveReplicaVersionsProcedure makes the live nodes of a range save their current disk versions in the backup store.
var SaveReplicaVersionsProcedure = Procedure[None, None]("SaveReplicaVersions")

// SaveReplicaVersions lets the backup store expose each disk that loses the latest commits of a database's home range, as far as
// those nodes answer within WitnessSaveTimeout.
func (c *Client) SaveReplicaVersions(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, WitnessSaveTimeout)
	defer cancel()
	_, err := SaveReplicaVersionsProcedure.CallRange(ctx, c.router, c.makeDatabaseSpan(name).Start, None{})
	return err
}
