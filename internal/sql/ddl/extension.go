package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (e *executor) createExtension(statement *pg.CreateExtensionStmt) error {
	name := statement.Extname
	if name == catalog.LanguagePLpgSQL || e.Catalog.FindExtension(name) != nil {
		return e.skipDuplicate(statement.IfNotExists, sqlstate.Errorf(sqlstate.DuplicateObject, `extension "%s" already exists`, name))
	}
	available := catalog.FindAvailableExtension(name)
	if available == nil {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, `extension "%s" is not available`, name).
			WithHint("The view pg_available_extensions lists the supported extensions.")
	}
	if err := e.checkVersion7("extension " + name); err != nil && name == catalog.TimestampTrigger.Name {
		return err
	}
	options, err := collectOptions(statement.Options)
	if err != nil {
		return err
	}
	if option := options["new_version"]; option != nil && getOptionText(option.Arg) != available.Version {
		return sqlstate.Errorf(sqlstate.InvalidParameterValue,
			`extension "%s" has no installation script nor update path for version "%s"`, name, getOptionText(option.Arg))
	}
	schema, err := e.resolveCreationSchema(options["schema"].GetArg().GetString_().GetSval())
	if err != nil {
		return err
	}
	if err := e.checkDatabasePrivilege(catalog.PrivilegeCreate); err != nil {
		return err
	}
	extension := *available
	extension.SchemaOID = schema.OID
	if extension.OID == 0 {
		extension.OID = e.editor.AllocateOIDs(schema.OID, 1)
	}
	return e.put(&extension)
}

// updateExtension has nothing to do, because each extension has one version.
func (e *executor) updateExtension(statement *pg.AlterExtensionStmt) error {
	_, err := e.resolveExtension(statement.Extname)
	return err
}

func (e *executor) resolveExtension(name string) (catalog.OID, error) {
	if name == catalog.LanguagePLpgSQL {
		return 0, sqlstate.Errorf(sqlstate.InsufficientPrivilege, "must be owner of extension %s", name)
	}
	if extension := e.Catalog.FindExtension(name); extension != nil {
		return extension.OID, e.checkOwner(extension)
	}
	return 0, sqlstate.Errorf(sqlstate.UndefinedObject, `extension "%s" does not exist`, name)
}
