package sql

import (
	"cmp"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
)

// statementSteps is the meter's charge for one statement, so that a long pipeline is scheduled and can be canceled.
const statementSteps = 16

// ExecuteOptions says how to execute a portal.
type ExecuteOptions struct {
	// MaxRowCount suspends the portal after that many rows. Zero is no limit.
	MaxRowCount int
	// Describe puts the description before the rows. It then costs no round trip, unlike DescribePortal.
	Describe bool
	// IsLast says that Sync follows. An implicit transaction then commits before the statement completes, with no
	// separate round trip for the statement's checks.
	IsLast bool
	// isSimple is set for a statement of a simple query, which describes only a result that has rows.
	isSimple bool
}

// Execute runs a portal.
func (s *Session) Execute(portalName string, options ExecuteOptions) error {
	executed, err := s.findPortal(portalName)
	if err != nil {
		return s.Fail(err)
	}
	return s.executePortal(executed, options)
}

func (s *Session) executePortal(p *portal, options ExecuteOptions) error {
	startTime, startCost := time.Now(), s.meter.GetTotalCost()
	s.startTransaction(startTime)
	s.environment.StatementTime = types.TimestampFromTime(startTime)
	s.transaction.isEnding = endsBlock(p.statement.node.GetTransactionStmt())
	s.startStatementTimer()
	isResumed, wasFailed := p.isStarted, s.transaction.isFailed
	current := step{portal: p, ExecuteOptions: options, serial: s.serial}
	err := s.perform(func() error {
		if isResumed {
			return s.resumePortal(p, options)
		}
		return s.executeStep(current)
	})
	if err != nil && !wasFailed {
		s.recordHistory(current, err)
	}
	s.stopStatementTimer()
	s.engine.metrics.statementDuration.Observe(time.Since(startTime).Seconds())
	if p.statement.node.GetTransactionStmt() == nil && p.statement != emptyStatement {
		s.tenant.usage.record(p.statement, s.meter.GetTotalCost()-startCost)
	}
	return err
}

// executeStep runs a portal from its start. It may be called again for the same step.
func (s *Session) executeStep(current step) error {
	p, history := current.portal, &s.transaction.history
	// The history starts after BEGIN.
	isRecorded := history.isComplete && s.transaction.isBlock
	if p.rewind(); !history.isReplaying {
		history.draws = nil
	}
	err := s.startPortal(p)
	if err == nil && s.canBatch(current) {
		err = s.deliverClaimedResult(current)
	} else if err == nil && isRecorded && isBlindUpdate(p.compiled) {
		err = s.deliverBlindResult(current)
	} else if err == nil {
		err = s.deliverResult(p, current.ExecuteOptions)
	}
	if err != nil {
		p.rewind()
		return err
	}
	if s.recordStep(current); isRecorded {
		s.recordHistory(current, nil)
	}
	return nil
}

// resumePortal continues a suspended portal, or a cursor.
func (s *Session) resumePortal(p *portal, options ExecuteOptions) error {
	if err := s.checkNotFailed(p.statement); err != nil {
		return err
	}
	if !p.result.ReturnsRows {
		return errPortalFailed
	}
	if err := s.prepareFetch(); err != nil {
		return err
	}
	return s.deliverResult(p, options)
}

// prepareFetch verifies the database before the position of a portal changes, which cannot be undone.
func (s *Session) prepareFetch() error {
	s.beginQuery()
	if err := s.checkTransaction(); err != nil {
		return err
	}
	s.unit.isIrreversible = true
	return s.checkRepeatable()
}

// beginQuery precedes every statement that can use the database.
func (s *Session) beginQuery() {
	s.openUnit()
	s.transaction.hasQueried = true
}

// admitStatement checks the transaction's state and the budget, except for a statement that ends a transaction.
func (s *Session) admitStatement(source *statement) error {
	if canEndFailure(source.node.GetTransactionStmt()) {
		return nil
	}
	if err := cmp.Or(s.checkNotFailed(source), s.checkNotLost(), s.checkBudget()); err != nil {
		return err
	}
	return s.meter.Step(statementSteps)
}

func canShareCheck(source *statement) bool {
	return source.command == "INSERT" || source.command == "UPDATE" || source.command == "DELETE" ||
		source.node.GetTransactionStmt().GetKind() == pg.TransactionStmtKind_TRANS_STMT_COMMIT
}

// startPortal runs a utility statement, or starts a query.
func (s *Session) startPortal(p *portal) error {
	if err := s.admitStatement(p.statement); err != nil {
		return err
	}
	// Only a write or the commit can share the check of earlier writes. Other statements can have lasting effects.
	if s.unit.hasPostponedCheck && !canShareCheck(p.statement) {
		if err := s.checkTransaction(); err != nil {
			return err
		}
	}
	p.isStarted = true
	if p.statement.command == "" {
		return s.startUtility(p)
	} else if p.originalText != "" {
		return s.startLiftedQuery(p)
	}
	return s.bindAndStartQuery(p, p.statement.node, p.statement.command)
}

func (s *Session) bindAndStartQuery(p *portal, node *pg.Node, command string) error {
	compiled, err := s.planQuery(p.statement, node, p.signature)
	if err != nil {
		return err
	}
	if p.prepared != nil && node == p.statement.node {
		if err := p.prepared.checkColumns(compiled.Columns); err != nil {
			return err
		}
	}
	parameters, err := s.decodeArguments(p, compiled.ParameterTypes)
	if err != nil {
		return err
	}
	return s.startQuery(p, command, compiled, parameters)
}

func (s *Session) planQuery(source *statement, node *pg.Node, declared signature) (*exec.Statement, error) {
	s.beginQuery()
	return s.getPlan(source, node, declared)
}

func (s *Session) startQuery(p *portal, command string, compiled *exec.Statement, parameters []types.Datum) (err error) {
	if s.transaction.isReadOnly && (compiled.Explain == nil || compiled.Explain.Analyze) {
		if compiled.ModifiesData {
			return s.checkWritable(command)
		} else if compiled.LocksRows {
			return s.checkWritable("SELECT FOR UPDATE")
		}
	}
	if err := s.enterLane(p.statement); err != nil {
		return err
	}
	s.recordTables(compiled.Tables...)
	p.command, p.hasRowCount, p.compiled = command, compiled.Explain == nil && command != "CALL", compiled
	p.result = Result{ReturnsRows: compiled.ReturnsRows, Columns: compiled.Columns}
	p.cursor, err = compiled.Start(&s.environment, parameters)
	return err
}

// recordTables notes the relations whose definitions the transaction depends on.
func (s *Session) recordTables(tables ...*catalog.Table) {
	for _, table := range tables {
		if t := &s.transaction; table.OID >= catalog.FirstUserOID && !slices.Contains(t.usedTables, table.OID) {
			t.usedTables = append(t.usedTables, table.OID)
		}
	}
}
