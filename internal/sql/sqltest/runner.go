// Package sqltest runs data-driven SQL tests through the wire protocol, against an in-process engine or, to record
// the expected output, against PostgreSQL:
//
//	go test ./internal/sql/sqltest -run TestSQL/AREA -rewrite -postgres postgres://postgres@localhost/postgres
//
// Each file of testdata runs on an empty database in one range, and on one with a range per index. Its directives are:
//
//	sql      Runs each statement of the input as its own simple query.
//	batch    Runs the whole input as one simple query.
//	prepare  Describes and executes one statement with the extended protocol. Trailing lines "$1 = text" and
//	         "$1 NULL" give the parameters.
//	copy     Runs the COPY on the first line. The other lines are the data of COPY FROM STDIN.
//
// Their arguments are:
//
//	rowsort       Sorts the rows, for a query without ORDER BY.
//	message       Prints the message, detail and hint of errors.
//	position      Prints the position of errors.
//	notices       Prints notices.
//	binary        Prints the results of prepare in the binary format, as hexadecimal.
//	types=(OIDS)  Declares the parameter types of prepare.
//	connection=N  Uses another connection to the same database.
package sqltest

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
)

// directiveTimeout turns a hang into a failure that names the directive.
const directiveTimeout = time.Minute

// runner holds the connections of one file and the output of its current directive.
type runner struct {
	config      *pgconn.Config
	connections map[string]*pgconn.PgConn
	directive   *datadriven.TestData
	output      strings.Builder
}

// RunFile runs the test file at path against the database of config.
func RunFile(t *testing.T, path string, config *pgconn.Config) {
	r := &runner{config: config.Copy(), connections: map[string]*pgconn.PgConn{}}
	r.config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if r.directive.HasArg("notices") {
			r.printLine("%s %s: %s", notice.Severity, notice.Code, notice.Message)
		}
	}
	defer func() {
		for _, connection := range r.connections {
			_ = connection.Close(context.Background())
		}
	}()
	datadriven.RunTest(t, path, r.runDirective)
}

func (r *runner) runDirective(t *testing.T, directive *datadriven.TestData) string {
	ctx, cancel := context.WithTimeout(t.Context(), directiveTimeout)
	defer cancel()
	r.directive = directive
	r.output.Reset()
	var name string
	directive.MaybeScanArgs(t, "connection", &name)
	if r.connections[name] == nil {
		connection, err := pgconn.ConnectConfig(ctx, r.config)
		require.NoError(t, err)
		r.connections[name] = connection
	}
	switch connection := r.connections[name]; directive.Cmd {
	case "sql":
		for _, statement := range splitStatements(directive.Input) {
			r.printError(t, r.runSimpleQuery(ctx, connection, statement))
		}
	case "batch":
		r.printError(t, r.runSimpleQuery(ctx, connection, directive.Input))
	case "prepare":
		r.printError(t, r.runPrepared(ctx, connection))
	case "copy":
		r.printError(t, r.runCopy(ctx, connection))
	default:
		directive.Fatalf(t, "unknown directive %q", directive.Cmd)
	}
	return r.output.String()
}

// splitStatements needs no grammar, so that a statement with a syntax error does not affect the others.
func splitStatements(text string) []string {
	var statements []string
	lexer, start := parser.NewLexer(text), -1
	for {
		token := lexer.Next()
		switch isEnd := token.Kind == parser.TokenEnd || token.Text == ";"; {
		case isEnd && start >= 0:
			statements, start = append(statements, text[start:token.Start]), -1
		case !isEnd && start < 0:
			start = token.Start
		}
		if token.Kind == parser.TokenEnd {
			return statements
		}
	}
}

func (r *runner) runSimpleQuery(ctx context.Context, connection *pgconn.PgConn, text string) error {
	results := connection.Exec(ctx, text)
	for results.NextResult() {
		if err := r.printResult(results.ResultReader()); err != nil {
			break
		}
	}
	return results.Close()
}

var parameterLine = regexp.MustCompile(`(?m)^\$\d+ (NULL|= ?(.*))$`)

func (r *runner) runPrepared(ctx context.Context, connection *pgconn.PgConn) error {
	var parameters [][]byte
	for _, match := range parameterLine.FindAllStringSubmatch(r.directive.Input, -1) {
		parameters = append(parameters, append([]byte{}, match[2]...))
		if match[1] == "NULL" {
			parameters[len(parameters)-1] = nil
		}
	}
	var parameterOIDs []uint32
	declared, _ := r.directive.Arg("types")
	for _, text := range declared.Vals {
		oid, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return err
		}
		parameterOIDs = append(parameterOIDs, uint32(oid))
	}
	description, err := connection.Prepare(ctx, "", parameterLine.ReplaceAllString(r.directive.Input, ""), parameterOIDs)
	if err != nil {
		return err
	}
	typeNames := make([]string, len(description.ParamOIDs))
	for index, oid := range description.ParamOIDs {
		typeNames[index] = formatType(oid, types.NoTypmod)
	}
	r.printLine("parameters: [%s]", strings.Join(typeNames, ", "))
	var resultFormats []int16
	if r.directive.HasArg("binary") {
		resultFormats = []int16{1}
	}
	return r.printResult(connection.ExecPrepared(ctx, "", parameters, nil, resultFormats))
}

func (r *runner) runCopy(ctx context.Context, connection *pgconn.PgConn) (err error) {
	var tag pgconn.CommandTag
	statement, data, hasData := strings.Cut(r.directive.Input, "\n")
	if hasData {
		data += "\n"
	}
	if strings.Contains(strings.ToUpper(statement), "STDOUT") {
		tag, err = connection.CopyTo(ctx, &r.output, statement)
	} else {
		tag, err = connection.CopyFrom(ctx, strings.NewReader(data), statement)
	}
	if err == nil {
		r.printLine("%s", tag)
	}
	return err
}

// printResult prints nothing for a failed statement, because the rows before an error depend on the plan.
func (r *runner) printResult(reader *pgconn.ResultReader) error {
	var columns, rows []string
	for _, field := range reader.FieldDescriptions() {
		columns = append(columns, field.Name+":"+formatType(field.DataTypeOID, field.TypeModifier))
	}
	for reader.NextRow() {
		rows = append(rows, r.formatRow(reader.Values()))
	}
	tag, err := reader.Close()
	if err != nil {
		return err
	}
	if r.directive.HasArg("rowsort") {
		slices.Sort(rows)
	}
	if len(columns) > 0 {
		r.printLine("%s", strings.Join(columns, " | "))
	}
	for _, row := range rows {
		r.printLine("%s", row)
	}
	r.printLine("%s", tag)
	return nil
}

func (r *runner) formatRow(values [][]byte) string {
	texts := make([]string, len(values))
	for index, value := range values {
		switch text := string(value); {
		case value == nil:
			texts[index] = "NULL"
		case r.directive.HasArg("binary"):
			texts[index] = `\x` + hex.EncodeToString(value)
		case text == "" || text == "NULL" || text != strings.TrimSpace(text):
			texts[index] = "'" + text + "'"
		default:
			texts[index] = text
		}
	}
	return strings.Join(texts, " | ")
}

// formatType omits the OID of a user-defined type, which differs between servers.
func formatType(oid uint32, typmod int32) string {
	const firstUserOID = 10_000
	builtin := types.LookupOID(oid)
	switch {
	case oid >= firstUserOID:
		return "user-defined"
	case builtin == nil:
		return fmt.Sprintf("oid-%d", oid)
	case typmod != types.NoTypmod:
		return fmt.Sprintf("%s/%d", builtin.Name, typmod)
	}
	return builtin.Name
}

func (r *runner) printError(t *testing.T, err error) {
	if err == nil {
		return
	}
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		r.directive.Fatalf(t, "connection failed: %v", err)
	}
	r.printLine("ERROR %s", serverError.Code)
	// The output omits most messages, so a failing test logs them.
	t.Logf("%s: %s", r.directive.Pos, serverError)
	hasMessage, isViolation := r.directive.HasArg("message"), strings.HasPrefix(serverError.Code, "23")
	for _, field := range []struct {
		name, value string
		isPrinted   bool
	}{
		{"message", serverError.Message, hasMessage},
		{"detail", serverError.Detail, hasMessage || isViolation},
		{"hint", serverError.Hint, hasMessage},
		{"position", fmt.Sprint(serverError.Position), r.directive.HasArg("position")},
		{"table", serverError.TableName, isViolation},
		{"column", serverError.ColumnName, isViolation},
		{"constraint", serverError.ConstraintName, isViolation},
	} {
		if field.isPrinted && field.value != "" {
			r.printLine("  %s: %s", field.name, field.value)
		}
	}
}

// printLine escapes newlines, because a blank line ends a directive's expected output.
func (r *runner) printLine(format string, args ...any) {
	r.output.WriteString(strings.ReplaceAll(fmt.Sprintf(format, args...), "\n", `\n`) + "\n")
}
