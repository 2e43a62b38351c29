package deparse

import (
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// getTreeVersion is the PostgreSQL version of the parser's trees, which its deparser requires.
var getTreeVersion = sync.OnceValue(func() int32 {
	empty, _ := pg.Parse("") // An empty text is valid.
	return empty.GetVersion()
})

// FormatBody returns the stored text of a function body that was written as RETURN or BEGIN ATOMIC. The text is
// "RETURN expression" or a list of statements, and names the user's objects with their schemas.
func (f *Formatter) FormatBody(body *pg.Node) (Result, error) {
	if value := body.GetReturnStmt().GetReturnval(); value != nil {
		query := &pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(value, -1)}, Op: pg.SetOperation_SETOP_NONE}
		return f.formatStatements([]*pg.Node{{Node: &pg.Node_SelectStmt{SelectStmt: query}}}, true)
	}
	return f.formatStatements(body.GetList().GetItems()[0].GetList().GetItems(), false)
}

// FormatStoredBody resolves the result of FormatBody under Input, and prints it with the names of Output.
func (f *Formatter) FormatStoredBody(text string) (Result, error) {
	executable, isReturn := catalog.ConvertReturnBody(text)
	parsed, err := parser.Parse(executable)
	if err != nil {
		return Result{}, err
	}
	statements := make([]*pg.Node, len(parsed))
	for i := range parsed {
		statements[i] = parsed[i].AST
	}
	return f.formatStatements(statements, isReturn)
}

func (f *Formatter) formatStatements(statements []*pg.Node, isReturn bool) (result Result, err error) {
	q := &qualifier{Formatter: f}
	for _, statement := range statements {
		if value := statement.GetReturnStmt(); value != nil {
			return f.FormatBody(statement)
		}
		tree := &pg.ParseResult{Version: getTreeVersion(), Stmts: []*pg.RawStmt{{Stmt: proto.CloneOf(statement)}}}
		q.qualifyNames(tree)
		text, err := pg.Deparse(tree)
		if err != nil {
			return result, sqlstate.Unsupportedf("this statement in a function body").WithDetail("%v.", err)
		}
		if isReturn {
			result.Text = catalog.ReturnKeyword + strings.TrimPrefix(text, "SELECT ")
		} else {
			result.Text += " " + text + ";\n"
		}
	}
	result.Dependencies = q.listDependencies()
	return result, nil
}

// qualifier rewrites the names in a syntax tree, and collects the objects that they denote.
type qualifier struct {
	*Formatter
	objectOIDs                    []catalog.OID
	commonTableNames, columnNames []string
}

func visitMessages(root proto.Message, visit func(proto.Message)) {
	_ = protorange.Range(root.ProtoReflect(), func(values protopath.Values) error { // The callback returns no error.
		if message, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			visit(message.Interface())
		}
		return nil
	})
}

func (q *qualifier) qualifyNames(tree proto.Message) {
	visitMessages(tree, func(message proto.Message) {
		if commonTable, ok := message.(*pg.CommonTableExpr); ok {
			q.commonTableNames = append(q.commonTableNames, commonTable.Ctename)
		}
	})
	schema, path := q.Input.Catalog, q.Input.SearchPath
	visitMessages(tree, func(message proto.Message) {
		switch node := message.(type) {
		case *pg.RangeVar:
			q.qualifyRelation(node)
		case *pg.ColumnRef:
			q.columnNames = append(q.columnNames, catalog.GetStrings(node.Fields)...)
		case *pg.ResTarget:
			q.columnNames = append(q.columnNames, node.Name)
		case *pg.TypeName:
			if resolved, err := schema.ResolveType(path, node); err == nil {
				node.Names = q.qualifyObject(catalog.GetDefiningOID(resolved), node.Names)
			}
		case *pg.FuncCall:
			if schemaName, name, err := catalog.SplitName(node.Funcname); err == nil {
				for _, function := range slices.Backward(schema.FindFunctions(path, schemaName, name)) {
					node.Funcname = q.qualifyObject(function.OID, node.Funcname)
				}
			}
		}
	})
}

// qualifyObject returns the qualified name of the user's object with the given OID, and names for any other OID.
func (q *qualifier) qualifyObject(oid catalog.OID, names []*pg.Node) []*pg.Node {
	object := q.Output.Catalog.GetObject(oid)
	if object == nil || oid < catalog.FirstUserOID {
		return names
	}
	if !slices.Contains(q.objectOIDs, oid) {
		q.objectOIDs = append(q.objectOIDs, oid)
	}
	return []*pg.Node{pg.MakeStrNode(q.Output.Catalog.GetSchemaName(object)), pg.MakeStrNode(object.GetHeader().Name)}
}

func (q *qualifier) qualifyRelation(name *pg.RangeVar) {
	relation := q.Input.Catalog.FindRelation(q.Input.SearchPath, name.Schemaname, name.Relname)
	if !relation.Exists() || name.Schemaname == "" && slices.Contains(q.commonTableNames, name.Relname) {
		return
	}
	if names := catalog.GetStrings(q.qualifyObject(relation.GetHeader().OID, nil)); len(names) > 0 {
		// The columns of a renamed table are still qualified with its former name.
		if name.Alias == nil && names[1] != name.Relname {
			name.Alias = &pg.Alias{Aliasname: name.Relname}
		}
		name.Schemaname, name.Relname = names[0], names[1]
	}
}

// listDependencies counts a column as used if the statements mention its table and its name.
func (q *qualifier) listDependencies() []catalog.Dependency {
	var dependencies []catalog.Dependency
	for _, oid := range q.objectOIDs {
		dependencies = append(dependencies, catalog.Dependency{OID: oid})
		if table := q.Input.Catalog.GetTable(oid); table != nil && !table.IsType() {
			for _, column := range table.Columns {
				if slices.Contains(q.columnNames, column.Name) {
					dependencies = append(dependencies, catalog.Dependency{OID: oid, ColumnID: column.ID})
				}
			}
		}
	}
	return dependencies
}

// FormatStandardBody prints the body of function, as pg_get_function_sqlbody does.
func FormatStandardBody(function *catalog.Function) string {
	if _, isReturn := catalog.ConvertReturnBody(function.Body); isReturn {
		return function.Body
	}
	return "BEGIN ATOMIC\n" + function.Body + "END"
}
