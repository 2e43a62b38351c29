package sql

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/temporary"
)

func (s *Session) executeDDL(node *pg.Node) (string, error) {
	if err := s.checkWritable(getStatementName(node)); err != nil {
		return "", err
	}
	if err := s.checkRepeatable(); err != nil {
		return "", err
	}
	result, err := ddl.Execute(&s.environment, (*host)(s), node)
	for _, notice := range result.Notices {
		s.addNotice(notice)
	}
	return result.Tag, s.adoptResult(result, err)
}

// adoptResult makes the catalog of a schema change the session's, unless the change failed with err.
func (s *Session) adoptResult(result ddl.Result, err error) error {
	if err == nil && result.Catalog != s.environment.Catalog {
		s.state.editedCatalog = result.Catalog
		s.state.hasSchemaChange = s.state.hasSchemaChange || result.IsSchemaChanged
		s.applyState()
	}
	return err
}

func (h *host) GetCommittedCatalog() *catalog.Catalog { return h.committed.catalog }

func (h *host) LockSchema() error {
	if h.state.hasSchemaChange {
		return nil
	}
	return h.environment.Txn.LockSpan(h.environment.StatementContext, keys.CatalogSpan)
}

func (h *host) EnableTemporaryStorage() {
	if s := h.getSession(); s.temporaryStore == nil {
		s.temporaryStore = temporary.NewStore(s.tenant.memory)
		s.transaction.txn = s.temporaryStore.Wrap(s.transaction.txn)
		s.applyRestrictions()
	}
}

// applyCommitActions executes the ON COMMIT clauses of temporary tables.
func (s *Session) applyCommitActions() error {
	if !s.environment.Catalog.HasTemporaryObjects() {
		return nil
	}
	return s.adoptResult(ddl.ApplyCommitActions(&s.environment, (*host)(s)))
}

func (s *Session) dropTemporaryObjects() error {
	if !s.environment.Catalog.HasTemporaryObjects() {
		return nil
	}
	// DISCARD cannot be executed again, so a concurrent schema change must show before it has any effect.
	s.beginQuery()
	if err := cmp.Or(s.checkRepeatable(), s.checkTransaction()); err != nil {
		return err
	}
	return s.adoptResult(ddl.DropTemporaryObjects(&s.environment, (*host)(s)))
}

// releaseTemporaryStore frees the store between transactions, once no temporary object remains.
func (s *Session) releaseTemporaryStore() {
	if s.temporaryStore != nil && s.committedState.editedCatalog == nil {
		s.temporaryStore.Close()
		s.temporaryStore = nil
	}
}
