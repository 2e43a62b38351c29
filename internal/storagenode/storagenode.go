// Package storagenode supplies the storage node and the backup with the functions of the SQL catalog, which they cannot import.
package storagenode

import (
	"context"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/storage"
	"github.com/baltra/baltradb/internal/storage/concurrency"
)

// Run is storage.Run for a cluster of SQL databases.
func Run(ctx context.Context, config storage.Config) error {
	config.FilterDrops = catalog.SelectUnusedSpans
	config.DecodeRoleName = catalog.DecodeRoleName
	config.RecoveryCounter = concurrency.CounterRecord{Key: catalog.CountersKey, Advance: catalog.SkipLostIndexIDs}
	return storage.Run(ctx, config)
}

// OpenBackupStore is backup.OpenStoreOnNetwork for a store from which states of SQL databases are read.
func OpenBackupStore(ctx context.Context, sockets network.Network, location string) (*backup.Store, error) {
	store, err := backup.OpenStoreOnNetwork(ctx, sockets, location)
	if err == nil {
		store.FilterDrops = catalog.SelectUnusedSpans
	}
	return store, err
}
