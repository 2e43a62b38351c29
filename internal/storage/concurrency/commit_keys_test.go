package concurrency_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

var errDuplicateKey = errors.New("duplicate key")

func TestConcurrentInsertsOfOneKeyHaveOneWinner(t *testing.T) {
	for _, isDiskBound := range []bool{false, true} {
		t.Run(fmt.Sprintf("isDiskBound=%t", isDiskBound), func(t *testing.T) {
			cluster := storagetest.NewCluster(t)
			database := cluster.AddDatabase("test")
			if isDiskBound {
				cluster.Server.SetDiskBound()
			}
			var inserted sync.Map
			insertKeys := func(numbers []uint64) error {
				txn := database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
				for _, number := range numbers {
					key := binary.BigEndian.AppendUint64(keys.AppendIndexID(nil, 1), number)
					if err := txn.Insert(t.Context(), key, []byte{1}, func() error { return errDuplicateKey }); err != nil {
						return err
					}
				}
				_, err := txn.Commit(t.Context())
				for index := 0; index < len(numbers) && err == nil; index++ {
					if _, isRepeated := inserted.LoadOrStore(numbers[index], nil); isRepeated {
						return fmt.Errorf("key %d was inserted twice", numbers[index])
					}
				}
				return err
			}
			var group errgroup.Group
			for worker := range uint64(16) {
				group.Go(func() error {
					// Each pair of workers draws the same first key of every commit.
					shared, own := rand.New(rand.NewPCG(worker/2, 1)), rand.New(rand.NewPCG(worker, 2))
					for range 200 {
						numbers, isAscending := []uint64{shared.Uint64()}, own.IntN(2) == 0
						for range []int{0, 0, 10, 60}[own.IntN(4)] {
							if isAscending {
								numbers = append(numbers, numbers[len(numbers)-1]+1)
							} else {
								numbers = append(numbers, own.Uint64())
							}
						}
						if err := insertKeys(numbers); err != nil && !errors.Is(err, errDuplicateKey) {
							return fmt.Errorf("insert of key %d: %w", numbers[0], err)
						}
					}
					return nil
				})
			}
			require.NoError(t, group.Wait())
			for pair := range uint64(8) {
				shared := rand.New(rand.NewPCG(pair, 1))
				for range 200 {
					number := shared.Uint64()
					_, isInserted := inserted.Load(number)
					require.True(t, isInserted, "both inserts of key %d have failed", number)
					require.ErrorIs(t, insertKeys([]uint64{number}), errDuplicateKey)
				}
			}
		})
	}
}
