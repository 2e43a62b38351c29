package pgcatalog

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

//go:embed type_functions.txt
var typeFunctionsText string

// typeFunctionSet describes the input, output, receive and send functions of types. Drivers
// choose a type's codec by their names.
type typeFunctionSet struct {
	// names and signatures spell the functions as regproc and regprocedure do. Signatures are matched as text, because
	// the type internal is absent.
	names, signatures []catalog.NamedOID
	oidByName         map[string]catalog.OID
	// typeOIDs has the result type of each function, followed by its argument types.
	typeOIDs map[catalog.OID][]catalog.OID
}

var getTypeFunctions = sync.OnceValue(func() *typeFunctionSet {
	set := &typeFunctionSet{oidByName: map[string]catalog.OID{}, typeOIDs: map[catalog.OID][]catalog.OID{}}
	for line := range strings.Lines(typeFunctionsText) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		fields := strings.Split(strings.TrimSpace(line), "\t")
		oid, signature := mustParseOID(fields[0]), fields[1]
		name, _, _ := strings.Cut(signature, "(")
		set.names = append(set.names, catalog.NamedOID{OID: oid, Name: name})
		set.signatures = append(set.signatures, catalog.NamedOID{OID: oid, Name: signature})
		set.oidByName[name], set.typeOIDs[oid] = oid, mapSlice(fields[2:], mustParseOID)
	}
	return set
})

func mustParseOID(text string) catalog.OID {
	oid, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		panic(err)
	}
	return catalog.OID(oid)
}

// findTypeFunction returns the function of t whose name ends in suffix, or 0.
func findTypeFunction(t *types.Type, suffix string) catalog.OID {
	_, prefix := t.GetCatalogName()
	switch {
	case t.Domain != nil && (suffix == "out" || suffix == "send"):
		return findTypeFunction(t.Domain.Base, suffix)
	case t.Domain != nil:
		prefix = "domain"
	case t.Element != nil && !t.IsVector():
		prefix = "array"
	case t.Category == types.CategoryRange:
		prefix = "range"
	case t.Category == types.CategoryEnum:
		prefix = "enum"
	case t.Category == types.CategoryComposite:
		prefix = "record"
	case t.Is(types.RefCursor), t.Is(types.TID), t.Family == types.FamilyCIText:
		// An extension's functions have no fixed OIDs, and citext has the formats of text.
		prefix = "text"
	}
	oidByName := getTypeFunctions().oidByName
	return max(oidByName[prefix+suffix], oidByName[prefix+"_"+suffix])
}

// defineTextConversions makes the output function of each scalar type callable, and its input function unless that takes a modifier.
func (r *registry) defineTextConversions() {
	set := getTypeFunctions()
	for _, named := range set.names {
		signature := mapSlice(set.typeOIDs[named.OID], types.LookupOID)
		isScalar := func(t *types.Type) bool {
			return t != nil && t.Category != types.CategoryPseudo && !slices.Contains([]*types.Type{types.Unknown, types.NodeTree, types.XID}, t)
		}
		if len(signature) != 2 || !slices.Contains(signature, types.CString) || !slices.ContainsFunc(signature, isScalar) {
			continue
		}
		cast := builtins.NewTextConversion(signature[1], signature[0])
		r.byName[named.Name] = append(r.byName[named.Name], &builtins.Function{
			OID: named.OID, Name: named.Name, Result: signature[0], Parameters: signature[1:], Volatility: cast.Volatility, NeedsVersion7: true,
			Implementation: builtins.Implementation{Unary: cast.Eval},
		})
	}
}

// listTypeFunctions adds the functions to pg_proc.
func (s *scan) listTypeFunctions() {
	set := getTypeFunctions()
	for _, function := range set.names {
		if !s.accepts("oid", function.OID) || !s.accepts("proname", function.Name) {
			continue
		}
		typeOIDs := set.typeOIDs[function.OID]
		s.add("oid", function.OID, "proname", function.Name, "pronamespace", catalog.SystemSchemaOID, "proowner", getOwner(function.OID),
			"prolang", catalog.FindOID(languages, "internal"), "procost", 1.0, "prokind", 'f', "proisstrict", true,
			"provolatile", byte(catalog.Stable), "proparallel", 's', "pronargs", len(typeOIDs)-1, "prorettype", typeOIDs[0],
			"proargtypes", toVector(typeOIDs[1:]), "prosrc", function.Name)
	}
}
