package exec

import (
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Statement is an executable statement. It is safe for concurrent use by any sessions and tenants whose catalog it
// was compiled with.
type Statement struct {
	*plan.Statement
	cursors sync.Pool
}

// Compile binds and plans a SELECT, INSERT, UPDATE, DELETE or EXPLAIN statement.
func Compile(options plan.Options, node *pg.Node) (*Statement, error) {
	planned, err := plan.Compile(options, node)
	if err != nil {
		return nil, err
	}
	return &Statement{Statement: planned}, nil
}

// GetMemorySize estimates the heap bytes that the statement retains.
func (s *Statement) GetMemorySize() int { panic("pending") }

// Start begins an execution, which sees the transaction's writes so far and none made later. It reads nothing until
// the first Next. parameters has one value per ParameterTypes, and is retained until Close.
func (s *Statement) Start(environment *Environment, parameters []types.Datum) (*Cursor, error) {
	panic("pending")
}

// Cursor is one execution of a Statement. It holds no lock or goroutine, so it can stay suspended between calls.
type Cursor struct{}

// Next returns the next row, which is valid until the next call, or nil after the last. A statement that modifies
// data has done all its work when the first call returns. After an error, only Close may be called.
func (c *Cursor) Next() ([]types.Datum, error) { panic("pending") }

// GetRowCount returns the number of rows so far: those affected by INSERT, UPDATE or DELETE, or else those returned.
func (c *Cursor) GetRowCount() int64 { panic("pending") }

// Close releases the cursor's memory. It must be called exactly once, and the cursor must not be used afterwards.
func (c *Cursor) Close() { panic("pending") }

// Evaluator evaluates a standalone expression. It is not safe for concurrent use.
type Evaluator struct{}

// NewEvaluator returns an evaluator of expression. The caller closes it.
func NewEvaluator(environment *Environment, expression *plan.Expression) *Evaluator { panic("pending") }

// Evaluate returns the expression's value for row, which has one value per plan.Expression.Inputs.
func (v *Evaluator) Evaluate(row []types.Datum) (types.Datum, error) { panic("pending") }

// Close releases the evaluator's memory.
func (v *Evaluator) Close() { panic("pending") }
