package portal

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// ErrStaleStatement has the code and routine by which drivers recognize that they must prepare again.
var ErrStaleStatement = &sqlstate.Error{
	Code: sqlstate.FeatureNotSupported, Message: "cached plan must not change result type", Routine: "RevalidateCachedQuery",
}

// Prepared is a prepared statement. It holds only text: its syntax tree and plan stay in the shared caches, which can
// evict them.
type Prepared struct {
	Text           string
	Hash           uint64
	Signature      compiler.Signature
	ParameterCount int
	IsNamed        bool
	// Location is the time zone of the literals, which is that of the session when it prepared the statement.
	Location *time.Location
	// LiteralTime is the value of 'now', which is the start of the transaction that prepared the statement.
	LiteralTime int64
	// DeclaredTypes are the parameter types of PREPARE, with the domains that Signature omits.
	DeclaredTypes []*types.Type
	serial        Serial
	// reservedSize is what the tenant's memory account holds for the statement.
	reservedSize int64

	// clientTypes and columnsHash are those of the first description or execution. The client may encode arguments as clientTypes.
	clientTypes []*types.Type
	columnsHash uint64
	// verifiedTypes are the first that were inferred while the statement's tables had no open migration, or nil. PostgreSQL's Parse,
	// which waits for migrations, infers those.
	verifiedTypes []*types.Type
	state         descriptionState
}

type descriptionState uint8

const (
	stateParsed descriptionState = iota
	// stateExecuted is final, except for a retry of the first execution.
	stateExecuted
	stateDescribed
)

// IsUnused reports whether the statement has been neither described nor executed.
func (p *Prepared) IsUnused() bool { return p.state == stateParsed }

// NeedsVerification reports whether an execution should obtain the types for RecordVerifiedTypes. That takes a round trip, so an
// unnamed statement, which usually runs once, is exempt unless it has been described.
func (p *Prepared) NeedsVerification() bool {
	return p.verifiedTypes == nil && (p.IsNamed || p.state == stateDescribed) && !p.Signature.DeclaresAll(p.ParameterCount)
}

// RecordVerifiedTypes fixes the parameter types, unless an earlier call has.
func (p *Prepared) RecordVerifiedTypes(inferredTypes []*types.Type) {
	if p.verifiedTypes == nil {
		p.verifiedTypes = inferredTypes
	}
	if p.clientTypes == nil {
		p.clientTypes = inferredTypes
	}
}

// RecordDescription notes a description that has been verified against the latest catalog.
func (p *Prepared) RecordDescription(parameterTypes []*types.Type, columns []plan.Column) {
	if p.state == stateParsed {
		p.RecordFirstExecution(parameterTypes, columns)
	}
	p.state = stateDescribed
}

// RecordFirstExecution notes the description under which a portal with Binding.IsFirstUse has run.
func (p *Prepared) RecordFirstExecution(parameterTypes []*types.Type, columns []plan.Column) {
	if p.state != stateDescribed {
		p.clientTypes, p.columnsHash, p.state = parameterTypes, hashColumns(columns), stateExecuted
	}
}

// GetSignature returns the signature that gives the statement its fixed parameter types. inferredTypes are those that p.Signature
// gives under the current catalog. arguments is nil for the description of a statement, and isFirstUse is that of their Binding.
//
// A text argument has its verified type, or the inferred one until there is one. A repeated description, or a binary argument,
// gives ErrStaleStatement unless it passes canRetainType. So does any change of types for which no verification was attempted.
func (p *Prepared) GetSignature(inferredTypes []*types.Type, arguments []compiler.Argument, isFirstUse bool) (compiler.Signature, error) {
	isCurrent := func(recorded []*types.Type) bool {
		return recorded == nil || slices.EqualFunc(recorded, inferredTypes, (*types.Type).Is)
	}
	if isCurrent(p.clientTypes) && isCurrent(p.verifiedTypes) {
		return p.Signature, nil
	}
	if p.verifiedTypes != nil {
		inferredTypes = p.verifiedTypes
	} else if !isFirstUse && !p.NeedsVerification() {
		return "", ErrStaleStatement
	}
	oids := make([]types.OID, len(p.clientTypes))
	for index, parameterType := range p.clientTypes {
		switch inferred := inferredTypes[index]; {
		case arguments != nil && (arguments[index].IsNull || arguments[index].Format == output.FormatText):
			parameterType = inferred
		case !canRetainType(parameterType, inferred):
			return "", ErrStaleStatement
		}
		oids[index] = parameterType.OID
	}
	return compiler.MakeSignature(oids), nil
}

// canRetainType reports whether a client that encodes a value of type inferred as type described can neither round nor refuse it.
func canRetainType(described, inferred *types.Type) bool {
	if described.Element != nil && inferred.Element != nil {
		described, inferred = described.Element, inferred.Element
	}
	isWiderInteger := described.Is(types.Int8) && inferred.Is(types.Int4) || (described.Is(types.Int8) || described.Is(types.Int4)) && inferred.Is(types.Int2)
	isString := func(t *types.Type) bool { return t.Is(types.Text) || t.Is(types.Varchar) }
	return described.Is(inferred) || isWiderInteger || isString(described) && isString(inferred)
}

// CheckColumns fails if a schema change has altered the result that the client expects. isFirstUse is that of the Binding.
func (p *Prepared) CheckColumns(columns []plan.Column, isFirstUse bool) error {
	areColumnsFinal := p.state == stateDescribed || p.state == stateExecuted && (p.IsNamed || !isFirstUse)
	if areColumnsFinal && hashColumns(columns) != p.columnsHash {
		return ErrStaleStatement
	}
	return nil
}

// hashColumns covers the names and types of columns, with a seed that clients do not know.
func hashColumns(columns []plan.Column) (hash uint64) {
	type hashedColumn struct {
		previousHash uint64
		name         string
		oid          types.OID
		typmod       int32
	}
	for index := range columns {
		column := &columns[index]
		hash = maphash.Comparable(cache.Seed, hashedColumn{hash, column.Name, column.Type.OID, column.Type.Typmod})
	}
	return hash
}
