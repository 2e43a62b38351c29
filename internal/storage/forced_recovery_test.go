package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/storage/concurrency"
)

func TestRecoveryIsRefusedForATombstoneWithoutACluster(t *testing.T) {
	deleted := concurrency.DatabaseKey{Name: "blog", ID: 3}
	statuses := map[concurrency.DatabaseKey]backup.DeletionStatus{deleted: backup.DeletedByCluster}
	isDeleted, err := selectOwnDeletions(statuses, "FIRST")
	require.NoError(t, err)
	require.Equal(t, map[concurrency.DatabaseKey]bool{deleted: true}, isDeleted)

	statuses[concurrency.DatabaseKey{Name: "shop", ID: 7}] = backup.DeletedByUnknownCluster
	_, err = selectOwnDeletions(statuses, "FIRST")
	require.ErrorContains(t, err, "[shop.7]")
	require.ErrorContains(t, err, "suffix .FIRST")
}
