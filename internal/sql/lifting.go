package sql

import (
	"hash/maphash"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
)

// queryShape says which literals become parameters in the simple queries that differ only in their literals.
type queryShape struct {
	text           string
	liftings       []parser.Lifting
	parameterCount int
}

func viewAsString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// liftQuery returns a portal that runs text through the plan of its shape, or nil if there is nothing to lift.
func (s *Session) liftQuery(text string) (*portal, error) {
	scratch := scratchPool.Get().(*liftingScratch)
	defer scratchPool.Put(scratch)
	shapeText, literals := parser.AppendShape(scratch.text[:0], scratch.literals[:0], text)
	if len(literals) == 0 {
		return nil, nil
	}
	shape, err := s.getShape(viewAsString(shapeText), text, literals)
	if err != nil || shape.parameterCount == 0 {
		return nil, err
	}
	scratch.text, scratch.literals = parser.AppendTemplate(shapeText[:0], text, literals, shape.liftings), literals
	template, err := s.getQuery(viewAsString(scratch.text))
	if err != nil {
		return nil, nil // The client's own text gives the error, if it has one.
	}
	lifted := s.allocatePortal("", &template.statements[0], noParameters)
	lifted.originalText = text
	lifted.arguments, scratch.signature = make([]Argument, 0, shape.parameterCount), scratch.signature[:0]
	for index, literal := range literals {
		if shape.liftings[index].IsLifted {
			value := literal.GetValue(text, shape.liftings[index])
			if literal.Kind == parser.LiteralString {
				value = strings.Clone(value)
			}
			lifted.arguments = append(lifted.arguments, Argument{Value: value})
			scratch.signature = append(scratch.signature, getLiteralType(literal.Kind, value).OID)
		}
	}
	lifted.signature = makeSignature(scratch.signature)
	return lifted, nil
}

// liftingScratch holds the buffers of liftQuery.
type liftingScratch struct {
	text      []byte
	literals  []parser.Literal
	signature []types.OID
}

var scratchPool = sync.Pool{New: func() any { return new(liftingScratch) }}

func (s *Session) getShape(shapeText, text string, literals []parser.Literal) (*queryShape, error) {
	hash := maphash.String(hashSeed, shapeText)
	if cached, found := s.engine.shapes.get(hash); found && cached.text == shapeText {
		return cached, nil
	}
	parsed, err := s.getQuery(text)
	if err != nil {
		return nil, err
	}
	shape := &queryShape{text: strings.Clone(shapeText), liftings: parser.FindLiftableLiterals(parsed.statements[0].node, literals)}
	for _, lifting := range shape.liftings {
		if lifting.IsLifted && parsed.statements[0].command != "" {
			shape.parameterCount++
		}
	}
	s.engine.shapes.put(&s.tenant.shapeQuota, hash, shape, 2*(len(shapeText)+len(literals)*int(unsafe.Sizeof(parser.Lifting{}))))
	return shape, nil
}

// getLiteralType returns the type that PostgreSQL gives a constant.
func getLiteralType(kind parser.LiteralKind, value string) *types.Type {
	if kind == parser.LiteralString {
		return types.Unknown
	}
	if kind == parser.LiteralInteger {
		if integer, err := strconv.ParseInt(value, 10, 64); err == nil && integer == int64(int32(integer)) {
			return types.Int4
		} else if err == nil {
			return types.Int8
		}
	}
	return types.Numeric
}

// startLiftedQuery starts a portal of liftQuery. Whenever the parameters could change the outcome, or an error would
// refer to them, it runs the client's own text instead.
func (s *Session) startLiftedQuery(p *portal) error {
	if compiled, err := s.planQuery(p.statement, p.statement.node, p.signature); err == nil && !needsConstants(compiled) {
		if parameters, err := s.decodeArguments(p, compiled.ParameterTypes); err == nil {
			return s.startQuery(p, p.statement.command, compiled, parameters)
		}
	}
	original, err := s.getQuery(p.originalText)
	if err != nil {
		return err
	}
	p.statement, p.signature, p.arguments, p.originalText = &original.statements[0], noParameters, nil, ""
	return s.bindAndStartQuery(p, p.statement.node, p.statement.command)
}

// needsConstants reports whether a plan could use a partial index only with constants, or has an interval parameter,
// whose input depends on the modifier of the column that receives it.
func needsConstants(compiled *exec.Statement) bool {
	for _, table := range compiled.Tables {
		if slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool { return index.Predicate != "" }) {
			return true
		}
	}
	return slices.ContainsFunc(compiled.ParameterTypes, types.Interval.Is)
}
