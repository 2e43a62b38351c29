package command

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Binary COPY data names no types. Drivers choose its encoders from the description of a SELECT of the target table, which they
// never execute. That description neither waits for a migration nor delays one, so the COPY compares it with the current columns.

const maxCopyDescriptionCount = 8

// copyDescription is a table as of the description of a prepared statement that has not been executed since.
type copyDescription struct {
	tableOID catalog.OID
	// schemaName and tableName are as in the statement's text.
	schemaName, tableName string
	statementName         string
	statementHash         uint64
	fields                []exec.CopyField
	// isUsed is set after a successful binary COPY. A later one relies on the driver's cache, which PostgreSQL does not update either.
	isUsed bool
}

// copyDescriptions is ordered oldest first. A description replaces the earlier ones of its table.
type copyDescriptions []copyDescription

// recordDescription follows the description of prepared, and ignores all but an unfiltered SELECT of one stored table.
func (c *copyDescriptions) recordDescription(name string, prepared *portal.Prepared, source *compiler.Statement, current *catalog.Catalog, path catalog.SearchPath) {
	query := source.Node.GetSelectStmt()
	if len(query.GetFromClause()) != 1 || query.WhereClause != nil || query.WithClause != nil || prepared.ParameterCount > 0 {
		return
	}
	relation := query.FromClause[0].GetRangeVar()
	if relation == nil {
		return
	}
	table := current.FindRelation(path, relation.Schemaname, relation.Relname).Table
	if table == nil || table.OID < catalog.FirstUserOID || catalog.IsTemporary(table.OID) {
		return
	}
	*c = slices.DeleteFunc(*c, func(entry copyDescription) bool { return entry.describesTable(table.OID, current, path) })
	if len(*c) == maxCopyDescriptionCount {
		*c = slices.Delete(*c, 0, 1)
	}
	*c = append(*c, copyDescription{
		tableOID: table.OID, schemaName: strings.Clone(relation.Schemaname), tableName: strings.Clone(relation.Relname),
		statementName: strings.Clone(name), statementHash: prepared.Hash, fields: exec.ListDefaultCopyFields(table),
	})
}

// describesTable also matches a table that has taken the described one's name before the first COPY. After that, the name
// may be that of a staging table, which the client fills with another of its cached descriptions.
func (d *copyDescription) describesTable(tableOID catalog.OID, current *catalog.Catalog, path catalog.SearchPath) bool {
	// No other session can migrate a temporary table, and its OID is reused after its drop.
	if catalog.IsTemporary(tableOID) {
		return false
	}
	if d.tableOID == tableOID || d.isUsed {
		return d.tableOID == tableOID
	}
	table := current.FindRelation(path, d.schemaName, d.tableName).Table
	return table != nil && table.OID == tableOID
}

// markUsed follows a successful COPY of input.
func (c copyDescriptions) markUsed(input exec.CopyInput, current *catalog.Catalog, path catalog.SearchPath) {
	for index := range c {
		if input.IsBinary && c[index].describesTable(input.Table.OID, current, path) {
			c[index].tableOID, c[index].isUsed = input.Table.OID, true
		}
	}
}

// discardExecuted precedes a Bind of prepared.
func (c *copyDescriptions) discardExecuted(prepared *portal.Prepared) {
	*c = slices.DeleteFunc(*c, func(entry copyDescription) bool { return entry.statementHash == prepared.Hash })
}

// discardUnnamed precedes the replacement of the unnamed statement.
func (c *copyDescriptions) discardUnnamed() {
	*c = slices.DeleteFunc(*c, func(entry copyDescription) bool { return entry.statementName == "" })
}

// checkInput fails if the client may have encoded input for other columns.
func (c copyDescriptions) checkInput(input exec.CopyInput, portals *portal.Registry, current *catalog.Catalog, path catalog.SearchPath) error {
	if !input.IsBinary || !slices.ContainsFunc(c, func(entry copyDescription) bool {
		return entry.describesTable(input.Table.OID, current, path) && entry.isOpen(portals) && !entry.matchesInput(input)
	}) {
		return nil
	}
	return sqlstate.Errorf(sqlstate.FeatureNotSupported, `the columns of "%s" have changed since their description for a binary COPY`, input.Table.Name).
		WithHint("Prepare the SELECT of the columns again, or reconnect.")
}

// isOpen reports whether the client can still use the description. The simple query of a COPY closes the unnamed statement itself.
func (d *copyDescription) isOpen(portals *portal.Registry) bool {
	prepared := portals.GetPrepared(d.statementName)
	return d.statementName == "" || prepared != nil && prepared.Hash == d.statementHash
}

// matchesInput leaves a different number of fields to the input's own validation.
func (d *copyDescription) matchesInput(input exec.CopyInput) bool {
	if !input.HasColumnList {
		commonCount := min(len(d.fields), len(input.Fields))
		return slices.EqualFunc(d.fields[:commonCount], input.Fields[:commonCount], d.isCompatible)
	}
	return !slices.ContainsFunc(input.Fields, func(copied exec.CopyField) bool {
		index := slices.IndexFunc(d.fields, func(described exec.CopyField) bool { return described.NameHash == copied.NameHash })
		return index >= 0 && !d.isCompatible(d.fields[index], copied)
	})
}

func (d *copyDescription) isCompatible(described, copied exec.CopyField) bool {
	return described.TypeHash == copied.TypeHash || d.isUsed && described.LayoutHash == copied.LayoutHash
}
