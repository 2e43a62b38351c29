package binder

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
)

var (
	// statementSeparators are the tokens that precede a statement in a routine's body.
	statementSeparators = []string{"", ";", "begin", "then", "else", "loop"}
	// utilityKeywords start a statement that can change a run-time parameter or the catalog.
	utilityKeywords = []string{"set", "reset", "discard", "create", "alter", "drop", "grant", "revoke", "do"}
	writeKeywords   = []string{"insert", "update", "delete", "merge", "truncate"}
)

// routineEffects is what the code that is reachable from some routines and domains can do. A body is bound only when it runs, so
// its tokens decide: a name stands for each object of that name in schemaOIDs.
type routineEffects struct {
	binder     *Binder
	schemaOIDs []catalog.OID
	isVisited  map[objectVisit]bool

	// changesSession is set for a change of a run-time parameter or of the catalog.
	changesSession bool
	// isStateful is set for a write, and for a call of a built-in function that plan.IsStateful.
	isStateful bool
	// readTableOIDs has the tables that are read below a volatile function, which takes a new snapshot.
	readTableOIDs []catalog.OID
}

type objectVisit struct {
	oid                       catalog.OID
	isBelowVolatile, isWriter bool
}

// recordRoutineEffects completes the Binding with the effects of the statement's routines and domain checks.
func (b *Binder) recordRoutineEffects() {
	typeOIDs := slices.Clip(b.TypeDefinerOIDs)
	for _, table := range b.TargetTables {
		for i := range table.Columns {
			typeOIDs = catalog.AppendDefinerOIDs(typeOIDs, table.Columns[i].Type)
		}
	}
	volatileOIDs, otherOIDs := plan.Partition(b.FunctionOIDs, func(oid catalog.OID) bool {
		function := b.Options.Catalog.GetFunction(oid)
		return function != nil && function.Volatility == catalog.Volatile
	})
	direct, wrapped := b.findRoutineEffects(volatileOIDs), b.findRoutineEffects(append(otherOIDs, typeOIDs...))
	readsTarget := slices.ContainsFunc(b.TargetTables, func(table *catalog.Table) bool { return slices.Contains(wrapped.readTableOIDs, table.OID) })
	if wrapped.changesSession || wrapped.isStateful || readsTarget || direct.isStateful && len(wrapped.readTableOIDs) > 0 {
		b.CallsUserFunctions, b.HasStatefulCalls, b.RepeatsStatefulCalls, b.ChangesStableValues = true, true, true, true
	}
	b.ChangesStableValues = b.ChangesStableValues || direct.changesSession
}

func (b *Binder) findRoutineEffects(oids []catalog.OID) (effects routineEffects) {
	if len(oids) == 0 {
		return effects
	}
	effects.binder, effects.isVisited = b, map[objectVisit]bool{}
	for _, schema := range b.Options.Catalog.GetRelationSchemas(b.getSearchPath(), "") {
		effects.addSchema(schema.OID)
	}
	for _, oid := range oids {
		effects.visitObject(objectVisit{oid: oid})
	}
	return effects
}

func (e *routineEffects) addSchema(oid catalog.OID) {
	if !slices.Contains(e.schemaOIDs, oid) {
		e.schemaOIDs = append(e.schemaOIDs, oid)
	}
}

func (e *routineEffects) visitObject(visit objectVisit) {
	if e.isVisited[visit] || e.changesSession {
		return
	}
	e.isVisited[visit] = true
	switch object := e.binder.Options.Catalog.GetObject(visit.oid).(type) {
	case *catalog.Function:
		e.addSchema(object.SchemaOID)
		// A SET clause can name schemas.
		e.visitNames(listTokens(strings.Join(object.Settings, " ")), objectVisit{})
		e.visitBody(object, visit.isBelowVolatile)
	case *catalog.Table:
		e.visitTable(object, visit)
	}
}

func (e *routineEffects) visitBody(function *catalog.Function, isBelowVolatile bool) {
	tokens, isVolatile := listTokens(function.Body), function.Volatility == catalog.Volatile
	visit := objectVisit{isBelowVolatile: isBelowVolatile || isVolatile}
	if slices.Contains(tokens, "execute") {
		// A function that is not volatile can execute only a query, whose names are taken from its string literals.
		e.changesSession = e.changesSession || isVolatile
		tokens = append(tokens, listTokens(strings.NewReplacer("'", " ", "$", " ").Replace(function.Body))...)
	}
	for i := 1; i < len(tokens) && isVolatile; i++ {
		e.changesSession = e.changesSession || slices.Contains(statementSeparators, tokens[i-1]) && slices.Contains(utilityKeywords, tokens[i])
		visit.isWriter = visit.isWriter || slices.Contains(writeKeywords, tokens[i])
	}
	e.isStateful = e.isStateful || visit.isWriter
	e.visitNames(tokens, visit)
}

// visitTable follows the code that a use of a table, a view or a domain runs.
func (e *routineEffects) visitTable(table *catalog.Table, visit objectVisit) {
	if visit.isBelowVolatile {
		e.readTableOIDs = append(e.readTableOIDs, table.OID)
	}
	var texts []string
	if table.Kind == catalog.KindView {
		texts = append(texts, table.Query)
	}
	for _, policy := range table.Policies {
		texts = append(texts, policy.Using, policy.WithCheck)
	}
	if visit.isWriter || table.IsType() {
		for _, check := range table.Checks {
			texts = append(texts, check.Expression)
		}
	}
	if visit.isWriter {
		for i := range table.Columns {
			texts = append(texts, table.Columns[i].Default)
		}
		for _, trigger := range table.Triggers {
			e.visitObject(objectVisit{oid: trigger.FunctionOID})
		}
	}
	for _, text := range texts {
		e.visitNames(listTokens(text), visit)
	}
}

// visitNames visits the objects that a result of listTokens names, with the flags of visit.
func (e *routineEffects) visitNames(tokens []string, visit objectVisit) {
	objects := e.binder.Options.Catalog
	for i := 1; i+1 < len(tokens); i++ {
		e.binder.Step(1 + len(e.schemaOIDs))
		name, isCall := tokens[i], tokens[i+1] == "("
		var oids []catalog.OID
		if oid, isIdentity := catalog.ParseIdentity(name); isIdentity {
			oids = append(oids, oid)
		} else if schema := objects.FindSchema(name); schema != nil {
			e.addSchema(schema.OID)
		}
		if isCall {
			e.changesSession = e.changesSession || plan.IsSettingFunction(name)
			e.isStateful = e.isStateful || plan.IsStatefulBuiltin(name)
		}
		for _, schemaOID := range e.schemaOIDs {
			oids = catalog.AppendDefinerOIDs(oids, objects.FindTypeInSchema(schemaOID, name))
			if isCall {
				for _, function := range objects.FindFunctionsInSchema(schemaOID, name) {
					oids = append(oids, function.OID)
				}
			}
		}
		for _, visit.oid = range oids {
			e.visitObject(visit)
		}
	}
}

// listTokens returns the tokens of text between two empty strings. Identifiers have the form that the catalog stores.
func listTokens(text string) []string {
	tokens, lexer := []string{""}, parser.NewLexer(text)
	for token := lexer.Next(); token.Kind != parser.TokenEnd; token = lexer.Next() {
		if token.Kind == parser.TokenWord || token.Kind == parser.TokenQuotedIdentifier {
			token.Text = token.GetIdentifier()
		}
		tokens = append(tokens, token.Text)
	}
	return append(tokens, "")
}
