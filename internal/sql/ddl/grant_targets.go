package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var aclKinds = map[pg.ObjectType]catalog.ACLKind{
	pg.ObjectType_OBJECT_TABLE: catalog.ACLTable, pg.ObjectType_OBJECT_SEQUENCE: catalog.ACLSequence,
	pg.ObjectType_OBJECT_SCHEMA: catalog.ACLSchema, pg.ObjectType_OBJECT_DATABASE: catalog.ACLDatabase,
	pg.ObjectType_OBJECT_TYPE: catalog.ACLType, pg.ObjectType_OBJECT_DOMAIN: catalog.ACLType,
	pg.ObjectType_OBJECT_FUNCTION: catalog.ACLFunction, pg.ObjectType_OBJECT_PROCEDURE: catalog.ACLFunction,
	pg.ObjectType_OBJECT_ROUTINE: catalog.ACLFunction,
}

// resolveGrantTargets returns the objects for one name in a GRANT or REVOKE.
func (e *executor) resolveGrantTargets(statement *pg.GrantStmt, name *pg.Node) ([]catalog.OID, error) {
	kind := aclKinds[statement.Objtype]
	switch {
	case statement.Targtype == pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA:
		return e.listSchemaMembers(name.GetString_().GetSval(), statement.Objtype)
	case kind == catalog.ACLSchema:
		// Only its owner changes the grants of a system schema.
		schema, err := e.Catalog.ResolveSchema(name.GetString_().GetSval())
		if err != nil {
			return nil, err
		} else if isSystemSchema(schema.OID) {
			e.addWarning(`no privileges were changed for "%s"`, schema.Name)
			return nil, nil
		}
		return []catalog.OID{schema.OID}, nil
	case kind == catalog.ACLDatabase:
		return []catalog.OID{catalog.DatabaseOID}, e.checkOwnDatabase(name.GetString_().GetSval())
	case name.GetRangeVar() != nil:
		relation, err := e.resolveAlteredRelation(name.GetRangeVar(), statement.Objtype)
		if err != nil {
			return nil, err
		} else if relation.Index != nil {
			return nil, sqlstate.Errorf(sqlstate.WrongObjectType, `"%s" is an index`, relation.Index.Name)
		}
		return []catalog.OID{relation.GetHeader().OID}, nil
	}
	target, err := e.resolveObject(statement.Objtype, name)
	return []catalog.OID{target.OID}, err
}

func (e *executor) listSchemaMembers(schemaName string, objectType pg.ObjectType) (oids []catalog.OID, _ error) {
	schema, err := e.Catalog.ResolveSchema(schemaName)
	if err != nil {
		return nil, err
	}
	for object := range catalog.IterateObjects[catalog.Object](e.Catalog) {
		if err := e.Meter.Step(stepsPerObject); err != nil {
			return nil, err
		}
		function, isRoutine := object.(*catalog.Function)
		if isRoutine && objectType != pg.ObjectType_OBJECT_ROUTINE && function.IsProcedure != (objectType == pg.ObjectType_OBJECT_PROCEDURE) {
			continue
		}
		if header := object.GetHeader(); header.SchemaOID == schema.OID && catalog.GetACLKind(object) == aclKinds[objectType] {
			oids = append(oids, header.OID)
		}
	}
	return oids, nil
}
