package ddl

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// collectOptions indexes a list of DefElem nodes by name, and rejects a repeated name.
func collectOptions(nodes []*pg.Node) (map[string]*pg.DefElem, error) {
	options := map[string]*pg.DefElem{}
	for _, node := range nodes {
		option := node.GetDefElem()
		if options[option.Defname] != nil {
			return nil, sqlstate.Errorf(sqlstate.SyntaxError, "conflicting or redundant options")
		}
		options[option.Defname] = option
	}
	return options, nil
}

// getOptionText returns the text of an option's value. An option without a value is "true".
func getOptionText(value *pg.Node) string {
	switch value := value.GetNode().(type) {
	case *pg.Node_String_:
		return value.String_.Sval
	case *pg.Node_Integer:
		return strconv.Itoa(int(value.Integer.Ival))
	case *pg.Node_Float:
		return value.Float.Fval
	case *pg.Node_Boolean:
		return strconv.FormatBool(value.Boolean.Boolval)
	case *pg.Node_TypeName:
		return strings.Join(catalog.GetStrings(value.TypeName.Names), ".")
	default:
		return "true"
	}
}

// storageParameters are the accepted names of WITH (...), beside those that start with autovacuum_.
// Only check_option, security_barrier and security_invoker affect results.
var storageParameters = strings.Fields(`fillfactor toast_tuple_target parallel_workers vacuum_index_cleanup
	vacuum_truncate log_autovacuum_min_duration user_catalog_table deduplicate_items fastupdate gin_pending_list_limit
	buffering pages_per_range autosummarize security_barrier security_invoker check_option`)

// setStorageParameters returns parameters, a list of name=value, with the DefElem nodes applied.
func setStorageParameters(parameters []string, nodes []*pg.Node) ([]string, error) {
	for _, node := range nodes {
		option := node.GetDefElem()
		value := getOptionText(option.Arg)
		switch {
		case option.Defname == "oids" && (value == "false" || value == "0" || value == "off"), option.Defnamespace == "toast":
		case option.Defname == "oids":
			return nil, sqlstate.Errorf(sqlstate.FeatureNotSupported, "tables declared WITH OIDS are not supported")
		case option.Defname == catalog.CheckOptionName && value != "local" && value != "cascaded":
			return nil, sqlstate.Errorf(sqlstate.InvalidParameterValue, `invalid value for enum option "%s": %s`, option.Defname, value)
		case strings.HasPrefix(option.Defname, "security_") && !isBooleanText(value):
			return nil, sqlstate.Errorf(sqlstate.InvalidParameterValue, `invalid value for boolean option "%s": %s`, option.Defname, value)
		case slices.Contains(storageParameters, option.Defname) || strings.HasPrefix(option.Defname, "autovacuum_"):
			parameters = append(removeAssignment(parameters, option.Defname), option.Defname+"="+value)
		default:
			return nil, sqlstate.Errorf(sqlstate.InvalidParameterValue, `unrecognized parameter "%s"`, option.Defname)
		}
	}
	return parameters, nil
}

func isBooleanText(text string) bool {
	_, err := types.Bool.ParseText(&types.Settings{}, text)
	return err == nil
}

// removeAssignment deletes the element name=value from assignments.
func removeAssignment(assignments []string, name string) []string {
	return slices.DeleteFunc(assignments, func(assignment string) bool { return strings.HasPrefix(assignment, name+"=") })
}

// checkTablespace accepts only the default tablespace.
func checkTablespace(name string) error {
	if name != "" && name != "pg_default" {
		return sqlstate.Errorf(sqlstate.UndefinedObject, `tablespace "%s" does not exist`, name)
	}
	return nil
}

// checkTableStorage accepts only the default access method and tablespace.
func checkTableStorage(accessMethod, tablespace string) error {
	if accessMethod != "" && accessMethod != "heap" {
		return newUndefinedAccessMethodError(accessMethod)
	}
	return checkTablespace(tablespace)
}

func newUndefinedAccessMethodError(name string) error {
	return sqlstate.Errorf(sqlstate.UndefinedObject, `access method "%s" does not exist`, name)
}
