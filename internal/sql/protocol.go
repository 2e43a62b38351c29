package sql

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sql/types"
)

// This file has one method for each message of the protocol.

// The types that a protocol implementation exchanges with a session.
type (
	Client         = output.Client
	Result         = output.Result
	Format         = output.Format
	Formats        = output.Formats
	Argument       = compiler.Argument
	ExecuteOptions = portal.Options
)

// The constants that a protocol implementation needs.
const (
	FormatText    = output.FormatText
	FormatBinary  = output.FormatBinary
	SeverityFatal = output.SeverityFatal
	StatusIdle    = transaction.StatusIdle
)

// ErrStaleStatement tells a driver to prepare its statement again.
var ErrStaleStatement = portal.ErrStaleStatement

// failOnError follows each action of the runner.
func (s *Session) failOnError(err error) error {
	if err != nil {
		return s.Fail(err)
	}
	return nil
}

// runAction starts the statement's timer, which runs from its first message until it has been executed.
func (s *Session) runAction(action func() error) error {
	s.startStatementTimer()
	return s.failOnError(s.runner.RunMessage(action))
}

// Prepare creates a prepared statement. An empty name replaces the unnamed one. It retains no argument.
func (s *Session) Prepare(name, text string, parameterOIDs []types.OID) error {
	if name == "" {
		s.ClosePrepared("") // A refusal must not leave the previous statement for the next Bind.
	}
	if err := s.waitBeforeParsing(text); err != nil {
		return err
	}
	return s.runAction(func() error { return s.executor.Prepare(name, text, compiler.MakeSignature(parameterOIDs)) })
}

// Bind creates a portal. An empty name replaces the unnamed one. It retains arguments and formats, but not the names.
func (s *Session) Bind(portalName, statementName string, arguments []Argument, formats Formats) error {
	if err := s.waitBeforeBinding(statementName); err != nil {
		return err
	}
	return s.runAction(func() error { return s.executor.Bind(portalName, statementName, arguments, formats) })
}

// DescribePrepared returns the parameter types and the result of a prepared statement, under the latest catalog.
func (s *Session) DescribePrepared(name string) (parameterTypes []*types.Type, result Result, err error) {
	err = s.runAction(func() (err error) { parameterTypes, result, err = s.executor.DescribePrepared(name); return err })
	return parameterTypes, result, err
}

// DescribePortal returns the result of a portal, under the latest catalog.
func (s *Session) DescribePortal(name string) (result Result, err error) {
	err = s.runAction(func() (err error) { result, err = s.executor.DescribePortal(name); return err })
	return result, err
}

// ClosePrepared removes a prepared statement, if it exists.
func (s *Session) ClosePrepared(name string) { s.executor.Portals.ClosePrepared(name) }

// ClosePortal removes a portal, if it exists.
func (s *Session) ClosePortal(name string) error {
	// This cursor would outlive an earlier statement's error, and its removal cannot be undone.
	if closed := s.executor.Portals.GetPortal(name); closed != nil && closed.IsHoldable {
		if err := s.runAction(s.runner.PrepareIrreversible); err != nil {
			return err
		}
	}
	s.executor.Portals.ClosePortal(name)
	return nil
}

// PrepareFlush verifies and locks the statements so far. Call it before a Flush that precedes Sync. isRequested is set
// unless only the size of the output causes that.
func (s *Session) PrepareFlush(isRequested bool) error {
	if !s.runner.RetainsPortals() {
		return nil
	}
	defer s.stopStatementTimer()
	return s.runAction(func() error { return s.runner.PrepareFlush(isRequested) })
}

// StartBatch makes the remaining statements of a single request behave as a transaction block, which the last commits.
func (s *Session) StartBatch() { s.runner.SetScope(transaction.ScopeBatch) }

// Sync commits the implicit transaction, if there is one.
func (s *Session) Sync() error {
	defer s.stopStatementTimer()
	if s.runner.IsBlock() {
		return s.startBoundQueries(nil)
	} else if !s.runner.IsStarted() {
		s.executor.Portals.DiscardTransactionPortals() // Bind starts no transaction.
		return nil
	}
	return s.runAction(s.runner.Commit)
}

// Execute runs a portal.
func (s *Session) Execute(portalName string, options ExecuteOptions) error {
	executed, err := s.executor.Portals.FindPortal(portalName)
	if err != nil {
		return s.Fail(err)
	}
	// The messages of COPY cannot precede or enclose its description.
	if options.Describe && executed.Statement.Node.GetCopyStmt() != nil {
		options.Describe, s.Output = false, s.options.Client.AppendDescription(s.Output, &Result{})
	}
	return s.executePortal(executed, options, time.Time{})
}

// startBoundQueries starts the result of command.Executor.TakeBoundQueries.
func (s *Session) startBoundQueries(next *portal.Portal) error {
	bound := s.executor.TakeBoundQueries(next)
	if len(bound) == 0 {
		return nil
	}
	return s.runAction(func() error { return s.executor.StartBoundQueries(bound) })
}

// executePortal runs p. queryTime is the statement_timestamp() of a script's statements, and zero for the current time.
func (s *Session) executePortal(p *portal.Portal, options ExecuteOptions, queryTime time.Time) (err error) {
	if err := s.startBoundQueries(p); err != nil {
		return err
	}
	startTime, startCost := time.Now(), s.meter.GetTotalCost()-s.repeatedCost
	s.executor.ClientPortal = p
	s.executor.ReleaseActivity() // The statement time does not distinguish the statements of a script.
	s.runner.StartStatement(p, cmp.Or(queryTime, startTime))
	if options.IsFlushed {
		s.runner.ExpectFlush(p, options)
	}
	s.publishStatement(cmp.Or(p.OriginalText, p.Statement.Text), cmp.Or(queryTime, startTime))
	s.startStatementTimer()
	// evictIdleSession can end a session until publishStatement, and not every statement checks its context.
	if err = s.GetFatalCause(); err == nil && p.IsStarted {
		err = s.runner.ResumePortal(p, options)
	} else if err == nil {
		err = s.runner.RunPortal(p, options)
	}
	err = s.failOnError(err)
	s.stopStatementTimer()
	s.engine.metrics.statementDuration.Observe(time.Since(startTime).Seconds())
	s.executor.ClientPortal = nil
	cost := s.meter.GetTotalCost() - s.repeatedCost - startCost
	s.tenant.usage.record(p.Statement, 1, cost)
	s.reportCost(cost)
	return err
}

// ExecuteQuery runs the statements of a simple query, until one fails. It does not retain text.
func (s *Session) ExecuteQuery(text string) error {
	s.ClosePrepared("")
	s.executor.Portals.ClosePortal("")
	if err := s.waitBeforeParsing(text); err != nil {
		return err
	}
	if s.runner.IsReplayable() {
		text = strings.Clone(text)
	}
	var single compiler.Binding
	var statements []compiler.ScriptStatement
	err := s.runAction(func() (err error) {
		if single, err = s.executor.Compiler.ParameterizeQuery(text); single.Statement == nil && err == nil {
			statements, err = s.executor.Compiler.BindScript(text)
		}
		return err
	})
	options := ExecuteOptions{Describe: true, IsLast: true, IsSimple: true}
	switch {
	case err != nil:
		return err
	case len(statements) > 0:
		return s.executeScript(statements, options)
	case single.Statement == nil:
		single = compiler.Binding{Statement: compiler.EmptyStatement, Signature: compiler.NoParameters}
	}
	return s.executePortal(s.executor.AllocatePortal("", portal.Binding{Binding: single}), options, time.Time{})
}

// needsLockingBlock reports whether a block with next may not be executed again as a whole. After a savepoint it can outlive an
// error, and so its query. No retry undoes a change of a cursor or a prepared statement.
func needsLockingBlock(next compiler.ScriptStatement) bool {
	node := next.Statement.Node
	return next.Statement.DefinesOrReleasesSavepoint() || node.GetDeclareCursorStmt() != nil || node.GetFetchStmt() != nil ||
		node.GetClosePortalStmt() != nil || node.GetPrepareStmt() != nil || node.GetDeallocateStmt() != nil
}

func (s *Session) executeScript(statements []compiler.ScriptStatement, options ExecuteOptions) error {
	if lastIndex := len(statements) - 1; lastIndex > 0 {
		scope := transaction.ScopeScript
		if statements[lastIndex].Statement.IsCommit() && !slices.ContainsFunc(statements, needsLockingBlock) {
			scope = transaction.ScopeCommittedScript
		}
		s.runner.SetScope(scope)
		defer s.runner.SetScope(transaction.ScopeStatement)
	}
	queryTime := time.Now()
	for index := range statements {
		options.IsLast = index == len(statements)-1
		s.paceUnadmitted(stepsPerScriptStatement)
		if s.IsOutputFull() {
			if err := s.PrepareFlush(false); err != nil {
				return err
			} else if err := s.Flush(); err != nil {
				return s.Fail(err)
			}
		}
		next := s.executor.AllocatePortal("", portal.Binding{Binding: statements[index].Binding})
		if err := s.executePortal(next, options, queryTime); err != nil {
			return statements[index].LocateError(err)
		}
	}
	return nil
}
