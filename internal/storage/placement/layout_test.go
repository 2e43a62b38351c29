package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
)

func requireValidLayout(t require.TestingT, config Config, current *layout, members []membership.Member) {
	builder := newGroupBuilder(config, members)
	assigned := slices.Sorted(slices.Values(slices.Concat(current.Groups...)))
	require.Len(t, slices.Compact(slices.Clone(assigned)), len(assigned), "a node is in two groups")
	for _, nodeID := range assigned {
		require.Contains(t, builder.domains, nodeID)
	}
	slotCounts, totalWeight := map[int]int{}, 0.0
	for _, groupIndex := range current.listSlotGroups(current.SlotCount) {
		slotCounts[groupIndex]++
	}
	for _, group := range current.Groups {
		totalWeight += builder.computeWeight(group)
	}
	for index, group := range current.Groups {
		require.Less(t, len(group), builder.maxSize+config.ReplicaCount)
		require.True(t, len(group) == 0 || builder.isUsable(group) || len(group) == len(members), "group %v of %v", group, members)
		require.InDelta(t, builder.computeWeight(group)/totalWeight*float64(current.SlotCount), slotCounts[index], 1)
		for _, members := range current.Cells[index] {
			require.Subset(t, group, members)
			require.Len(t, slices.Compact(slices.Clone(members)), min(2, len(group), config.ReplicaCount))
		}
		require.False(t, len(group) == 0 && slotCounts[index] > 0)
	}
}

func TestLayoutIsValidAndStableAfterAnyJoinsAndRemovals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		config := Config{ReplicaCount: rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "replica count")}.applyDefaults()
		domains := rapid.IntRange(0, rapid.SampledFrom([]int{0, 1, 2, 3, 4, 30}).Draw(t, "highest domain"))
		var members []membership.Member
		current, lastID := &layout{}, kv.NodeID(0)
		for range 8 {
			members = slices.DeleteFunc(members, func(membership.Member) bool { return rapid.IntRange(0, 5).Draw(t, "removal") == 5 })
			for _, domain := range rapid.SliceOfN(domains, 1, 25).Draw(t, "domains of new nodes") {
				lastID++
				members = append(members, membership.Member{NodeID: lastID, FailureDomain: fmt.Sprint(domain)})
			}
			current = computeNextLayout(config, current, members)
			requireValidLayout(t, config, current, members)
			repeated := computeNextLayout(config, current, members)
			require.True(t, repeated.hasSameAssignments(current), "%v became %v", current, repeated)
		}
	})
}

func TestNewGroupTakesSlotsFromOthersAndNothingElseMoves(t *testing.T) {
	var members []membership.Member
	for index := range 55 {
		members = append(members, membership.Member{NodeID: kv.NodeID(index + 1), FailureDomain: fmt.Sprint(index % 5)})
	}
	before := computeNextLayout(DefaultConfig, &layout{}, members[:50])
	after := computeNextLayout(DefaultConfig, before, members)
	require.Equal(t, append(slices.Clone(before.Groups), []kv.NodeID{51, 52, 53, 54, 55}), after.Groups)
	require.Equal(t, before.Cells, after.Cells[:len(before.Cells)])
	previousGroups := before.listSlotGroups(after.SlotCount)
	for slot, groupIndex := range after.listSlotGroups(after.SlotCount) {
		require.Contains(t, []int{previousGroups[slot], len(before.Groups)}, groupIndex)
	}
}
