package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

type functionScan struct {
	execution  *execution
	functions  []*tableFunction
	ordinality plan.ColumnID
	rowCount   int64
	finalExprs argumentList
}

// tableFunction yields the rows of one function of a functionScan.
type tableFunction struct {
	execution *execution
	plan.TableFunction
	// args are the arguments of a set-returning function, or else the scalar expression itself.
	args         argumentList
	returnsSet   bool
	iterator     builtins.RowIterator // Nil once exhausted.
	row          []types.Datum
	memory       memoryCharge
	bufferedRows []types.Datum
	suspended    SuspendedCall
	// isInlinableSite is set if the call's position and arguments allow PostgreSQL to inline it.
	isInlinableSite bool
}

func (e *execution) buildFunctionScan(node *plan.FunctionScan) operator {
	o := &functionScan{execution: e, ordinality: node.Ordinality}
	o.finalExprs.eager = e.compileList(node.FinalExprs)
	for _, definition := range node.Functions {
		expr := definition.Expr
		function := &tableFunction{execution: e, TableFunction: definition, memory: memoryCharge{execution: e},
			returnsSet: expr.Kind == plan.ExprCall && expr.Call.Function.Kind == builtins.KindSetReturning}
		width := 1
		if !function.returnsSet {
			function.args.eager = e.compileList([]*plan.Expr{expr})
			if definition.HasSingleCalls {
				call := &function.args.eager.operands[0]
				call.evaluate = e.trackSingleCalls(call.evaluate)
			}
		} else {
			function.args = e.compileArguments(expr)
			function.isInlinableSite = !definition.IsInSelectList && len(node.Functions) == 1 && node.Ordinality == 0 &&
				!expr.IsVolatile() && !expr.ContainsKind(plan.ExprSubquery)
			if !isUserFunction(expr.Call) {
				width = len(expr.Call.Columns)
			} else if definition.IsInSelectList && e.isObservedBy(expr.Call.Function) {
				e.observingCallCount++
			}
		}
		function.row = e.newScratch(width)
		e.addCloser(function.reset)
		o.functions = append(o.functions, function)
	}
	return o
}

func (o *functionScan) open(int) error {
	o.rowCount = 0
	for _, function := range o.functions {
		if err := function.open(); err != nil {
			return err
		}
	}
	return nil
}

func (o *functionScan) next() (bool, error) {
	hasAnyRow := false
	for _, function := range o.functions {
		hasRow, err := function.next()
		if err != nil {
			return false, err
		}
		hasAnyRow = hasAnyRow || hasRow
	}
	if !hasAnyRow {
		_, err := o.finalExprs.evaluate(o.execution.context)
		return false, err
	}
	o.rowCount++
	o.execution.registers[o.ordinality] = types.NewInt(o.rowCount)
	return o.execution.step()
}

func (f *tableFunction) reset() {
	if f.suspended != nil {
		f.suspended.Close()
	}
	f.iterator, f.bufferedRows, f.suspended = nil, nil, nil
	f.memory.clear()
}

func (f *tableFunction) open() error {
	f.reset()
	e, call := f.execution, f.Expr.Call
	args, err := f.args.evaluate(e.context)
	switch {
	case err != nil:
		return err
	case !f.returnsSet:
		f.bufferedRows = args
	case !call.Function.AcceptsNull && hasNull(args):
		return nil
	case isUserFunction(call):
		if err := e.authorizeCall(call); err != nil {
			return err
		}
		if f.isInlinableSite && e.needsStartIdentity(call) {
			f.suspended, err = e.startInlinedCall(call, args)
		} else {
			// The result of a cursor need not fit in the query memory.
			isStreamed := f.IsInSelectList || e.suspension != nil && f.isInlinableSite && e.isInlinable(call)
			f.bufferedRows, f.suspended, err = e.environment.Routines.CallSetFunction(e.environment, call, args, isStreamed)
		}
		if err != nil {
			return err
		} else if f.suspended != nil {
			f.iterator = e.trackCallerWrites(call.Function, f.suspended.ReadRow)
			return nil
		}
	default:
		usedSize := e.meter.GetUsedSize()
		f.iterator, err = call.Rows(e.context, args)
		f.memory.adopt(e.meter.GetUsedSize() - usedSize)
		return err
	}
	f.iterator = f.readBufferedRow
	return f.memory.grow(types.GetRowMemorySize(f.bufferedRows))
}

func (f *tableFunction) readBufferedRow(row []types.Datum) (bool, error) {
	if len(f.bufferedRows) == 0 {
		return false, nil
	}
	row[0], f.bufferedRows = f.bufferedRows[0], f.bufferedRows[1:]
	return true, nil
}

// next writes the function's next row, or NULLs once there is none.
func (f *tableFunction) next() (hasRow bool, err error) {
	if f.iterator != nil {
		hasRow, err = f.iterator(f.row)
	}
	if hasRow && err == nil && f.returnsSet && f.Expr.Call.Function.BuildsValue {
		err = CheckDomains(f.execution.environment, f.Expr.Type, f.row[0])
	}
	switch {
	case !hasRow || err != nil:
		f.iterator = nil
		f.execution.clearRegisters(f.Columns)
		return false, err
	case f.ExpandsRecord:
		return true, f.expandRecord(f.row[0])
	case len(f.row) > len(f.Columns):
		f.execution.registers[f.Columns[0]] = types.NewRecord(f.Expr.Type, slices.Clone(f.row))
	default:
		f.execution.storeRegisters(f.Columns, f.row)
	}
	return true, nil
}

// convertSQLResult applies assignment casts to the result of an SQL function with a column definition list. It returns
// any other record, and one without such casts, unchanged.
func (f *tableFunction) convertSQLResult(record *types.Record) (*types.Record, error) {
	fields := f.Expr.Type.Fields
	if record.Type == f.Expr.Type || f.Expr.Call == nil || !f.Expr.Type.Is(types.AnyRecord) || len(record.Values) != len(fields) {
		return record, nil
	}
	if function, _ := f.Expr.Call.Function.Definition.(*catalog.Function); function == nil || function.Language != catalog.LanguageSQL {
		return record, nil
	}
	values := make([]types.Datum, len(fields))
	for i, field := range fields {
		cast, isFound := builtins.FindCast(record.Type.Fields[i].Type, field.Type, builtins.Assignment)
		if !isFound {
			return record, nil
		}
		var err error
		if values[i], err = applyCast(f.execution.environment, cast, record.Values[i]); err != nil {
			return nil, err
		}
	}
	return types.NewRecord(f.Expr.Type, values).GetRecord(), nil
}

func (f *tableFunction) expandRecord(value types.Datum) (err error) {
	if value.IsNull() {
		f.execution.clearRegisters(f.Columns)
		return nil
	}
	record := value.GetRecord()
	if record, err = f.convertSQLResult(record); err != nil {
		return err
	}
	if record.Type != f.Expr.Type && !slices.EqualFunc(record.Type.Fields, f.Expr.Type.Fields,
		func(actual, expected types.Field) bool { return isReadableAs(actual.Type, expected.Type) }) {
		return sqlstate.Errorf(sqlstate.DatatypeMismatch, "function return row and query-specified return row do not match")
	}
	f.execution.storeRegisters(f.Columns, record.Values)
	if record.Type == f.Expr.Type {
		return nil
	}
	for i, field := range f.Expr.Type.Fields {
		if register := &f.execution.registers[f.Columns[i]]; !register.IsNull() && field.Type.Typmod != record.Type.Fields[i].Type.Typmod {
			if *register, err = field.Type.ApplyTypmod(*register, false); err != nil {
				return err
			}
		}
	}
	return nil
}
