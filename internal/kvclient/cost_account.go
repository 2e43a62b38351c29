package kvclient

import (
	"context"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv/message"
)

// costAccount charges a transaction's work to its database, and tracks how far the budget has admitted it.
type costAccount struct {
	database       *database
	meter          *admission.Meter
	roundTripCount int
	storageCost    admission.Cost

	stage admission.Stage
	// statementStartCost is the meter's total cost at the start of the statement.
	statementStartCost admission.Cost
}

// ReportCost implements admission.Reporter. It also works after the transaction has ended.
func (a *costAccount) ReportCost(ctx context.Context) error {
	a.meter.Pause()
	defer a.meter.Resume()
	a.meter.ClassifyRunningCost()
	// An expensive routine waits until the debt is repaid, which holds it to the base rate.
	if a.meter.EndDeferral() && a.meter.IsExpensiveInDebt() {
		return a.database.waitForExpensiveBudget(ctx, a.meter.TakeUnreportedCost())
	}
	// Once the writes are being committed, no statement runs any more.
	if excessCost, needsAdmission := a.meter.ExtendCommit(); needsAdmission && a.stage != admission.StageCommit {
		return a.database.ReportRunningCost(ctx, admission.StageLongCommit, a.meter.TakeUnreportedCost(), excessCost)
	}
	var request message.Request
	a.attachProgress(&request)
	err := a.database.reportCost(ctx, &request)
	if err == nil {
		a.markAdmitted()
	}
	return err
}

// attachProgress gives a request for home the cost to charge, and what its admission depends on.
func (a *costAccount) attachProgress(request *message.Request) {
	a.meter.ClassifyRunningCost()
	if a.meter.IsAdmissionDeferred() {
		// The cost stays unreported, so that the routine's further work can be refused for it.
		request.Stage, request.Cost = admission.StageCommit, 0
		return
	}
	request.Stage, request.Cost = a.stage, a.meter.TakeUnreportedCost()
	if a.meter.IsCommitting() || a.meter.IsExempt() {
		request.Stage = admission.StageCommit
	} else if a.stage == admission.StageRunning && !a.meter.IsWithinCompilationAllowance() {
		request.StatementCost = a.meter.GetTotalCost() - a.statementStartCost
		// A statement can span transactions. Whatever is charged as expensive must be admitted as expensive.
		if a.meter.IsExpensive() {
			request.StatementCost = max(request.StatementCost, admission.MinExpensiveCost)
		}
	}
}

// markAdmitted follows a request that home has not refused.
func (a *costAccount) markAdmitted() {
	if a.stage != admission.StageCommit && !a.meter.IsAdmissionDeferred() {
		a.stage = admission.StageRunning
	}
}

func (a *costAccount) startStatement() {
	a.statementStartCost = a.meter.GetTotalCost()
	if a.stage != admission.StageNew {
		a.stage = admission.StageNextStatement
	}
}

// recordCost accounts for storage work, which only home has already taken from the bucket.
func (a *costAccount) recordCost(isHome bool, cost admission.Cost) {
	a.storageCost += cost
	if isHome {
		a.meter.RecordStorageCost(cost)
	} else {
		a.meter.Charge(cost)
	}
}
