package catalog

import (
	_ "embed"
	"fmt"
	"strings"
	"sync"

	"github.com/baltra/baltradb/internal/sql/types"
)

//go:embed system_relations.txt
var systemRelationsText string

// systemSchemas exist in every database without a record. pg_catalog is first.
var systemSchemas = []*Schema{
	{Header{OID: SystemSchemaOID, Name: SystemSchemaName, Comment: "system catalog schema"}},
	{Header{OID: InformationSchemaOID, Name: InformationSchemaName}},
	{Header{OID: TemporarySchemaOID, Name: TemporarySchemaName}},
}

// PublicSchemaComment is the comment of schema public in a new database.
const PublicSchemaComment = "standard public schema"

var implicitPublicSchema = &Schema{Header{OID: PublicSchemaOID, Name: PublicSchemaName, Comment: PublicSchemaComment}}

// SystemRelation is a table of kind KindSystem.
type SystemRelation struct {
	Table  *Table
	IsView bool // PostgreSQL defines it as a view.
}

type systemName struct {
	schemaOID OID
	name      string
}

type systemObjects struct {
	relations []SystemRelation
	byOID     map[OID]Object
	byName    map[systemName]*Table
}

var getSystemObjects = sync.OnceValue(func() *systemObjects {
	objects := &systemObjects{byOID: map[OID]Object{}, byName: map[systemName]*Table{}}
	for _, schema := range systemSchemas {
		objects.byOID[schema.OID] = schema
	}
	for line := range strings.Lines(systemRelationsText) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		relation := parseSystemRelation(line)
		objects.relations = append(objects.relations, relation)
		objects.byOID[relation.Table.OID] = relation.Table
		objects.byName[systemName{relation.Table.SchemaOID, relation.Table.Name}] = relation.Table
	}
	return objects
})

// ListSystemRelations returns the relations of pg_catalog and information_schema. The slice is read-only.
func ListSystemRelations() []SystemRelation { return getSystemObjects().relations }

// parseSystemRelation parses one line of system_relations.txt.
func parseSystemRelation(line string) SystemRelation {
	table := &Table{Kind: KindSystem}
	var relationKind string
	if _, err := fmt.Sscan(line, &table.SchemaOID, &table.OID, &relationKind, &table.Name); err != nil {
		panic(fmt.Sprintf("malformed system relation %q: %v", line, err))
	}
	for _, definition := range strings.Fields(line)[4:] {
		name, typeName, _ := strings.Cut(definition, ":")
		table.LastColumnID++
		table.Columns = append(table.Columns, Column{ID: table.LastColumnID, Name: name, Type: types.LookupName(typeName)})
	}
	table.RowType = types.NewRecordType(table.getFields())
	return SystemRelation{Table: table, IsView: relationKind == "v"}
}
