package plpgsql

import (
	"fmt"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// frameOverhead approximates the stack of one call, in bytes.
	frameOverhead = 4 << 10
	// bytesPerStep is the size of assigned data that one step of the meter stands for.
	bytesPerStep = 64
)

// jumpTarget is a block or loop that EXIT or CONTINUE can name.
type jumpTarget struct {
	label  string
	isLoop bool
}

// jump is a transfer of control. The zero value proceeds to the next statement.
type jump struct {
	target     *jumpTarget
	isContinue bool
}

// returnJump leaves the routine.
var returnJump = jump{target: new(jumpTarget)}

// action executes one statement.
type action func(*frame) (jump, error)

type statement struct {
	line int
	name string
	run  action
}

// target is a variable, or a field or an element of one, that receives a value.
type target struct {
	slot       int
	fields     []string
	subscripts []subscript
	isSlice    bool
	// elementPart selects a part of the element that subscripts select. It has fields, and the same slot.
	elementPart *target
}

// frame is the state of one call.
type frame struct {
	runtime     *Runtime
	environment *exec.Environment
	program     *program
	caller      *frame        // The routine that runs this one, or nil.
	values      []types.Datum // By slot.
	// variables are those of program, with the types that they have in catalog.
	variables []variable
	catalog   *catalog.Catalog
	// ownedArrays is nil, or has for each slot the array that nothing but the variable refers to, if any.
	ownedArrays []*types.Array
	// sizes has the bytes charged for each slot, and chargedSize is the total of the frame.
	sizes       []int
	chargedSize int
	rowCount    int64 // Of the last SQL statement.
	// current is the innermost running statement. An error leaves it at the one that failed.
	current *statement
	// statementText is the SQL statement that current runs, or empty.
	statementText string
	// caught is the error that the innermost running handler handles.
	caught    *sqlstate.Error
	result    types.Datum
	resultSet []types.Datum
	// unconvertedResultType is the type of result while that awaits its conversion, and otherwise nil.
	unconvertedResultType *types.Type
	// protectedDepth counts the running blocks of this call that have handlers.
	protectedDepth int
	// suspended, if set, can take over the final query of an SQL function.
	suspended *suspendedCall
}

func (r *Runtime) newFrame(environment *exec.Environment, called *program) *frame {
	environment.CatalogObserver.ReadTypes(called.typeDefinerOIDs)
	count := len(called.variables)
	return &frame{
		runtime: r, environment: environment, program: called, variables: called.variables, catalog: environment.Catalog,
		values: make([]types.Datum, count), sizes: make([]int, count),
	}
}

func (f *frame) charge(size int) error {
	if size < 0 {
		f.environment.Meter.Shrink(-size)
	} else if err := f.environment.Meter.Grow(size); err != nil {
		return err
	}
	f.chargedSize += size
	return nil
}

func (f *frame) run() error { return f.runAsInnermost(f.runBody) }

// runAsInnermost calls run with f on top of the call stack, and then releases the memory that f was charged.
func (f *frame) runAsInnermost(run func() error) error {
	meter := f.environment.Meter
	if err := meter.EnterCall(); err != nil {
		return err
	}
	f.caller, f.runtime.innermost = f.runtime.innermost, f
	defer func() {
		f.runtime.innermost = f.caller
		meter.LeaveCall()
		meter.Shrink(f.chargedSize)
		f.chargedSize = 0
	}()
	if f.program.function.Volatility == catalog.Volatile {
		if err := f.environment.RecordEffect(); err != nil {
			return err
		}
		defer f.runtime.SwapStableSavepoint(f.runtime.SwapStableSavepoint(0))
	}
	if err := f.charge(frameOverhead + len(f.values)*types.DatumSize); err != nil {
		return err
	}
	return run()
}

func (f *frame) runBody() error {
	if f.program.function.Language == catalog.LanguagePLpgSQL {
		f.setFound(false)
	}
	result, err := f.runStatements(f.program.body)
	if err == nil && result != returnJump {
		err = f.returnImplicitly()
	} else if err == nil && f.unconvertedResultType != nil {
		f.result, err = f.convertResult(f.result, f.unconvertedResultType)
	}
	return f.addContext(err)
}

// addContext names the current statement in err. The context of a deep recursion is cut off.
func (f *frame) addContext(err error) error {
	const maxContextLength = 4 << 10
	if err == nil || len(sqlstate.Convert(err).Where) > maxContextLength {
		return err
	}
	return exec.AddErrorContext(err, f.describeCurrent())
}

// describeCallStack returns one line for each running routine, innermost first, after the SQL statement that it runs.
func (f *frame) describeCallStack() string {
	lines := []string{f.describeCurrent()}
	for caller := f.caller; caller != nil; caller = caller.caller {
		if caller.statementText != "" {
			lines = append(lines, formatStatementContext(caller.statementText))
		}
		lines = append(lines, caller.describeCurrent())
	}
	return strings.Join(lines, "\n")
}

func (f *frame) describeCurrent() string {
	switch {
	case f.current == nil:
		return f.program.describe()
	case f.program.function.Language == catalog.LanguageSQL:
		return fmt.Sprintf("%s statement %d", f.program.describe(), f.current.line)
	}
	return fmt.Sprintf("%s line %d at %s", f.program.describe(), f.current.line, f.current.name)
}

func (f *frame) runStatements(statements []statement) (jump, error) {
	enclosing := f.current
	// An empty loop body must still be cancellable.
	if err := f.environment.Meter.Step(1 + 2*len(statements)); err != nil {
		return jump{}, err
	}
	for i := range statements {
		f.current = &statements[i]
		if err := f.refreshVariables(); err != nil {
			return jump{}, err
		}
		if result, err := statements[i].run(f); err != nil {
			return jump{}, err
		} else if result.target != nil {
			f.current = enclosing
			return result, nil
		}
	}
	f.current = enclosing
	return jump{}, nil
}

func (f *frame) setFound(isFound bool) { f.values[f.program.foundSlot] = types.NewBool(isFound) }

// getType returns the current type of a variable.
func (f *frame) getType(slot int) *types.Type {
	return getActualType(f.values[slot], f.variables[slot].declaredType)
}

// getActualType returns the type that a record carries, and staticType for any other value.
func getActualType(value types.Datum, staticType *types.Type) *types.Type {
	if staticType.Family == types.FamilyRecord && !value.IsNull() {
		return value.GetRecord().Type
	}
	return staticType
}

// setVariable stores a value that has the variable's declared type.
func (f *frame) setVariable(slot int, value types.Datum) error {
	if declared := &f.variables[slot]; declared.isNotNull && value.IsNull() {
		return sqlstate.Errorf(sqlstate.NullValueNotAllowed, `null value cannot be assigned to variable "%s" declared NOT NULL`, declared.name)
	}
	size := value.GetMemorySize() - types.DatumSize
	if size > 0 || f.sizes[slot] > 0 {
		if err := f.charge(size - f.sizes[slot]); err != nil {
			return err
		}
	}
	f.releaseArrays(slot)
	f.values[slot], f.sizes[slot] = value, size
	return f.environment.Meter.Step(size / bytesPerStep)
}

// resolveField returns the index of a field of a variable's record, which has the type rowType.
func (f *frame) resolveField(slot int, rowType *types.Type, name string) (int, error) {
	variableName := f.variables[slot].name
	if rowType == types.AnyRecord {
		return 0, sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, `record "%s" is not assigned yet`, variableName).
			WithDetail("The tuple structure of a not-yet-assigned record is indeterminate.")
	}
	index := findField(rowType, name)
	if index < 0 {
		return 0, sqlstate.Errorf(sqlstate.UndefinedColumn, `record "%s" has no field "%s"`, variableName, name)
	}
	return index, nil
}

// resolveTargetType returns the type that destination accepts.
func (f *frame) resolveTargetType(destination *target) (*types.Type, error) {
	result := f.variables[destination.slot].declaredType
	if len(destination.fields) > 0 {
		result = f.getType(destination.slot)
	}
	for part := destination; part != nil; part = part.elementPart {
		for _, name := range part.fields {
			index, err := f.resolveField(part.slot, result, name)
			if err != nil {
				return nil, err
			}
			result = result.Fields[index].Type
		}
		if len(part.subscripts) > 0 {
			var err error
			if result, err = getSubscriptedType(result, part.isSlice); err != nil {
				return nil, err
			}
		}
	}
	return result, nil
}

func (f *frame) assignExpression(destination *target, expression *fragment) error {
	targetType, err := f.resolveTargetType(destination)
	if err != nil {
		return err
	}
	value, valueType, err := f.evaluate(expression, targetType)
	if err != nil {
		return err
	}
	return f.assign(destination, value, valueType)
}

// initializeVariable is assignExpression for an initial value or a cursor's argument, whose literal ignores the modifier of an interval.
func (f *frame) initializeVariable(destination *target, expression *fragment) error {
	value, valueType, err := f.evaluate(expression, f.variables[destination.slot].declaredType.StripIntervalModifier())
	if err != nil {
		return err
	}
	return f.assign(destination, value, valueType)
}

// maxCopiedValueSize bounds the values that an assignment copies.
const maxCopiedValueSize = 16 << 10

func (f *frame) assign(destination *target, value types.Datum, valueType *types.Type) error {
	// The value may be a part of a large one, such as an element of its array, for which the variable is not charged.
	if valueType.Length < 0 && valueType.Element == nil && valueType.Family != types.FamilyRecord && value.GetMemorySize() <= maxCopiedValueSize {
		value = value.Clone()
	}
	slot := destination.slot
	declared := f.variables[slot].declaredType
	if len(destination.subscripts) > 0 && len(destination.fields) == 0 && !destination.isSlice && declared.Element != nil && declared.Domain == nil {
		return f.assignElement(destination, value, valueType)
	}
	value, err := f.replacePart(destination, destination.fields, f.values[slot], declared, value, valueType)
	if err != nil {
		return err
	}
	return f.setVariable(slot, value)
}

// replacePart returns container with the part that fields and destination's subscripts select replaced by value.
func (f *frame) replacePart(destination *target, fields []string, container types.Datum, containerType *types.Type,
	value types.Datum, valueType *types.Type) (types.Datum, error) {
	if len(fields) == 0 && len(destination.subscripts) == 0 {
		return f.convert(value, valueType, containerType)
	}
	var err error
	if len(fields) == 0 {
		container, err = f.replaceSubscripted(destination, container, containerType, value, valueType)
	} else {
		container, err = f.replaceField(destination, fields, container, containerType, value, valueType)
	}
	if err == nil && containerType.Domain != nil {
		err = exec.CheckDomains(f.environment, containerType, container)
	}
	return container, err
}

func (f *frame) replaceField(destination *target, fields []string, container types.Datum, containerType *types.Type,
	value types.Datum, valueType *types.Type) (types.Datum, error) {
	rowType := getActualType(container, containerType)
	index, err := f.resolveField(destination.slot, rowType, fields[0])
	if err != nil {
		return types.Null, err
	}
	values := make([]types.Datum, len(rowType.Fields))
	if !container.IsNull() {
		copy(values, container.GetRecord().Values)
	}
	values[index], err = f.replacePart(destination, fields[1:], values[index], rowType.Fields[index].Type, value, valueType)
	return types.NewRecord(rowType, values), err
}

// assignRow stores a row in one row variable, or else column by column. A nil row stands for NULLs.
func (f *frame) assignRow(targets []*target, row []types.Datum, rowType *types.Type) error {
	values := make([]types.Datum, len(rowType.Fields))
	copy(values, row)
	if first := targets[0]; len(targets) == 1 && len(first.fields) == 0 && f.variables[first.slot].declaredType.Family == types.FamilyRecord {
		if declared := f.variables[first.slot].declaredType; row == nil && declared.Fields != nil && len(first.subscripts) == 0 {
			// The NULLs of a missing row need not satisfy the domains of the variable's fields.
			rowType, values = declared, make([]types.Datum, len(declared.Fields))
		}
		return f.assign(first, types.NewRecord(rowType, values), rowType)
	}
	for i, destination := range targets {
		value, valueType := types.Null, types.Text
		if i < len(values) {
			value, valueType = values[i], rowType.Fields[i].Type
		}
		if err := f.assign(destination, value, valueType); err != nil {
			return err
		}
	}
	return nil
}

// convert is convertValue followed by the checks of the domains in target. The fields of a record are checked only
// by convertRecord, when the record changes its type.
func (f *frame) convert(value types.Datum, source, target *types.Type) (types.Datum, error) {
	value, err := f.convertValue(value, source, target)
	if err == nil && target.ContainsDomain && (target.Domain != nil || source.Family != types.FamilyRecord) {
		err = exec.CheckDomains(f.environment, target, value)
	}
	return value, err
}

// convertValue applies the assignment cast, or else converts through text, as PL/pgSQL does.
func (f *frame) convertValue(value types.Datum, source, target *types.Type) (types.Datum, error) {
	switch isRecord := source.Family == types.FamilyRecord; {
	case value.IsNull():
		return value, nil
	case isRecord && target.Family == types.FamilyRecord:
		return f.convertRecord(value, target)
	case source.Is(target) && (target.Typmod == types.NoTypmod || target.Typmod == source.Typmod):
		return f.convertVersion(value, target)
	case target.Is(types.AnyRecord):
		return value, sqlstate.Errorf(sqlstate.DatatypeMismatch, "cannot assign non-composite value to a record variable")
	}
	if source.Is(types.Unknown) && target.StripIntervalModifier() != target {
		source = types.Text
	}
	if cast, isFound := builtins.FindCast(source, target, builtins.Assignment); isFound && cast.Eval == nil {
		return value, nil
	} else if isFound {
		return cast.Eval(&f.environment.Context, value)
	}
	value, err := target.StripIntervalModifier().ParseText(&f.environment.Settings, source.FormatText(&f.environment.Settings, value))
	if err != nil {
		return value, err
	}
	return target.ApplyTypmod(value, false)
}

// convertRecord converts by position. It drops surplus fields, and sets missing ones to NULL.
func (f *frame) convertRecord(value types.Datum, target *types.Type) (_ types.Datum, err error) {
	record := value.GetRecord()
	if record.Type == target || target == types.AnyRecord {
		return value, nil
	}
	if record.Type.Is(target) && isNamedRowType(target) {
		return f.convertVersion(value, target)
	}
	values := make([]types.Datum, len(target.Fields))
	for i, field := range target.Fields {
		fieldType := field.Type
		if i < len(record.Values) {
			values[i], fieldType = record.Values[i], record.Type.Fields[i].Type
			// A value that has the field's domain stays unchecked, such as a NULL from an outer join.
			if fieldType.Domain != nil && field.Type.Domain != nil && fieldType.Domain.OID == field.Type.Domain.OID {
				continue
			}
		}
		if values[i], err = f.convert(values[i], fieldType, field.Type); err != nil {
			return types.Null, err
		}
	}
	return types.NewRecord(target, values), nil
}

// isSameType reports whether a plan for values of type a can read values of type b.
func isSameType(a, b *types.Type) bool {
	if a == b || a == nil || b == nil {
		return a == b
	}
	return a.Is(b) && a.Typmod == b.Typmod && a.GetCollation() == b.GetCollation() && isSameType(a.Element, b.Element) &&
		slices.Equal(a.Labels, b.Labels) && slices.EqualFunc(a.Fields, b.Fields, func(x, y types.Field) bool {
		return x.Name == y.Name && x.ColumnID == y.ColumnID && isSameType(x.Type, y.Type)
	})
}
