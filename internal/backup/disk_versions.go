package backup

import (
	"context"
	"fmt"
	"io"

	"github.com/baltra/baltradb/internal/kv"
)

// diskVersionSize is fixed, so that one request reads the object.
const diskVersionSize = 32

// makeDiskVersionKey returns disks/CLUSTER/NODE. It is outside clustersPrefix, where a cluster without a backup does not appear.
func (s *Store) makeDiskVersionKey(nodeID kv.NodeID) string {
	return fmt.Sprintf("disks/%s/%d", s.clusterID, nodeID)
}

// SaveDiskVersion replaces the value by which a storage node recognizes an old copy of its disk. It has at most
// diskVersionSize bytes.
func (s *Store) SaveDiskVersion(ctx context.Context, nodeID kv.NodeID, version []byte) error {
	object, err := s.startUpload(ctx, s.makeDiskVersionKey(nodeID))
	if err != nil {
		return err
	}
	defer object.abort()
	if _, err := object.Write(append(version[:len(version):len(version)], make([]byte, diskVersionSize-len(version))...)); err != nil {
		return err
	}
	return object.commit()
}

// LoadDiskVersion returns the last value of SaveDiskVersion followed by zeros, or nil.
func (s *Store) LoadDiskVersion(ctx context.Context, nodeID kv.NodeID) ([]byte, error) {
	object, err := s.openRange(ctx, s.makeDiskVersionKey(nodeID), 0, diskVersionSize)
	if isRangeBeyondEnd(err) {
		return nil, nil
	} else if err != nil {
		return nil, ignoreMissingObject(err)
	}
	defer object.Close()
	return io.ReadAll(object)
}
