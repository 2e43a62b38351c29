package transaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/exec"
)

func TestInterruptedSchemaChangeLeavesEnvironmentUnchanged(t *testing.T) {
	environment := new(exec.Environment)
	environment.Catalog = catalog.Empty
	require.Panics(t, func() {
		_, _ = (&Runner{sessionContext: sessionContext{environment: environment}}).ChangeSchema(func(ddl.Host) (ddl.Result, error) {
			environment.Catalog, environment.IsChangingSchema, environment.ForbidsSchemaChange, environment.RewrittenTableOID = nil, true, true, 1
			panic("interrupt")
		})
	})
	require.Same(t, catalog.Empty, environment.Catalog)
	require.False(t, environment.IsChangingSchema || environment.ForbidsSchemaChange || environment.RewrittenTableOID != 0)
}
