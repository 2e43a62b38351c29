package catalog

import (
	"regexp"
	"slices"
	"strings"
)

// HasSameCode reports whether object, if it is a function or a view, exists in changed and computes the same results there. It
// ignores privileges, comments and renames.
func (c *Catalog) HasSameCode(changed *Catalog, object Object) bool {
	switch old := object.(type) {
	case *Table:
		current := changed.GetTable(old.OID)
		return old.Primary != nil || old.Query == "" || current != nil && !isNameReused(changed, &old.Header, &current.Header) &&
			slices.Equal(old.Dependencies, current.Dependencies) && c.isSameStoredText(changed, old.Query, current.Query, old.Dependencies)
	case *Function:
		current := changed.GetFunction(old.OID)
		if current == nil || isNameReused(changed, &old.Header, &current.Header) || old.SecurityDefiner && old.GetOwner() != current.GetOwner() {
			return false
		}
		// Each field that is not copied here counts as a change.
		expected := *old
		expected.Header, expected.Parallel, expected.Cost, expected.RowEstimate = current.Header, current.Parallel, current.Cost, current.RowEstimate
		if old.HasStandardBody && c.isSameStoredText(changed, old.Body, current.Body, old.Dependencies) {
			expected.Body = current.Body
		}
		return encodeObject(&expected) == changed.getRecord(old.OID)
	}
	return true
}

// isNameReused reports whether the name in old may denote another object of changed, because its own has been renamed or moved.
func isNameReused(changed *Catalog, old, current *Header) bool {
	return (old.Name != current.Name || old.SchemaOID != current.SchemaOID) && changed.HasOtherObjectNamed(old.Name, old.OID)
}

// storedTokenPattern matches a string literal, a quoted identifier, a word or any other character.
var storedTokenPattern = regexp.MustCompile(`'(?:[^']|'')*'|"(?:[^"]|"")*"|[\w$[:^ascii:]]+|\S`)

// isSameStoredText reports whether before, a stored text of c, and after, one of changed, differ only by renames of dependencies.
func (c *Catalog) isSameStoredText(changed *Catalog, before, after string, dependencies []Dependency) bool {
	if before == after {
		return true
	}
	isRename := map[[2]string]bool{}
	for _, dependency := range dependencies {
		old, current := c.GetObject(dependency.OID), changed.GetObject(dependency.OID)
		if old == nil || current == nil {
			continue
		}
		isRename[[2]string{old.GetHeader().Name, current.GetHeader().Name}] = true
		isRename[[2]string{c.GetSchemaName(old), changed.GetSchemaName(current)}] = true
		if table, isTable := old.(*Table); isTable && dependency.ColumnID != 0 {
			isRename[[2]string{getColumnName(table, dependency.ColumnID), getColumnName(current.(*Table), dependency.ColumnID)}] = true
		}
	}
	oldTokens, newTokens := storedTokenPattern.FindAllString(before, -1), storedTokenPattern.FindAllString(after, -1)
	for len(oldTokens) > 0 && len(newTokens) > 0 {
		a, b := oldTokens[0], newTokens[0]
		oldTokens, newTokens = oldTokens[1:], newTokens[1:]
		if a == b {
			continue
		} else if a[0] == '\'' || !isRename[[2]string{strings.Trim(a, `"`), strings.Trim(b, `"`)}] {
			return false
		}
		// A result column keeps its name, so the rename of its source adds or removes an alias.
		oldTokens, newTokens = trimAlias(oldTokens, newTokens, b), trimAlias(newTokens, oldTokens, a)
	}
	return len(oldTokens) == len(newTokens)
}

// trimAlias removes a leading "AS name" from tokens, unless otherTokens starts with an alias too.
func trimAlias(tokens, otherTokens []string, name string) []string {
	if len(tokens) >= 2 && tokens[0] == "AS" && tokens[1] == name && (len(otherTokens) == 0 || otherTokens[0] != "AS") {
		return tokens[2:]
	}
	return tokens
}

// getColumnName returns an empty string for a dropped column.
func getColumnName(table *Table, id ColumnID) string {
	if index := slices.IndexFunc(table.Columns, func(column Column) bool { return column.ID == id }); index >= 0 {
		return table.Columns[index].Name
	}
	return ""
}
