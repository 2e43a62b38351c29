package sqltest

import (
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

// unstableLine matches the lines of EXPLAIN ANALYZE that depend on timing.
var unstableLine = regexp.MustCompile(`^(Request Units|Execution Time): [0-9.]+`)

// TestPlans checks the output of EXPLAIN, which PostgreSQL cannot record. Review the changes of -rewrite.
func TestPlans(t *testing.T) {
	datadriven.Walk(t, "plans", func(t *testing.T, path string) {
		connection := Connect(t, StartNode(t).CreateDatabase("plans"))
		datadriven.RunTest(t, path, func(t *testing.T, directive *datadriven.TestData) string {
			prefix := map[string]string{"explain": "EXPLAIN ", "analyze": "EXPLAIN ANALYZE "}[directive.Cmd]
			results, err := connection.Exec(t.Context(), prefix+directive.Input).ReadAll()
			require.NoError(t, err)
			if prefix == "" {
				// A scan of unresolved intents can take more round trips.
				require.NoError(t, connection.Exec(t.Context(), "VACUUM").Close())
			}
			var output strings.Builder
			for _, row := range results[len(results)-1].Rows {
				// The probes depend on what earlier statements have measured, and how recently.
				if line := string(row[0]); !strings.HasPrefix(line, "Probe Round Trips") {
					output.WriteString(unstableLine.ReplaceAllString(line, "$1: N") + "\n")
				}
			}
			return output.String()
		})
	})
}
