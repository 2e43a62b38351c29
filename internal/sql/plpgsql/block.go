package plpgsql

import (
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// parseBody parses a PL/pgSQL body.
func (p *bodyParser) parseBody() {
	if len(p.text) > maxBodySize {
		p.failf(sqlstate.ProgramLimitExceeded, "PL/pgSQL body of %d bytes exceeds the limit of %d bytes", len(p.text), maxBodySize)
	}
	p.advance()
	p.program.foundSlot = p.declare(variable{name: "found", declaredType: types.Bool})
	if p.program.isTrigger() {
		p.declareTriggerVariables()
	}
	for p.accept("#") {
		p.parseDirective()
	}
	line, label := p.line, p.parseLabel()
	if !p.isAt("declare", "begin") {
		p.failNear("syntax error")
	}
	p.program.body = []statement{{line: line, name: "statement block", run: p.parseBlock(label)}}
	p.accept(";")
	if p.token.Kind != parser.TokenEnd {
		p.failNear("syntax error")
	}
}

func (p *bodyParser) parseDirective() {
	if name := p.parseIdentifier(); name != "variable_conflict" {
		p.check(sqlstate.Unsupportedf("the directive #%s", name))
	}
	switch {
	case p.accept("use_column"):
		p.program.precedence = plan.ColumnWins
	case p.accept("use_variable"):
		p.program.precedence = plan.VariableWins
	default:
		p.expect("error")
	}
}

func (p *bodyParser) parseLabel() string {
	if !p.accept("<<") {
		return ""
	}
	label := p.parseIdentifier()
	p.expect(">>")
	return label
}

// enterScope starts a block or loop. The returned function parses its closing label and ends it.
func (p *bodyParser) enterScope(label string, isLoop bool) (target *jumpTarget, leave func()) {
	names, outerLabel := p.names, p.label
	target = &jumpTarget{label: label, isLoop: isLoop}
	p.label, p.jumpTargets = label, append(p.jumpTargets, target)
	return target, func() {
		p.names, p.label, p.jumpTargets = names, outerLabel, p.jumpTargets[:len(p.jumpTargets)-1]
		if !isIdentifier(p.token) {
			return
		}
		if endLabel := p.parseIdentifier(); label == "" {
			p.failf(sqlstate.SyntaxError, `end label "%s" specified for unlabeled block`, endLabel)
		} else if endLabel != label {
			p.failf(sqlstate.SyntaxError, `end label "%s" differs from block's label "%s"`, endLabel, label)
		}
	}
}

func (p *bodyParser) parseBlock(label string) action {
	outerNames := p.names
	target, leave := p.enterScope(label, false)
	var initializers []statement
	if p.accept("declare") {
		for !p.isAt("begin") {
			if !p.accept("declare") {
				initializers = append(initializers, p.parseDeclaration(outerNames)...)
			}
		}
	}
	p.expect("begin")
	body := p.parseStatements("exception", "end")
	run := func(f *frame) (jump, error) { return f.runStatements(body) }
	if p.accept("exception") {
		run = p.parseHandlers(body)
	}
	p.expect("end")
	leave()
	return func(f *frame) (jump, error) {
		if _, err := f.runStatements(initializers); err != nil {
			return jump{}, err
		}
		result, err := run(f)
		if result.target == target {
			result = jump{}
		}
		return result, err
	}
}

// parseDeclaration returns the statement that initializes the variable, or none for an alias.
func (p *bodyParser) parseDeclaration(outerNames *namespace) []statement {
	line, declared := p.line, variable{name: p.parseIdentifier()}
	for name := p.names; name != outerNames; name = name.parent {
		if name.name == declared.name {
			p.failf(sqlstate.SyntaxError, `duplicate declaration at or near "%s"`, declared.name)
		}
	}
	if len(p.program.variables) >= maxVariableCount {
		p.failf(sqlstate.ProgramLimitExceeded, "a routine can have at most %d variables", maxVariableCount)
	}
	if p.accept("alias") {
		p.expect("for")
		p.addName(declared.name, p.parseTarget().slot)
		p.expect(";")
		return nil
	}
	if p.isAt("cursor", "scroll", "no") {
		declared.declaredType, declared.cursor = types.RefCursor, p.parseCursorDeclaration(declared.name)
	} else {
		declared.isConstant = p.accept("constant")
		declared.declaredType = p.parseType(";", "collate", "not", "default", ":=", "=").WithCollation(p.program.collation)
	}
	if p.accept("collate") {
		declared.declaredType = p.parseCollation(declared.declaredType)
	}
	if declared.isNotNull = p.accept("not"); declared.isNotNull {
		p.expect("null")
	}
	var initialValue *fragment
	if p.accept("default", ":=", "=") {
		initialValue = p.parseExpression(";")
	} else if declared.isNotNull {
		p.failf(sqlstate.NullValueNotAllowed, `variable "%s" must have a default value, since it's declared NOT NULL`, declared.name)
	}
	p.expect(";")
	destination := &target{slot: p.declare(declared)}
	return []statement{{line: line, name: "variable initialization", run: func(f *frame) (jump, error) {
		if initialValue == nil {
			return jump{}, f.assign(destination, types.Null, types.Unknown)
		}
		return jump{}, f.initializeVariable(destination, initialValue)
	}}}
}

// parseCollation parses a collation name, and returns declaredType with that collation.
func (p *bodyParser) parseCollation(declaredType *types.Type) *types.Type {
	names := p.parseDottedName()
	named := collation.Lookup(names[len(names)-1])
	if named == collation.Unspecified {
		p.failf(sqlstate.UndefinedObject, `collation "%s" for encoding "UTF8" does not exist`, strings.Join(names, "."))
	}
	if !declaredType.IsCollatable() {
		p.failf(sqlstate.DatatypeMismatch, "collations are not supported by type %s", declaredType)
	}
	return declaredType.WithCollation(named)
}

// parseType parses a type up to one of terminators.
func (p *bodyParser) parseType(terminators ...string) *types.Type {
	var names []string
	if p.token.Kind == parser.TokenParameter && matches(p.peekSecond(), "%") {
		names = []string{p.advance().Text}
		p.expect("%")
		return p.parseCopiedType(names, terminators)
	}
	if p.tryParse(func() bool { names = p.parseDottedName(); return p.accept("%") }) {
		return p.parseCopiedType(names, terminators)
	}
	typeName, err := parser.ParseTypeName(p.readText(terminators...))
	p.check(err)
	resolved, err := p.options.Catalog.ResolveType(p.options.SearchPath, typeName)
	p.check(err)
	if resolved.Family == types.FamilyPseudo || resolved.Is(types.Unknown) || resolved.Is(types.AnyRecord.GetArrayType()) {
		p.failf(sqlstate.FeatureNotSupported, "a variable has pseudo-type %s", resolved)
	}
	return resolved
}

// parseCopiedType parses what follows "names%".
func (p *bodyParser) parseCopiedType(names, terminators []string) *types.Type {
	var resolved *types.Type
	if p.accept("rowtype") {
		resolved = p.resolveTable(names).RowType
	} else {
		p.expect("type")
		resolved = p.resolveValueType(names)
	}
	if !p.isAt("[", "array") {
		return resolved
	}
	p.readText(terminators...)
	// A polymorphic type remains only in the validation at CREATE FUNCTION.
	if resolved.IsPolymorphic() || resolved.Element != nil && !resolved.IsVector() {
		return resolved
	}
	if resolved.GetArrayType() == nil {
		p.failf(sqlstate.UndefinedObject, "could not find array type for data type %s", resolved)
	}
	return resolved.GetArrayType()
}

func (p *bodyParser) resolveValueType(names []string) *types.Type {
	last := len(names) - 1
	var rowType *types.Type
	switch slot, nameCount := p.names.resolve(names, p.program.variables); {
	case nameCount == len(names):
		return p.program.variables[slot].declaredType
	case last == 0:
		if parameterSlot, isFound := p.findParameterSlot(names[0]); isFound {
			return p.program.variables[parameterSlot].declaredType
		}
		p.failf(sqlstate.UndefinedObject, `variable "%s" does not exist`, names[0])
	case nameCount == last:
		rowType = p.program.variables[slot].declaredType
	default:
		rowType = p.resolveTable(names[:last]).RowType
	}
	index := findField(rowType, names[last])
	if index < 0 {
		p.failf(sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, names[last], names[last-1])
	}
	return rowType.Fields[index].Type
}

func (p *bodyParser) resolveTable(names []string) *catalog.Table {
	last := len(names) - 1
	table, err := p.options.Catalog.ResolveRowDefinition(p.options.SearchPath, strings.Join(names[:last], "."), names[last])
	p.check(err)
	if table.RowType == nil {
		p.check(sqlstate.Unsupportedf("the row type of %s", table.Name))
	}
	p.program.useType(table.RowType)
	return table
}

func findField(rowType *types.Type, name string) int {
	return slices.IndexFunc(rowType.Fields, func(field types.Field) bool { return field.Name == name })
}

// parseStatements parses statements up to one of the keywords terminators.
func (p *bodyParser) parseStatements(terminators ...string) []statement {
	if p.depth++; p.depth > maxNestingDepth {
		p.failf(sqlstate.StatementTooComplex, "PL/pgSQL statements are nested more than %d deep", maxNestingDepth)
	}
	var statements []statement
	for !p.isAt(terminators...) {
		line := p.line
		name, run := p.parseStatement()
		p.expect(";")
		if run != nil {
			statements = append(statements, statement{line, name, run})
		}
	}
	p.depth--
	return statements
}

// parseStatement returns the statement's name in error contexts, and its action, which is nil for NULL.
func (p *bodyParser) parseStatement() (name string, run action) {
	label := p.parseLabel()
	switch {
	case p.isAt("declare", "begin"):
		return "statement block", p.parseBlock(label)
	case p.isAt("loop", "while", "for", "foreach"):
		return p.parseLoop(label)
	case label != "" || p.token.Kind == parser.TokenEnd:
		p.failNear("syntax error")
	case p.isAtAssignment():
		return "assignment", p.parseAssignment()
	}
	if p.token.Kind != parser.TokenWord {
		return "SQL statement", p.parseSQLStatement()
	}
	return p.parseKeywordStatement(strings.ToUpper(p.token.Text))
}

func (p *bodyParser) parseKeywordStatement(keyword string) (name string, run action) {
	var parse func() action
	switch keyword {
	case "NULL":
		parse = func() action { return nil }
	case "IF":
		parse = p.parseIf
	case "CASE":
		parse = p.parseCase
	case "EXIT", "CONTINUE":
		parse = func() action { return p.parseJump(keyword) }
	case "RETURN":
		parse = p.parseReturn
		if second := p.peekSecond(); matches(second, "next", "query") {
			keyword += " " + strings.ToUpper(second.Text)
		}
	case "RAISE":
		parse = p.parseRaise
	case "ASSERT":
		parse = p.parseAssert
	case "GET":
		parse, keyword = p.parseDiagnostics, "GET DIAGNOSTICS"
	case "PERFORM":
		parse = p.parsePerform
	case "EXECUTE":
		parse = p.parseExecute
	case "COMMIT", "ROLLBACK":
		parse = func() action { return p.parseTransactionEnd(keyword == "COMMIT") }
	case "OPEN":
		parse = p.parseOpen
	case "FETCH", "MOVE":
		parse = func() action { return p.parseFetch(keyword == "MOVE") }
	case "CLOSE":
		parse = p.parseClose
	default:
		return "SQL statement", p.parseSQLStatement()
	}
	p.advance()
	return keyword, parse()
}

// isAtAssignment reports whether a name is followed by what cannot follow the first word of any other statement.
func (p *bodyParser) isAtAssignment() bool {
	return (isIdentifier(p.token) || p.token.Kind == parser.TokenParameter) && matches(p.peekSecond(), ":=", "=", "[", ".")
}

func (p *bodyParser) parseAssignment() action {
	destination := p.parseWritableTarget()
	p.parseSubscripts(destination)
	if !p.accept(":=", "=") {
		p.failNear("syntax error")
	}
	value := p.parseExpression(";")
	return func(f *frame) (jump, error) { return jump{}, f.assignExpression(destination, value) }
}

// parseTarget parses the name of a variable or of a field of one.
func (p *bodyParser) parseTarget() *target {
	if p.token.Kind == parser.TokenParameter {
		text := p.advance().Text
		slot, isFound := p.findParameterSlot(text)
		if !isFound {
			p.failf(sqlstate.SyntaxError, `"%s" is not a known variable`, text)
		}
		result := &target{slot: slot}
		if p.accept(".") {
			result.fields = p.parseDottedName()
		}
		return result
	}
	names := p.parseDottedName()
	slot, nameCount := p.names.resolve(names, p.program.variables)
	if nameCount == 0 {
		p.failf(sqlstate.SyntaxError, `"%s" is not a known variable`, strings.Join(names, "."))
	}
	return &target{slot: slot, fields: names[nameCount:]}
}

// findParameterSlot resolves a name of the form $n.
func (p *bodyParser) findParameterSlot(name string) (slot int, isFound bool) {
	digits, hasPrefix := strings.CutPrefix(name, "$")
	number, err := strconv.Atoi(digits)
	if !hasPrefix || err != nil {
		return 0, false
	}
	if number == 0 && p.program.function.ReturnType.IsPolymorphic() {
		p.check(sqlstate.Unsupportedf("the variable $0"))
	}
	return number - 1, number >= 1 && number <= p.program.parameterCount
}

func (p *bodyParser) parseWritableTarget() *target {
	result := p.parseTarget()
	if declared := p.program.variables[result.slot]; declared.isConstant {
		p.failf(sqlstate.ErrorInAssignment, `variable "%s" is declared CONSTANT`, declared.name)
	}
	return result
}

func (p *bodyParser) parseTargetList() []*target {
	targets := []*target{p.parseWritableTarget()}
	for p.accept(",") {
		targets = append(targets, p.parseWritableTarget())
	}
	return targets
}
