package planner

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func compileText(t *testing.T, text string, meter *admission.Meter) error {
	node, err := parser.ParseStatement(text)
	require.NoError(t, err)
	_, err = Compile(plan.Options{Catalog: catalog.Empty, Meter: meter}, node)
	return err
}

// nestText substitutes inner into format, and the result into format again, depth times.
func nestText(format, inner string, depth int) string {
	for range depth {
		inner = fmt.Sprintf(format, inner)
	}
	return inner
}

func listItems(format string, count int) string {
	items := make([]string, count)
	for i := range items {
		items[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(items, ", ")
}

func TestOversizedStatementsAreRefused(t *testing.T) {
	for text, expected := range map[string]sqlstate.Code{
		"SELECT " + nestText("((%s) BETWEEN 1 AND 2)::int", "1", 40):                     sqlstate.StatementTooComplex,
		"SELECT FROM " + listItems("pg_class c%d", binder.MaxJoinItemCount+1):            sqlstate.StatementTooComplex,
		"SELECT FROM pg_am ORDER BY " + listItems("oid > %d", binder.MaxTargetCount+1):   sqlstate.TooManyColumns,
		"SELECT FROM pg_am GROUP BY " + listItems("oid > %d", binder.MaxTargetCount+1):   sqlstate.TooManyColumns,
		"SELECT ARRAY[" + listItems("sum(%d)", binder.MaxTargetCount+1) + "] FROM pg_am": sqlstate.TooManyColumns,
	} {
		err := compileText(t, text, nil)
		require.True(t, sqlstate.HasCode(err, expected), "%.60s: %v", text, err)
	}
}

// Each of these would take time exponential in its depth without the planner's bounds.
func TestDeepNestingIsPlanned(t *testing.T) {
	const depth = 40
	for _, text := range []string{
		nestText("SELECT x.oid FROM (%s) x JOIN pg_am a ON a.oid = x.oid JOIN pg_am b ON b.oid = a.oid", "TABLE pg_am", depth),
		nestText("SELECT x.oid FROM pg_am a LEFT JOIN LATERAL (%s) x ON a.oid = x.oid", "TABLE pg_am", depth),
		"SELECT FROM (" + nestText("SELECT n + n - n AS n FROM (%s) x", "SELECT relnatts AS n FROM pg_class", depth) +
			") x WHERE n = 1 ORDER BY n",
	} {
		require.NoError(t, compileText(t, text, nil))
	}
}

func TestCompilationIsCancellable(t *testing.T) {
	expected := errors.New("canceled")
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(expected)
	meter := admission.NewUnlimitedMeter()
	meter.Start(ctx)
	require.ErrorIs(t, compileText(t, "SELECT 0 IN ("+listItems("%d", 10_000)+")", meter), expected)
}

func TestUnsupportedSyntaxIsRefused(t *testing.T) {
	for _, text := range []string{
		"SELECT FROM pg_class TABLESAMPLE SYSTEM (1)",
		"SELECT XMLELEMENT(NAME a)",
		"SELECT xmin FROM pg_class",
		"WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r) CYCLE n SET is_cycle USING path TABLE r",
		"EXPLAIN (FORMAT YAML) SELECT",
	} {
		err := compileText(t, text, nil)
		require.True(t, sqlstate.HasCode(err, sqlstate.FeatureNotSupported), "%s: %v", text, err)
	}
}
