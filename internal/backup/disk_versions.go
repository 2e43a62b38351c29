package backup

import (
	"context"
	"fmt"
	"strings"

	"github.com/baltra/baltradb/internal/kv"
)

// makeDiskVersionKey returns disks/CLUSTER/NODE. It is outside clustersPrefix, where a cluster without a backup does not appear.
func (s *Store) makeDiskVersionKey(nodeID kv.NodeID) string {
	return fmt.Sprintf("disks/%s%d", strings.TrimPrefix(s.clusterPrefix, clustersPrefix), nodeID)
}

// SaveDiskVersion replaces the value by which a storage node recognizes an old copy of its disk.
func (s *Store) SaveDiskVersion(ctx context.Context, nodeID kv.NodeID, version []byte) error {
	object, err := s.startUpload(ctx, s.makeDiskVersionKey(nodeID))
	if err != nil {
		return err
	}
	defer object.abort()
	if _, err := object.Write(version); err != nil {
		return err
	}
	return object.commit()
}

// LoadDiskVersion returns the last value of SaveDiskVersion, or nil.
func (s *Store) LoadDiskVersion(ctx context.Context, nodeID kv.NodeID) ([]byte, error) {
	version, err := s.bucket.ReadAll(ctx, s.makeDiskVersionKey(nodeID))
	if isMissingObject(err) {
		return nil, nil
	}
	return version, err
}
