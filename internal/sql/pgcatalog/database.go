package pgcatalog

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
)

// The OIDs of the objects that every database has. Built-in objects have PostgreSQL's.
const (
	heapMethodOID        catalog.OID = 2
	systemRoleOID                    = catalog.SystemRoleOID
	internalLanguageOID  catalog.OID = 12
	sqlLanguageOID       catalog.OID = 14
	defaultTablespaceOID catalog.OID = 1663
	plpgsqlExtensionOID  catalog.OID = 13615
	plpgsqlLanguageOID   catalog.OID = 13619
	databaseOID          catalog.OID = 16382
	userRoleOID                      = catalog.UserRoleOID

	utf8Encoding = 6
)

var localeProviders = [collation.OrderCount]rune{collation.CodePoints: 'b', collation.LibcOrder: 'c', collation.ICUOrder: 'i'}

func findName(objects []catalog.NamedOID, oid catalog.OID) (string, bool) {
	for _, object := range objects {
		if object.OID == oid {
			return object.Name, true
		}
	}
	return "", false
}

func (s *scan) listDatabases() {
	order := s.Catalog.GetDefaultOrder()
	locale, libcLocale := any(collation.Locales[order]), collation.Locales[min(order, collation.LibcOrder)]
	if order == collation.LibcOrder {
		locale = nil
	}
	added := s.add("oid", databaseOID, "datname", s.Session.GetDatabaseName(), "datdba", userRoleOID, "encoding", utf8Encoding,
		"datlocprovider", localeProviders[order], "datlocale", locale, "datallowconn", true, "datconnlimit", -1, "dattablespace", defaultTablespaceOID,
		"datcollate", libcLocale, "datctype", libcLocale)
	s.setACL(added, "datacl", &s.Catalog.GetDatabase().Header, catalog.ACLScope{Kind: catalog.ACLDatabase})
}

func (s *scan) listTablespaces() {
	s.add("oid", defaultTablespaceOID, "spcname", "pg_default", "spcowner", systemRoleOID)
}

// listSchemas returns the schemas that clients see. pg_temp exists only while the session has an object in it.
func listSchemas(c *catalog.Catalog) []*catalog.Schema {
	var schemas []*catalog.Schema
	for _, schema := range catalog.ListSystemSchemas() {
		if schema.OID != catalog.TemporarySchemaOID || c.HasTemporaryObjects() {
			schemas = append(schemas, schema)
		}
	}
	return slices.AppendSeq(schemas, catalog.IterateObjects[*catalog.Schema](c))
}

func (s *scan) listNamespaces() {
	for _, schema := range listSchemas(s.Catalog) {
		added := s.add("oid", schema.OID, "nspname", schema.Name, "nspowner", schema.GetOwner())
		s.setACL(added, "nspacl", &schema.Header, catalog.ACLScope{Kind: catalog.ACLSchema})
	}
}

func (s *scan) listSessionDefaults() {
	add := func(databaseOID, roleOID catalog.OID, assignments []string) {
		if len(assignments) > 0 {
			s.add("setdatabase", databaseOID, "setrole", roleOID, "setconfig", assignments)
		}
	}
	database := s.Catalog.GetDatabase()
	add(databaseOID, 0, database.DatabaseSettings)
	for _, role := range s.Catalog.ListRoles() {
		global, inDatabase := s.getRoleSettings(role)
		add(0, role.OID, global)
		add(databaseOID, role.OID, inDatabase)
	}
}

func (s *scan) listAccessMethods() {
	s.add("oid", heapMethodOID, "amname", "heap", "amtype", 't')
	for _, method := range catalog.AccessMethods {
		s.add("oid", method.OID, "amname", method.Name, "amtype", 'i')
	}
}

func (s *scan) listOperatorClasses() {
	for _, class := range catalog.OperatorClasses {
		// An extension's classes are listed as built in, so that pg_dump does not try to define them.
		if s.accepts("oid", class.OID) && (class.Extension == "" || s.Catalog.FindExtension(class.Extension) != nil) {
			s.add("oid", class.OID, "opcmethod", catalog.FindAccessMethod(class.Method), "opcname", class.Name,
				"opcnamespace", catalog.SystemSchemaOID, "opcowner", systemRoleOID, "opcintype", class.Input.OID, "opcdefault", class.IsDefault)
		}
	}
}

func (s *scan) listCollations() {
	for _, named := range catalog.Collations {
		provider := choose(collation.Lookup(named.Name).GetOrder(collation.CodePoints) == collation.ICUOrder, 'i', 'c')
		s.add("oid", named.OID, "collname", named.Name, "collnamespace", catalog.SystemSchemaOID, "collowner", systemRoleOID,
			"collprovider", choose(named.Name == catalog.DefaultCollation, 'd', provider), "collisdeterministic", true, "collencoding", -1)
	}
}

var languages = []catalog.NamedOID{
	{OID: internalLanguageOID, Name: "internal"}, {OID: sqlLanguageOID, Name: catalog.LanguageSQL}, {OID: plpgsqlLanguageOID, Name: catalog.LanguagePLpgSQL}}

func (s *scan) listLanguages() {
	for _, language := range languages {
		s.add("oid", language.OID, "lanname", language.Name, "lanowner", systemRoleOID,
			"lanispl", language.OID == plpgsqlLanguageOID, "lanpltrusted", language.OID != internalLanguageOID)
	}
}

var plpgsqlExtension = &catalog.Extension{Version: "1.0", Header: catalog.Header{
	OID: plpgsqlExtensionOID, SchemaOID: catalog.SystemSchemaOID, Name: catalog.LanguagePLpgSQL, Comment: "PL/pgSQL procedural language"}}

func (s *scan) listExtensions() {
	for _, extension := range slices.AppendSeq([]*catalog.Extension{plpgsqlExtension}, catalog.IterateObjects[*catalog.Extension](s.Catalog)) {
		s.add("oid", extension.OID, "extname", extension.Name, "extowner", extension.GetOwner(), "extnamespace", extension.SchemaOID,
			"extrelocatable", extension != plpgsqlExtension, "extversion", extension.Version)
	}
}

func (s *scan) listTimeZones() {
	for _, name := range datetime.ListZoneNames() {
		if !s.accepts("name", name) {
			continue
		}
		local := datetime.ToTime(s.TransactionTime, datetime.LoadZone(name))
		abbreviation, offset := local.Zone()
		s.add("name", name, "abbrev", abbreviation, "is_dst", local.IsDST(),
			"utc_offset", types.NewInterval(datetime.Interval{Microseconds: int64(offset) * datetime.Second}))
	}
}

var availableExtensions = append([]*catalog.Extension{plpgsqlExtension}, catalog.AvailableExtensions...)

func (s *scan) listAvailableExtensions() {
	for _, extension := range availableExtensions {
		isInstalled := extension == plpgsqlExtension || s.Catalog.FindExtension(extension.Name) != nil
		s.add("name", extension.Name, "default_version", extension.Version,
			"installed_version", convertEmptyToNull(includeIf(isInstalled, extension.Version)), "comment", extension.Comment)
	}
}

// settingLister is implemented by a session that can enumerate its run-time parameters.
type settingLister interface{ ListSettingNames() []string }

func (s *scan) listSettings() {
	lister, ok := s.Session.(settingLister)
	if !ok {
		return
	}
	for _, name := range lister.ListSettingNames() {
		if value, exists := s.Session.GetSetting(name); exists {
			s.add("name", name, "setting", value, "pending_restart", false)
		}
	}
}
