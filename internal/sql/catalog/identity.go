package catalog

import (
	"regexp"
	"strconv"
	"strings"
)

// Stored text is the SQL text of a default, generation expression, check, index expression or predicate, trigger
// condition, policy, view or standard function body. No object that is created later changes its meaning:
//
//   - It binds under StoredSearchPath, so an unqualified name denotes a built-in object.
//   - A function of the user or of an extension is qualified with its identity, so no overload competes with it.
//   - A reg* literal holds an OID, and a parameter is a number.
//   - A relation, type, column or enum label has its current qualified name, which is unique. A rename rewrites the text.

// StoredSearchPath is the search path of stored text. It lists pg_temp so that no temporary object hides a built-in one.
var StoredSearchPath = MakeSearchPath(SystemSchemaName, TemporarySchemaName)

// IsStoredSearchPath reports whether path is StoredSearchPath itself, and not a session's path with the same schemas.
func IsStoredSearchPath(path SearchPath) bool {
	return len(path.Schemas) > 0 && &path.Schemas[0] == &StoredSearchPath.Schemas[0]
}

// identityPrefix starts an identity qualifier. No schema name can start with "pg_".
const identityPrefix = "pg_object_"

// FormatIdentity returns the qualifier that restricts a function name to the function or extension with the given OID.
func FormatIdentity(oid OID) string { return identityPrefix + strconv.FormatUint(uint64(oid), 10) }

// ParseIdentity is the inverse of FormatIdentity. It returns false for a schema name.
func ParseIdentity(qualifier string) (OID, bool) {
	digits, hasPrefix := strings.CutPrefix(qualifier, identityPrefix)
	if !hasPrefix {
		return 0, false
	}
	oid, err := strconv.ParseUint(digits, 10, 32)
	return OID(oid), err == nil
}

var identityPattern = regexp.MustCompile(`\b` + identityPrefix + `\d+\.`)

// RemoveIdentities returns stored text as an error message shows it.
func RemoveIdentities(text string) string { return identityPattern.ReplaceAllString(text, "") }
