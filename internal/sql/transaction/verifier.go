package transaction

import (
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Verifier confirms with storage what a client is about to see: that no violated condition, provisional read, outdated catalog
// or deleted database has produced it.
type Verifier struct {
	runner *Runner
	// needsLatestSchema is set during CheckLatestSchema.
	needsLatestSchema bool
	// hasReadRoles is set from RecordRoleRead until the next statement.
	hasReadRoles bool
	// latestSchema is nil until checkLatestAccess has fetched it for the running statement.
	latestSchema *schema.Snapshot
	// usedRoleOIDs are the results of recordCurrentRole in the running statement.
	usedRoleOIDs []catalog.OID
}

// expireConfirmation precedes each execution of a client's statement, and follows the arrival of messages. What home has confirmed
// earlier may precede a change that has been acknowledged since.
func (v *Verifier) expireConfirmation() {
	r := v.runner
	v.hasReadRoles, v.latestSchema, v.usedRoleOIDs = false, nil, v.usedRoleOIDs[:0]
	if r.storage.Txn != nil {
		r.storage.ExpireConfirmation(kv.ConfirmStatement)
		r.storage.watchSchema()
		r.retryScope.startRoundTripCount = r.storage.GetRoundTripCount()
	}
}

// RecordRoleRead precedes the lookup of a role by a statement that, like SET, need not be a query.
func (v *Verifier) RecordRoleRead() {
	v.runner.OpenRetryScope()
	v.hasReadRoles = true
}

// verifyStatement follows the execution of p. commits is set if the commit of its transaction follows. Only a write that storage
// will receive can leave its confirmation to that later request.
func (v *Verifier) verifyStatement(p *portal.Portal, commits bool) (err error) {
	r := v.runner
	switch {
	case !r.transaction.hasQueried && !v.hasReadRoles || !r.retryScope.isOpen() || p.Statement.Node.GetTransactionStmt() != nil:
	case p.HasWrites() && r.storage.HasWrites() && commits:
	case p.HasWrites() && r.storage.HasWrites() && !p.Result.ReturnsRows && v.canPostponeCheck(p):
		v.postponeCheck()
	case p.HasWrites() && r.retryScope.check == checkComplete && (!p.Result.ReturnsRows || p.Compiled != nil && p.Compiled.IsBlindUpdate()):
		// No commit compares the schema version of a write to temporary tables.
		if err = r.storage.CheckWrite(r.environment.StatementContext); err == nil && !r.storage.mayHaveStoredWrites {
			err = v.checkLatestAccess()
		}
	case (p.Compiled != nil && !p.Compiled.ReadsSystemRelation() || p.Statement.Node.GetDoStmt() != nil) && !v.hasReadRoles:
		// A query of the catalog is excluded, because its old rows would fail a later replay.
		err = r.checkAsReader()
	default:
		err = v.Check()
	}
	return v.IgnoreExemptRefusal(p, err)
}

// IgnoreExemptRefusal returns err, the result of Check, unless that is a harmless refusal of a portal p that only releases resources.
func (v *Verifier) IgnoreExemptRefusal(p *portal.Portal, err error) error {
	if (p.Statement.ResetsSession() || p.Statement.IsUnlock() && p.Compiled != nil && !p.Compiled.CallsUserFunctions) && v.IsRefusalHarmless(err) {
		return nil
	}
	return err
}

// Check verifies the pending conditions, the schema version and that the database exists.
func (v *Verifier) Check() error {
	r := v.runner
	if !r.retryScope.isOpen() {
		return nil
	}
	err := r.storage.takePinnedSnapshot()
	if err == nil {
		err = r.storage.Check(r.environment.StatementContext)
	}
	if err == nil {
		err = r.storage.CheckBulkConditions(r.environment.StatementContext)
	}
	if err == nil && r.execution != executingBatch {
		err = r.storage.ConfirmDatabase(r.environment.StatementContext)
	}
	if err == nil {
		err = v.checkLatestAccess()
	}
	if err == nil {
		r.retryScope.check = checkComplete
	} else if r.retryScope.check == checkPostponed {
		r.retryScope.check = checkFailed
	}
	return err
}

// CheckLatestSchema is Check for an outcome that can depend on objects which no statement has registered, such as an error or
// a description.
func (v *Verifier) CheckLatestSchema() error {
	v.needsLatestSchema = true
	defer func() { v.needsLatestSchema = false }()
	return v.Check()
}

// CheckPostponed is Check if a finished write has not been verified. It precedes what a restart cannot undo.
func (v *Verifier) CheckPostponed() error {
	if v.runner.retryScope.check == checkComplete {
		return nil
	}
	return v.Check()
}

// IsRefusalHarmless reports whether err, the result of Check, is a refusal by the budget that leaves no earlier write unverified.
func (v *Verifier) IsRefusalHarmless(err error) bool {
	return sqlstate.HasCode(err, sqlstate.ConfigurationLimitExceeded) && v.runner.retryScope.check == checkComplete
}

func (v *Verifier) postponeCheck() {
	r := v.runner
	scope := &r.retryScope
	if scope.check == checkComplete {
		scope.check, scope.postponedIndex = checkPostponed, len(r.getRetrySteps())
	}
	scope.postponedEnd = r.storage.Savepoint()
}

// canPostponeCheck lets the writes of an implicit batch share one check. It holds only while the retry scope is far from
// its limits, and can therefore run again to find the statement that a violation belongs to.
func (v *Verifier) canPostponeCheck(p *portal.Portal) bool {
	r := v.runner
	scope := &r.retryScope
	return r.execution == executingForClient && !r.transaction.state.isInBlock() && !r.storage.isInteractive && !scope.isRestarted && scope.isRetryable() &&
		scope.retainedSize+p.GetMemorySize() < maxRetryScopeSize/2 && r.output.GetSize() < output.StreamingThreshold/2
}

// hasSentRequest reports whether the running statement has asked storage, which then has compared its schema version.
func (v *Verifier) hasSentRequest() bool {
	r := v.runner
	return r.retryScope.isRestarted || r.storage.GetRoundTripCount() != r.retryScope.startRoundTripCount
}
