package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/steering"
)

func TestCellHasZoneOfMostOfItsLeaders(t *testing.T) {
	leaderZones := []string{"b", "a", "c", "a", "", "c"}
	slots := locateSlots([]int{0, 0, 1, 0, 1, 1}, func(slot int) string { return leaderZones[slot] })
	first, second := steering.Slot{Cell: 0, Zone: "a"}, steering.Slot{Cell: 1, Zone: "c"}
	require.Equal(t, []steering.Slot{first, first, second, first, second, second}, slots)
}
