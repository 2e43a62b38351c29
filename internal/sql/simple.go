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
	var parsed *query
	err := s.perform(func() (err error) {
		if lifted, err = s.liftQuery(text); lifted == nil && err == nil {
			parsed, err = s.getQuery(text)
		}
		return err
	})
	options := ExecuteOptions{Describe: true, IsLast: true, isSimple: true}
	switch {
	case err != nil:
		return err
	case lifted != nil:
		return s.executePortal(lifted, options)
	case len(parsed.statements) == 0:
		return s.executePortal(s.allocatePortal("", emptyStatement, noParameters), options)
	}
	return s.executeStatements(parsed.statements, options)
}

func (s *Session) executeStatements(statements []statement, options ExecuteOptions) error {
	s.hasQueuedCommit = statements[len(statements)-1].node.GetTransactionStmt().GetKind() == pg.TransactionStmtKind_TRANS_STMT_COMMIT
	defer func() { s.hasQueuedCommit = false }()
	for index := range statements {
		options.IsLast = index == len(statements)-1
		if err := s.FlushIfFull(); err != nil {
			return s.Fail(err)
		}
		if err := s.executePortal(s.allocatePortal("", &statements[index], noParameters), options); err != nil {
			return err
		}
	}
	return nil
}
