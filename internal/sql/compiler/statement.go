package compiler

import (
	"hash/maphash"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
)

const (
	// The measured memory of one token: in a finished syntax tree, and while both the C and the Go tree exist.
	treeSizePerToken  = 160
	parseSizePerToken = 512
	parseSizePerByte  = 6
	// parseStepsPerToken converts a token's parse time to meter steps.
	parseStepsPerToken = 20
)

// Query is a parsed query text. It is immutable and shared between tenants.
type Query struct {
	Text       string
	Hash       uint64
	Statements []Statement
	// IsUnlock is set if the text only releases advisory locks. The budget does not refuse it.
	IsUnlock bool
	// IsActivity is the same for a text that only lists or signals sessions.
	IsActivity bool
	size       int
}

// Statement is one statement of a query.
type Statement struct {
	Query *Query
	index int
	// Hash identifies the query and the index.
	Hash uint64
	// Text is the statement's part of the query; Summary is a bounded copy without passwords.
	Text, Summary string
	Node          *pg.Node
	// Command is the first word of the tag if the executor runs the statement, and empty for a utility statement.
	Command string
}

// EmptyStatement stands for a query without statements.
var EmptyStatement = &Statement{}

// GetMemorySize returns the bytes that a reference to the statement retains.
func (s *Statement) GetMemorySize() int {
	if s.Query == nil {
		return 0
	}
	return s.Query.size
}

// IsBegin reports whether s starts a transaction block.
func (s *Statement) IsBegin() bool {
	kind := s.Node.GetTransactionStmt().GetKind()
	return kind == pg.TransactionStmtKind_TRANS_STMT_BEGIN || kind == pg.TransactionStmtKind_TRANS_STMT_START
}

// IsCommit reports whether the statement is COMMIT.
func (s *Statement) IsCommit() bool {
	return s.Node.GetTransactionStmt().GetKind() == pg.TransactionStmtKind_TRANS_STMT_COMMIT
}

// EndsBlock reports whether the statement is COMMIT or ROLLBACK.
func (s *Statement) EndsBlock() bool {
	return s.IsCommit() || s.Node.GetTransactionStmt().GetKind() == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK
}

// DefinesOrReleasesSavepoint reports whether s is SAVEPOINT or RELEASE.
func (s *Statement) DefinesOrReleasesSavepoint() bool {
	kind := s.Node.GetTransactionStmt().GetKind()
	return kind == pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT || kind == pg.TransactionStmtKind_TRANS_STMT_RELEASE
}

// ClosesCursorOrPrepared reports whether s is CLOSE or DEALLOCATE.
func (s *Statement) ClosesCursorOrPrepared() bool {
	return s.Node.GetClosePortalStmt() != nil || s.Node.GetDeallocateStmt() != nil
}

// ResetsSession reports whether s is CLOSE, DEALLOCATE, DISCARD, RESET or UNLISTEN, with which pools prepare a connection for reuse.
func (s *Statement) ResetsSession() bool {
	kind := s.Node.GetVariableSetStmt().GetKind()
	return s.ClosesCursorOrPrepared() || s.Node.GetDiscardStmt() != nil || s.Node.GetUnlistenStmt() != nil ||
		kind == pg.VariableSetKind_VAR_RESET || kind == pg.VariableSetKind_VAR_RESET_ALL
}

// IsDiscardAll reports whether s is DISCARD ALL, which is a transaction of its own, also in a pipeline.
func (s *Statement) IsDiscardAll() bool {
	return s.Node.GetDiscardStmt().GetTarget() == pg.DiscardMode_DISCARD_ALL
}

// IsUnlock is Query.IsUnlock.
func (s *Statement) IsUnlock() bool { return s.Query != nil && s.Query.IsUnlock }

// IsActivity is Query.IsActivity.
func (s *Statement) IsActivity() bool { return s.Query != nil && s.Query.IsActivity }

// IsExemptQuery reports whether s is a query that the budget does not refuse.
func (s *Statement) IsExemptQuery() bool { return s.IsUnlock() || s.IsActivity() }

// CanEndFailure reports whether a failed transaction block accepts the statement.
func (s *Statement) CanEndFailure() bool {
	return s.EndsBlock() || s.Node.GetTransactionStmt().GetKind() == pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO
}

// summarizeText returns a bounded copy of a statement's text, which does not retain the query's.
// A password can be anywhere in the body of a routine, so a text that mentions one loses all strings.
func summarizeText(text string) string {
	const maxSummarySize = 1 << 10
	text = strings.TrimSpace(text)
	if strings.Contains(strings.ToLower(text), "password") {
		text = redactStrings(text, maxSummarySize)
	}
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxSummarySize)], ""))
}

// redactStrings replaces the string constants of text. It can omit what follows the first minSize bytes of the result.
func redactStrings(text string, minSize int) string {
	var redacted strings.Builder
	lexer, end := parser.NewLexer(text), 0
	for token := lexer.Next(); token.Kind != parser.TokenEnd && redacted.Len() < minSize; token = lexer.Next() {
		redacted.WriteString(text[end:token.Start])
		end = token.Start + len(token.Text)
		if token.Kind == parser.TokenString || token.Kind == parser.TokenSpecialString {
			token.Text = "'...'"
		}
		redacted.WriteString(token.Text)
	}
	return redacted.String()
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
func (c *Compiler) findQuery(text string, hash uint64) *Query {
	if c.lastQuery != nil && c.lastQuery.Text == text {
		return c.lastQuery
	}
	if cached, found := c.caches.queries.Get(hash); found && cached.Text == text {
		c.lastQuery = cached
		return cached
	}
	return nil
}

// Parse returns the parsed form of text, which it does not retain.
func (c *Compiler) Parse(text string) (*Query, error) {
	if err := c.admitText(text); err != nil {
		return nil, err
	}
	return c.ParseHashed(text, maphash.String(cache.Seed, text))
}

// admitText precedes the lexing and copying of text. A large one then waits for a slot.
func (c *Compiler) admitText(text string) error {
	const minSteppedSize, bytesPerStep, copyCount = 16 << 10, 64, 2
	if len(text) < minSteppedSize || isExemptFromBudget(text) {
		return nil
	}
	return c.environment.Meter.StepValue(len(text)/bytesPerStep, copyCount*len(text))
}

// ParseHashed is Parse for a text whose Query.Hash is known.
func (c *Compiler) ParseHashed(text string, hash uint64) (*Query, error) {
	if cached := c.findQuery(text, hash); cached != nil {
		return cached, nil
	}
	parsed, err := c.parseQuery(strings.Clone(text), hash)
	if err != nil {
		return nil, err
	}
	c.caches.queries.Put(&c.quotas.query, hash, parsed, parsed.size)
	c.lastQuery = parsed
	return parsed, nil
}

// admitCompilation precedes the parsing or planning of text.
func (c *Compiler) admitCompilation(text string) error {
	c.NameStatement(text, 0)
	c.environment.Meter.AllowCompilation()
	return c.checkBudget()
}

func (c *Compiler) parseQuery(text string, hash uint64) (*Query, error) {
	isExempt := isExemptFromBudget(text)
	if !isExempt {
		if err := c.admitCompilation(text); err != nil {
			return nil, err
		}
	}
	if err := types.CheckEncoding(text); err != nil {
		return nil, err
	}
	tokenCount, err := parser.CheckLimits(text)
	if err != nil {
		return nil, err
	}
	parseSize := max(tokenCount*parseSizePerToken, len(text)*parseSizePerByte)
	if err := c.environment.Meter.Grow(parseSize); err != nil {
		return nil, err
	}
	defer c.environment.Meter.Shrink(parseSize)
	// The parser does not step the meter, so its work is announced.
	if err := c.environment.Meter.Step(tokenCount * parseStepsPerToken); err != nil && !isExempt {
		return nil, err
	}
	c.caches.parseCount.Inc()
	parsedStatements, err := parser.Parse(text)
	if err != nil {
		return nil, err
	}
	parsed := &Query{
		Text: text, Hash: hash, IsUnlock: isUnlockQuery(text), IsActivity: isActivityQuery(text), size: 2*len(text) + tokenCount*treeSizePerToken,
		Statements: make([]Statement, len(parsedStatements)),
	}
	for index, source := range parsedStatements {
		parsed.Statements[index] = Statement{
			Query: parsed, index: index, Hash: hash + uint64(index), Text: source.Text, Summary: summarizeText(source.Text),
			Node: source.AST, Command: getCommand(source.AST),
		}
	}
	return parsed, nil
}
