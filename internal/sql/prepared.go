package sql

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	maxPreparedStatementCount = 10_000
	preparedStatementOverhead = 256
)

// preparedStatement holds only text. Its syntax tree and plan stay in the shared caches, which can evict them.
type preparedStatement struct {
	text           string
	hash           uint64
	signature      signature
	parameterCount int
	isNamed        bool
	serial         uint64
	// reservedSize is what the tenant's memory account holds for the statement.
	reservedSize int64

	// isDescribed is set once the client may rely on parameterTypes and columns.
	isDescribed    bool
	parameterTypes []*types.Type
	columns        []plan.Column
}

// Prepare creates a prepared statement. An empty name replaces the unnamed one. It retains no argument.
func (s *Session) Prepare(name, text string, parameterOIDs []types.OID) error {
	return s.perform(func() error { return s.prepare(name, text, makeSignature(parameterOIDs)) })
}

func (s *Session) prepare(name, text string, declared signature) error {
	if name == "" {
		s.ClosePrepared("")
	} else if s.prepared[name] != nil {
		return sqlstate.Errorf(sqlstate.DuplicatePreparedStatement, `prepared statement "%s" already exists`, name)
	}
	parsed, err := s.getQuery(text)
	if err != nil {
		return err
	}
	source, err := s.getOnlyStatement(parsed)
	if err != nil {
		return err
	}
	parameterTypes, err := s.resolveParameterTypes(source, declared)
	if err != nil {
		return err
	}
	s.serial++
	return s.addPrepared(name, &preparedStatement{
		text: parsed.text, hash: parsed.hash, signature: declared, parameterCount: len(parameterTypes),
		isNamed: name != "", serial: s.serial,
	})
}

func (s *Session) getOnlyStatement(parsed *query) (*statement, error) {
	switch len(parsed.statements) {
	case 0:
		return emptyStatement, nil
	case 1:
		return &parsed.statements[0], s.checkNotFailed(&parsed.statements[0])
	}
	return nil, sqlstate.Errorf(sqlstate.SyntaxError, "cannot insert multiple commands into a prepared statement")
}

// resolveParameterTypes plans source if it has a query. The types may come from an outdated catalog.
func (s *Session) resolveParameterTypes(source *statement, declared signature) ([]*types.Type, error) {
	node := source.node
	if cursor := node.GetDeclareCursorStmt(); cursor != nil {
		node = cursor.Query
	} else if source.command == "" {
		resolved, err := declared.resolveTypes(s.environment.Catalog)
		for index := range resolved {
			if resolved[index] == nil {
				resolved[index] = types.Text
			}
		}
		return resolved, err
	}
	s.openUnit()
	compiled, err := s.getPlan(source, node, declared)
	if err != nil {
		return nil, err
	}
	return compiled.ParameterTypes, nil
}

func (s *Session) addPrepared(name string, created *preparedStatement) error {
	const maxUnreservedSize = 16 << 10
	if len(s.prepared) >= maxPreparedStatementCount && created.isNamed {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded,
			"a session can have at most %d prepared statements", maxPreparedStatementCount)
	}
	size := int64(preparedStatementOverhead + len(name) + len(created.text) + len(created.signature))
	if created.isNamed || size > maxUnreservedSize {
		if err := s.tenant.memory.Reserve(size); err != nil {
			return err
		}
		created.reservedSize = size
	}
	if !created.isNamed {
		s.unnamedPrepared = created
		return nil
	}
	if s.prepared == nil {
		s.prepared = map[string]*preparedStatement{}
	}
	s.prepared[strings.Clone(name)] = created
	return nil
}

// ClosePrepared removes a prepared statement, if it exists.
func (s *Session) ClosePrepared(name string) {
	closed := s.unnamedPrepared
	if name == "" {
		s.unnamedPrepared = nil
	} else {
		closed = s.prepared[name]
		delete(s.prepared, name)
	}
	if closed != nil && closed.reservedSize > 0 {
		s.tenant.memory.Release(closed.reservedSize)
	}
}

// discardPreparedStatements removes the named statements that were created after serial.
func (s *Session) discardPreparedStatements(serial uint64) {
	for name, candidate := range s.prepared {
		if candidate.serial > serial {
			s.ClosePrepared(name)
		}
	}
}

// findPrepared returns a prepared statement with its parsed form.
func (s *Session) findPrepared(name string) (*preparedStatement, *statement, error) {
	found := s.unnamedPrepared
	if name != "" {
		found = s.prepared[name]
	}
	if found == nil {
		return nil, nil, newMissingStatementError(name)
	}
	parsed := s.findQuery(found.text, found.hash)
	if parsed == nil {
		var err error
		if parsed, err = s.getQuery(found.text); err != nil {
			return nil, nil, err
		}
	}
	source, err := s.getOnlyStatement(parsed)
	return found, source, err
}

func newMissingStatementError(name string) error {
	if name == "" {
		return sqlstate.Errorf(sqlstate.InvalidSQLStatementName, "unnamed prepared statement does not exist")
	}
	return sqlstate.Errorf(sqlstate.InvalidSQLStatementName, `prepared statement "%s" does not exist`, name)
}

// DescribePrepared returns the parameter types and the result of a prepared statement, under the latest catalog.
func (s *Session) DescribePrepared(name string) (parameterTypes []*types.Type, result Result, err error) {
	err = s.perform(func() error {
		described, source, err := s.findPrepared(name)
		if err != nil {
			return err
		}
		if parameterTypes, err = s.resolveParameterTypes(source, described.signature); err != nil {
			return err
		}
		if result, err = s.describeStatement(source, described.signature); err != nil {
			return err
		}
		if err := described.checkColumns(result.Columns); err != nil {
			return err
		}
		if err := s.checkTransaction(); err != nil {
			return err
		}
		described.recordDescription(parameterTypes, result.Columns)
		return nil
	})
	return parameterTypes, result, err
}

// recordDescription notes the first description that was verified against the latest catalog.
func (p *preparedStatement) recordDescription(parameterTypes []*types.Type, columns []plan.Column) {
	if !p.isDescribed {
		p.isDescribed, p.parameterTypes, p.columns = true, parameterTypes, columns
	}
}

// ErrStaleStatement has the code and routine by which drivers recognize that they must prepare again.
var ErrStaleStatement = &sqlstate.Error{
	Code: sqlstate.FeatureNotSupported, Message: "cached plan must not change result type", Routine: "RevalidateCachedQuery",
}

// checkColumns fails if a schema change has altered the result that the client expects.
func (p *preparedStatement) checkColumns(columns []plan.Column) error {
	isSameSlice := len(columns) == len(p.columns) && (len(columns) == 0 || &columns[0] == &p.columns[0])
	if !p.isDescribed || isSameSlice || slices.EqualFunc(columns, p.columns, func(a, b plan.Column) bool {
		return a.Name == b.Name && a.Type.Is(b.Type) && a.Type.Typmod == b.Type.Typmod
	}) {
		return nil
	}
	return ErrStaleStatement
}

// executePrepare runs the PREPARE statement.
func (s *Session) executePrepare(source *statement, node *pg.PrepareStmt) error {
	s.openUnit()
	oids := make([]types.OID, len(node.Argtypes))
	for index, typeName := range node.Argtypes {
		resolved, err := s.environment.Catalog.ResolveType(s.environment.SearchPath, typeName.GetTypeName())
		if err != nil {
			return err
		}
		oids[index] = resolved.OID
	}
	if err := s.checkTransaction(); err != nil {
		return err
	}
	// AS is reserved, so its first occurrence precedes the body.
	lexer := parser.NewLexer(source.text)
	token := lexer.Next()
	for !token.IsKeyword("as") && token.Kind != parser.TokenEnd {
		token = lexer.Next()
	}
	err := s.prepare(node.Name, source.text[token.Start+len(token.Text):], makeSignature(oids))
	s.unit.isIrreversible = s.unit.isIrreversible || err == nil
	return err
}

func (s *Session) executeDeallocate(node *pg.DeallocateStmt) (string, error) {
	if node.Name != "" && s.prepared[node.Name] == nil {
		return "", newMissingStatementError(node.Name)
	}
	s.unit.isIrreversible = true
	if node.Name == "" {
		s.discardPreparedStatements(0)
		return "DEALLOCATE ALL", nil
	}
	s.ClosePrepared(node.Name)
	return "DEALLOCATE", nil
}

// openExecute runs the EXECUTE statement in the given portal.
func (s *Session) openExecute(p *portal, node *pg.ExecuteStmt) error {
	executed, source, err := s.findPrepared(node.Name)
	if err != nil {
		return err
	}
	if source.command == "" {
		return sqlstate.Unsupportedf("EXECUTE of a utility statement")
	}
	compiled, err := s.planQuery(source, source.node, executed.signature)
	if err != nil {
		return err
	}
	if len(node.Params) != len(compiled.ParameterTypes) {
		return sqlstate.Errorf(sqlstate.SyntaxError, `wrong number of parameters for prepared statement "%s"`, node.Name).
			WithDetail("Expected %d parameters but got %d.", len(compiled.ParameterTypes), len(node.Params))
	}
	parameters := make([]types.Datum, len(node.Params))
	for index, argument := range node.Params {
		if parameters[index], err = s.evaluateArgument(p.statement, argument, compiled.ParameterTypes[index]); err != nil {
			return err
		}
	}
	return s.startQuery(p, source.command, compiled, parameters)
}

func (s *Session) evaluateArgument(source *statement, node *pg.Node, expected *types.Type) (types.Datum, error) {
	options, err := s.makePlanOptions(source, noParameters)
	if err != nil {
		return types.Null, err
	}
	bound, err := plan.BindExpression(options, plan.ExpressionSite{Clause: "EXECUTE parameters", Type: expected}, node)
	if err != nil {
		return types.Null, err
	}
	evaluator := exec.NewEvaluator(&s.environment, bound)
	defer evaluator.Close()
	return evaluator.Evaluate(nil)
}
