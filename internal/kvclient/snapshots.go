package kvclient

import (
	"context"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// CreateSnapshot implements kv.Cluster.
func (c *Client) CreateSnapshot(ctx context.Context, name string, snapshot kv.Snapshot) (kv.Snapshot, error) {
	request := &message.Request{Body: &message.CreateSnapshot{Snapshot: snapshot}}
	response, err := c.changeDatabase(ctx, name, request)
	if hasStatus(err, message.StatusTooLarge) {
		return kv.Snapshot{}, kv.ErrTooManySnapshots
	} else if err != nil {
		return kv.Snapshot{}, err
	}
	snapshot.Version, snapshot.Incarnation = response.Version-1, request.Incarnation
	return snapshot, nil
}

// ListSnapshots implements kv.Cluster.
func (c *Client) ListSnapshots(ctx context.Context, name string) (kv.Header, []kv.Snapshot, error) {
	response, err := c.sendLifecycle(ctx, c.makePrefix(name), &message.Request{Body: &message.ListSnapshots{}})
	if err != nil {
		return kv.Header{}, nil, err
	}
	return response.Details.Databases[0].Header, response.Details.Snapshots, nil
}

// DeleteSnapshot implements kv.Cluster.
func (c *Client) DeleteSnapshot(ctx context.Context, name string, version kv.Version) error {
	_, err := c.changeDatabase(ctx, name, &message.Request{Body: &message.DeleteSnapshot{Version: version}})
	if hasStatus(err, message.StatusConditionFailed) {
		return kv.ErrSnapshotNotFound
	}
	return err
}
