package kvclient_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// panickingSender panics for each request of failedType.
type panickingSender struct {
	kv.Sender
	failedType message.Type
}

func (s panickingSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if message.Type(request[0]) == s.failedType {
		panic("a defect")
	}
	return s.Sender.Send(ctx, clusterKey, request)
}

func TestPanicOfABackgroundRequestKeepsTheOutcomeOfItsCommit(t *testing.T) {
	for failedType, isCommitted := range map[message.Type]bool{message.TypePrepare: false, message.TypeResolve: true, message.TypeUpdateTask: true} {
		cluster := storagetest.NewCluster(t)
		database := cluster.AddDatabase("test")
		cluster.SplitDatabase("test", makeKey(2))
		writer, _, _, err := cluster.NewClient(kvclient.Config{Sender: panickingSender{cluster, failedType}}).OpenDatabase(ctx, "test", 0)
		require.NoError(t, err)
		err = runImplicit(writer, func(txn kv.Txn) error {
			return errors.Join(txn.Put(makeKey(1), encodeNumber(1)), txn.Put(makeKey(2), encodeNumber(1)))
		})
		require.Equal(t, isCommitted, err == nil, "failedType = %d: %v", failedType, err)
		number, err := readNumber(beginTxn(database, false), 2, kv.LockNone)
		require.NoError(t, err)
		require.Equal(t, isCommitted, number == 1, "failedType = %d", failedType)
	}
}
