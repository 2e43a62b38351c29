package ddl

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// getRenamedObjectType returns the object type that the command tag of a rename names.
func getRenamedObjectType(statement *pg.RenameStmt) pg.ObjectType {
	switch statement.RenameType {
	case pg.ObjectType_OBJECT_COLUMN:
		return statement.RelationType
	case pg.ObjectType_OBJECT_TABCONSTRAINT:
		return pg.ObjectType_OBJECT_TABLE
	case pg.ObjectType_OBJECT_ATTRIBUTE:
		return pg.ObjectType_OBJECT_TYPE
	case pg.ObjectType_OBJECT_DOMCONSTRAINT:
		return pg.ObjectType_OBJECT_DOMAIN
	default:
		return statement.RenameType
	}
}

func (e *executor) rename(statement *pg.RenameStmt) error {
	if statement.RenameType == pg.ObjectType_OBJECT_ROLE {
		return e.renameRole(statement)
	}
	target, err := e.resolveRenamed(statement)
	if err != nil {
		return err
	}
	if target.OID == 0 {
		return nil
	}
	if err := e.checkNewName(target, statement.Newname); err != nil {
		return err
	}
	return e.changeNames(target.OID, func() error {
		if err := e.keepIndexColumnNames(target); err != nil {
			return err
		}
		return e.editLabels(target, func(l labels) { *l.name = statement.Newname })
	})
}

// keepIndexColumnNames precedes a rename of target. As in PostgreSQL, the columns of an index keep their names.
func (e *executor) keepIndexColumnNames(target catalog.Dependency) error {
	if target.ColumnID == 0 {
		return nil
	}
	return edit(e, e.Catalog.GetTable(target.OID), func(table *catalog.Table) error {
		for index := range table.IterateIndexes() {
			for position := range index.Keys {
				if key := &index.Keys[position]; key.ColumnID == target.ColumnID {
					key.OriginalName = cmp.Or(key.OriginalName, table.GetColumn(key.ColumnID).Name)
				}
			}
		}
		return nil
	})
}

// resolveRenamed returns the zero value if IF EXISTS skips the statement.
func (e *executor) resolveRenamed(statement *pg.RenameStmt) (catalog.Dependency, error) {
	switch {
	case statement.RenameType == pg.ObjectType_OBJECT_SCHEMA:
		return e.resolveObject(statement.RenameType, pg.MakeStrNode(statement.Subname))
	case statement.RenameType == pg.ObjectType_OBJECT_DOMCONSTRAINT:
		return e.resolveDomainConstraint(statement.Object, statement.Subname)
	case statement.Relation == nil:
		return e.resolveObject(statement.RenameType, statement.Object)
	case isRelationType(statement.RenameType):
		relation, err := e.resolveAlteredRelation(statement.Relation, statement.RenameType)
		if err != nil {
			return catalog.Dependency{}, e.skipMissing(statement.MissingOk, err)
		}
		return catalog.Dependency{OID: relation.GetHeader().OID}, nil
	}
	table, err := e.resolveTable(statement.Relation)
	if err != nil {
		return catalog.Dependency{}, e.skipMissing(statement.MissingOk, err)
	}
	switch statement.RenameType {
	case pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_ATTRIBUTE:
		if _, err := resolveIndexColumn(table, statement.Subname); err != nil {
			return catalog.Dependency{}, err
		}
	case pg.ObjectType_OBJECT_TABCONSTRAINT, pg.ObjectType_OBJECT_TRIGGER, pg.ObjectType_OBJECT_POLICY:
	default:
		return catalog.Dependency{}, sqlstate.Unsupportedf("an object of type %s", getObjectTypeName(statement.RenameType))
	}
	return resolvePart(table, statement.RenameType, statement.Subname)
}

// checkNewName fails if target cannot take the name.
func (e *executor) checkNewName(target catalog.Dependency, name string) error {
	switch object := e.Catalog.GetObject(target.OID); {
	case target.ColumnID != 0:
		table := e.Catalog.GetTable(target.OID)
		if err := checkColumnName(table, name); err != nil {
			return err
		}
		return checkColumnNameUnused(table, name)
	case object != nil:
		return e.checkObjectNameUnused(object, object.GetHeader().SchemaOID, name)
	}
	table := e.Catalog.GetOwningTable(target.OID)
	index, constraint := table.GetIndex(target.OID), table.GetConstraint(target.OID)
	if index != nil || constraint.Index != nil {
		if err := e.checkRelationNameUnused(table.SchemaOID, name); err != nil {
			return err
		}
	}
	switch {
	case constraint.Exists() || index != nil && index.Constraint != catalog.ConstraintNone:
		return checkConstraintNameUnused(table, name)
	case table.GetStatistics(target.OID) != nil:
		return e.checkStatisticsNameUnused(table.GetStatistics(target.OID).SchemaOID, name)
	case table.GetTrigger(target.OID) != nil && table.FindTrigger(name) != nil:
		return newDuplicateTriggerError(table, name)
	case table.GetPolicy(target.OID) != nil && table.FindPolicy(name) != nil:
		return newDuplicatePolicyError(table, name)
	}
	return nil
}

// checkObjectNameUnused fails if object cannot have the name in the given schema.
func (e *executor) checkObjectNameUnused(object catalog.Object, schemaOID catalog.OID, name string) error {
	switch object := object.(type) {
	case *catalog.Schema:
		return e.checkNewSchemaName(name)
	case *catalog.Function:
		if schemaName := e.Catalog.GetSchema(schemaOID).Name; e.Catalog.FindOverload(catalog.StoredSearchPath, schemaName, name, object.GetInputTypes()) != nil {
			return sqlstate.Errorf(sqlstate.DuplicateFunction, `function %s already exists in schema "%s"`,
				e.formatCall(name, object.GetInputTypes()), schemaName)
		}
	case *catalog.Enum:
		return e.checkTypeNameUnused(schemaOID, name)
	case *catalog.Sequence:
		return e.checkRelationNameUnused(schemaOID, name)
	case *catalog.Table:
		if err := e.checkRelationNameUnused(schemaOID, name); err != nil && object.Kind != catalog.KindDomain {
			return err
		}
		return e.checkTypeNameUnused(schemaOID, name)
	}
	return nil
}

// setSchema executes ALTER ... SET SCHEMA.
func (e *executor) setSchema(statement *pg.AlterObjectSchemaStmt) error {
	var object catalog.Object
	if statement.Relation != nil {
		relation, err := e.resolveAlteredRelation(statement.Relation, statement.ObjectType)
		switch {
		case err != nil:
			return e.skipMissing(statement.MissingOk, err)
		case relation.Index != nil:
			return sqlstate.Errorf(sqlstate.WrongObjectType, `cannot change schema of index "%s"`, relation.Index.Name).
				WithHint("Change the schema of the table instead.")
		case relation.Sequence != nil && relation.Sequence.OwnerTableOID != 0:
			return sqlstate.Errorf(sqlstate.FeatureNotSupported, "cannot move an owned sequence into another schema")
		}
		object = e.Catalog.GetObject(relation.GetHeader().OID)
	} else {
		target, err := e.resolveObject(statement.ObjectType, statement.Object)
		if err != nil {
			return err
		}
		if object = e.Catalog.GetObject(target.OID); object == nil {
			return sqlstate.Unsupportedf("SET SCHEMA of %s", e.describeObject(target))
		}
	}
	schema, err := e.resolveCreationSchema(statement.Newschema)
	if err != nil || schema.OID == object.GetHeader().SchemaOID {
		return err
	}
	if object.GetHeader().SchemaOID == catalog.TemporarySchemaOID || schema.OID == catalog.TemporarySchemaOID {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "cannot move objects into or out of temporary schemas")
	}
	return e.moveObject(object, schema)
}

// moveObject moves an object to schema. A table takes its indexes and owned sequences along.
func (e *executor) moveObject(object catalog.Object, schema *catalog.Schema) error {
	header := object.GetHeader()
	err := e.checkObjectNameUnused(object, schema.OID, header.Name)
	table, isTable := object.(*catalog.Table)
	if isTable {
		for index := range table.IterateIndexes() {
			err = cmp.Or(err, e.checkRelationNameUnused(schema.OID, index.Name))
		}
	}
	if sqlstate.HasCode(err, sqlstate.DuplicateTable) || sqlstate.HasCode(err, sqlstate.DuplicateObject) {
		sqlstate.Convert(err).Message += ` in schema "` + schema.Name + `"`
	}
	if err != nil {
		return err
	}
	err = e.changeNames(header.OID, func() error {
		return edit(e, object, func(object catalog.Object) error {
			object.GetHeader().SchemaOID = schema.OID
			return nil
		})
	})
	if err != nil || !isTable {
		return err
	}
	for _, sequence := range e.Catalog.GetOwnedSequences(table) {
		if err := e.moveObject(sequence, schema); err != nil {
			return err
		}
	}
	return nil
}
