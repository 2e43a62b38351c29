package compiler

import (
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"
	"unsafe"
	"weak"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/pgcatalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/plpgsql"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Signature is the declared parameter types of a statement, as big-endian OIDs. OID 0 asks for inference.
type Signature string

const (
	oidSize = 4
	// NoParameters is the signature of a simple query, in which a parameter is an error.
	NoParameters Signature = "-"
	// routineSignature marks the entries of LoadRoutine.
	routineSignature Signature = "r"
)

// MakeSignature returns the signature of the given parameter types.
func MakeSignature(oids []types.OID) Signature {
	encoded := make([]byte, 0, 8*oidSize)
	for _, oid := range oids {
		encoded = binary.BigEndian.AppendUint32(encoded, oid)
	}
	return Signature(encoded)
}

// DeclaresAll reports whether the type of none of parameterCount parameters is to be inferred.
func (g Signature) DeclaresAll(parameterCount int) bool {
	for index := range parameterCount {
		if index >= len(g)/oidSize || g.getDeclaredOID(index) == 0 {
			return false
		}
	}
	return true
}

// getDeclaredOID returns zero for a parameter whose type is to be inferred.
func (g Signature) getDeclaredOID(index int) types.OID {
	if oid := binary.BigEndian.Uint32([]byte(g[index*oidSize:][:oidSize])); oid != types.Unknown.OID {
		return oid
	}
	return 0
}

// ResolveTypes returns the declared types, with nil for each that is to be inferred.
func (g Signature) ResolveTypes(schema *catalog.Catalog) ([]*types.Type, error) {
	resolved := make([]*types.Type, len(g)/oidSize)
	for index := range resolved {
		oid := g.getDeclaredOID(index)
		if oid == 0 {
			continue
		}
		if resolved[index] = schema.GetType(oid); resolved[index] == nil {
			return nil, sqlstate.Errorf(sqlstate.UndefinedObject, "type with OID %d does not exist", oid)
		}
	}
	return resolved, nil
}

// minEditSize is the least memory that an edited catalog counts for, which bounds the number of dependencies.
const minEditSize = 4 << 10

// planKey holds, with the search path, every input of a plan, each in a field of its own. It names no tenant, so databases with
// equal catalogs share their plans.
type planKey struct {
	catalogHash    catalog.Hash
	access         catalog.Access
	text           string
	statementIndex int
	signature      Signature
	isCursor       bool
}

// cachedPlan is an *exec.Statement, or a compiled routine.
type cachedPlan struct {
	key        planKey
	searchPath catalog.SearchPath
	hash       uint64
	value      any
	// size grows while a routine's statements are planned.
	size atomic.Int64
	// weakSelf is set if value refers to objects of a catalog that is too large for an idle session to retain.
	weakSelf weak.Pointer[cachedPlan]
}

func (p *cachedPlan) hasInputs(key planKey, searchPath catalog.SearchPath) bool {
	return p != nil && p.key == key && p.searchPath.Equal(searchPath)
}

// loadPlan returns the cached value for key, in the session's catalog and search path, or builds it. textHash covers
// the text and the statement index. build also returns the value's size.
func (c *Compiler) loadPlan(key planKey, textHash uint64, build func(entry *cachedPlan) (any, int, error)) (any, error) {
	key.catalogHash, key.access = c.environment.Catalog.GetHash(), c.environment.Access
	searchPath := c.environment.SearchPath
	if c.lastPlan == nil {
		c.lastPlan = c.releasedPlan.Value()
	}
	if c.lastPlan.hasInputs(key, searchPath) {
		return c.lastPlan.value, nil
	}
	hash := textHash ^ binary.LittleEndian.Uint64(key.catalogHash[:]) ^
		maphash.Comparable(cache.Seed, planKey{access: key.access, signature: key.signature, isCursor: key.isCursor})
	keySize := len(key.text) + len(key.signature)
	for _, name := range searchPath.Schemas {
		hash = maphash.Comparable(cache.Seed, [2]uint64{hash, maphash.String(cache.Seed, name)})
		keySize += int(unsafe.Sizeof(name)) + len(name)
	}
	for _, oid := range searchPath.TrustedOwnerOIDs {
		hash = maphash.Comparable(cache.Seed, [2]uint64{hash, uint64(oid)})
	}
	cached, _ := c.caches.plans.Get(hash)
	if !cached.hasInputs(key, searchPath) {
		if !isExemptQuery(key.text) {
			if err := c.admitCompilation(key.text); err != nil {
				return nil, err
			}
		}
		c.caches.planCount.Inc()
		c.environment.Meter.ExpectColdCode()
		cached = &cachedPlan{key: key, searchPath: searchPath, hash: hash}
		if c.environment.Catalog.GetMemorySize() > schema.MaxUntrackedSize {
			cached.weakSelf = weak.Make(cached)
		}
		value, size, err := build(cached)
		if err != nil {
			return nil, err
		}
		cached.value = value
		c.caches.plans.PutDependent(&c.quotas.plan, hash, cached, int(cached.size.Add(int64(keySize+size))), c.getDependencies())
	}
	c.lastPlan = cached
	return cached.value, nil
}

// getDependencies returns the catalogs whose objects a new plan may refer to.
func (c *Compiler) getDependencies() (dependencies cache.Dependencies) {
	// Equal catalogs that were decoded separately share no memory. The hash distinguishes a reused address.
	makeKey := func(committed *catalog.Catalog) uint64 {
		return maphash.Comparable(cache.Seed, committed) ^ maphash.Comparable(cache.Seed, committed.GetHash())
	}
	base, latest := c.catalogs.GetCommittedCatalogs()
	dependencies.Retained[0] = cache.Dependency{Key: makeKey(base), Size: base.GetMemorySize()}
	if edited := c.environment.Catalog; edited != base {
		dependencies.Retained[1] = cache.Dependency{Key: maphash.Comparable(cache.Seed, edited.GetHash()), Size: max(minEditSize, edited.GetUnsharedSize(base))}
	}
	if latest != nil {
		dependencies.ExemptKey = makeKey(latest)
	}
	return dependencies
}

// GetPlan returns the compiled form of node, which is source's own node or the query that it wraps.
func (c *Compiler) GetPlan(source *Statement, node *pg.Node, declared Signature) (*exec.Statement, error) {
	return c.getPlan(source, node, declared, false)
}

// GetCursorPlan is GetPlan for a query whose transaction can write between two of its rows.
func (c *Compiler) GetCursorPlan(source *Statement, node *pg.Node, declared Signature) (*exec.Statement, error) {
	compiled, err := c.GetPlan(source, node, declared)
	if err != nil || !compiled.LocksRows || compiled.ModifiesData {
		return compiled, err
	}
	return c.getPlan(source, node, declared, true)
}

func (c *Compiler) getPlan(source *Statement, node *pg.Node, declared Signature, isCursor bool) (*exec.Statement, error) {
	key := planKey{text: source.Query.Text, statementIndex: source.index, signature: declared, isCursor: isCursor}
	value, err := c.loadPlan(key, source.Hash, func(*cachedPlan) (any, int, error) {
		options, err := c.MakePlanOptions(source, declared)
		if err != nil {
			return nil, 0, err
		}
		options.IsCursor = isCursor
		compiled, err := compileStatement(options, node)
		if err != nil {
			return nil, 0, err
		}
		return compiled, compiled.GetMemorySize(), nil
	})
	compiled, _ := value.(*exec.Statement)
	return compiled, err
}

// LoadRoutine returns the cached program of a routine with the given key, or caches the result of build, which
// receives the entry for GrowRoutine.
func (c *Compiler) LoadRoutine(key string, size int, build func(entry any) (any, error)) (any, error) {
	return c.loadPlan(planKey{text: key, signature: routineSignature}, maphash.String(cache.Seed, key), func(entry *cachedPlan) (any, int, error) {
		value, err := build(entry)
		return value, size, err
	})
}

// GrowRoutine adds size bytes to the weight of an entry of LoadRoutine.
func (c *Compiler) GrowRoutine(entry any, size int) {
	grown := entry.(*cachedPlan)
	totalSize := int(grown.size.Add(int64(size)))
	if cached, _ := c.caches.plans.Get(grown.hash); cached == grown {
		c.caches.plans.Resize(&c.quotas.plan, grown.hash, grown, totalSize)
	}
}

func compileStatement(options plan.Options, node *pg.Node) (*exec.Statement, error) {
	if call := node.GetCallStmt(); call != nil {
		return plpgsql.CompileCall(options, call)
	}
	return exec.Compile(options, node)
}

// GetPlanOptions returns the options for the session's catalog and search path.
func (c *Compiler) GetPlanOptions() plan.Options {
	return plan.Options{
		Meter: c.environment.Meter, Access: c.environment.Access,
		Catalog: c.environment.Catalog, SearchPath: c.environment.SearchPath, LookupSystemFunctions: pgcatalog.LookupFunctions,
	}
}

// MakePlanOptions returns the options with which source is planned.
func (c *Compiler) MakePlanOptions(source *Statement, declared Signature) (options plan.Options, err error) {
	options = c.GetPlanOptions()
	options.Text, options.ForbidParameters = source.Query.Text, declared == NoParameters
	options.ParameterTypes, err = declared.ResolveTypes(options.Catalog)
	return options, err
}
