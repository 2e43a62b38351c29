package ddl

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// checkOwnDatabase accepts only the name of the session's database, which is all that a tenant can see.
func (e *executor) checkOwnDatabase(name string) error {
	if name != e.Session.GetDatabaseName() {
		return sqlstate.Errorf(sqlstate.InvalidCatalogName, `database "%s" does not exist`, name)
	}
	return nil
}

func (e *executor) alterDatabaseSetting(statement *pg.AlterDatabaseSetStmt) error {
	if err := cmp.Or(e.checkOwnDatabase(statement.Dbname), e.checkOwner(e.Catalog.GetDatabase())); err != nil {
		return err
	}
	return setSessionDefault(e, e.Catalog.GetDatabase(), statement.Setstmt, func(database *catalog.Database) *[]string { return &database.DatabaseSettings })
}

func (e *executor) alterRoleSetting(statement *pg.AlterRoleSetStmt) error {
	if statement.Role == nil {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied to alter setting")
	}
	role, err := e.resolveRole(statement.Role)
	if err == nil && (role.OID != e.Access.RoleOID || role.OID < catalog.UserRoleOID) {
		err = e.checkAdministrator("alter", role)
	}
	if err := cmp.Or(err, e.checkOwnDatabase(cmp.Or(statement.Database, e.Session.GetDatabaseName()))); err != nil {
		return err
	}
	if role.OID != catalog.UserRoleOID {
		return setSessionDefault(e, role, statement.Setstmt, func(role *catalog.Role) *[]string {
			if statement.Database == "" {
				return &role.Settings
			}
			return &role.InDatabaseSettings
		})
	}
	return setSessionDefault(e, e.Catalog.GetDatabase(), statement.Setstmt, func(database *catalog.Database) *[]string {
		if statement.Database == "" {
			return &database.RoleSettings
		}
		return &database.RoleInDatabaseSettings
	})
}

// setSessionDefault validates the settings, because an invalid one would fail every later login.
func setSessionDefault[T catalog.Object](e *executor, object T, clause *pg.VariableSetStmt, selectSettings func(T) *[]string) error {
	return edit(e, object, func(object T) (err error) {
		assignments := selectSettings(object)
		if *assignments, err = e.applySettingClause(*assignments, clause); err == nil {
			_, err = settings.Defaults.WithAssignments(*assignments)
		}
		return err
	})
}

func (e *executor) setDatabaseComment(statement *pg.CommentStmt) error {
	if err := cmp.Or(e.checkOwnDatabase(statement.Object.GetString_().GetSval()), e.checkOwner(e.Catalog.GetDatabase())); err != nil {
		return err
	}
	return edit(e, e.Catalog.GetDatabase(), func(database *catalog.Database) error {
		database.Comment = statement.Comment
		return nil
	})
}

// denyCreation answers as PostgreSQL answers an owner without CREATEDB.
func denyCreation(kindName, hint string) handler {
	return func(*executor) error {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied to create %s", kindName).WithHint("%s", hint)
	}
}
