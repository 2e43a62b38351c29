package command

import (
	"errors"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Prepare creates a prepared statement. An empty name replaces the unnamed one. It retains no argument.
func (e *Executor) Prepare(name, text string, declared compiler.Signature) error {
	if name == "" {
		e.Portals.ClosePrepared("")
		e.copyDescriptions.discardUnnamed()
	} else if e.Portals.GetPrepared(name) != nil {
		return sqlstate.Errorf(sqlstate.DuplicatePreparedStatement, `prepared statement "%s" already exists`, name)
	}
	parsed, err := e.Compiler.Parse(text)
	if err != nil {
		return err
	}
	source, err := e.getOnlyStatement(parsed)
	if err != nil {
		return err
	}
	parameterTypes, err := e.resolveParameterTypes(source, declared)
	if err != nil {
		e.recordFailedPlanning(source, declared)
		return err
	}
	return e.Portals.AddPrepared(name, &portal.Prepared{
		Text: parsed.Text, Hash: parsed.Hash, Signature: declared, ParameterCount: len(parameterTypes), Location: e.environment.Location,
		LiteralTime: e.environment.TransactionTime,
	})
}

func (e *Executor) recordFailedPlanning(source *compiler.Statement, declared compiler.Signature) {
	e.Runner.RecordFailedPlanning(func() error {
		_, err := e.resolveParameterTypes(source, declared)
		return err
	}, source.GetMemorySize()+len(declared))
}

func (e *Executor) getOnlyStatement(parsed *compiler.Query) (*compiler.Statement, error) {
	switch len(parsed.Statements) {
	case 0:
		return compiler.EmptyStatement, nil
	case 1:
		return &parsed.Statements[0], e.checkNotFailed(&parsed.Statements[0])
	}
	return nil, sqlstate.Errorf(sqlstate.SyntaxError, "cannot insert multiple commands into a prepared statement")
}

// resolveParameterTypes plans source if it has a query. The types may come from an outdated catalog.
func (e *Executor) resolveParameterTypes(source *compiler.Statement, declared compiler.Signature) ([]*types.Type, error) {
	node := source.Node
	if cursor := node.GetDeclareCursorStmt(); cursor != nil {
		node = cursor.Query
	} else if query := ddl.FindTableQuery(node); query != nil {
		e.Runner.OpenRetryScope()
		options, err := e.Compiler.MakePlanOptions(source, declared)
		if err != nil {
			return nil, err
		}
		bound, err := binder.Bind(options, query)
		if err != nil {
			return nil, err
		}
		return bound.ParameterTypes, nil
	} else if source.Command == "" {
		resolved, err := declared.ResolveTypes(e.environment.Catalog)
		for index := range resolved {
			if resolved[index] == nil {
				resolved[index] = types.Text
			}
		}
		return resolved, err
	}
	e.Runner.OpenRetryScope()
	compiled, err := e.Compiler.GetPlan(source, node, declared)
	if err != nil {
		return nil, err
	}
	return compiled.ParameterTypes, nil
}

// planPrepared plans node, the query of prepared, with the statement's final parameter types. It also returns their signature.
func (e *Executor) planPrepared(p *portal.Portal, prepared *portal.Prepared, source *compiler.Statement, node *pg.Node,
	arguments []compiler.Argument,
) (*exec.Statement, compiler.Signature, error) {
	compiled, err := e.planQuery(p, source, node, prepared.Signature)
	if err == nil && prepared.NeedsVerification() {
		err = e.verifyDescription(prepared, source, compiled, compiled.ParameterTypes, false)
	}
	if err != nil {
		return nil, prepared.Signature, err
	}
	signature, err := prepared.GetSignature(compiled.ParameterTypes, arguments, p.IsFirstUse)
	if err == nil && signature != prepared.Signature {
		compiled, err = e.planQuery(p, source, node, signature)
	}
	return compiled, signature, convertReplanningError(err)
}

// convertReplanningError makes the driver prepare a statement again if its final parameter types no longer fit.
func convertReplanningError(err error) error {
	if err != nil && sqlstate.Convert(err).Code[:2] == "42" {
		return portal.ErrStaleStatement
	}
	return err
}

// decodeUtilityArguments returns the arguments of a utility statement, which only the query of CREATE TABLE AS can read.
func (e *Executor) decodeUtilityArguments(p *portal.Portal) (arguments exec.Arguments, err error) {
	if len(p.Arguments) == 0 || ddl.FindTableQuery(p.Statement.Node) == nil {
		return arguments, nil
	}
	if arguments.Types, _, err = e.resolvePreparedTypes(p.Prepared, p.Statement, p.Arguments); err == nil {
		arguments.Values, err = p.DecodeArguments(&e.environment.Settings, arguments.Types)
	}
	return arguments, err
}

// findPrepared returns a prepared statement with its parsed form.
func (e *Executor) findPrepared(name string) (*portal.Prepared, *compiler.Statement, error) {
	found, err := e.Portals.FindPrepared(name)
	if err != nil {
		return nil, nil, err
	}
	source, err := e.parsePrepared(found)
	return found, source, err
}

func (e *Executor) parsePrepared(prepared *portal.Prepared) (*compiler.Statement, error) {
	parsed, err := e.Compiler.ParseHashed(prepared.Text, prepared.Hash)
	if err != nil {
		return nil, err
	}
	return e.getOnlyStatement(parsed)
}

// AllocatePortal returns a portal that has not started. An unnamed one replaces the previous.
func (e *Executor) AllocatePortal(name string, bound portal.Binding) *portal.Portal {
	return e.Portals.AllocatePortal(name, bound, !e.Runner.RetainsPortals())
}

// Bind creates a portal. An empty name replaces the unnamed one. It retains arguments and formats, but not the names.
func (e *Executor) Bind(portalName, statementName string, arguments []compiler.Argument, formats output.Formats) error {
	prepared, source, err := e.findPrepared(statementName)
	if err != nil {
		return err
	}
	if len(arguments) != prepared.ParameterCount {
		return sqlstate.Errorf(sqlstate.ProtocolViolation,
			`bind message supplies %d parameters, but prepared statement "%s" requires %d`,
			len(arguments), statementName, prepared.ParameterCount)
	}
	e.copyDescriptions.discardExecuted(prepared)
	return e.Portals.AddPortal(portalName, e.AllocatePortal(portalName, portal.Binding{
		Binding:  compiler.Binding{Statement: source, Signature: prepared.Signature, Arguments: arguments},
		Prepared: prepared, Formats: formats, IsFirstUse: prepared.IsUnused(),
	}))
}

// DescribePrepared returns the parameter types and the result of a prepared statement, under the latest catalog.
func (e *Executor) DescribePrepared(name string) (parameterTypes []*types.Type, result output.Result, err error) {
	described, source, err := e.findPrepared(name)
	if err != nil {
		return nil, result, err
	}
	if parameterTypes, result, err = e.describePrepared(described, source, nil); err == nil {
		e.copyDescriptions.recordDescription(name, described, source, e.environment.Catalog, e.environment.SearchPath)
		err = e.Runner.RecordDescription(parameterTypes, result.Columns)
	}
	return parameterTypes, result, err
}

// resolvePreparedTypes is resolveParameterTypes that prefers the final types of prepared. It also returns their signature.
func (e *Executor) resolvePreparedTypes(prepared *portal.Prepared, source *compiler.Statement,
	arguments []compiler.Argument,
) ([]*types.Type, compiler.Signature, error) {
	parameterTypes, err := e.resolveParameterTypes(source, prepared.Signature)
	if err != nil {
		return nil, "", err
	}
	signature, err := prepared.GetSignature(parameterTypes, arguments, false)
	if err == nil && signature != prepared.Signature {
		parameterTypes, err = e.resolveParameterTypes(source, signature)
	}
	return parameterTypes, signature, convertReplanningError(err)
}

// describePrepared makes its result final, because a schema change must not alter what the client has seen.
func (e *Executor) describePrepared(described *portal.Prepared, source *compiler.Statement,
	arguments []compiler.Argument,
) (_ []*types.Type, result output.Result, _ error) {
	parameterTypes, signature, err := e.resolvePreparedTypes(described, source, arguments)
	if err != nil {
		return nil, result, err
	}
	result, compiled, err := e.describeStatement(source, signature)
	if err != nil {
		return nil, result, err
	}
	if err := described.CheckColumns(result.Columns, false); err != nil {
		return nil, result, err
	}
	var inferredTypes []*types.Type
	if signature == described.Signature {
		inferredTypes = parameterTypes
	}
	if err := e.verifyDescription(described, source, compiled, inferredTypes, true); err != nil {
		return nil, result, err
	}
	described.RecordDescription(parameterTypes, result.Columns)
	return parameterTypes, result, nil
}

// verifyDescription verifies the catalog under which source has been planned. Unless a table of compiled has an open migration, it
// fixes inferredTypes, which may be nil, as the parameter types of prepared.
func (e *Executor) verifyDescription(prepared *portal.Prepared, source *compiler.Statement, compiled *exec.Statement,
	inferredTypes []*types.Type, canWait bool,
) error {
	isVerified, err := e.checkMigrations(compiled, canWait)
	if err == nil {
		if err = e.Runner.Verifier.CheckLatestSchema(); source.IsExemptQuery() && e.Runner.Verifier.IsRefusalHarmless(err) {
			err = nil
		}
	}
	if err != nil && (compiled == nil || !compiled.ModifiesData) {
		// A block that keeps the schema of its snapshot describes as it executes, and fixes no parameter types.
		return e.Runner.CheckKeptDescription(err)
	} else if err == nil && isVerified {
		prepared.RecordVerifiedTypes(inferredTypes)
	}
	return err
}

// DescribePortal returns the result of a portal, under the latest catalog.
func (e *Executor) DescribePortal(name string) (result output.Result, err error) {
	described, err := e.Portals.FindPortal(name)
	if err != nil {
		return result, err
	}
	if described.IsStarted {
		return described.Result, nil
	}
	if err := e.checkNotFailed(described.Statement); err != nil {
		return result, err
	}
	if described.Statement.Command == "" {
		// The result of FETCH or EXECUTE is fixed only for this portal, because the name may later denote another query.
		described.Prepared = new(*described.Prepared)
	}
	_, result, err = e.describePrepared(described.Prepared, described.Statement, described.Arguments)
	result.Formats = described.Formats
	return result, err
}

// describeStatement returns the result that source would have, without executing it, and the plan unless source is a utility statement.
func (e *Executor) describeStatement(source *compiler.Statement, declared compiler.Signature) (output.Result, *exec.Statement, error) {
	switch node := source.Node.GetNode().(type) {
	case *pg.Node_VariableShowStmt:
		return describeShow(node.VariableShowStmt.Name), nil, nil
	case *pg.Node_FetchStmt:
		if cursor := e.Portals.GetPortal(node.FetchStmt.Portalname); cursor != nil && !node.FetchStmt.Ismove {
			return cursor.Result, nil, nil
		}
	case *pg.Node_ExecuteStmt:
		executed, body, err := e.findPrepared(node.ExecuteStmt.Name)
		if err != nil {
			return output.Result{}, nil, err
		}
		source, declared = body, executed.Signature
	}
	if source.Command == "" {
		return output.Result{}, nil, nil
	}
	e.Runner.OpenRetryScope()
	compiled, err := e.Compiler.GetPlan(source, source.Node, declared)
	if err != nil {
		return output.Result{}, nil, err
	}
	return output.Result{ReturnsRows: compiled.ReturnsRows, Columns: compiled.Columns}, compiled, nil
}

// checkMigrations reports whether no open transaction alters the tables or functions of compiled. With canWait, a write then waits for
// those transactions, as PostgreSQL's Parse does. A read is ordered before them.
func (e *Executor) checkMigrations(compiled *exec.Statement, canWait bool) (isVerified bool, _ error) {
	if compiled == nil {
		return false, nil
	}
	var spans []keys.Span
	for _, table := range compiled.Tables {
		if isPermanent(table) {
			spans = append(spans, keys.MakePrefixSpan(catalog.MakeRecordKey(table.OID)))
		}
	}
	for _, oid := range compiled.FunctionOIDs {
		spans = append(spans, keys.MakePrefixSpan(catalog.MakeRecordKey(oid)))
	}
	if len(spans) == 0 || !compiled.ModifiesData && len(compiled.ParameterTypes) == 0 {
		return true, nil
	}
	if e.Runner.IsSnapshotOnly() {
		// The block's own requests ignore schema changes, and its catalog may be outdated.
		probe := e.environment.BeginProbe()
		defer probe.Rollback()
		hasFoundMigration, err := probe.FindMigration(e.environment.StatementContext, spans, false)
		if errors.Is(err, kv.ErrSchemaChanged) {
			return false, nil
		}
		return !hasFoundMigration, err
	}
	hasFoundMigration, err := e.environment.Txn.FindMigration(e.environment.StatementContext, spans, canWait && compiled.ModifiesData)
	return !hasFoundMigration, err
}

// executePrepare runs the PREPARE statement.
func (e *Executor) executePrepare(source *compiler.Statement, node *pg.PrepareStmt) error {
	e.Runner.OpenRetryScope()
	oids, declaredTypes := make([]types.OID, len(node.Argtypes)), make([]*types.Type, len(node.Argtypes))
	for index, typeName := range node.Argtypes {
		resolved, err := e.environment.Catalog.ResolveType(e.environment.SearchPath, typeName.GetTypeName())
		if err != nil {
			return err
		}
		oids[index], declaredTypes[index] = resolved.GetCatalogOID(), resolved
	}
	// AS is reserved, so its first occurrence precedes the body.
	lexer := parser.NewLexer(source.Text)
	token := lexer.Next()
	for !token.IsKeyword("as") && token.Kind != parser.TokenEnd {
		token = lexer.Next()
	}
	if err := e.Prepare(node.Name, source.Text[token.Start+len(token.Text):], compiler.MakeSignature(oids)); err != nil {
		return err
	}
	e.Portals.GetPrepared(node.Name).DeclaredTypes = declaredTypes
	isDescribed := false
	defer func() {
		if !isDescribed {
			e.Portals.ClosePrepared(node.Name)
		}
	}()
	// As in PostgreSQL, the result type is fixed from here on.
	described, body, err := e.findPrepared(node.Name)
	if err == nil {
		_, _, err = e.describePrepared(described, body, nil)
	}
	isDescribed = err == nil
	return err
}

func (e *Executor) executeDeallocate(node *pg.DeallocateStmt) (string, error) {
	if node.Name == "" {
		return "DEALLOCATE ALL", e.Runner.ChangePrepared(func() error { e.Portals.DiscardPrepared(0); return nil })
	}
	return "DEALLOCATE", e.Runner.ChangePrepared(func() error {
		_, err := e.Portals.FindPrepared(node.Name)
		e.Portals.ClosePrepared(node.Name)
		return err
	})
}

// startExecute runs the EXECUTE statement in the given portal.
func (e *Executor) startExecute(p *portal.Portal, node *pg.ExecuteStmt) error {
	// A re-execution uses the same statement, even if the name has since been given to another.
	err := e.Runner.AccessPrepared(func() (err error) {
		if p.Executed == nil {
			p.Executed, err = e.Portals.FindPrepared(node.Name)
		}
		return err
	})
	if err != nil {
		return err
	}
	source, err := e.parsePrepared(p.Executed)
	if err != nil {
		return err
	}
	if source.Command == "" {
		return sqlstate.Unsupportedf("EXECUTE of a utility statement")
	}
	// The client has not encoded the expressions in node.Params, so they count as text arguments.
	compiled, _, err := e.planPrepared(p, p.Executed, source, source.Node, make([]compiler.Argument, p.Executed.ParameterCount))
	if err != nil {
		return err
	}
	if err := p.Executed.CheckColumns(compiled.Columns, false); err != nil {
		return err
	}
	if len(node.Params) != len(compiled.ParameterTypes) {
		return sqlstate.Errorf(sqlstate.SyntaxError, `wrong number of parameters for prepared statement "%s"`, node.Name).
			WithDetail("Expected %d parameters but got %d.", len(compiled.ParameterTypes), len(node.Params))
	}
	parameters := make([]types.Datum, len(node.Params))
	for index, argument := range node.Params {
		if parameters[index], err = e.evaluateArgument(p.Statement, argument, compiled.ParameterTypes[index]); err != nil {
			return err
		}
	}
	for index, declaredType := range p.Executed.DeclaredTypes {
		e.environment.CatalogObserver.ReadTypes(catalog.AppendDefinerOIDs(nil, declaredType))
		if err := exec.CheckDomains(e.environment, declaredType, parameters[index]); err != nil {
			return err
		}
	}
	return e.startQuery(p, source.Command, compiled, parameters)
}

func (e *Executor) evaluateArgument(source *compiler.Statement, node *pg.Node, expected *types.Type) (types.Datum, error) {
	options, err := e.Compiler.MakePlanOptions(source, compiler.NoParameters)
	if err != nil {
		return types.Null, err
	}
	bound, err := binder.BindExpression(options, binder.ExpressionSite{Clause: "EXECUTE parameters", Type: expected}, node)
	if err != nil {
		return types.Null, err
	}
	evaluator := exec.NewEvaluator(e.environment, bound)
	defer evaluator.Close()
	return evaluator.Evaluate(nil)
}
