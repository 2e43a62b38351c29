package sql

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// ExecuteQuery runs the statements of a simple query, until one fails. It does not retain text.
func (s *Session) ExecuteQuery(text string) error {
	s.ClosePrepared("")
	s.ClosePortal("")
	if s.transaction.history.isComplete {
		text = strings.Clone(text)
	}
	var lifted *portal
	var statements []scriptStatement
	err := s.perform(func() (err error) {
		if lifted, err = s.liftQuery(text); lifted == nil && err == nil {
			statements, err = s.bindScript(text)
		}
		return err
	})
	options := ExecuteOptions{Describe: true, IsLast: true, isSimple: true}
	switch {
	case err != nil:
		return err
	case lifted != nil:
		return s.executePortal(lifted, options)
	case len(statements) == 0:
		return s.executePortal(s.allocatePortal("", emptyStatement, noParameters), options)
	}
	return s.executeStatements(statements, options)
}

func (s *Session) executeStatements(statements []scriptStatement, options ExecuteOptions) error {
	s.hasQueuedCommit = statements[len(statements)-1].statement.node.GetTransactionStmt().GetKind() == pg.TransactionStmtKind_TRANS_STMT_COMMIT
	defer func() { s.hasQueuedCommit = false }()
	for index := range statements {
		options.IsLast = index == len(statements)-1
		if err := s.FlushIfFull(); err != nil {
			return s.Fail(err)
		}
		next := s.allocatePortal("", nil, noParameters)
		next.binding = statements[index].binding
		if err := s.executePortal(next, options); err != nil {
			return statements[index].locateError(err)
		}
	}
	return nil
}
