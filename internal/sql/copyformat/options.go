// Package copyformat reads and writes the text, CSV and binary formats of COPY, as PostgreSQL 17 defines them. It
// handles fields as bytes, and knows nothing of tables or types.
package copyformat

import (
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// Format is the FORMAT option.
type Format uint8

// The formats.
const (
	Text Format = iota
	CSV
	Binary
)

// Header is the HEADER option.
type Header uint8

// The header modes.
const (
	HeaderNone Header = iota
	HeaderPresent
	HeaderMatch // The header must hold the column names.
)

// ColumnSet is the argument of a FORCE option.
type ColumnSet struct {
	All   bool
	Names []string
}

// Options holds the validated options of one COPY.
type Options struct {
	Format                              Format
	Delimiter, Quote, Escape            byte
	Null                                string
	Default                             *string // The marker of a column's default, if there is one.
	Header                              Header
	ForceQuote, ForceNotNull, ForceNull ColumnSet
	Encoding                            *Encoding // Nil for UTF-8.
	// IgnoresErrors skips the rows that hold invalid values, and IsVerbose reports each of them.
	IgnoresErrors, IsVerbose bool
}

// optionParser keeps the first error, so that the rules read as a list.
type optionParser struct {
	Options
	isFrom   bool
	elements map[string]*pg.DefElem
	err      error
}

// ParseOptions validates the options of COPY FROM, or else of COPY TO.
func ParseOptions(nodes []*pg.Node, isFrom bool) (*Options, error) {
	p := &optionParser{isFrom: isFrom, elements: map[string]*pg.DefElem{}}
	for _, node := range nodes {
		element := node.GetDefElem()
		p.rejectAt(element, p.elements[element.Defname] != nil, sqlstate.SyntaxError, "conflicting or redundant options")
		p.elements[element.Defname] = element
		p.parseOption(element)
	}
	p.checkApplicability()
	p.parseCharacters()
	p.checkMarker("null", "NULL", p.Null)
	if p.Default != nil {
		p.checkMarker("default", "DEFAULT", *p.Default)
		p.reject(*p.Default == p.Null, sqlstate.FeatureNotSupported, "NULL specification and DEFAULT specification cannot be the same")
	}
	return &p.Options, p.err
}

func (p *optionParser) reject(isInvalid bool, code sqlstate.Code, format string, args ...any) {
	p.rejectAt(&pg.DefElem{Location: -1}, isInvalid, code, format, args...)
}

func (p *optionParser) rejectAt(element *pg.DefElem, isInvalid bool, code sqlstate.Code, format string, args ...any) {
	if isInvalid && p.err == nil {
		err := sqlstate.Errorf(code, format, args...)
		err.Position = int(element.Location) + 1
		p.err = err
	}
}

func (p *optionParser) parseOption(element *pg.DefElem) {
	switch name := element.Defname; name {
	case "format":
		p.Format = Format(p.parseChoice(element, `COPY format "%s" not recognized`, "text", "csv", "binary"))
	case "on_error":
		p.IgnoresErrors = p.parseChoice(element, `COPY ON_ERROR "%s" not recognized`, "stop", "ignore") == 1
	case "log_verbosity":
		p.IsVerbose = p.parseChoice(element, `COPY LOG_VERBOSITY "%s" not recognized`, "default", "verbose") == 1
	case "header":
		p.parseHeader(element)
	case "freeze":
		_, isBoolean := parseBoolean(element)
		p.reject(!isBoolean, sqlstate.SyntaxError, "freeze requires a Boolean value")
	case "force_quote":
		p.ForceQuote = p.parseColumnSet(element)
	case "force_not_null":
		p.ForceNotNull = p.parseColumnSet(element)
	case "force_null":
		p.ForceNull = p.parseColumnSet(element)
	case "encoding":
		var isKnown bool
		p.Encoding, isKnown = encodingsByName[strings.NewReplacer("-", "", "_", "").Replace(strings.ToLower(getText(element)))]
		p.rejectAt(element, !isKnown, sqlstate.FeatureNotSupported, `COPY encoding "%s" is not supported`, getText(element))
	case "delimiter", "null", "default", "quote", "escape":
		p.reject(element.Arg == nil, sqlstate.SyntaxError, "%s requires a parameter", name)
	default:
		p.rejectAt(element, true, sqlstate.SyntaxError, `option "%s" not recognized`, name)
	}
}

func getText(element *pg.DefElem) string {
	switch argument := element.Arg.GetNode().(type) {
	case *pg.Node_Integer:
		return strconv.Itoa(int(argument.Integer.Ival))
	case *pg.Node_Boolean:
		return strconv.FormatBool(argument.Boolean.Boolval)
	}
	return element.Arg.GetString_().GetSval()
}

func parseBoolean(element *pg.DefElem) (value, isBoolean bool) {
	switch strings.ToLower(getText(element)) {
	case "true", "on", "1":
		return true, true
	case "false", "off", "0":
		return false, true
	}
	return element.Arg == nil, element.Arg == nil
}

func (p *optionParser) parseChoice(element *pg.DefElem, format string, choices ...string) int {
	for i, choice := range choices {
		if strings.EqualFold(getText(element), choice) {
			return i
		}
	}
	p.rejectAt(element, true, sqlstate.InvalidParameterValue, format, getText(element))
	return 0
}

func (p *optionParser) parseHeader(element *pg.DefElem) {
	isPresent, isBoolean := parseBoolean(element)
	switch {
	case strings.EqualFold(getText(element), "match"):
		p.reject(!p.isFrom, sqlstate.FeatureNotSupported, `cannot use "%s" with HEADER in COPY TO`, getText(element))
		p.Header = HeaderMatch
	case isPresent:
		p.Header = HeaderPresent
	default:
		p.reject(!isBoolean, sqlstate.SyntaxError, `header requires a Boolean value or "match"`)
	}
}

func (p *optionParser) parseColumnSet(element *pg.DefElem) ColumnSet {
	set := ColumnSet{All: element.Arg.GetAStar() != nil}
	for _, item := range element.Arg.GetList().GetItems() {
		set.Names = append(set.Names, item.GetString_().GetSval())
	}
	p.rejectAt(element, !set.All && set.Names == nil, sqlstate.InvalidParameterValue,
		`argument to option "%s" must be a list of column names`, element.Defname)
	return set
}

func (p *optionParser) checkApplicability() {
	for _, name := range []string{"delimiter", "null", "default"} {
		p.reject(p.Format == Binary && p.elements[name] != nil, sqlstate.SyntaxError, "cannot specify %s in BINARY mode", strings.ToUpper(name))
	}
	p.reject(p.Format == Binary && p.IgnoresErrors, sqlstate.SyntaxError, "only ON_ERROR STOP is allowed in BINARY mode")
	p.reject(p.Format == Binary && p.Header != HeaderNone, sqlstate.FeatureNotSupported, "cannot specify HEADER in BINARY mode")
	p.reject(p.Format == Binary && p.Encoding != nil, sqlstate.FeatureNotSupported, "ENCODING in BINARY mode is not supported")
	for _, name := range []string{"quote", "escape", "force_quote", "force_not_null", "force_null"} {
		p.reject(p.Format != CSV && p.elements[name] != nil, sqlstate.FeatureNotSupported, "COPY %s requires CSV mode", strings.ToUpper(name))
	}
	p.reject(p.isFrom && p.elements["force_quote"] != nil, sqlstate.FeatureNotSupported, "COPY FORCE_QUOTE cannot be used with COPY FROM")
	p.reject(!p.isFrom && p.elements["default"] != nil, sqlstate.FeatureNotSupported, "COPY DEFAULT cannot be used with COPY TO")
	for _, name := range []string{"force_not_null", "force_null", "freeze", "on_error"} {
		p.reject(!p.isFrom && p.elements[name] != nil, sqlstate.InvalidParameterValue, "COPY %s cannot be used with COPY TO", strings.ToUpper(name))
	}
}

func (p *optionParser) parseCharacters() {
	p.Delimiter, p.Null = '\t', `\N`
	if p.Format == CSV {
		p.Delimiter, p.Null = ',', ""
	}
	if element := p.elements["null"]; element != nil {
		p.Null = getText(element)
	}
	if element := p.elements["default"]; element != nil {
		p.Default = new(getText(element))
	}
	p.Delimiter = p.parseCharacter("delimiter", p.Delimiter)
	p.Quote = p.parseCharacter("quote", '"')
	p.Escape = p.parseCharacter("escape", p.Quote)
	p.reject(p.Delimiter == '\r' || p.Delimiter == '\n', sqlstate.InvalidParameterValue, "COPY delimiter cannot be newline or carriage return")
	p.reject(p.Format == Text && strings.IndexByte(`\.abcdefghijklmnopqrstuvwxyz0123456789`, p.Delimiter) >= 0,
		sqlstate.InvalidParameterValue, `COPY delimiter cannot be "%c"`, p.Delimiter)
	p.reject(p.Format == CSV && p.Delimiter == p.Quote, sqlstate.InvalidParameterValue, "COPY delimiter and quote must be different")
}

func (p *optionParser) parseCharacter(name string, defaultValue byte) byte {
	element := p.elements[name]
	if element == nil {
		return defaultValue
	}
	if text := getText(element); len(text) == 1 {
		return text[0]
	}
	p.reject(true, sqlstate.FeatureNotSupported, "COPY %s must be a single one-byte character", name)
	return defaultValue
}

func (p *optionParser) checkMarker(name, keyword, marker string) {
	code := sqlstate.InvalidParameterValue
	p.reject(strings.ContainsAny(marker, "\r\n"), code, "COPY %s representation cannot use newline or carriage return", name)
	p.reject(strings.IndexByte(marker, p.Delimiter) >= 0, code, "COPY delimiter character must not appear in the %s specification", keyword)
	p.reject(p.Format == CSV && strings.IndexByte(marker, p.Quote) >= 0, code, "CSV quote character must not appear in the %s specification", keyword)
}
