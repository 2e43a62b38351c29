package sql

import (
	"strings"

	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// scriptStatement is one statement of a simple query that has several.
type scriptStatement struct {
	binding
	// precedingText is the part of the query before the text that the statement was parsed from.
	precedingText string
}

// bindScript returns the statements of a simple query. Scripts that differ in a few statements or in their literals,
// such as the migrations of many apps, share the trees and plans of the rest.
func (s *Session) bindScript(text string) ([]scriptStatement, error) {
	if sources := parser.SplitScript(text); sources != nil && types.CheckEncoding(text) == nil {
		// After a failure, the whole text gives the error and its position.
		if statements := s.bindSeparately(strings.Clone(text), sources); statements != nil {
			return statements, nil
		}
	}
	parsed, err := s.getQuery(text)
	if err != nil {
		return nil, err
	}
	statements := make([]scriptStatement, len(parsed.statements))
	for index := range statements {
		statements[index].binding = binding{statement: &parsed.statements[index], signature: noParameters}
	}
	return statements, nil
}

func (s *Session) bindSeparately(text string, sources []parser.Statement) []scriptStatement {
	statements := make([]scriptStatement, len(sources))
	for index, source := range sources {
		bound, ownText := &statements[index], text[source.Offset:][:len(source.Text)]
		bound.precedingText = text[:source.Offset]
		if lifted, err := s.liftQuery(ownText); err != nil {
			return nil
		} else if lifted != nil {
			bound.binding = lifted.binding
		} else if parsed, err := s.getQuery(ownText); err == nil && len(parsed.statements) == 1 {
			bound.binding = binding{statement: &parsed.statements[0], signature: noParameters}
		} else {
			return nil
		}
	}
	return statements
}

// locateError makes the position of the statement's error refer to the whole query.
func (s *scriptStatement) locateError(err error) error {
	located := *sqlstate.Convert(err)
	if located.Position == 0 {
		return err
	}
	located.Position += parser.ConvertPosition(s.precedingText, len(s.precedingText)) - 1
	return &located
}
