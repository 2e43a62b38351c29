package ddl

import (
	"cmp"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/textsearch"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// checkClusterVersion fails if a node of the previous cluster version could not decode the record of object, and therefore
// could not open the database. The formatter checks the object's expressions, with checkBaseVersionValue.
func (e *executor) checkClusterVersion(object catalog.Object) (err error) {
	if e.host.AllowsExtendedTypes() {
		return nil
	}
	checkType := func(declared *types.Type) { err = cmp.Or(err, checkBaseVersionValue(declared, types.Null)) }
	switch object := object.(type) {
	case *catalog.Extension:
		// Of the extensions with a fixed OID, the previous version has only citext.
		if object.OID >= types.FirstExtensionOID && object.OID != types.CIText.ExtensionOID {
			return newUnfinalizedError(`extension "` + object.Name + `"`)
		}
	case *catalog.Table:
		for _, column := range object.Columns {
			checkType(column.Type)
		}
	case *catalog.Function:
		checkType(object.ReturnType)
		for _, parameter := range object.Parameters {
			checkType(parameter.Type)
		}
	}
	return err
}

// checkBaseVersionValue fails if the previous cluster version lacks valueType, or the text search configuration in value.
func checkBaseVersionValue(valueType *types.Type, value types.Datum) error {
	if cmp.Or(valueType.Element, valueType).Is(types.Point) {
		return newUnfinalizedError("type point")
	}
	if valueType.Is(types.RegConfig) && !value.IsNull() {
		if found := textsearch.FindConfiguration(types.OID(value.GetInt())); found != nil && found.Name != "simple" && found.Name != "english" {
			return newUnfinalizedError(`text search configuration "` + found.Name + `"`)
		}
	}
	return nil
}

func newUnfinalizedError(feature string) error {
	return sqlstate.Errorf(sqlstate.FeatureNotSupported, "%s is not supported in a schema until the upgrade of the cluster is finalized", feature).
		WithHint("An operator finalizes it with baltradb upgrade finalize.").MarkRestriction()
}
