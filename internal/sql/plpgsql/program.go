package plpgsql

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// signature is a function with the types of one call in place of its polymorphic ones.
type signature struct {
	function       *catalog.Function
	parameterTypes []*types.Type // Parallels function.Parameters.
	// resultType is the type of one result. For a trigger it is the table's row type.
	resultType *types.Type
	// collation is that of the arguments. It replaces the collation of every variable without a COLLATE clause.
	collation collation.Collation
	// transitionNames are the names of a trigger's old and new transition tables, or empty.
	transitionNames [2]string
}

// newSignature leaves polymorphic types unresolved if call is nil. It takes only OIDs from the types of call, which may
// belong to an earlier catalog than current.
func newSignature(current *catalog.Catalog, function *catalog.Function, call *builtins.Call) signature {
	result := signature{function: function, resultType: function.ReturnType}
	if function.ReturnType.Is(types.Trigger) {
		result.resultType = types.AnyRecord
	} else if call != nil && function.ReturnType.IsPolymorphic() {
		result.resultType = resolveCallType(current, call.Result)
	}
	// PostgreSQL binds a standard body at its creation.
	if call != nil && !function.HasStandardBody {
		result.collation = call.Collation
	}
	var outputs []types.Field
	inputCount := 0
	for _, parameter := range function.Parameters {
		parameterType := parameter.Type
		if call != nil && parameterType.IsPolymorphic() {
			parameterType = resolveCallType(current, resolveParameterType(call, parameter, inputCount, len(outputs)))
		}
		result.parameterTypes = append(result.parameterTypes, parameterType.WithCollation(result.collation))
		if parameter.Mode.IsInput() {
			inputCount++
		}
		if parameter.Mode.IsOutput() {
			outputs = append(outputs, types.Field{Name: parameter.Name, Type: parameterType})
		}
	}
	if len(outputs) > 1 {
		result.resultType = types.NewRecordType(outputs)
	} else if len(outputs) == 1 {
		result.resultType = outputs[0].Type
	}
	return result
}

// resolveCallType returns the type of current that has the OID of t. If that has been dropped, it returns a polymorphic
// type, which checkResolved rejects.
func resolveCallType(current *catalog.Catalog, t *types.Type) *types.Type {
	return cmp.Or(current.GetType(t.GetCatalogOID()), types.AnyElement)
}

// resolveParameterType returns the type of a polymorphic parameter in call, or its declared type if call does not tell.
func resolveParameterType(call *builtins.Call, parameter catalog.Parameter, inputIndex, outputIndex int) *types.Type {
	switch argument := slices.Index(call.ParameterIndexes, inputIndex); {
	case !parameter.Mode.IsInput() && len(call.Function.Columns) == 1:
		return call.Result
	case !parameter.Mode.IsInput() && outputIndex < len(call.Columns):
		return call.Columns[outputIndex].Type
	case !parameter.Mode.IsInput() || argument < 0:
		return parameter.Type
	case parameter.Mode == catalog.ModeVariadic && call.ArgumentTypes[argument].Element == nil:
		return call.ArgumentTypes[argument].GetArrayType()
	default:
		return call.ArgumentTypes[argument]
	}
}

// variable describes one slot of a frame.
type variable struct {
	name string
	// declaredType is types.AnyRecord for a record variable, whose fields are those of its current value.
	declaredType          *types.Type
	isConstant, isNotNull bool
	cursor                *boundCursor // Set if the variable is declared as CURSOR FOR a query.
}

// namespace is an immutable list of the names in scope, innermost first.
type namespace struct {
	parent *namespace
	label  string // Of the block or function that declares the name.
	name   string
	slot   int
}

// resolve finds the variable that starts a dotted name, and returns its slot and the number of names that denote it.
// The count is zero if there is none.
func (n *namespace) resolve(names []string, variables []variable) (slot, nameCount int) {
	for ; n != nil; n = n.parent {
		if n.name == names[0] && (len(names) == 1 || variables[n.slot].declaredType.Family == types.FamilyRecord) {
			return n.slot, 1
		}
		if len(names) > 1 && n.label == names[0] && n.name == names[1] {
			return n.slot, 2
		}
	}
	return 0, 0
}

// program is a parsed body. It is immutable apart from the plans that its fragments cache.
type program struct {
	signature
	variables []variable
	// typeDefinerOIDs covers the types of variables, and the relations that %TYPE names.
	typeDefinerOIDs []catalog.OID
	// The parameters that $1, $2 and so on denote have the first parameterCount slots.
	parameterCount          int
	inputSlots, outputSlots []int
	foundSlot               int
	// triggerSlot is the first slot of triggerVariables, and usesTriggerDetails is set if the body may read a TG_ one.
	triggerSlot        int
	usesTriggerDetails bool
	// transitionSlots parallels transitionNames.
	transitionSlots [2]int
	precedence      plan.VariablePrecedence
	// canEndTransaction is set if the body has COMMIT, ROLLBACK or CALL, or a DO that may have one.
	canEndTransaction bool
	// sqlStatements are the statements of an SQL function.
	sqlStatements []*fragment
	body          []statement
	// cacheEntry is that of Host.LoadPlan, and spareSize the part of its weight that no plan has taken.
	cacheEntry any
	spareSize  atomic.Int64
}

func compileProgram(options plan.Options, called signature) (compiled *program, err error) {
	p := newBodyParser(options, &program{signature: called})
	defer p.recoverFailure(&err)
	p.declareParameters()
	if called.function.Language == catalog.LanguageSQL {
		p.parseSQLBody()
	} else {
		p.parseBody()
	}
	for _, declared := range p.program.variables {
		p.program.useType(declared.declaredType)
	}
	return p.program, nil
}

func (p *program) useType(t *types.Type) {
	p.typeDefinerOIDs = catalog.AppendDefinerOIDs(p.typeDefinerOIDs, t)
}

// checkResolved fails if a polymorphic type remains, whose values could not be interpreted.
func (p *program) checkResolved() error {
	if p.resultType.IsPolymorphic() || slices.ContainsFunc(p.parameterTypes, (*types.Type).IsPolymorphic) {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, `could not determine actual argument type for polymorphic function "%s"`, p.function.Name)
	}
	return nil
}

func (p *program) isTrigger() bool { return p.function.ReturnType.Is(types.Trigger) }

// describe returns the routine's name in the context of an error.
func (p *program) describe() string {
	if p.function.Language == catalog.LanguageSQL {
		return `SQL function "` + p.function.Name + `"`
	}
	if p.function.Name == "" {
		return "PL/pgSQL function inline_code_block"
	}
	var typeNames []string
	for _, inputType := range p.function.GetInputTypes() {
		typeNames = append(typeNames, inputType.String())
	}
	return "PL/pgSQL function " + types.QuoteIdentifier(p.function.Name) + "(" + strings.Join(typeNames, ",") + ")"
}

// declare adds a variable to the current block.
func (p *bodyParser) declare(declared variable) int {
	p.program.variables = append(p.program.variables, declared)
	slot := len(p.program.variables) - 1
	p.addName(declared.name, slot)
	return slot
}

func (p *bodyParser) addName(name string, slot int) {
	p.names = &namespace{parent: p.names, label: p.label, name: name, slot: slot}
}

func (p *bodyParser) declareParameters() {
	compiled, function := p.program, p.program.function
	p.label = function.Name
	for i, parameter := range function.Parameters {
		// An SQL function neither numbers nor names its output parameters.
		if function.Language == catalog.LanguageSQL && !parameter.Mode.IsInput() {
			continue
		}
		slot := p.declare(variable{name: parameter.Name, declaredType: compiled.parameterTypes[i]})
		if parameter.Mode.IsInput() {
			compiled.inputSlots = append(compiled.inputSlots, slot)
		}
		if parameter.Mode.IsOutput() {
			compiled.outputSlots = append(compiled.outputSlots, slot)
		}
	}
	compiled.parameterCount = len(compiled.variables)
}
