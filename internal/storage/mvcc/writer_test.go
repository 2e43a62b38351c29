package mvcc

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/engine"
)

func TestLargeValueWithoutHistoryPaysForItsLoggedCopy(t *testing.T) {
	const largeSize, smallSize = 1 << 20, 64 << 10
	for name, testCase := range map[string]struct {
		size              int
		previousValue     []byte
		expectedCopyCount float64
	}{
		"insert":       {size: largeSize, expectedCopyCount: 1.5},
		"inline undo":  {size: largeSize, previousValue: append([]byte{1}, make([]byte, largeSize-1)...), expectedCopyCount: 1.5},
		"replacement":  {size: largeSize, previousValue: bytes.Repeat([]byte{1}, largeSize), expectedCopyCount: 2},
		"small insert": {size: smallSize, expectedCopyCount: 1},
	} {
		var writer Writer
		writer.Commit([]byte("key"), make([]byte, testCase.size), 2, &Record{Version: 1, Value: testCase.previousValue})
		require.InDelta(t, testCase.expectedCopyCount, float64(writer.Cost)/float64(admission.WrittenByteCost)/float64(testCase.size), 0.02, name)
	}
}

func TestDeletedLargeRecordsAreReclaimed(t *testing.T) {
	const recordCount, largeSize = 6000, 8 << 10
	for name, testCase := range map[string]struct {
		// Every keyStep-th record is large and deleted. If isUpdated is set, it is updated in the memtable of its deletion.
		keyStep   int
		isUpdated bool
	}{"among small records": {keyStep: 30}, "after an update": {keyStep: 1, isUpdated: true}} {
		t.Run(name, func(t *testing.T) {
			store, err := engine.Open(engine.Options{Directory: "/data", FS: vfs.NewMem()})
			require.NoError(t, err)
			defer store.Close()
			writer := Writer{UsesSizedDeletions: true}
			applyCommand := func() {
				batch := store.DB.NewBatch()
				require.NoError(t, batch.SetRepr(writer.CopyBatch()))
				// The history expires as a whole, and is not under test.
				require.NoError(t, batch.DeleteRange(keys.MakeHistorySpace(keys.DeleteHistory, 0).AppendKey(nil, nil), keys.MakeHistorySpace(keys.DeleteHistory, 1).AppendKey(nil, nil), nil))
				require.NoError(t, batch.Commit(pebble.NoSync))
				require.NoError(t, store.Flush())
				writer.Reset(nil)
			}
			largeRecords := map[string]*Record{}
			for index := range min(recordCount, 200*testCase.keyStep) {
				key, record := fmt.Sprintf("%05d", index), &Record{Version: 1, Value: []byte{1}}
				if index%testCase.keyStep == 0 {
					record.Value, largeRecords[key] = make([]byte, largeSize), record
					_, _ = rand.Read(record.Value)
				}
				writer.SetRecord([]byte(key), record)
			}
			applyCommand()
			require.NoError(t, store.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			fullSize := store.DB.Metrics().Total().TablesSize
			for key, record := range largeRecords {
				if testCase.isUpdated {
					writer.SetRecord([]byte(key), record)
				}
				writer.Commit([]byte(key), nil, 2, record)
			}
			applyCommand()
			require.Eventually(t, func() bool {
				return store.ReclaimSpace(t.Context()) == nil && store.DB.Metrics().Total().TablesSize < fullSize/4
			}, time.Minute, 10*time.Millisecond)
		})
	}
}
