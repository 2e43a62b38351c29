package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (e *executor) createSchema(statement *pg.CreateSchemaStmt) error {
	if err := e.checkDatabasePrivilege(catalog.PrivilegeCreate); err != nil {
		return err
	}
	if statement.Authrole != nil {
		owner, err := e.resolveRole(statement.Authrole)
		if err == nil {
			err = e.checkCanSetRole(owner)
		}
		if err != nil {
			return err
		}
		defer e.Identity.SwapDefiner(e.Identity.SwapDefiner(owner.OID))
	}
	name := cmp.Or(statement.Schemaname, e.Session.GetUserName())
	if err := e.checkNewSchemaName(name); err != nil {
		return e.skipDuplicate(statement.IfNotExists && sqlstate.HasCode(err, sqlstate.DuplicateSchema), err)
	}
	if err := e.put(&catalog.Schema{Header: catalog.Header{OID: e.editor.AllocateOIDs(0, 1), Name: name}}); err != nil {
		return err
	}
	// The statements inside CREATE SCHEMA create their objects in the new schema.
	searchPath := e.SearchPath
	defer func() { e.SearchPath = searchPath }()
	e.SearchPath.Schemas = append([]string{name}, searchPath.Schemas...)
	elements := slices.Clone(statement.SchemaElts)
	slices.SortStableFunc(elements, func(a, b *pg.Node) int { return getElementRank(a) - getElementRank(b) })
	for _, element := range elements {
		_, run := dispatch(element)
		if err := run(e); err != nil {
			return err
		}
	}
	return nil
}

// getElementRank orders the statements inside CREATE SCHEMA so that each follows those that it can depend on.
func getElementRank(element *pg.Node) int {
	tag, _ := dispatch(element)
	return slices.Index([]string{"CREATE SEQUENCE", "CREATE TABLE", "CREATE VIEW", "CREATE INDEX", "CREATE TRIGGER", "GRANT"}, tag)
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
	return schema.OID, e.checkOwner(schema)
}
