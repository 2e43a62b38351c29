package sql

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func TestIdleTenantKeepsCatalogFromItsSecondVisit(t *testing.T) {
	registry := NewEngine(Options{}).tenants
	defer registry.close()
	visit := func(name string) *schema.Snapshot {
		state, err := registry.acquire(name, name, 1, nil, false)
		require.NoError(t, err)
		state.Schemas.InstallCommitted(1, catalog.Empty, nil)
		registry.release(state, false)
		return registry.find(name).Schemas.GetLatest()
	}
	for index := range cache.UnfilteredEntryCount {
		require.NotNil(t, visit(strconv.Itoa(index)))
	}
	require.Nil(t, visit("rare"))
	require.NotNil(t, visit("rare"))
}

func TestOnlyFirstSessionEvictsRecentlyUsedOne(t *testing.T) {
	require.True(t, canEvictSession(0, 2, 0))
	require.False(t, canEvictSession(0, 1, minIdleTime))
	require.True(t, canEvictSession(0, 1, longIdleTime))
	require.False(t, canEvictSession(1, 10, 0))
	require.True(t, canEvictSession(1, 3, minIdleTime))
	require.False(t, canEvictSession(1, 2, longIdleTime), "two databases would replace each other's sessions")
}

func TestEvictionPrefersLongIdleSessionsAndThenLargePools(t *testing.T) {
	expected := []evictionCandidate{{nil, 10, minIdleTime}, {nil, 1, time.Hour}, {nil, 90, time.Second}, {nil, 90, 0}, {nil, 3, 9 * time.Second}}
	candidates := slices.Clone(expected)
	slices.Reverse(candidates)
	slices.SortFunc(candidates, compareCandidates)
	require.Equal(t, expected, candidates)
}

func TestUsageTableKeepsExpensiveStatement(t *testing.T) {
	var usage usageTable
	expensive := &compiler.Statement{Hash: 1, Summary: "expensive"}
	for index := range uint64(10_000) {
		usage.record(&compiler.Statement{Hash: 2 + index, Summary: "cheap"}, 1, admission.RequestUnit)
		if index%100 == 0 {
			usage.record(expensive, 1, 50*admission.RequestUnit)
		}
	}
	require.Len(t, usage.entries, maxTrackedStatementCount)
	require.Contains(t, usage.entries, usageEntry{
		text: "expensive", executionCount: 100, cost: 5000 * admission.RequestUnit, weight: 5000 * admission.RequestUnit,
	})
}

func TestEarlierIncarnationDoesNotReplaceActiveState(t *testing.T) {
	registry := NewEngine(Options{}).tenants
	defer registry.close()
	current, err := registry.acquire("shop", "shop", 2, nil, false)
	require.NoError(t, err)
	_, err = registry.acquire("shop", "shop", 1, nil, false)
	require.True(t, sqlstate.HasCode(err, sqlstate.CannotConnectNow))
	require.Nil(t, registry.acquireForwarded("shop", 1, struct{ kv.Database }{}))
	require.Same(t, current, registry.find("shop"))
}

func TestIdleTenantKeepsLargeRoutinesOnSmallNode(t *testing.T) {
	registry := NewEngine(Options{MemoryLimit: 512 << 20}).tenants
	defer registry.close()
	editor := catalog.NewEditor(catalog.Empty)
	header := catalog.Header{OID: editor.AllocateOIDs(catalog.PublicSchemaOID, 1), SchemaOID: catalog.PublicSchemaOID, Name: "get_text"}
	require.NoError(t, editor.Put(&catalog.Function{Header: header, ReturnType: types.Text, Body: strings.Repeat("x", 7<<20)}))
	state, err := registry.acquire("shop", "shop", 1, nil, false)
	require.NoError(t, err)
	state.Schemas.InstallCommitted(1, editor.GetCatalog(), nil)
	require.Positive(t, registry.memory.GetUsed())
	registry.release(state, false)
	registry.idle.CleanUp()
	require.Same(t, state, registry.find("shop"))
	require.Zero(t, registry.memory.GetUsed())
}
