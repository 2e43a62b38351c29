package kvclient

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxLocalThrottle bounds how long a refusal is repeated without asking home, so that a raised budget takes effect.
const maxLocalThrottle = 500 * time.Millisecond

// budgetState is what the sessions of one database on one query node know and owe of its budget.
type budgetState struct {
	// unreportedCost and refusedCount, which counts the repeated refusals, go with the next request to home.
	unreportedCost, refusedCount atomic.Int64
	// refusal is the last one of all work, and expensiveRefusal the last one that spares cheap statements.
	refusal
	expensiveRefusal refusal
	classifier       admission.Classifier
	// These are from the last reply of home.
	storageBytes, maxStorageSize atomic.Int64
	isOverWriteVolume            atomic.Bool
	// These are the sums of the fields of txn.growth.
	bufferedSize, unreservedSize atomic.Int64
}

// attachReports adds to a request for home what it has not been told yet.
func (b *budgetState) attachReports(request *message.Request) {
	if b.unreportedCost.Load() != 0 {
		request.Cost += admission.Cost(b.unreportedCost.Swap(0))
	}
	request.ExpensiveCost = b.classifier.TakeExpensiveCost()
	if b.refusedCount.Load() != 0 {
		request.RefusedCount = b.refusedCount.Swap(0)
	}
}

// observeLevel takes only the reply to a request for the database's incarnation. Home sets no BudgetLevel in any other.
func (b *budgetState) observeLevel(response *message.Response) {
	if response.MaxStorageSize != 0 {
		b.classifier.SetLevel(response.BudgetLevel)
	}
}

// observeStorage stores only changes, so that readers do not contend for the cache line.
func (b *budgetState) observeStorage(response *message.Response) {
	if response.MaxStorageSize != 0 && (response.StorageBytes != b.storageBytes.Load() || response.MaxStorageSize != b.maxStorageSize.Load() ||
		response.IsOverWriteVolume != b.isOverWriteVolume.Load()) {
		b.isOverWriteVolume.Store(response.IsOverWriteVolume)
		b.storageBytes.Store(response.StorageBytes)
		b.maxStorageSize.Store(response.MaxStorageSize)
	}
}

// refusal is repeated until throttledUntil, and its retry delay ends at retryAt.
type refusal struct{ throttledUntil, retryAt atomic.Int64 }

// selectRefusal returns the record for the work that home's refusal of request applies to.
func (b *budgetState) selectRefusal(request *message.Request, response *message.Response) *refusal {
	if response.BudgetLevel&admission.LevelOnlyCheap != 0 && request.StatementCost >= admission.MinExpensiveCost {
		return &b.expensiveRefusal
	}
	return &b.refusal
}

// rememberDelay makes AdmitStatement ask home until delay has passed. Only a refusal of new work is repeated without
// asking, because begun work may be told to wait for longer than new work has to.
func (r *refusal) rememberDelay(stage admission.Stage, delay, now time.Duration) {
	r.retryAt.Store(int64(now + delay))
	if stage != admission.StageNew {
		delay = 0
	}
	r.throttledUntil.Store(int64(now + min(delay, maxLocalThrottle)))
}

// repeatRefusal returns SQLSTATE 53400, without a round trip, if home has just refused new work.
func (d *database) repeatRefusal(last *refusal) error {
	until := last.throttledUntil.Load()
	if until == 0 {
		return nil
	}
	if now := d.client.runtime.Now(); now < time.Duration(until) {
		d.budget.refusedCount.Add(1)
		return admission.NewThrottleError("request unit", time.Duration(max(until, last.retryAt.Load()))-now)
	}
	last.throttledUntil.CompareAndSwap(until, 0)
	return nil
}

// GetClassifier implements kv.Database.
func (d *database) GetClassifier() *admission.Classifier { return &d.budget.classifier }

// AdmitStatement implements kv.Database.
func (d *database) AdmitStatement(ctx context.Context, meter *admission.Meter, stage admission.Stage) error {
	retryAt := d.budget.retryAt.Load()
	switch {
	case meter.IsCommitting():
		return nil
	case meter.IsExpectedExpensive():
		return d.requestAdmission(ctx, meter, &d.budget.expensiveRefusal, &message.Request{Stage: stage, StatementCost: admission.MinExpensiveCost})
	// Expensive statements that need no storage have no other request to be reported with.
	case d.budget.classifier.ShouldReport():
	case retryAt == 0:
		return nil
	case d.client.runtime.Now() >= time.Duration(retryAt):
		d.budget.retryAt.CompareAndSwap(retryAt, 0)
		return nil
	}
	err := d.requestAdmission(ctx, meter, &d.budget.refusal, &message.Request{Stage: stage})
	if err == nil && stage == admission.StageNew {
		d.budget.retryAt.CompareAndSwap(retryAt, 0)
	}
	return err
}

func (d *database) requestAdmission(ctx context.Context, meter *admission.Meter, last *refusal, request *message.Request) error {
	if request.Stage == admission.StageNew {
		if err := d.repeatRefusal(last); err != nil {
			return err
		}
	}
	meter.Pause()
	defer meter.Resume()
	return d.reportCost(ctx, request)
}

// Charge implements kv.Database.
func (d *database) Charge(cost admission.Cost) {
	// Pools close a connection after an error. What a refusal and that closing cost must not keep the database in debt.
	if cost <= admission.MaxRefusalCost && d.client.runtime.Now() < time.Duration(d.budget.retryAt.Load()) {
		return
	}
	total := admission.Cost(d.budget.unreportedCost.Add(int64(cost)))
	if total >= admission.ReportThreshold && total-cost < admission.ReportThreshold {
		// A refusal reaches the sessions through AdmitStatement.
		d.client.runtime.Go(func() { _ = d.reportCost(context.Background(), &message.Request{Stage: admission.StageNew}) })
	}
}

// ReportRunningCost implements kv.Database.
func (d *database) ReportRunningCost(ctx context.Context, stage admission.Stage, cost, statementCost admission.Cost) error {
	request := &message.Request{Stage: stage, Cost: cost, StatementCost: statementCost}
	if stage == admission.StageLongCommit {
		return d.waitForAdmission(ctx, request)
	}
	return d.reportCost(ctx, request)
}

// waitForExpensiveBudget charges cost, and waits until a new expensive statement would be admitted.
func (d *database) waitForExpensiveBudget(ctx context.Context, cost admission.Cost) error {
	return d.waitForAdmission(ctx, &message.Request{Stage: admission.StageNew, Cost: cost, StatementCost: admission.MinExpensiveCost})
}

// waitForAdmission repeats reportCost while the budget refuses request.
func (d *database) waitForAdmission(ctx context.Context, request *message.Request) error {
	for {
		switch err := d.reportCost(ctx, request); {
		case hasStatus(err, message.StatusTooLarge):
			return newCommitLimitError("cost more than burst_ru")
		case !sqlstate.HasCode(err, sqlstate.ConfigurationLimitExceeded):
			return err
		}
		delay := time.Duration(max(d.budget.retryAt.Load(), d.budget.expensiveRefusal.retryAt.Load())) - d.client.runtime.Now()
		if err := d.client.runtime.Sleep(ctx, min(max(delay, time.Millisecond), maxLocalThrottle)); err != nil {
			return err
		}
	}
}

// newCommitLimitError ends a COMMIT that does far more than its block's statements were admitted for.
func newCommitLimitError(excess string) error {
	return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "transaction has too much deferred work").MarkRestriction().
		WithDetail("The deferred triggers of COMMIT %s.", excess).WithHint("Commit in smaller transactions.")
}

// reportCost sends only the budget fields of request.
func (d *database) reportCost(ctx context.Context, request *message.Request) error {
	var response message.Response
	request.Body, request.Flags = &message.Read{}, message.FlagSkipConfirm
	return d.convertError(d.call(ctx, d.prefix, request, &response, nil), &response)
}

// isReplicated reports whether a request of a transaction has waited for a command. Most changes of a sequence do not.
func isReplicated(request *message.Request, response *message.Response) bool {
	requestType := request.GetType()
	return response.Cost >= admission.WriteRequestCost &&
		(requestType.IsCommit() || requestType == message.TypeAdvanceSequence || requestType == message.TypeSetSequence)
}
