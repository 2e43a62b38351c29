package kvclient

import (
	"context"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// NewForwardedCommitID implements kv.Database.
func (d *database) NewForwardedCommitID() kv.ForwardedCommitID {
	if d.isKnownVersionExpired() {
		// After a failure the ID is still unique, and home refuses it if it is too old.
		ctx, cancel := context.WithCancel(context.Background())
		timer := d.client.runtime.AfterFunc(message.WaitTimeout, cancel)
		_ = d.refreshKnownVersion(ctx)
		timer.Stop()
		cancel()
	}
	return kv.ForwardedCommitID(d.client.newCommitID(kv.Version(d.knownVersion.Load())))
}

// FenceForwardedCommit implements kv.Database.
func (d *database) FenceForwardedCommit(ctx context.Context, id kv.ForwardedCommitID) (reply []byte, isCommitted bool, err error) {
	var response message.Response
	request := &message.Request{Body: &message.Fence{}, CommitID: message.CommitID(id)}
	switch err := d.call(context.WithoutCancel(ctx), d.prefix, request, &response, nil); {
	case hasStatus(err, message.StatusAborted):
		return nil, false, nil
	case hasStatus(err, message.StatusNotFound):
		return nil, false, d.convertError(err, &response)
	case err != nil:
		return nil, false, newUnknownOutcomeError(err)
	}
	return response.Results[0].Pairs[0].Value, true, nil
}

// SetForwardedCommits implements kv.Txn.
func (t *txn) SetForwardedCommits(forwardedCommits []kv.ForwardedCommit) {
	t.forwardedCommits = forwardedCommits
}

// HasMetWriter implements kv.Txn.
func (t *txn) HasMetWriter() bool { return t.dependency != 0 }

func newFencedError(response *message.Response) error {
	fenced := &kv.FencedError{}
	for index, isFenced := range response.Details.Skipped {
		if isFenced != 0 {
			fenced.Indexes = append(fenced.Indexes, index)
		}
	}
	return fenced
}
