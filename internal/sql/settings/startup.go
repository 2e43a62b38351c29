package settings

import (
	"cmp"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// routingHintNames are the words of the form name=value that hosting services add to the parameter options. They set nothing.
var routingHintNames = []string{"endpoint", "project", "reference"}

// WithStartupParameters applies the names and values of a login on any transport, which may be any bytes. As in PostgreSQL, the
// last parameter named options applies first.
func (v *Values) WithStartupParameters(parameters [][2]string) (*Values, error) {
	var options string
	var direct [][2]string
	for _, parameter := range parameters {
		if parameter[0] == "options" {
			options = parameter[1]
		} else {
			direct = append(direct, parameter)
		}
	}
	assignments, err := parseOptions(options)
	if err != nil {
		return nil, err
	}
	first := v
	for _, assignment := range append(assignments, direct...) {
		name, text := assignment[0], assignment[1]
		if NormalizeName(name) == "application_name" {
			// Clients derive it from a file name in the encoding of their system.
			text = strings.ToValidUTF8(text, "?")
		}
		if err := cmp.Or(types.CheckEncoding(name), types.CheckEncoding(text)); err != nil {
			return nil, err
		}
		if v, err = v.withNext(first, name, text); err != nil {
			return nil, err
		}
	}
	return v, nil
}

// parseOptions returns the assignments in "-c name=value -cname=value --name=value".
func parseOptions(options string) (assignments [][2]string, err error) {
	for words := splitOptions(options); len(words) > 0; words = words[1:] {
		var assignment string
		switch word := words[0]; {
		case word == "-c" && len(words) > 1:
			words = words[1:]
			assignment = words[0]
		case len(word) > 2 && (strings.HasPrefix(word, "-c") || strings.HasPrefix(word, "--")):
			assignment = word[2:]
		case slices.ContainsFunc(routingHintNames, func(name string) bool { return strings.HasPrefix(word, name+"=") }):
			continue
		case word != "-c" && strings.HasPrefix(word, "-"):
			return nil, cmp.Or(types.CheckEncoding(word), error(sqlstate.Unsupportedf(`command-line switch "%s" in options`, word)))
		default:
			return nil, newOptionError("invalid command-line argument for server process: %s", word)
		}
		name, text, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return nil, newOptionError("-c %s requires a value", assignment)
		}
		assignments = append(assignments, [2]string{strings.ReplaceAll(name, "-", "_"), text})
	}
	return assignments, nil
}

func newOptionError(format, word string) error {
	return cmp.Or(types.CheckEncoding(word), error(sqlstate.Errorf(sqlstate.SyntaxError, format, word)))
}

// splitOptions is PostgreSQL's pg_split_opts: ASCII white space separates words, and a backslash escapes any byte.
func splitOptions(options string) (words []string) {
	var word []byte
	isEscaped := false
	for _, character := range []byte(options) {
		switch {
		case isEscaped:
			word, isEscaped = append(word, character), false
		case character == '\\':
			isEscaped = true
		case strings.IndexByte(" \t\n\v\f\r", character) < 0:
			word = append(word, character)
		case len(word) > 0:
			words, word = append(words, string(word)), word[:0]
		}
	}
	if len(word) > 0 {
		words = append(words, string(word))
	}
	return words
}
