package sql

import (
	"encoding/binary"
	"hash/maphash"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/pgcatalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/plpgsql"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// signature is the declared parameter types of a statement, as big-endian OIDs. OID 0 asks for inference.
type signature string

const (
	oidSize = 4
	// noParameters is the signature of a simple query, in which a parameter is an error.
	noParameters signature = "-"
	// routineSignature marks the entries of Host.LoadPlan.
	routineSignature signature = "r"
)

func makeSignature(oids []types.OID) signature {
	encoded := make([]byte, 0, 8*oidSize)
	for _, oid := range oids {
		encoded = binary.BigEndian.AppendUint32(encoded, oid)
	}
	return signature(encoded)
}

func (g signature) resolveTypes(schema *catalog.Catalog) ([]*types.Type, error) {
	resolved := make([]*types.Type, len(g)/oidSize)
	for index := range resolved {
		oid := binary.BigEndian.Uint32([]byte(g[index*oidSize:][:oidSize]))
		if oid == 0 || oid == types.Unknown.OID {
			continue
		}
		if resolved[index] = schema.GetType(oid); resolved[index] == nil {
			return nil, sqlstate.Errorf(sqlstate.UndefinedObject, "type with OID %d does not exist", oid)
		}
	}
	return resolved, nil
}

// planKey holds every input of a plan. It names no tenant, so databases with equal catalogs share their plans.
type planKey struct {
	catalogHash    catalog.Hash
	searchPath     string
	text           string
	statementIndex int
	signature      signature
}

// cachedPlan is an *exec.Statement, or a compiled routine.
type cachedPlan struct {
	key   planKey
	value any
}

// loadPlan returns the cached value for key, in the session's catalog and search path, or builds it. textHash covers
// the text and the statement index. build also returns the value's size.
func (s *Session) loadPlan(key planKey, textHash uint64, build func() (any, int, error)) (any, error) {
	key.catalogHash, key.searchPath = s.environment.Catalog.GetHash(), s.searchPathKey
	if s.lastPlan != nil && s.lastPlan.key == key {
		return s.lastPlan.value, nil
	}
	hash := textHash ^ binary.LittleEndian.Uint64(key.catalogHash[:]) ^
		maphash.Comparable(hashSeed, [2]string{key.searchPath, string(key.signature)})
	cached, found := s.engine.plans.get(hash)
	if !found || cached.key != key {
		if err := s.checkBudget(); err != nil {
			return nil, err
		}
		s.engine.metrics.planCount.Inc()
		value, size, err := build()
		if err != nil {
			return nil, err
		}
		cached = &cachedPlan{key, value}
		s.engine.plans.put(&s.tenant.planQuota, hash, cached, size+len(key.text)+len(key.searchPath)+len(key.signature))
	}
	s.lastPlan = cached
	return cached.value, nil
}

// getPlan returns the compiled form of node, which is source's own node or the query that it wraps.
func (s *Session) getPlan(source *statement, node *pg.Node, declared signature) (*exec.Statement, error) {
	key := planKey{text: source.query.text, statementIndex: source.index, signature: declared}
	value, err := s.loadPlan(key, source.hash, func() (any, int, error) {
		options, err := s.makePlanOptions(source, declared)
		if err != nil {
			return nil, 0, err
		}
		compiled, err := compileStatement(options, node)
		if err != nil {
			return nil, 0, err
		}
		return compiled, compiled.GetMemorySize(), nil
	})
	compiled, _ := value.(*exec.Statement)
	return compiled, err
}

func compileStatement(options plan.Options, node *pg.Node) (*exec.Statement, error) {
	if call := node.GetCallStmt(); call != nil {
		return plpgsql.CompileCall(options, call)
	}
	return exec.Compile(options, node)
}

func (s *Session) getPlanOptions() plan.Options {
	return plan.Options{
		Catalog: s.environment.Catalog, SearchPath: s.environment.SearchPath, LookupSystemFunctions: pgcatalog.LookupFunctions,
	}
}

func (s *Session) makePlanOptions(source *statement, declared signature) (options plan.Options, err error) {
	options = s.getPlanOptions()
	options.Text, options.ForbidParameters = source.query.text, declared == noParameters
	options.Meter = s.environment.Meter
	options.ParameterTypes, err = declared.resolveTypes(options.Catalog)
	return options, err
}
