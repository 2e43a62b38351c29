package kvclient

import (
	"context"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// CommitPatch implements kv.Txn.
func (t *txn) CommitPatch(ctx context.Context, key, patch []byte, returnsValue bool) (result kv.PatchResult, err error) {
	commit := &message.Commit{Mutations: []message.Mutation{{Key: key, IsWrite: true}}, Patches: []message.Patch{{Key: key, Changes: patch}}, ReturnsValue: returnsValue}
	var response message.Response
	err = t.retryRouting(ctx, func() error {
		home, err := t.database.locate(ctx, nil)
		if err != nil || !home.bounds.Contains(key) {
			return err
		}
		if err = t.commitOnePhase(ctx, commit, &response); hasStatus(err, message.StatusConditionFailed) {
			return nil
		}
		result.IsApplied = err == nil
		return err
	})
	if !result.IsApplied {
		return kv.PatchResult{}, err
	}
	t.database.ObserveVersion(response.Version)
	if returnsValue && len(response.Results) == 0 {
		result.Value, err = t.readCommittedValue(ctx, key, response.Version)
	} else if returnsValue {
		result.Value = response.Results[0].Pairs[0].Value
	}
	// The wait comes last, because it can outlast the version that readCommittedValue needs.
	if err := t.waitForUpload(ctx, t.getRequiredUpload(ctx, response.Version)); err != nil {
		return kv.PatchResult{}, err
	}
	result.IsApplied = err == nil
	return result, err
}

// readCommittedValue fetches the value that the reply to a resent commit lacks.
func (t *txn) readCommittedValue(ctx context.Context, key []byte, version kv.Version) ([]byte, error) {
	// The statement has committed, so the budget must not refuse its result.
	t.snapshot, t.schemaVersion, t.costs.stage = version, 0, admission.StageCommit
	results, err := t.fetch(context.WithoutCancel(ctx), []kv.Read{{Start: key}}, kv.ReadOptions{})
	if err == nil && len(results[0].Pairs) == 0 {
		err = kv.ErrConflict
	}
	if err != nil {
		return nil, newUnknownOutcomeError(err)
	}
	return results[0].Pairs[0].Value, nil
}
