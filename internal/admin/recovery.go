package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
)

// recoveryWaitTimeout leaves a part of recoveryRequestTimeout for the plan and the response.
const recoveryRequestTimeout, recoveryWaitTimeout = 2 * time.Minute, time.Minute

type recoveryInput struct{ Body adminapi.RecoverRequest }

type recoverRangeInput struct {
	RangeID uint64 `path:"range_id"`
	Body    adminapi.RecoverRequest
}

func (s *server) registerRecoveryOperations() {
	register(s.api, route{method: http.MethodPost, path: "/v1/recovery", id: "start-recovery",
		summary: "Declare the stopped storage nodes lost, and start to rebuild every range without a majority", timeout: recoveryRequestTimeout}, s.startRecovery)
	register(s.api, route{method: http.MethodGet, path: "/v1/recovery", id: "get-recovery",
		summary: "Get the last recovery's plan, and its report once it has ended"}, s.getRecovery)
	register(s.api, route{method: http.MethodPost, path: "/v1/ranges/{range_id}/recover", id: "recover-range",
		summary: "Start a recovery if this range has no majority, and wait for its end", timeout: recoveryRequestTimeout}, s.recoverRange)
}

func (s *server) startPlan(ctx context.Context, request adminapi.RecoverRequest) (*recovery.Plan, error) {
	if !request.AcceptDataLoss && !request.DryRun {
		return nil, huma.Error400BadRequest("accept_data_loss is false, but a recovery loses the commits that only the lost replicas had")
	}
	return s.Control.StartRecovery(ctx, control.RecoveryOptions{
		RangeIDs: convertAll(request.RangeIDs, func(id uint64) kv.RangeID { return kv.RangeID(id) }), SkipsRestore: request.SkipRestore, IsDryRun: request.DryRun,
		RequiresBackupStore: s.BackupStore.GetSetting().URL != "" && !request.BackupStoreLost,
	})
}

func (s *server) startRecovery(ctx context.Context, input *recoveryInput) (*body[adminapi.Recovery], error) {
	plan, err := s.startPlan(ctx, input.Body)
	if err != nil {
		return nil, err
	}
	return s.describeRecovery(ctx, recovery.Status{Plan: plan})
}

func (s *server) getRecovery(ctx context.Context, _ *struct{}) (*body[adminapi.Recovery], error) {
	status, err := s.Control.GetRecovery(ctx)
	if err != nil {
		return nil, err
	}
	return s.describeRecovery(ctx, status)
}

func (s *server) recoverRange(ctx context.Context, input *recoverRangeInput) (*body[adminapi.Recovery], error) {
	input.Body.RangeIDs = append(input.Body.RangeIDs, input.RangeID)
	if input.Body.DryRun {
		return s.startRecovery(ctx, &recoveryInput{input.Body})
	}
	plan, err := s.startPlan(ctx, input.Body)
	if err != nil {
		return nil, err
	}
	status := s.Control.WaitForRecovery(ctx, plan, recoveryWaitTimeout)
	if status.Report == nil {
		return nil, huma.Error503ServiceUnavailable("the recovery continues; GET /v1/recovery shows its state")
	}
	return s.describeRecovery(ctx, status)
}

func (s *server) describeRecovery(ctx context.Context, status recovery.Status) (_ *body[adminapi.Recovery], err error) {
	plan, report := status.Plan, recovery.Report{}
	var ranges []control.Range
	if status.Report != nil {
		report = *status.Report
		ranges, err = s.Control.ListRecoveredRanges(ctx, plan)
	}
	return &body[adminapi.Recovery]{adminapi.Recovery{
		Version: uint64(plan.Version), Finished: status.Report != nil, LastError: status.LastError, BackupDefects: report.BackupDefects,
		LostNodeIDs: convertAll(plan.LostNodeIDs, func(id kv.NodeID) uint64 { return uint64(id) }), Ranges: convertAll(ranges, convertRange),
		Steps: convertAll(plan.Steps, func(step recovery.Step) adminapi.RecoveryStep {
			return adminapi.RecoveryStep{RangeID: uint64(step.RangeID), NodeID: uint64(step.NodeID), SourceRangeID: uint64(step.Source.RangeID)}
		}),
		Databases: convertAll(report.Databases, func(database recovery.DatabaseReport) adminapi.RecoveredDatabase {
			return adminapi.RecoveredDatabase{
				Name: database.Name, Outcome: string(database.Outcome), RestorePoint: database.RestorePoint, CopyName: database.CopyName, Reason: database.Reason,
			}
		}),
	}}, err
}
