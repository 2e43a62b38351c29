package parser

import (
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
)

// Clients that inline their values send texts that differ only in literals. Such texts have the same shape, and the
// grammar runs once per shape: FindParameterizableLiterals says which literals a parameter can replace, and AppendTemplate
// replaces them.

const (
	// The bounds keep bulk statements, whose shapes rarely repeat, from being parsed twice.
	maxParameterizedTextSize = 16 << 10
	maxLiteralCount          = 256
)

// LiteralKind is the lexical type of a literal.
type LiteralKind uint8

// The literal kinds.
const (
	LiteralInteger LiteralKind = iota + 1
	LiteralDecimal
	LiteralString
)

// Literal is a plain number or string. It is text[Start:End], with the quotes of a string.
type Literal struct {
	Kind       LiteralKind
	Start, End int
	// SignStart is the offset of a minus sign that directly precedes a number, and otherwise equals Start.
	SignStart int
}

// Replacement says whether a parameter can replace a literal.
type Replacement struct {
	IsParameter bool
	// IncludesSign is set if the preceding minus sign is part of the constant, not a subtraction.
	IncludesSign bool
}

// AppendShape appends the shape and the literals of text. It returns no literals unless text is one SELECT, INSERT,
// UPDATE or DELETE without parameters.
func AppendShape(shape []byte, literals []Literal, text string) ([]byte, []Literal) {
	lexer := NewLexer(text)
	previous, copiedLength := lexer.Next(), 0
	if len(text) > maxParameterizedTextSize || strings.IndexByte(text, 0) >= 0 ||
		!previous.IsKeyword("select") && !previous.IsKeyword("insert") && !previous.IsKeyword("update") &&
			!previous.IsKeyword("delete") && !previous.IsKeyword("with") {
		return shape, nil
	}
	for token := lexer.Next(); token.Kind != TokenEnd; previous, token = token, lexer.Next() {
		if token.Kind == TokenParameter || previous.Text == ";" || len(literals) > maxLiteralCount {
			return shape, nil
		}
		kind := getLiteralKind(token)
		if kind == 0 {
			continue
		}
		literal := Literal{Kind: kind, Start: token.Start, End: token.Start + len(token.Text), SignStart: token.Start}
		if kind != LiteralString && previous.Text == "-" && previous.Start == token.Start-1 {
			literal.SignStart--
		}
		literals = append(literals, literal)
		shape, copiedLength = append(append(shape, text[copiedLength:token.Start]...), 0, byte(kind)), literal.End
	}
	return append(shape, text[copiedLength:]...), literals
}

// getLiteralKind returns zero for any token other than a plain string, digits, or digits with one decimal point.
func getLiteralKind(token Token) LiteralKind {
	if token.Kind == TokenString {
		return LiteralString
	} else if token.Kind != TokenNumber {
		return 0
	}
	kind := LiteralInteger
	for index := range len(token.Text) {
		if token.Text[index] == '.' {
			kind = LiteralDecimal
		} else if !isDigit(token.Text[index]) {
			return 0
		}
	}
	return kind
}

// AppendTemplate appends text with $1, $2 and so on in place of the parameterized literals.
func AppendTemplate(template []byte, text string, literals []Literal, replacements []Replacement) []byte {
	copiedLength, parameterCount := 0, int64(0)
	for index, literal := range literals {
		if !replacements[index].IsParameter {
			continue
		}
		start := literal.getStart(replacements[index])
		template = append(template, text[copiedLength:start]...)
		if !isSpace(text[start-1]) && text[start-1] != '(' {
			template = append(template, ' ')
		}
		parameterCount++
		template, copiedLength = strconv.AppendInt(append(template, '$'), parameterCount, 10), literal.End
		if copiedLength < len(text) && isWordStart(text[copiedLength]) {
			template = append(template, ' ')
		}
	}
	return append(template, text[copiedLength:]...)
}

func (l Literal) getStart(replacement Replacement) int {
	if replacement.IncludesSign {
		return l.SignStart
	}
	return l.Start
}

// GetValue returns the input text of a parameterized literal. It may alias text.
func (l Literal) GetValue(text string, replacement Replacement) string {
	if l.Kind == LiteralString {
		return strings.ReplaceAll(text[l.Start+1:l.End-1], "''", "'")
	}
	return text[l.getStart(replacement):l.End]
}

// FindParameterizableLiterals returns one Replacement per literal of the text that statement was parsed from. It parameterizes only
// where a parameter means the same as a constant: compared operands in WHERE and ON, inserted and assigned values,
// LIMIT and OFFSET. Elsewhere a constant can be a column number, match a grouping or index expression, or be folded.
func FindParameterizableLiterals(statement *pg_query.Node, literals []Literal) []Replacement {
	finder := literalFinder{literals: literals, replacements: make([]Replacement, len(literals))}
	finder.visitStatement(statement)
	return finder.replacements
}

type literalFinder struct {
	literals     []Literal
	replacements []Replacement
}

func (f *literalFinder) visitStatement(node *pg_query.Node) {
	switch node := node.GetNode().(type) {
	case *pg_query.Node_SelectStmt:
		f.visitSelect(node.SelectStmt)
	case *pg_query.Node_InsertStmt:
		source := node.InsertStmt.SelectStmt.GetSelectStmt()
		f.visitSelect(source)
		if source.GetSortClause() == nil && source.GetLimitCount() == nil && source.GetWithClause() == nil {
			for _, row := range source.GetValuesLists() {
				f.parameterizeOperand(row)
			}
		}
	case *pg_query.Node_UpdateStmt:
		f.visitTargetCondition(node.UpdateStmt.WhereClause, node.UpdateStmt.FromClause)
		for _, target := range node.UpdateStmt.TargetList {
			f.visitAssignment(target.GetResTarget())
		}
	case *pg_query.Node_DeleteStmt:
		f.visitTargetCondition(node.DeleteStmt.WhereClause, node.DeleteStmt.UsingClause)
	}
}

// visitTargetCondition keeps the literals of a write with a lateral locking input, which the planner compares with those of that input.
func (f *literalFinder) visitTargetCondition(condition *pg_query.Node, inputs []*pg_query.Node) {
	if !slices.ContainsFunc(inputs, hasLateralLock) {
		f.visitCondition(condition)
	}
}

func hasLateralLock(node *pg_query.Node) bool {
	if join := node.GetJoinExpr(); join != nil {
		return hasLateralLock(join.Larg) || hasLateralLock(join.Rarg)
	}
	input := node.GetRangeSubselect()
	return input.GetLateral() && len(input.Subquery.GetSelectStmt().GetLockingClause()) > 0
}

func (f *literalFinder) visitSelect(node *pg_query.SelectStmt) {
	if node == nil {
		return
	}
	f.visitSelect(node.Larg)
	f.visitSelect(node.Rarg)
	for _, item := range node.FromClause {
		f.visitFromItem(item)
	}
	f.visitCondition(node.WhereClause)
	f.parameterizeOperand(node.LimitCount)
	f.parameterizeOperand(node.LimitOffset)
}

func (f *literalFinder) visitFromItem(node *pg_query.Node) {
	if join := node.GetJoinExpr(); join != nil {
		f.visitFromItem(join.Larg)
		f.visitFromItem(join.Rarg)
		f.visitCondition(join.Quals)
	}
	f.visitSelect(node.GetRangeSubselect().GetSubquery().GetSelectStmt())
}

func (f *literalFinder) visitCondition(node *pg_query.Node) {
	for _, argument := range node.GetBoolExpr().GetArgs() {
		f.visitCondition(argument)
	}
	f.visitSelect(node.GetSubLink().GetSubselect().GetSelectStmt())
	comparison := node.GetAExpr()
	if isOperator(comparison, "=", "<>", "<", "<=", ">", ">=", "BETWEEN", "NOT BETWEEN") {
		f.parameterizeBesideColumn(comparison)
	}
}

func (f *literalFinder) visitAssignment(target *pg_query.ResTarget) {
	if len(target.Indirection) > 0 {
		return
	}
	f.parameterizeOperand(target.Val)
	if arithmetic := target.Val.GetAExpr(); isOperator(arithmetic, "+", "-", "*") {
		f.parameterizeBesideColumn(arithmetic)
	}
}

func isOperator(expression *pg_query.A_Expr, names ...string) bool {
	return len(expression.GetName()) == 1 && slices.Contains(names, expression.Name[0].GetString_().GetSval())
}

// parameterizeBesideColumn parameterizes an operand only if the other is a column, so that no constant expression changes.
func (f *literalFinder) parameterizeBesideColumn(expression *pg_query.A_Expr) {
	if expression.Lexpr.GetColumnRef() != nil {
		f.parameterizeOperand(expression.Rexpr)
	} else if expression.Rexpr.GetColumnRef() != nil {
		f.parameterizeOperand(expression.Lexpr)
	}
}

// parameterizeOperand parameterizes a constant, a string in a cast with :: and no modifier, or each of those in a list.
func (f *literalFinder) parameterizeOperand(node *pg_query.Node) {
	for _, item := range node.GetList().GetItems() {
		f.parameterizeOperand(item)
	}
	constant := node.GetAConst()
	// The cast in DATE '2020-01-01' has no location, and no parameter can take the place of its string.
	if cast := node.GetTypeCast(); cast != nil && cast.Location >= 0 && len(cast.TypeName.Typmods) == 0 &&
		cast.Arg.GetAConst().GetSval() != nil {
		constant = cast.Arg.GetAConst()
	}
	if constant == nil {
		return
	}
	for index, literal := range f.literals {
		if location := int(constant.Location); location == literal.Start || location == literal.SignStart {
			f.replacements[index] = Replacement{IsParameter: true, IncludesSign: location != literal.Start}
		}
	}
}
