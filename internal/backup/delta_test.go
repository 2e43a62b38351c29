package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallUpdatesOfWideRowsAreLoggedByTheirChange(t *testing.T) {
	t.Parallel()
	const updateCount, rowSize = 120, 8000
	database, body := newFixture(t, idleInterval).createDatabase("app"), makeRandomValue(rowSize)
	var states, snapshots []pastState
	for number := range updateCount {
		states = append(states, database.commitRows(makeRows(8, 0, 1, fmt.Sprint(strings.Repeat("a", number%7), body, number))))
		if number%50 == 10 {
			snapshots = append(snapshots, database.requestSnapshot())
		} else if number == 70 {
			database.uploadBaseImage()
		}
	}
	page, err := database.OpenChangeLog("app").ReadLoggedChanges(t.Context(), states[0].version)
	require.NoError(t, err)
	require.Less(t, measureChanges(page.Changes), updateCount*rowSize/10)
	database.requireStates(states...)
	recovered, _ := database.recoverWithSnapshots("second")
	require.Equal(t, database.expected, exportRows(t, recovered, "app"))
	recovered.requireSnapshots(snapshots)
}
