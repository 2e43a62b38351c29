package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// A database has one role, which owns every object. The statements in this file therefore change nothing: they
// resolve their objects and roles, and refuse to take a privilege from the owner.

// checkRole accepts the names of the database's owner, and PUBLIC.
func (e *executor) checkRole(role *pg.RoleSpec) error {
	if role.Roletype != pg.RoleSpecType_ROLESPEC_CSTRING || role.Rolename == e.Session.GetUserName() || role.Rolename == "pg_database_owner" {
		return nil
	}
	return sqlstate.Errorf(sqlstate.UndefinedObject, `role "%s" does not exist`, role.Rolename)
}

func (e *executor) alterOwner(statement *pg.AlterOwnerStmt) error {
	if err := e.checkRole(statement.Newowner); err != nil {
		return err
	}
	_, err := e.resolveObject(statement.ObjectType, statement.Object)
	return err
}

func (e *executor) grant(statement *pg.GrantStmt) error {
	for _, object := range statement.Objects {
		if err := e.checkGrantedObject(statement, object); err != nil {
			return err
		}
	}
	for _, grantee := range statement.Grantees {
		role := grantee.GetRoleSpec()
		if err := e.checkRole(role); err != nil {
			return err
		}
		// pg_dump revokes the owner's privileges on a schema before it grants them again.
		if !statement.IsGrant && role.Roletype != pg.RoleSpecType_ROLESPEC_PUBLIC && statement.Objtype != pg.ObjectType_OBJECT_SCHEMA {
			return sqlstate.Unsupportedf("revoking a privilege from the database's owner")
		}
	}
	return nil
}

func (e *executor) checkGrantedObject(statement *pg.GrantStmt, object *pg.Node) (err error) {
	switch name := object.GetString_().GetSval(); {
	case statement.Targtype == pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA || statement.Objtype == pg.ObjectType_OBJECT_SCHEMA:
		_, err = e.Catalog.ResolveSchema(name)
	case statement.Objtype == pg.ObjectType_OBJECT_DATABASE:
		err = e.checkOwnDatabase(name)
	case object.GetRangeVar() != nil:
		_, err = e.resolveAlteredRelation(object.GetRangeVar(), statement.Objtype)
	default:
		_, err = e.resolveObject(statement.Objtype, object)
	}
	return err
}
