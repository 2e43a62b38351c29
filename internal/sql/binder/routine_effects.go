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
	effectSummary
}

type effectSummary struct {
	// changesSession is set for a change of a run-time parameter or of the catalog.
	changesSession bool
	// isStateful is set for a write, and for a call of a built-in function that plan.IsStateful.
	isStateful bool
	// readTableOIDs has the tables that are read below a volatile function, which takes a new snapshot.
	readTableOIDs []catalog.OID
}

// cachedEffects is an entry of catalog.Catalog.RoutineEffects.
type cachedEffects struct {
	effectSummary
	pathOIDs []catalog.OID
}

// maxCachedOIDCount bounds the size of a cachedEffects.
const maxCachedOIDCount = 256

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
	b.CanChangeSettings = b.ChangesStableValues || b.findRoutineEffects(b.listEarlyTriggerFunctions()).changesSession
}

// listEarlyTriggerFunctions returns the functions of the row triggers of TargetTables that run before the statement's last row.
func (b *Binder) listEarlyTriggerFunctions() (oids []catalog.OID) {
	for _, table := range b.TargetTables {
		for _, trigger := range table.Triggers {
			if !trigger.Disabled && trigger.Type.Has(catalog.TriggerForEachRow) && trigger.Type&(catalog.TriggerBefore|catalog.TriggerInsteadOf) != 0 {
				oids = append(oids, trigger.FunctionOID)
			}
		}
	}
	return oids
}

// findRoutineEffects returns the union of the effects of the functions and domains in oids.
func (b *Binder) findRoutineEffects(oids []catalog.OID) (effects effectSummary) {
	if len(oids) == 0 {
		return effects
	}
	var pathOIDs []catalog.OID
	for _, schema := range b.Options.Catalog.GetRelationSchemas(b.getSearchPath(), "") {
		pathOIDs = append(pathOIDs, schema.OID)
	}
	for _, oid := range oids {
		found := b.findObjectEffects(oid, pathOIDs)
		effects.changesSession, effects.isStateful = effects.changesSession || found.changesSession, effects.isStateful || found.isStateful
		effects.readTableOIDs = append(effects.readTableOIDs, found.readTableOIDs...)
	}
	return effects
}

// findObjectEffects scans the code that oid reaches, unless the catalog has the result for the search path pathOIDs.
func (b *Binder) findObjectEffects(oid catalog.OID, pathOIDs []catalog.OID) effectSummary {
	objects := b.Options.Catalog
	entry, _ := objects.RoutineEffects.Load(oid)
	if cached, isFound := entry.(*cachedEffects); isFound && slices.Equal(cached.pathOIDs, pathOIDs) {
		return cached.effectSummary
	}
	effects := routineEffects{binder: b, schemaOIDs: slices.Clone(pathOIDs), isVisited: map[objectVisit]bool{}}
	effects.visitObject(objectVisit{oid: oid})
	if function := objects.GetFunction(oid); function != nil && function.Volatility == catalog.Volatile {
		// Its calls are ordered whatever it reads.
		effects.readTableOIDs = nil
	}
	if len(effects.readTableOIDs)+len(pathOIDs) <= maxCachedOIDCount {
		objects.RoutineEffects.Store(oid, &cachedEffects{effects.effectSummary, pathOIDs})
	}
	return effects.effectSummary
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
		e.visitNames(e.scanNames(strings.Join(object.Settings, " ")).uses, objectVisit{})
		e.visitBody(object, visit.isBelowVolatile)
	case *catalog.Table:
		e.visitTable(object, visit)
	}
}

func (e *routineEffects) visitBody(function *catalog.Function, isBelowVolatile bool) {
	names, isVolatile := e.scanNames(function.Body), function.Volatility == catalog.Volatile
	if names.hasExecute {
		// A function that is not volatile can execute only a query, whose names are taken from its string literals.
		e.changesSession = e.changesSession || isVolatile
		names.uses = append(names.uses, e.scanNames(strings.NewReplacer("'", " ", "$", " ").Replace(function.Body)).uses...)
	}
	visit := objectVisit{isBelowVolatile: isBelowVolatile || isVolatile, isWriter: isVolatile && names.hasWrite}
	e.changesSession = e.changesSession || isVolatile && names.hasUtility
	e.isStateful = e.isStateful || visit.isWriter
	e.visitNames(names.uses, visit)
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
		e.visitNames(e.scanNames(text).uses, visit)
	}
}

// visitNames visits the objects that uses name, with the flags of visit.
func (e *routineEffects) visitNames(uses []nameUse, visit objectVisit) {
	objects := e.binder.Options.Catalog
	// A name is listed once, so it can precede the schema that qualifies its later use.
	for _, use := range uses {
		if schema := objects.FindSchema(use.name); schema != nil {
			e.addSchema(schema.OID)
		}
	}
	for _, use := range uses {
		e.binder.Step(1 + len(e.schemaOIDs))
		var oids []catalog.OID
		if oid, isIdentity := catalog.ParseIdentity(use.name); isIdentity {
			oids = append(oids, oid)
		}
		if use.isCall {
			e.changesSession = e.changesSession || plan.IsSettingFunction(use.name)
			e.isStateful = e.isStateful || plan.IsStatefulBuiltin(use.name)
		}
		for _, schemaOID := range e.schemaOIDs {
			oids = catalog.AppendDefinerOIDs(oids, objects.FindTypeInSchema(schemaOID, use.name))
			if use.isCall {
				for _, function := range objects.FindFunctionsInSchema(schemaOID, use.name) {
					oids = append(oids, function.OID)
				}
			}
		}
		for _, visit.oid = range oids {
			e.visitObject(visit)
		}
	}
}

// textNames has the distinct identifiers of a text, in the form that the catalog stores, and the kinds of its statements.
type textNames struct {
	uses                             []nameUse
	hasExecute, hasUtility, hasWrite bool
}

type nameUse struct {
	name   string
	isCall bool
}

func (e *routineEffects) scanNames(text string) (names textNames) {
	lexer, isListed, previous := parser.NewLexer(text), map[nameUse]bool{}, ""
	for token := lexer.Next(); token.Kind != parser.TokenEnd; {
		e.binder.Step(1)
		next := lexer.Next()
		if token.Kind == parser.TokenWord || token.Kind == parser.TokenQuotedIdentifier {
			token.Text = token.GetIdentifier()
			names.hasUtility = names.hasUtility || slices.Contains(statementSeparators, previous) && slices.Contains(utilityKeywords, token.Text)
			if use := (nameUse{token.Text, next.Text == "("}); !isListed[use] {
				isListed[use], names.uses = true, append(names.uses, use)
				names.hasExecute = names.hasExecute || use.name == "execute"
				names.hasWrite = names.hasWrite || slices.Contains(writeKeywords, use.name)
			}
		}
		previous, token = token.Text, next
	}
	return names
}
