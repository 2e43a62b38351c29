package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/pgcatalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// getFormatter returns the formatter that binds under the session's search path and prints stored text.
func (e *executor) getFormatter() *deparse.Formatter {
	formatter := pgcatalog.NewFormatter(e.Environment, deparse.StyleStored)
	formatter.Output.SearchPath, formatter.Input.Meter = catalog.StoredSearchPath, e.Meter
	formatter.Input.CheckVersion7 = e.checkVersion7
	return formatter
}

// checkVersion7 keeps a feature that the previous release lacks out of the catalog until the upgrade is final.
func (e *executor) checkVersion7(feature string) error {
	if !e.host.IsVersionActive(clusterconfig.CollationVersion) {
		return sqlstate.Unsupportedf("storing %s before the cluster's upgrade is finalized", feature)
	}
	return nil
}

// useStoredSearchPath makes the executor bind stored text until the returned function is called.
func (e *executor) useStoredSearchPath() (restore func()) {
	sessionPath := e.SearchPath
	e.SearchPath = catalog.StoredSearchPath
	return func() { e.SearchPath = sessionPath }
}

func (e *executor) getPlanOptions() plan.Options { return e.getFormatter().Input }

// getNames returns the names of objects as messages print them.
func (e *executor) getNames() catalog.Names {
	return catalog.Names{Catalog: e.Catalog, SearchPath: e.SearchPath}
}

// getStoredExpressionType omits the type modifier, which applies when a row is written. That of an interval stays,
// because it determines how a literal is read.
func getStoredExpressionType(column *catalog.Column) *types.Type {
	if column.Type.Family == types.FamilyInterval {
		return column.Type.StripDomain()
	}
	return column.Type.GetBaseType()
}

func getDefaultSite(column *catalog.Column) binder.ExpressionSite {
	return binder.ExpressionSite{Clause: "DEFAULT expressions", Type: getStoredExpressionType(column)}
}

func getGeneratedSite(definition *catalog.Table, column *catalog.Column) binder.ExpressionSite {
	return binder.ExpressionSite{Clause: "column generation expressions", Table: definition, Type: getStoredExpressionType(column)}
}

// mergeDependencies returns the union of two lists.
func mergeDependencies(first, second []catalog.Dependency) []catalog.Dependency {
	for _, dependency := range second {
		if !slices.Contains(first, dependency) {
			first = append(first, dependency)
		}
	}
	return first
}

// evaluators holds the compiled expressions of one pass over a table.
type evaluators struct {
	executor *executor
	table    *catalog.Table
	open     []*exec.Evaluator
	// volatility is the highest of the compiled expressions.
	volatility builtins.Volatility
}

// compileNode returns the evaluator of an expression over the table's rows. resultType may be nil.
func (v *evaluators) compileNode(options plan.Options, node *pg.Node, resultType *types.Type) (table.Expression, error) {
	site := binder.ExpressionSite{Clause: "transform expressions", Table: v.table, Type: resultType}
	expression, err := binder.BindExpression(options, site, node)
	if err != nil {
		return nil, err
	}
	evaluator := exec.NewEvaluator(v.executor.Environment, expression)
	v.open, v.volatility = append(v.open, evaluator), max(v.volatility, expression.Volatility)
	if resultType == nil || !resultType.ContainsDomain {
		return evaluator.Evaluate, nil
	}
	return func(row []types.Datum) (types.Datum, error) {
		value, err := evaluator.Evaluate(row)
		if err != nil {
			return value, err
		}
		return value, exec.CheckDomains(v.executor.Environment, resultType, value)
	}, nil
}

// pinCatalog returns transform, whose functions will see the present catalog even after a rewrite has replaced the
// table's storage.
func (e *executor) pinCatalog(transform table.Expression) table.Expression {
	rowSource := e.Catalog
	return func(row []types.Datum) (types.Datum, error) {
		defer e.useCatalog(rowSource)()
		return transform(row)
	}
}

func (e *executor) bindIndexText(definition *catalog.Table, text string) (*plan.Expression, error) {
	return binder.BindStoredExpression(e.getPlanOptions(), binder.ExpressionSite{Clause: "index expressions", Table: definition}, text)
}

// compileIndexText is a table.Compiler.
func (v *evaluators) compileIndexText(text string) (table.Expression, error) {
	expression, err := v.executor.bindIndexText(v.table, text)
	if err != nil {
		return nil, err
	}
	evaluator := exec.NewIndexEvaluator(v.executor.Environment, v.table, expression)
	v.open = append(v.open, evaluator)
	return evaluator.Evaluate, nil
}

func (v *evaluators) compileText(text string) (table.Expression, error) {
	return v.compileTypedText(text, nil)
}

func (v *evaluators) compileTypedText(text string, resultType *types.Type) (table.Expression, error) {
	node, err := parser.ParseStoredExpression(text)
	if err != nil {
		return nil, err
	}
	return v.compileNode(v.executor.getPlanOptions().ForStoredText(), node, resultType)
}

func (v *evaluators) close() {
	for _, evaluator := range v.open {
		evaluator.Close()
	}
}

// runStatement calls visit for each row of a statement.
func (e *executor) runStatement(statement *exec.Statement, visit func(row []types.Datum) error) error {
	return e.runStatementOfPath(statement, e.SearchPath, visit)
}

// runStatementOfPath is runStatement for a statement that was bound with literalPath.
func (e *executor) runStatementOfPath(statement *exec.Statement, literalPath catalog.SearchPath, visit func(row []types.Datum) error) error {
	cursor, err := statement.Start(e.Environment, e.arguments.Values)
	if err != nil {
		return err
	}
	defer cursor.Close()
	cursor.SetLiteralPath(literalPath)
	for {
		row, err := cursor.Next()
		if row == nil || err != nil {
			return err
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}

// runText is runStatement for SQL text that qualifies the names of the user's objects.
func (e *executor) runText(text string, visit func(row []types.Datum) error) error {
	node, err := parser.ParseStatement(text)
	if err != nil {
		return err
	}
	statement, err := exec.Compile(e.getPlanOptions().ForStoredText(), node)
	if err != nil {
		return err
	}
	return e.runStatement(statement, visit)
}
