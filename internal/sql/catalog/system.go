package catalog

import (
	"cmp"
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

//go:embed system_relations.txt
var systemRelationsText string

// unsupportedRelationsText lists the qualified names of PostgreSQL's other system relations.
//
//go:embed unsupported_relations.txt
var unsupportedRelationsText string

func isUnsupportedRelation(schemaName, name string) bool {
	qualified := JoinName(cmp.Or(schemaName, SystemSchemaName), name)
	return strings.Contains(unsupportedRelationsText, qualified) && slices.Contains(strings.Fields(unsupportedRelationsText), qualified)
}

// systemSchemas exist in every database without a record. pg_catalog is first.
var systemSchemas = []*Schema{
	{Header: Header{OID: SystemSchemaOID, Name: SystemSchemaName, Comment: "system catalog schema"}},
	{Header: Header{OID: InformationSchemaOID, Name: InformationSchemaName}},
	{Header: Header{OID: TemporarySchemaOID, Name: TemporarySchemaName}},
}

// ListSystemSchemas returns pg_catalog, information_schema and pg_temp. The slice is read-only.
func ListSystemSchemas() []*Schema { return systemSchemas }

// PublicSchemaComment is the comment of schema public in a new database.
const PublicSchemaComment = "standard public schema"

var implicitPublicSchema = &Schema{Header: Header{OID: PublicSchemaOID, Name: PublicSchemaName, Comment: PublicSchemaComment}}

// The built-in trigger functions, which the executor implements.
var (
	TextSearchTrigger      = newBuiltinTrigger(3752, "tsvector_update_trigger")
	RedundantUpdateTrigger = newBuiltinTrigger(1291, "suppress_redundant_updates_trigger")
	// TimestampTrigger belongs to the extension of the same name, and is named with that extension's schema.
	TimestampTrigger = newBuiltinTrigger(12405, "moddatetime")
	BuiltinTriggers  = []*Function{TextSearchTrigger, RedundantUpdateTrigger, TimestampTrigger}
)

func newBuiltinTrigger(oid OID, name string) *Function {
	return &Function{Header: Header{OID: oid, SchemaOID: SystemSchemaOID, Name: name}, ReturnType: types.Trigger, Language: "internal", Volatility: Volatile}
}

type systemName struct {
	schemaOID OID
	name      string
}

type systemObjects struct {
	relations []*Table
	byOID     map[OID]Object
	byName    map[systemName]*Table
}

var getSystemObjects = sync.OnceValue(func() *systemObjects {
	objects := &systemObjects{byOID: map[OID]Object{}, byName: map[systemName]*Table{}}
	for _, function := range BuiltinTriggers {
		objects.byOID[function.OID] = function
	}
	for _, schema := range systemSchemas {
		objects.byOID[schema.OID] = schema
	}
	for line := range strings.Lines(systemRelationsText) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		relation := parseSystemRelation(line)
		objects.relations = append(objects.relations, relation)
		objects.byOID[relation.OID] = relation
		objects.byName[systemName{relation.SchemaOID, relation.Name}] = relation
	}
	return objects
})

// ListSystemRelations returns the relations of pg_catalog and information_schema. The slice is read-only.
func ListSystemRelations() []*Table { return getSystemObjects().relations }

// yesOrNoTypmod encodes varchar(3), the base type of information_schema.yes_or_no.
const yesOrNoTypmod = 7

// parseSystemRelation parses one line of system_relations.txt.
func parseSystemRelation(line string) *Table {
	table := &Table{Kind: KindSystem}
	var relationKind string
	if _, err := fmt.Sscan(line, &table.SchemaOID, &table.OID, &relationKind, &table.Name); err != nil {
		panic(fmt.Sprintf("malformed system relation %q: %v", line, err))
	}
	for _, definition := range strings.Fields(line)[4:] {
		name, typeName, _ := strings.Cut(definition, ":")
		columnType := types.LookupName(typeName)
		if typeName == "yes_or_no" {
			columnType = types.Varchar.WithTypmod(yesOrNoTypmod)
		}
		table.LastColumnID++
		column := Column{ID: table.LastColumnID, Name: name, Type: columnType}
		if columnType.GetCollation() == collation.Default && (relationKind != "v" || table.SchemaOID == InformationSchemaOID) {
			column.Collation = collation.C.String()
		}
		table.Columns = append(table.Columns, column)
	}
	table.RowType = types.NewRecordType(table.getFields())
	table.IsSystemView = relationKind == "v"
	return table
}
