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

	// A description is final once the client may rely on it. Until then, a retry can replace that of an execution.
	areColumnsFinal, areParametersFinal bool
	parameterTypes                      []*types.Type
	columnsHash                         uint64
	// isExecuted is set while parameterTypes and columnsHash are those of a finished execution.
	isExecuted bool
	// areParametersVerified is set if no migration was open when parameterTypes were inferred. Otherwise PostgreSQL, whose Parse
	// waits for migrations, may have inferred other types.
	areParametersVerified bool
}

// RecordDescription makes a description final, unless an earlier one is. It must have been verified against the latest catalog.
func (p *Prepared) RecordDescription(parameterTypes []*types.Type, columns []plan.Column, areParametersVerified bool) {
	p.RecordExecution(parameterTypes, columns, areParametersVerified)
	p.FixDescription()
}

// RecordExecution notes the description under which the statement has run.
func (p *Prepared) RecordExecution(parameterTypes []*types.Type, columns []plan.Column, areParametersVerified bool) {
	if !p.areColumnsFinal {
		p.columnsHash, p.areColumnsFinal = hashColumns(columns), p.IsNamed
	}
	if !p.areParametersFinal {
		p.parameterTypes, p.areParametersVerified = parameterTypes, areParametersVerified
	}
	p.isExecuted = true
}

// ForgetExecution precedes an execution, which may repeat one that ran under an outdated catalog.
func (p *Prepared) ForgetExecution() { p.isExecuted = false }

// FixDescription makes the description of the last execution final, if there was one. No retry may repeat that execution.
func (p *Prepared) FixDescription() {
	if p.isExecuted {
		p.areColumnsFinal, p.areParametersFinal = true, true
	}
}

// GetSignature returns the signature that gives the statement its final parameter types, if it has any. inferredTypes are those
// that p.Signature gives under the current catalog.
//
// An unverified type must not round an argument. So a text argument takes the inferred type, and a binary one, which the client has
// already encoded, gives ErrStaleStatement unless it passes canRetainType. arguments is nil for the description of a statement.
func (p *Prepared) GetSignature(inferredTypes []*types.Type, arguments []compiler.Argument) (compiler.Signature, error) {
	if p.parameterTypes == nil || !p.areParametersFinal && arguments == nil || slices.EqualFunc(p.parameterTypes, inferredTypes, (*types.Type).Is) {
		return p.Signature, nil
	}
	oids := make([]types.OID, len(p.parameterTypes))
	for index, parameterType := range p.parameterTypes {
		switch inferred := inferredTypes[index]; {
		case p.areParametersFinal && p.areParametersVerified || arguments == nil:
		case arguments[index].IsNull || arguments[index].Format == output.FormatText:
			parameterType = inferred
		case !canRetainType(parameterType, inferred):
			return "", ErrStaleStatement
		}
		oids[index] = parameterType.OID
	}
	return compiler.MakeSignature(oids), nil
}

// canRetainType reports whether a client that encodes a value of type inferred as type described cannot round it.
func canRetainType(described, inferred *types.Type) bool {
	if described.Element != nil && inferred.Element != nil {
		described, inferred = described.Element, inferred.Element
	}
	isInteger := func(t *types.Type) bool { return t.Is(types.Int2) || t.Is(types.Int4) || t.Is(types.Int8) }
	isString := func(t *types.Type) bool { return t.Is(types.Text) || t.Is(types.Varchar) }
	return described.Is(inferred) || isInteger(described) && isInteger(inferred) || isString(described) && isString(inferred)
}

// CheckColumns fails if a schema change has altered the result that the client expects.
func (p *Prepared) CheckColumns(columns []plan.Column) error {
	if p.areColumnsFinal && hashColumns(columns) != p.columnsHash {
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
