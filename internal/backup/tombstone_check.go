package backup

import (
	"context"

	"github.com/baltra/baltradb/internal/kv"
)

// HasTombstone reports whether the store records the deletion of the database with name and databaseID.
func (s *Store) HasTombstone(ctx context.Context, name string, databaseID kv.Version) (bool, error) {
	_, err := s.getSize(ctx, tombstonePrefix+databaseKey{name: name, id: databaseID}.formatTombstoneName())
	return err == nil, ignoreMissingObject(err)
}
