package storage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// The IDs that a new cluster starts with.
const (
	founderNodeID kv.NodeID  = 1
	systemRangeID kv.RangeID = 1
	firstRangeID  kv.RangeID = 2
)

// storeDirectoryName is the subdirectory that holds everything of one node ID, so that one rename sets it aside.
const storeDirectoryName = "store"

var recordKey = []byte("bnode")

// nodeRecord is the node's durable local state.
type nodeRecord struct {
	control.NodeState
	// NeedsBootstrap is set until the first node of a cluster has created the first ranges.
	NeedsBootstrap bool
	IsDraining     bool
	// RetiredNodeIDs are the nodes that were drained while they were down.
	RetiredNodeIDs []kv.NodeID `json:",omitempty"`
	// BackupDirectory is the directory store of storage format 3.
	BackupDirectory struct{ Path string } `json:",omitzero"`
	// HasSavedDiskVersion means that the backup store has received one. Storage formats 1 and 2 save none.
	HasSavedDiskVersion bool `json:",omitempty"`
	// RollbackTime is that of a start with Config.AcceptsOldDisk or after the rollback of an upgrade, until the backup has recorded it.
	RollbackTime time.Time `json:",omitzero"`
	// LostVersion is that of the last recovery in whose record in the backup store the node has found itself as lost.
	LostVersion kv.Version `json:",omitzero"`
	// Peers has the nodes that share a range with this one. An update replaces the map. Earlier releases drop it, which only prolongs a wait.
	Peers map[kv.NodeID]peerRecord `json:",omitempty"`
	// StartCount is membership.Member.StartCount.
	StartCount uint64
	// VersionClockOrigin is the earliest wall time at which the version clock seems to have been zero.
	VersionClockOrigin time.Time `json:",omitzero"`
}

func (n *node) loadRecord() error {
	encoded, err := n.engine.Get(recordKey)
	if err != nil || encoded == nil {
		return err
	}
	if err := json.Unmarshal(encoded, &n.record); err != nil {
		return fmt.Errorf("node record in %s is corrupt: %w", n.config.DataDirectory, err)
	}
	return nil
}

func (n *node) getRecord() nodeRecord {
	n.recordMutex.Lock()
	defer n.recordMutex.Unlock()
	return n.record
}

// updateRecord durably applies update, unless it fails. It flushes the engine, and so is for rare changes.
func (n *node) updateRecord(update func(record *nodeRecord) error) error {
	n.recordMutex.Lock()
	defer n.recordMutex.Unlock()
	if n.isEngineClosed {
		return errors.New("the node has stopped")
	}
	record := n.record
	if err := update(&record); err != nil {
		return err
	}
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	if err := n.engine.SetDurably(recordKey, encoded); err != nil {
		return err
	}
	n.record = record
	return nil
}

// adoptState gives a node without a cluster its identity.
func (n *node) adoptState(state control.NodeState, needsBootstrap bool) error {
	return n.updateRecord(func(record *nodeRecord) error {
		if record.NodeID == 0 {
			*record = nodeRecord{NodeState: state, NeedsBootstrap: needsBootstrap}
		} else if record.Identity.ClusterID != state.Identity.ClusterID {
			return control.ErrAlreadyInitialized
		}
		return nil
	})
}

// acquireIdentity returns once the node belongs to a cluster: by its record, by initialization, or by joining.
func (n *node) acquireIdentity(ctx context.Context) error {
	joinContext, stopJoining := context.WithCancel(ctx)
	defer stopJoining()
	control.GetStateProcedure.HandleNode(n.mux, func(context.Context, control.None) (control.NodeState, error) {
		return n.getRecord().NodeState, nil
	})
	control.BootstrapProcedure.HandleNode(n.mux, func(_ context.Context, identity control.Identity) (control.None, error) {
		settings := clusterconfig.MakeInitialSettings(n.endpoint.GetMaxVersion())
		err := n.adoptState(control.NodeState{Identity: identity, NodeID: founderNodeID, Settings: settings}, true)
		if err == nil {
			stopJoining()
		}
		return control.None{}, err
	})
	if n.getRecord().NodeID == 0 {
		n.logger.Info("waiting to join a cluster, or for `baltradb init`", "address", n.address)
		if err := n.joinCluster(joinContext); n.getRecord().NodeID == 0 {
			return err
		}
	}
	if !n.getRecord().NeedsBootstrap {
		return nil
	}
	if err := replica.Bootstrap(n.engine, founderNodeID, makeFirstDescriptors()); err != nil {
		return err
	}
	return n.updateRecord(func(record *nodeRecord) error {
		record.NeedsBootstrap = false
		return nil
	})
}

func (n *node) joinCluster(ctx context.Context) error {
	config := control.Config{JoinAddresses: n.config.JoinAddresses, Logger: n.logger}
	state, err := control.PollAddresses(ctx, n.endpoint, config, func(ctx context.Context, address string, _ control.NodeState) (control.NodeState, error) {
		return control.AllocateNodeIDProcedure.CallNode(ctx, n.endpoint, address, 0, control.None{})
	})
	if err != nil {
		return fmt.Errorf("cannot join a cluster: %w", err)
	}
	return n.adoptState(state, false)
}

// makeFirstDescriptors returns the system range and one range for all databases. Placement adds their replicas.
func makeFirstDescriptors() []*kv.RangeDescriptor {
	makeDescriptor := func(rangeID kv.RangeID, span keys.Span) *kv.RangeDescriptor {
		return &kv.RangeDescriptor{
			RangeID: rangeID, Generation: 1, Span: span,
			Replicas: []kv.ReplicaDescriptor{{NodeID: founderNodeID, ReplicaID: 1}}, NextReplicaID: 2,
		}
	}
	return []*kv.RangeDescriptor{
		makeDescriptor(systemRangeID, keys.Span{Start: keys.ClusterSpan.Start, End: keys.DatabasesSpan.Start}),
		makeDescriptor(firstRangeID, keys.DatabasesSpan),
	}
}

// setStoreAside renames an old copy of the store, which may be an operator's only backup, and returns its new path.
func setStoreAside(fs vfs.FS, dataDirectory string) (string, error) {
	directory := filepath.Join(dataDirectory, fmt.Sprint("stale-", rand.Uint64()))
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	path := filepath.Join(directory, storeDirectoryName)
	if err := fs.Rename(filepath.Join(dataDirectory, storeDirectoryName), path); err != nil {
		return "", err
	}
	return path, errors.Join(syncDirectory(fs, directory), syncDirectory(fs, dataDirectory))
}

// createDirectory durably creates path and its missing parents.
func createDirectory(fs vfs.FS, path string) error {
	parent := filepath.Dir(path)
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != path {
		if err := createDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	// The entry of an existing directory is not durable either if its creator was killed at this point.
	return syncDirectory(fs, parent)
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
