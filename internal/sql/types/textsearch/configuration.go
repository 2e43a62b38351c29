package textsearch

import (
	"slices"
	"strings"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/english"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// Configuration turns the words of a text into lexemes.
type Configuration struct {
	OID       uint32
	Name      string
	stopWords []string // Sorted.
	stem      func(*snowballstem.Env) bool
}

// Configurations are the supported configurations.
var Configurations = []*Configuration{
	{OID: 3748, Name: "simple"},
	{OID: 13275, Name: "english", stem: english.Stem, stopWords: strings.Fields(`
		a about above after again against all am an and any are as at be because been before being below between both but
		by can did do does doing don down during each few for from further had has have having he her here hers herself him
		himself his how i if in into is it its itself just me more most my myself no nor not now of off on once only or
		other our ours ourselves out over own s same she should so some such t than that the their theirs them themselves
		then there these they this those through to too under until up very was we were what when where which while who
		whom why will with you your yours yourself yourselves`)},
}

// unsupportedLanguages are PostgreSQL's other configurations.
var unsupportedLanguages = strings.Fields(`arabic armenian basque catalan danish dutch finnish french german greek hindi hungarian
	indonesian irish italian lithuanian nepali norwegian portuguese romanian russian serbian spanish swedish tamil turkish yiddish`)

// FindConfiguration returns the configuration with the OID, or nil.
func FindConfiguration(oid uint32) *Configuration {
	if index := slices.IndexFunc(Configurations, func(c *Configuration) bool { return c.OID == oid }); index >= 0 {
		return Configurations[index]
	}
	return nil
}

// ResolveConfiguration returns the configuration with a possibly qualified and quoted name.
func ResolveConfiguration(text string) (*Configuration, error) {
	name := strings.TrimSpace(text)
	if name == "" || strings.Contains(name, " ") && !strings.ContainsAny(name, `".`) {
		return nil, sqlstate.Errorf(sqlstate.InvalidName, "invalid name syntax")
	}
	if !strings.Contains(name, `"`) {
		name = strings.ToLower(name)
	}
	name = strings.ReplaceAll(name, `"`, "")
	bareName := strings.TrimPrefix(name, "pg_catalog.")
	if index := slices.IndexFunc(Configurations, func(c *Configuration) bool { return c.Name == bareName }); index >= 0 {
		return Configurations[index], nil
	}
	if slices.Contains(unsupportedLanguages, bareName) {
		return nil, sqlstate.Unsupportedf(`text search configuration "%s"`, bareName).WithHint(`Use "simple" or "english".`)
	}
	return nil, sqlstate.Errorf(sqlstate.UndefinedObject, `text search configuration "%s" does not exist`, name)
}

// normalize returns the lexeme of a token that takes a position, or "" for a stop word.
func (c *Configuration) normalize(t token) string {
	const maxStemmedLength = 1000
	word := strings.ToLower(t.text)
	if t.kind != tokenWord || c.stem == nil || len(word) > maxStemmedLength {
		return word
	}
	if _, isStopWord := slices.BinarySearch(c.stopWords, word); isStopWord {
		return ""
	}
	environment := snowballstem.NewEnv(word)
	c.stem(environment)
	return environment.Current()
}

// visitLexemes calls visit with each lexeme of text and its position, which counts on from position. It returns the
// position of the last word.
func (c *Configuration) visitLexemes(meter Meter, text string, position int, visit func(lexeme string, position int) error) (int, error) {
	err := visitTokens(meter, text, func(t token) error {
		if !t.takesPosition() {
			return nil
		}
		position++
		if lexeme := c.normalize(t); lexeme != "" && len(lexeme) <= maxLexemeLength {
			return visit(lexeme, min(position, maxPosition))
		}
		return nil
	})
	return position, err
}

// MakeVector is to_tsvector. It leaves gap positions after each text that has lexemes.
func (c *Configuration) MakeVector(meter Meter, gap int, texts ...string) (Vector, error) {
	var builder VectorBuilder
	position, lexemeCount := 0, 0
	add := func(lexeme string, position int) error {
		lexemeCount++
		if len(builder.occurrences[lexeme]) >= maxPositionCount-1 {
			return nil
		}
		return builder.Add(lexeme, NewOccurrence(position, 0))
	}
	for _, text := range texts {
		var err error
		if position, err = c.visitLexemes(meter, text, position, add); err != nil {
			return nil, err
		}
		position, lexemeCount = position+min(lexemeCount, gap), 0
	}
	return builder.Finish(), nil
}
