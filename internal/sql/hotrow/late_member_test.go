package hotrow

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestLateMemberSkipsNoAcknowledgedRow(t *testing.T) {
	for _, splitCount := range []uint32{0, 2} {
		for _, mode := range []kv.LockMode{kv.LockCandidates, kv.LockSkipLocked} {
			t.Run(fmt.Sprintf("splits=%d,mode=%d", splitCount, mode), func(t *testing.T) {
				ctx, storage := t.Context(), storagetest.NewCluster(t)
				database := storage.AddDatabase("shop")
				storage.SplitByIndex("shop", splitCount)
				counters, jobs := keys.MakeIndexSpan(keys.FirstUserIndexID), keys.MakeIndexSpan(keys.FirstUserIndexID+1)
				insertRow := func(index keys.Span) kv.Read {
					key, writer := keys.MakeSuccessor(index.Start), database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
					require.NoError(t, writer.Put(key, []byte{1}))
					_, err := writer.Commit(ctx)
					require.NoError(t, err)
					return kv.Read{Start: key}
				}
				counter, meter := insertRow(counters), admission.NewUnlimitedMeter()
				txn := batchTxn{Txn: database.Begin(kv.TxnOptions{Meter: meter}), database: database, meter: meter, ctx: ctx}
				defer txn.Rollback()
				txn.StartStatement()
				require.NoError(t, txn.lockRow(ctx, counter))

				insertRow(jobs)
				txn.startMember(&member{isLate: true}, 1)
				results, err := txn.Read(ctx, []kv.Read{{Start: jobs.Start, End: jobs.End}}, kv.ReadOptions{Lock: mode, SeenAt: new(kv.Version)})
				require.NoError(t, err)
				require.Len(t, results[0].Pairs, 1, "the read misses a commit that was acknowledged before its statement")
			})
		}
	}
}
