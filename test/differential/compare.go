// Package differential generates seeded schemas, queries, writes and function calls, and requires that two
// databases answer them identically. By default a packed database is compared with one that is split over many
// ranges. With a PostgreSQL 17 server, both are compared with it, and with -cluster they run on replicated clusters:
//
//	go test ./test/differential -cluster -postgres postgres://postgres@localhost/postgres -seeds 100 -statements 1000
package differential

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// Statement is generated SQL whose outcome is fully determined, apart from what its fields allow.
type Statement struct {
	Text       string
	Parameters [][]byte // If set, the extended protocol is used, with untyped text parameters.
	IsOrdered  bool     // The order of the rows is determined.
	IsWrite    bool     // Which constraint is violated first is not determined.
	IsBinary   bool     // The results are requested in the binary format.
}

func (s Statement) String() string {
	if s.Parameters == nil {
		return s.Text + ";"
	}
	return fmt.Sprintf("%s \\bind '%s' \\g", s.Text, strings.Join(toStrings(s.Parameters), "' '"))
}

func toStrings(values [][]byte) []string {
	texts := make([]string, len(values))
	for i, value := range values {
		texts[i] = string(value)
		if value == nil {
			texts[i] = "<null>"
		}
	}
	return texts
}

// Outcome is what a client observes of a statement.
type Outcome struct {
	Code    string // The SQLSTATE; empty on success.
	Message string
	Lines   []string // The columns, the rows and the command tag.
}

// Execute runs a statement. It returns an error only if the connection fails.
func Execute(ctx context.Context, connection *pgconn.PgConn, statement Statement) (outcome Outcome, err error) {
	if statement.Parameters == nil && !statement.IsBinary {
		results := connection.Exec(ctx, statement.Text)
		for results.NextResult() {
			outcome.Lines, _ = readResult(results.ResultReader(), statement) // Close repeats the error.
		}
		err = results.Close()
	} else {
		formats := map[bool][]int16{true: {1}}[statement.IsBinary]
		outcome.Lines, err = readResult(connection.ExecParams(ctx, statement.Text, statement.Parameters, nil, nil, formats), statement)
	}
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		if statement.IsWrite && (strings.HasPrefix(serverError.Code, "23") || strings.Contains(serverError.Message, "violates row-level security")) {
			serverError.Code = "23000"
		}
		return Outcome{Code: serverError.Code, Message: serverError.Message}, nil
	}
	return outcome, err
}

// negativeNaN clears the sign of a quoted binary NaN, which depends on the processor.
var negativeNaN = strings.NewReplacer(`\xff\xf8\x00\x00\x00`, `\x7f\xf8\x00\x00\x00`, `"\xff\xc0\x00`, `"\x7f\xc0\x00`)

func formatColumns(fields []pgconn.FieldDescription) string {
	const firstUserOID = 10_000 // From here on, OIDs differ between servers.
	var columns []string
	for _, field := range fields {
		columns = append(columns, fmt.Sprintf("%s:%d/%d", field.Name, min(field.DataTypeOID, firstUserOID), field.TypeModifier))
	}
	return strings.Join(columns, " ")
}

// Describe replaces the columns of a successful outcome by those that the server infers without a plan. PostgreSQL's
// executor reports the type modifier of whichever branch of CASE, COALESCE or UNION its planner has kept.
func (o *Outcome) Describe(ctx context.Context, connection *pgconn.PgConn, statement Statement) error {
	description, err := connection.Prepare(ctx, "", statement.Text, nil)
	if err == nil {
		o.Lines[0] = formatColumns(description.Fields)
	}
	return err
}

func readResult(reader *pgconn.ResultReader, statement Statement) ([]string, error) {
	columns, rows := formatColumns(reader.FieldDescriptions()), []string(nil)
	for reader.NextRow() {
		rows = append(rows, negativeNaN.Replace(fmt.Sprintf("%q", toStrings(reader.Values()))))
	}
	if !statement.IsOrdered {
		slices.Sort(rows)
	}
	tag, err := reader.Close()
	return slices.Concat([]string{columns}, rows, []string{tag.String()}), err
}

func (o Outcome) getLine(index int) string {
	switch {
	case o.Code != "":
		return fmt.Sprintf("ERROR %s: %s", o.Code, o.Message)
	case index >= len(o.Lines):
		return "no more lines"
	}
	return fmt.Sprintf("line %d of %d: %.400s", index, len(o.Lines), o.Lines[index])
}

// DescribeDifference returns the first difference of two outcomes, or "". Error messages are not compared.
func DescribeDifference(expected, actual Outcome) string {
	if expected.Code == actual.Code && slices.Equal(expected.Lines, actual.Lines) {
		return ""
	}
	index := 0
	for index < min(len(expected.Lines), len(actual.Lines)) && expected.Lines[index] == actual.Lines[index] {
		index++
	}
	if expected.Code+actual.Code != "" {
		index = 1
	}
	return fmt.Sprintf("expected %s\nactual   %s", expected.getLine(index), actual.getLine(index))
}
