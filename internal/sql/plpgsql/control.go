package plpgsql

import (
	"slices"
	"strconv"

	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// branch is one arm of IF or CASE. Its condition is nil for ELSE.
type branch struct {
	condition *fragment
	body      []statement
}

// runBranches runs the first branch whose condition holds, and reports whether there is one.
func (f *frame) runBranches(branches []branch) (result jump, isTaken bool, err error) {
	for _, arm := range branches {
		if isTaken, err = f.isTrue(arm.condition); isTaken {
			result, err = f.runStatements(arm.body)
		}
		if isTaken || err != nil {
			break
		}
	}
	return result, isTaken, err
}

func (p *bodyParser) parseIf() action {
	var branches []branch
	for hasMore := true; hasMore; hasMore = p.accept("elsif", "elseif") {
		condition := p.parseExpression("then")
		p.expect("then")
		branches = append(branches, branch{condition, p.parseStatements("elsif", "elseif", "else", "end")})
	}
	if p.accept("else") {
		branches = append(branches, branch{body: p.parseStatements("end")})
	}
	p.expect("end", "if")
	return func(f *frame) (jump, error) {
		result, _, err := f.runBranches(branches)
		return result, err
	}
}

// parseCase keeps an operand, whose type is unknown until it is planned, as the only field of a record variable.
func (p *bodyParser) parseCase() action {
	var operand *fragment
	var holder []*target
	if !p.isAt("when") {
		operand = p.makeExpression("(" + p.readExpressionText("when") + "\n) AS operand")
		holder = []*target{{slot: p.declare(variable{name: "case operand", declaredType: types.AnyRecord})}}
	}
	names := p.names
	var branches []branch
	for p.expect("when"); len(branches) == 0 || p.accept("when"); {
		p.names = names
		text := p.readExpressionText("then")
		if operand != nil {
			text = `"case operand".operand IN (` + text + "\n)"
		}
		condition := p.makeExpression(text)
		p.expect("then")
		branches = append(branches, branch{condition, p.parseStatements("when", "else", "end")})
	}
	if p.accept("else") {
		branches = append(branches, branch{body: p.parseStatements("end")})
	}
	p.expect("end", "case")
	return func(f *frame) (jump, error) {
		if operand != nil {
			planned, err := f.prepare(operand)
			if err == nil {
				err = f.runQueryInto(planned, f.values, &intoClause{targets: holder}, nil)
			}
			if err != nil {
				return jump{}, err
			}
		}
		result, isTaken, err := f.runBranches(branches)
		if err == nil && !isTaken {
			err = sqlstate.Errorf(sqlstate.CaseNotFound, "case not found").WithHint("CASE statement is missing ELSE part.")
		}
		return result, err
	}
}

// parseJump parses EXIT or CONTINUE.
func (p *bodyParser) parseJump(keyword string) action {
	label := ""
	if !p.isAt(";", "when") {
		label = p.parseIdentifier()
	}
	result := jump{isContinue: keyword == "CONTINUE"}
	for _, candidate := range p.jumpTargets {
		if label == "" && candidate.isLoop || label != "" && candidate.label == label {
			result.target = candidate
		}
	}
	switch {
	case result.target == nil && label != "":
		p.failf(sqlstate.SyntaxError, `there is no label "%s" attached to any block or loop enclosing this statement`, label)
	case result.target == nil && result.isContinue:
		p.failf(sqlstate.SyntaxError, "CONTINUE cannot be used outside a loop")
	case result.target == nil:
		p.failf(sqlstate.SyntaxError, "EXIT cannot be used outside a loop, unless it has a label")
	case result.isContinue && !result.target.isLoop:
		p.failf(sqlstate.SyntaxError, `block label "%s" cannot be used in CONTINUE`, label)
	}
	var condition *fragment
	if p.accept("when") {
		condition = p.parseExpression(";")
	}
	return func(f *frame) (jump, error) {
		if isTaken, err := f.isTrue(condition); !isTaken {
			return jump{}, err
		}
		return result, nil
	}
}

// iterator calls runBody once per iteration, until that returns false.
type iterator func(f *frame, runBody func() (bool, error)) error

func (p *bodyParser) parseLoop(label string) (name string, run action) {
	self, leave := p.enterScope(label, true)
	var iterate iterator
	setsFound := p.isAt("for", "foreach")
	switch {
	case p.accept("while"):
		name, iterate = "WHILE", makeConditionIterator(p.parseExpression("loop"))
	case p.accept("for"):
		name, iterate = p.parseForHeader()
	case p.accept("foreach"):
		name, iterate = "FOREACH over array", p.parseForeachHeader()
	default:
		name, iterate = "LOOP", makeConditionIterator(nil)
	}
	p.expect("loop")
	body := p.parseStatements("end")
	p.expect("end", "loop")
	leave()
	return name, func(f *frame) (result jump, err error) {
		hasIterated := false
		err = iterate(f, func() (bool, error) {
			hasIterated = true
			next, err := f.runStatements(body)
			if next.target != self {
				result = next
			}
			return err == nil && (next.target == nil || next.target == self && next.isContinue), err
		})
		if setsFound && err == nil {
			f.setFound(hasIterated)
		}
		return result, err
	}
}

func makeConditionIterator(condition *fragment) iterator {
	return func(f *frame, runBody func() (bool, error)) error {
		for {
			isContinued, err := f.isTrue(condition)
			if isContinued {
				isContinued, err = runBody()
			}
			if !isContinued {
				return err
			}
		}
	}
}

func (p *bodyParser) parseForHeader() (name string, iterate iterator) {
	if iterate := p.parseCursorLoop(); iterate != nil {
		return "FOR over cursor", iterate
	}
	var counterName, lowerText string
	var isReverse bool
	if p.tryParse(func() bool {
		if !matches(p.peekSecond(), "in") || p.token.Kind == parser.TokenParameter {
			return false
		}
		counterName = p.parseIdentifier()
		p.expect("in")
		isReverse = p.accept("reverse")
		lowerText = p.readExpressionText("loop", "..")
		return p.accept("..")
	}) {
		return "FOR with integer loop variable", p.parseIntegerRange(counterName, p.makeExpression(lowerText), isReverse)
	}
	targets := p.parseTargetList()
	p.expect("in")
	open := p.parseRowSource("loop", true)
	return "FOR over SELECT rows", func(f *frame, runBody func() (bool, error)) error {
		planned, parameters, err := open(f)
		if err != nil {
			return err
		}
		hasRow, assign := false, f.makeRowAssigner(targets, planned.rowType)
		visit := func(row []types.Datum) (bool, error) {
			hasRow = true
			if err := assign(row); err != nil {
				return false, err
			}
			return runBody()
		}
		if planned.ModifiesData {
			f.runtime.writingLoopDepth++
			defer func() { f.runtime.writingLoopDepth-- }()
			// The body can assign to the variables that the query reads.
			_, err = f.runQuery(planned, slices.Clone(parameters), visit)
		} else {
			err = f.visitBufferedRows(planned, parameters, visit)
		}
		if err != nil || hasRow {
			return err
		}
		return f.assignRow(targets, nil, planned.rowType)
	}
}

func (f *frame) canEndTransaction() bool {
	return f.program.canEndTransaction && f.runtime.atomicDepth == 0
}

func (p *bodyParser) parseIntegerRange(counterName string, first *fragment, isReverse bool) iterator {
	limits := []*fragment{first, p.parseExpression("loop", "by")}
	if p.accept("by") {
		limits = append(limits, p.parseExpression("loop"))
	}
	slot := p.declare(variable{name: counterName, declaredType: types.Int4})
	return func(f *frame, runBody func() (bool, error)) error {
		values := [...]int64{0, 0, 1}
		for i, limit := range limits {
			value, err := f.evaluateAs(limit, types.Int4)
			if err != nil {
				return err
			}
			if value.IsNull() {
				return sqlstate.Errorf(sqlstate.NullValueNotAllowed, "%s of FOR loop cannot be null", [...]string{"lower bound", "upper bound", "BY value"}[i])
			}
			values[i] = value.GetInt()
		}
		counter, last, step := values[0], values[1], values[2]
		if step <= 0 {
			return sqlstate.Errorf(sqlstate.InvalidParameterValue, "BY value of FOR loop must be greater than zero")
		}
		if isReverse {
			step = -step
		}
		for ; !isReverse && counter <= last || isReverse && counter >= last; counter += step {
			f.values[slot] = types.NewInt(counter)
			if isContinued, err := runBody(); !isContinued {
				return err
			}
		}
		return nil
	}
}

func (p *bodyParser) parseForeachHeader() iterator {
	targets := p.parseTargetList()
	sliceDimensionCount := 0
	if p.accept("slice") {
		var err error
		if sliceDimensionCount, err = strconv.Atoi(p.token.Text); err != nil {
			p.failNear("syntax error")
		}
		p.advance()
	}
	isSliced := sliceDimensionCount > 0
	if targetType := p.program.variables[targets[0].slot].declaredType; isSliced && targetType.Element == nil && !targetType.IsPolymorphic() {
		p.failf(sqlstate.DatatypeMismatch, "FOREACH ... SLICE loop variable must be of an array type")
	}
	p.expect("in", "array")
	source := p.parseExpression("loop")
	return func(f *frame, runBody func() (bool, error)) error {
		value, valueType, err := f.evaluate(source, nil)
		switch {
		case err != nil:
			return err
		case value.IsNull():
			return sqlstate.Errorf(sqlstate.NullValueNotAllowed, "FOREACH expression must not be null")
		case valueType.Element == nil:
			return sqlstate.Errorf(sqlstate.DatatypeMismatch, "FOREACH expression must yield an array, not type %s", valueType)
		}
		items, itemType := value.GetArray().Elements, valueType.Element
		if isSliced {
			if items, err = splitArray(value.GetArray(), sliceDimensionCount); err != nil {
				return err
			}
			itemType = valueType
		}
		for _, item := range items {
			if err := f.assignItem(targets, item, itemType); err != nil {
				return err
			}
			if isContinued, err := runBody(); !isContinued {
				return err
			}
		}
		return nil
	}
}

// splitArray returns the subarrays that span the last dimensionCount dimensions of array.
func splitArray(array *types.Array, dimensionCount int) (subarrays []types.Datum, err error) {
	if dimensionCount > len(array.Dimensions) {
		return nil, sqlstate.Errorf(sqlstate.ArraySubscriptError, "slice dimension (%d) is out of the valid range 0..%d",
			dimensionCount, len(array.Dimensions))
	}
	dimensions := array.Dimensions[len(array.Dimensions)-dimensionCount:]
	elementCount, err := types.CountElements(dimensions)
	if err != nil {
		return nil, err
	}
	for elements := range slices.Chunk(array.Elements, elementCount) {
		subarrays = append(subarrays, types.NewShapedArray(elements, dimensions))
	}
	return subarrays, nil
}

// assignItem stores an array element in one variable, or its fields in several.
func (f *frame) assignItem(targets []*target, item types.Datum, itemType *types.Type) error {
	switch {
	case len(targets) == 1:
		return f.assign(targets[0], item, itemType)
	case itemType.Family != types.FamilyRecord:
		return sqlstate.Errorf(sqlstate.DatatypeMismatch, "cannot assign non-composite value to a row variable")
	case item.IsNull():
		return f.assignRow(targets, nil, itemType)
	}
	return f.assignRow(targets, item.GetRecord().Values, item.GetRecord().Type)
}
