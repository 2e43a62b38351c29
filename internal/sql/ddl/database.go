package ddl

import (
	"cmp"
	"slices"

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
	if err := e.checkOwnDatabase(statement.Dbname); err != nil {
		return err
	}
	return e.setSessionDefault(statement.Setstmt, func(database *catalog.Database) *[]string { return &database.DatabaseSettings })
}

func (e *executor) alterRoleSetting(statement *pg.AlterRoleSetStmt) error {
	if statement.Role == nil {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied to alter setting")
	}
	if err := cmp.Or(e.checkRole(statement.Role), e.checkOwnDatabase(cmp.Or(statement.Database, e.Session.GetDatabaseName()))); err != nil {
		return err
	}
	return e.setSessionDefault(statement.Setstmt, func(database *catalog.Database) *[]string {
		if statement.Database == "" {
			return &database.RoleSettings
		}
		return &database.RoleInDatabaseSettings
	})
}

// setSessionDefault validates the settings, because an invalid one would fail every later login.
func (e *executor) setSessionDefault(clause *pg.VariableSetStmt, selectSettings func(*catalog.Database) *[]string) error {
	return edit(e, e.Catalog.GetDatabase(), func(database *catalog.Database) (err error) {
		assignments := selectSettings(database)
		if *assignments, err = e.applySettingClause(*assignments, clause); err == nil {
			_, err = settings.Defaults.WithAssignments(*assignments)
		}
		return err
	})
}

func (e *executor) setDatabaseComment(statement *pg.CommentStmt) error {
	if err := e.checkOwnDatabase(statement.Object.GetString_().GetSval()); err != nil {
		return err
	}
	return edit(e, e.Catalog.GetDatabase(), func(database *catalog.Database) error {
		database.Comment = statement.Comment
		return nil
	})
}

// dropOwned drops everything but schema public, which belongs to pg_database_owner.
func (e *executor) dropOwned(statement *pg.DropOwnedStmt) error {
	for _, role := range statement.Roles {
		if err := e.checkRole(role.GetRoleSpec()); err != nil {
			return err
		}
	}
	var targets []catalog.Dependency
	for object := range catalog.IterateObjects[catalog.Object](e.Catalog) {
		sequence, isSequence := object.(*catalog.Sequence)
		if oid := object.GetHeader().OID; oid >= catalog.FirstUserOID && (!isSequence || sequence.OwnerTableOID == 0) {
			targets = append(targets, catalog.Dependency{OID: oid})
		} else if err := edit(e, object, removeDefaultPrivileges); err != nil {
			return err
		}
	}
	return e.dropObjects(targets, statement.Behavior)
}

func removeDefaultPrivileges(object catalog.Object) error {
	header := object.GetHeader()
	header.ACLs = slices.DeleteFunc(slices.Clone(header.ACLs), func(stored catalog.StoredACL) bool { return stored.CreatorOID != 0 })
	return nil
}

// denyCreation answers as PostgreSQL answers an owner without CREATEDB or CREATEROLE.
func denyCreation(kindName, hint string) handler {
	return func(*executor) error {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied to create %s", kindName).WithHint("%s", hint)
	}
}
