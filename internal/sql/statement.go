package sql

import (
	"hash/maphash"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
)

const (
	// The measured memory of one token: in a finished syntax tree, and while both the C and the Go tree exist.
	treeSizePerToken  = 160
	parseSizePerToken = 512
	// parseStepsPerToken converts a token's parse time to meter steps.
	parseStepsPerToken = 20
)

// query is a parsed query text. It is immutable and shared between tenants.
type query struct {
	text       string
	hash       uint64
	size       int
	statements []statement
}

// statement is one statement of a query.
type statement struct {
	query *query
	index int
	// hash identifies the query and the index.
	hash uint64
	// text is the statement's part of the query; summary is a bounded copy.
	text, summary string
	node          *pg.Node
	// command is the first word of the tag if the executor runs the statement, and empty for a utility statement.
	command string
}

// emptyStatement stands for a query without statements.
var emptyStatement = &statement{}

// getMemorySize returns the bytes that a reference to the statement retains.
func (s *statement) getMemorySize() int {
	if s.query == nil {
		return 0
	}
	return s.query.size
}

func getCommand(source *pg.Node) string {
	switch source.GetNode().(type) {
	case *pg.Node_SelectStmt:
		if !ddl.IsStatement(source) {
			return "SELECT"
		}
	case *pg.Node_InsertStmt:
		return "INSERT"
	case *pg.Node_UpdateStmt:
		return "UPDATE"
	case *pg.Node_DeleteStmt:
		return "DELETE"
	case *pg.Node_MergeStmt:
		return "MERGE"
	case *pg.Node_CallStmt:
		return "CALL"
	case *pg.Node_ExplainStmt:
		return "EXPLAIN"
	}
	return ""
}

// findQuery returns the cached form of text, or nil.
func (s *Session) findQuery(text string, hash uint64) *query {
	if s.lastQuery != nil && s.lastQuery.text == text {
		return s.lastQuery
	}
	if cached, found := s.engine.queries.get(hash); found && cached.text == text {
		s.lastQuery = cached
		return cached
	}
	return nil
}

// getQuery returns the parsed form of text, which it does not retain.
func (s *Session) getQuery(text string) (*query, error) {
	hash := maphash.String(hashSeed, text)
	if cached := s.findQuery(text, hash); cached != nil {
		return cached, nil
	}
	parsed, err := s.parseQuery(strings.Clone(text), hash)
	if err != nil {
		return nil, err
	}
	s.engine.queries.put(&s.tenant.queryQuota, hash, parsed, parsed.size)
	s.lastQuery = parsed
	return parsed, nil
}

func (s *Session) parseQuery(text string, hash uint64) (*query, error) {
	isExempt := isTransactionEnd(text)
	if err := s.checkBudget(); err != nil && !isExempt {
		return nil, err
	}
	if err := types.CheckEncoding(text); err != nil {
		return nil, err
	}
	tokenCount, err := parser.CheckLimits(text)
	if err != nil {
		return nil, err
	}
	if err := s.meter.Grow(tokenCount * parseSizePerToken); err != nil {
		return nil, err
	}
	defer s.meter.Shrink(tokenCount * parseSizePerToken)
	// The parser cannot be interrupted, so its work is announced.
	if err := s.meter.Step(tokenCount * parseStepsPerToken); err != nil && !isExempt {
		return nil, err
	}
	s.engine.metrics.parseCount.Inc()
	parsedStatements, err := parser.Parse(text)
	if err != nil {
		return nil, err
	}
	parsed := &query{
		text: text, hash: hash, size: 2*len(text) + tokenCount*treeSizePerToken,
		statements: make([]statement, len(parsedStatements)),
	}
	for index, source := range parsedStatements {
		parsed.statements[index] = statement{
			query: parsed, index: index, hash: hash + uint64(index), text: source.Text, summary: summarizeText(source.Text),
			node: source.AST, command: getCommand(source.AST),
		}
	}
	return parsed, nil
}

// isTransactionEnd reports whether text is short and ends a transaction, which a throttled tenant must be able to do.
func isTransactionEnd(text string) bool {
	const maxLength = 256
	lexer := parser.NewLexer(text)
	first := lexer.Next()
	return len(text) <= maxLength &&
		(first.IsKeyword("rollback") || first.IsKeyword("abort") || first.IsKeyword("commit") || first.IsKeyword("end"))
}
