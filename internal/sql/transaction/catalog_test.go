package transaction

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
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

func TestComparisonOfSchemasEndsWithItsStatement(t *testing.T) {
	const schemaCount = 50
	makeCatalog := func(source *catalog.Catalog, namePrefix string) *catalog.Catalog {
		editor := catalog.NewEditor(source)
		for index := range schemaCount {
			header := catalog.Header{OID: catalog.FirstUserOID + 1000 + catalog.OID(index), Name: fmt.Sprint(namePrefix, index)}
			require.NoError(t, editor.Put(&catalog.Schema{Header: header}))
		}
		return editor.GetCatalog()
	}
	before := makeCatalog(catalog.Empty, "old")
	after, meter := makeCatalog(before, "new"), admission.NewUnlimitedMeter()
	reads := catalogReads{storage: &storageTxn{runner: &Runner{sessionContext: sessionContext{meter: meter}}}}
	ctx, cancel := context.WithCancel(t.Context())
	meter.Start(ctx)
	defer meter.Stop()
	holds, err := reads.holdUnder(0, before, after)
	require.NoError(t, err)
	require.True(t, holds)
	cancel()
	holds, err = reads.holdUnder(0, before, after)
	require.Error(t, err)
	require.False(t, holds)
}
