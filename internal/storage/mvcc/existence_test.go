package mvcc

import (
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAbsenceOutlastsQueuedInsertsOfOtherKeys(t *testing.T) {
	engine, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer engine.Close()
	scope := CacheScope{Cache: NewCache(1), Nonce: 1}
	defer scope.Cache.Close()
	makeKey := func(index int) []byte { return []byte(strconv.Itoa(index)) }

	absences := make([]Existence, 10_000)
	for index := range absences {
		absences[index] = scope.FindAbsence(engine, nil, makeKey(index))
	}
	staleCount := 0
	for index, absence := range absences {
		if !scope.IsCurrent(absence) {
			staleCount++
		}
		scope.RecordInsert(nil, makeKey(index))
		require.False(t, scope.IsCurrent(absence))
	}
	require.Less(t, staleCount, len(absences)/100)

	// These overwrite every fingerprint of the earlier inserts.
	for index := range 30 * len(absences) {
		scope.RecordInsert(nil, makeKey(-1-index))
	}
	for _, absence := range absences {
		require.False(t, scope.IsCurrent(absence))
	}
}
