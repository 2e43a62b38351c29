package ddl

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// An hnsw or ivfflat index has no entries, and searches are exact. Its definition is checked as pgvector checks it, so that
// a dump can be restored there.

// vectorIndexParameter is an integer option of WITH (...).
type vectorIndexParameter struct {
	method                           string
	minValue, defaultValue, maxValue int
}

var vectorIndexParameters = map[string]vectorIndexParameter{
	"m": {catalog.MethodHNSW, 2, 16, 100}, "ef_construction": {catalog.MethodHNSW, 4, 64, 1000}, "lists": {catalog.MethodIVFFlat, 1, 100, 32768},
}

// setIndexParameters applies the DefElem nodes to the options of index.
func setIndexParameters(index *catalog.Index, nodes []*pg.Node) (err error) {
	if !catalog.IsVectorMethod(index.Method) {
		index.Options, err = setStorageParameters(index.Options, nodes)
		return err
	}
	for _, node := range nodes {
		name, text := node.GetDefElem().Defname, getOptionText(node.GetDefElem().Arg)
		value, err := strconv.Atoi(text)
		switch parameter := vectorIndexParameters[name]; {
		case parameter.method != index.Method:
			return sqlstate.Errorf(sqlstate.InvalidParameterValue, `unrecognized parameter "%s"`, name)
		case err != nil:
			return sqlstate.Errorf(sqlstate.InvalidParameterValue, `invalid value for integer option "%s": %s`, name, text)
		case value < parameter.minValue || value > parameter.maxValue:
			return sqlstate.Errorf(sqlstate.InvalidParameterValue, `value %s out of bounds for option "%s"`, text, name).
				WithDetail(`Valid values are between "%d" and "%d".`, parameter.minValue, parameter.maxValue)
		}
		index.Options = append(removeAssignment(index.Options, name), name+"="+text)
	}
	return nil
}

func getVectorIndexParameter(index *catalog.Index, name string) int {
	position := slices.IndexFunc(index.Options, func(option string) bool { return strings.HasPrefix(option, name+"=") })
	if position < 0 {
		return vectorIndexParameters[name].defaultValue
	}
	value, _ := strconv.Atoi(index.Options[position][len(name)+1:]) // setIndexParameters has parsed it.
	return value
}

// checkVectorIndex checks the key's type and the options of an hnsw or ivfflat index, and accepts any other index.
func checkVectorIndex(index *catalog.Index) error {
	if !catalog.IsVectorMethod(index.Method) {
		return nil
	}
	keyType := index.Keys[0].Type
	maxDimensionCount := map[types.OID]int32{types.Vector.OID: 2000, types.HalfVector.OID: 4000, types.Bit.OID: 64000}[keyType.OID]
	switch {
	case keyType.Typmod < 0:
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "column does not have dimensions")
	case keyType.Typmod > maxDimensionCount:
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "column cannot have more than %d dimensions for %s index", maxDimensionCount, index.Method)
	case getVectorIndexParameter(index, "ef_construction") < 2*getVectorIndexParameter(index, "m"):
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "ef_construction must be greater than or equal to 2 * m")
	}
	return nil
}
