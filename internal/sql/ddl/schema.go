package ddl

import (
	"cmp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (e *executor) createSchema(statement *pg.CreateSchemaStmt) error {
	if statement.Authrole != nil {
		if err := e.checkRole(statement.Authrole); err != nil {
			return err
		}
	}
	name := cmp.Or(statement.Schemaname, e.Session.GetUserName())
	if err := e.checkNewSchemaName(name); err != nil {
		return e.skipDuplicate(statement.IfNotExists && sqlstate.HasCode(err, sqlstate.DuplicateSchema), err)
	}
	if err := e.put(&catalog.Schema{Header: catalog.Header{OID: e.editor.AllocateOIDs(1), Name: name}}); err != nil {
		return err
	}
	// The statements inside CREATE SCHEMA create their objects in the new schema.
	searchPath := e.SearchPath
	defer func() { e.SearchPath = searchPath }()
	e.SearchPath = append(catalog.SearchPath{name}, searchPath...)
	for _, element := range statement.SchemaElts {
		_, run := dispatch(element)
		if err := run(e); err != nil {
			return err
		}
	}
	return nil
}

func (e *executor) checkNewSchemaName(name string) error {
	if strings.HasPrefix(name, "pg_") {
		return sqlstate.Errorf(sqlstate.ReservedName, `unacceptable schema name "%s"`, name).
			WithDetail(`The prefix "pg_" is reserved for system schemas.`)
	}
	if e.Catalog.FindSchema(name) != nil {
		return sqlstate.Errorf(sqlstate.DuplicateSchema, `schema "%s" already exists`, name)
	}
	return nil
}

// resolveUserSchema returns the OID of a schema that the user may alter.
func (e *executor) resolveUserSchema(name string) (catalog.OID, error) {
	schema, err := e.Catalog.ResolveSchema(name)
	if err != nil {
		return 0, err
	}
	if isSystemSchema(schema.OID) {
		return 0, sqlstate.Errorf(sqlstate.InsufficientPrivilege, "must be owner of schema %s", name)
	}
	return schema.OID, nil
}
