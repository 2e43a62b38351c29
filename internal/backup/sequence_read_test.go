package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestReadOfAReservedSequenceLeavesNoChangeToUpload(t *testing.T) {
	t.Parallel()
	const sequenceID, reservingNonce = 9, 1
	database, expected := newFixture(t, idleInterval).createDatabase("app"), kv.SequenceState{LastValue: 900, IsCalled: true}
	database.commitRows(rows{string(keys.AppendIndexID(nil, sequenceID)): string(message.EncodeSequenceRecord(expected, reservingNonce))})
	database.flushChanges()
	database.waitUntilUploaded()
	database.stopUploader()
	state, err := database.beginTransaction().GetSequence(t.Context(), sequenceID)
	require.NoError(t, err)
	require.Equal(t, expected, state)
	require.True(t, database.isUploaded(aboveAllChanges))
}
