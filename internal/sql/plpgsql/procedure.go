package plpgsql

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// procedureAlias is the function name under which the binder sees the procedures that a CALL can denote.
const procedureAlias = "called procedure"

// CompileCall plans CALL as a query over the procedure's result, which has one row with the output parameters, if any.
func CompileCall(options plan.Options, statement *pg.CallStmt) (*exec.Statement, error) {
	compiled, _, err := compileCall(options, statement, false)
	return compiled, err
}

// selectFields returns SELECT * FROM call.
func selectFields(call *pg.Node) *pg.SelectStmt {
	return &pg.SelectStmt{
		TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, -1), -1)},
		FromClause: []*pg.Node{pg.MakeSimpleRangeFunctionNode([]*pg.Node{pg.MakeListNode([]*pg.Node{call, {}})})},
	}
}

// compileCall is CompileCall, and also returns the call of the procedure in that plan. If expandsRecord is set, a single output
// parameter of a row type has a column for each field.
func compileCall(options plan.Options, statement *pg.CallStmt, expandsRecord bool) (*exec.Statement, *builtins.Call, error) {
	schemaName, name, err := catalog.SplitName(statement.Funccall.Funcname)
	if err != nil {
		return nil, nil, err
	}
	candidates := listProcedures(options, schemaName, name)
	for _, candidate := range candidates {
		candidate.ReturnsSingleColumn = !expandsRecord && len(candidate.Columns) == 1
	}
	lookupOthers := options.LookupSystemFunctions
	options.LookupSystemFunctions = func(name string) []*builtins.Function {
		if name == procedureAlias {
			return candidates
		}
		return lookupOthers(name)
	}
	call := proto.CloneOf(statement.Funccall)
	call.Funcname = []*pg.Node{pg.MakeStrNode(procedureAlias)}
	query := selectFields(&pg.Node{Node: &pg.Node_FuncCall{FuncCall: call}})
	compiled, err := exec.Compile(options, &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}})
	if err != nil {
		renamed := *sqlstate.Convert(err)
		if suffix, isAboutProcedure := strings.CutPrefix(renamed.Message, "function "+procedureAlias); isAboutProcedure {
			renamed.Message = "procedure " + catalog.JoinName(schemaName, name) + suffix
			renamed.Hint = strings.Replace(renamed.Hint, "function", "procedure", 1)
		}
		return nil, nil, &renamed
	}
	compiled.ReturnsRows = !compiled.Columns[0].Type.Is(types.Void)
	return compiled, compiled.Query.From.Functions[0].Expr.Call, nil
}

func listProcedures(options plan.Options, schemaName, name string) []*builtins.Function {
	var candidates []*builtins.Function
	for _, procedure := range options.Catalog.FindFunctions(options.SearchPath, schemaName, name) {
		if procedure.IsProcedure {
			candidates = append(candidates, binder.DescribeUserFunction(describeRoutine(procedure)))
		}
	}
	return candidates
}

// describeRoutine describes a procedure as a function. CALL passes an argument for an OUT parameter too.
func describeRoutine(routine *catalog.Function) *catalog.Function {
	if !routine.IsProcedure {
		return routine
	}
	function := *routine
	function.IsProcedure, function.ReturnType, function.Parameters = false, types.Void, slices.Clone(routine.Parameters)
	for i := range function.Parameters {
		parameter := &function.Parameters[i]
		if !parameter.Mode.IsOutput() {
			continue
		}
		parameter.Mode = catalog.ModeInOut
		if function.ReturnType == types.Void {
			function.ReturnType = parameter.Type
		} else {
			function.ReturnType = types.AnyRecord
		}
	}
	return &function
}

// clearOutputArguments sets the OUT parameters of procedure to NULL, whatever CALL has passed for them.
func (f *frame) clearOutputArguments(procedure *catalog.Function) {
	for i, parameter := range procedure.Parameters {
		if parameter.Mode == catalog.ModeOut {
			f.values[f.program.inputSlots[i]] = types.Null
		}
	}
}

// makeCallAction returns the action of CALL in a body, which assigns the output parameters to their arguments.
func makeCallAction(source *fragment, statement *pg.CallStmt) action {
	return func(f *frame) (jump, error) {
		planned, err := f.prepare(source)
		if err != nil {
			return jump{}, err
		}
		var into *intoClause
		if planned.ReturnsRows {
			if into, err = f.findOutputArguments(source, statement, planned.procedureCall); err != nil {
				return jump{}, err
			}
		}
		err = f.runQueryInto(planned, f.values, into, nil)
		return jump{}, err
	}
}

func (f *frame) findOutputArguments(source *fragment, statement *pg.CallStmt, call *builtins.Call) (*intoClause, error) {
	function, _ := call.Function.Definition.(*catalog.Function)
	into := &intoClause{assignsColumns: true}
	for index, parameter := range function.Parameters {
		if !parameter.Mode.IsOutput() {
			continue
		}
		var names []string
		if position := slices.Index(call.ParameterIndexes, index); position >= 0 {
			argument := statement.Funccall.Args[position]
			if named := argument.GetNamedArgExpr(); named != nil {
				argument = named.Arg
			}
			names = catalog.GetStrings(argument.GetColumnRef().GetFields())
		}
		slot, nameCount := 0, 0
		if len(names) > 0 {
			slot, nameCount = source.names.resolve(names, f.variables)
		}
		if nameCount == 0 || f.variables[slot].isConstant {
			return nil, sqlstate.Errorf(sqlstate.SyntaxError,
				`procedure parameter "%s" is an output parameter but corresponding argument is not writable`, parameter.Name)
		}
		into.targets = append(into.targets, &target{slot: slot, fields: names[nameCount:]})
	}
	return into, nil
}
