package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// A restored volume looks like a node's own disk, and the peers that know better may be down. So a node also leaves its disk
// version with witnesses: the backup store, and the storage nodes that are routing directories. Query nodes remember the versions of
// those storage nodes, which in a small cluster have no other witness. See journal/bugs/old-disk-votes.md.
const (
	witnessNodeCount = 3
	// maxWitnessNodeCount also covers the nodes that were witnesses while older ones were down.
	maxWitnessNodeCount = 3 * witnessNodeCount
	witnessInterval     = time.Second
	// witnessTimeout bounds the wait of a starting node for its peers and the backup store. It covers two announcements of a query node.
	witnessTimeout = 2*control.AnnounceInterval + 500*time.Millisecond
	// A starting node asks every startWitnessInterval, and looks every startPollInterval whether its wait is over.
	startWitnessInterval, startPollInterval = 200 * time.Millisecond, 5 * time.Millisecond
)

var (
	loadDiskVersionsProcedure = control.Procedure[kv.NodeID, [][]byte]("LoadDiskVersions")
	saveDiskVersionProcedure  = control.Procedure[control.DiskVersions, control.None]("SaveDiskVersion")

	errOldDisk = errors.New("the disk is old, or the node is out of service")
)

// witness is one place that remembers this node's disk version.
type witness struct {
	name string
	load func(context.Context) ([][]byte, error)
	save func(context.Context, []byte) error

	// savedVersion and refreshTime belong to the exchange that has set isExchanging. savedVersion covers the writes before refreshTime.
	savedVersion           []byte
	refreshTime            time.Time
	isExchanging, wasAsked atomic.Bool
	// saveSlot lets only one of the concurrent callers of handleSaveInStore poll isExchanging. Only the backup store has one.
	saveSlot chan struct{}
	// hasVersion means that the witness may remember a version. It would confirm every later disk with that, so it is kept up to date.
	hasVersion atomic.Bool
	// isRequired means that the witness has contradicted the disk, so the start waits for wasAsked beyond witnessTimeout.
	isRequired atomic.Bool
}

func (n *node) listWitnessNodes() []membership.Member {
	return n.gossip.GetView().ListOldestPerDomain(witnessNodeCount)
}

func (n *node) newNodeWitness(member membership.Member) *witness {
	return &witness{
		name: fmt.Sprintf("node %d or a query node", member.NodeID),
		load: func(ctx context.Context) ([][]byte, error) {
			return loadDiskVersionsProcedure.CallNode(ctx, n.endpoint, member.Address, member.NodeID, n.id)
		},
		save: func(ctx context.Context, version []byte) error {
			_, err := saveDiskVersionProcedure.CallNode(ctx, n.endpoint, member.Address, member.NodeID, control.DiskVersions{n.id: version})
			return err
		},
	}
}

// newStoreWitness returns nil if the node has no backup store.
func (n *node) newStoreWitness(lifetime context.Context) *witness {
	if n.config.Backup.Store == nil {
		return nil
	}
	store, startTime := n.config.Backup.Store.SelectCluster(n.getRecord().Identity.ClusterID), time.Now()
	result, isRollbackAccepted := &witness{name: "the backup store", saveSlot: make(chan struct{}, 1)}, false
	var deletedNames map[kv.RangeID]string
	result.load = func(ctx context.Context) ([][]byte, error) {
		// The store confirms the disk of a lost node too. A node that reaches all its peers hears of a recovery from them.
		if !result.wasAsked.Load() || n.isPeerDown() {
			if err := n.checkLostRecord(ctx); err != nil {
				return nil, err
			}
		}
		version, err := store.LoadDiskVersion(ctx, n.id)
		if err != nil || n.getRecord().HasSavedDiskVersion {
			return [][]byte{version}, err
		}
		// This directory has saved none, so the version is that of an upgrade from a copy, which may have been rolled back.
		isRolledBack, err := awaitResult(ctx, func(done func(bool)) { n.store.CheckForRollback(version, done) })
		if !isRolledBack || isRollbackAccepted {
			return nil, err
		}
		result.isRequired.Store(true)
		// A rollback may discard commits, but no deletion.
		if deletedNames == nil {
			if deletedNames, err = n.listDeletedNames(lifetime, store); err != nil {
				n.logger.Warn("the data directory is older than the backup store, whose tombstones this node cannot read", "error", err)
				return nil, err
			}
		}
		for rangeID := range deletedNames {
			// A peer that serves has no such database, and this node then elects no log that is behind that peer's.
			if isObsolete, err := awaitResult(ctx, func(done func(bool)) { n.store.CheckObsolescence(rangeID, done) }); err != nil {
				return nil, err
			} else if isObsolete {
				continue
			} else if n.config.AcceptsOldDisk || n.store.IsServing() {
				return [][]byte{version}, nil
			}
			return nil, errOldDisk
		}
		isRollbackAccepted = true
		n.storeRollbackTime(startTime)
		n.background.Go(func() { n.recordRollback(lifetime) })
		return nil, nil
	}
	result.save = func(ctx context.Context, version []byte) error {
		if err := store.SaveDiskVersion(ctx, n.id, version); err != nil || n.getRecord().HasSavedDiskVersion {
			return err
		}
		return n.updateRecord(func(record *nodeRecord) error {
			record.HasSavedDiskVersion = true
			return nil
		})
	}
	return result
}

// listDeletedNames logs and returns, for each local replica that has one, a database with a tombstone in store.
func (n *node) listDeletedNames(ctx context.Context, store *backup.Store) (map[kv.RangeID]string, error) {
	names := map[kv.RangeID]string{}
	for _, status := range n.store.ListRanges(keys.ClusterSpan) {
		statuses, err := n.findTombstones(ctx, store, status.Descriptor.Span)
		if err != nil {
			return nil, err
		}
		for database := range statuses {
			names[status.Descriptor.RangeID] = database.Name
		}
	}
	if len(names) > 0 {
		n.logger.Warn("the data directory holds databases that have a tombstone in the backup store, so this node waits for a peer that has deleted them; "+
			"if none has, start this node with --accept-old-disk and use `baltradb range recover`, or keep the databases by starting all nodes with an empty backup store",
			"databases_by_range", names)
	}
	return names, nil
}

// runWitnessExchanges ends the store's wait for the witnesses, and keeps them up to date until ctx is done.
func (n *node) runWitnessExchanges(ctx context.Context) {
	storeWitness, deadline := n.storeWitness, time.Now().Add(witnessTimeout)
	n.background.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(startPollInterval) {
			isEarly := time.Now().Before(deadline)
			awaitsStore := storeWitness != nil && !storeWitness.wasAsked.Load() && (isEarly || storeWitness.isRequired.Load())
			if !awaitsStore && (!isEarly || n.store.HasHeardAllPeers()) {
				break
			}
		}
		n.store.FinishWitnessCheck()
		if n.store.IsOld() && n.config.AcceptsOldDisk || !n.store.IsOld() && n.store.IsRecoveredOldDisk() {
			// Placement then moves each recovered range to other nodes, and offers this one nothing.
			n.gossip.UpdateLocal(func(local *membership.Member) { local.IsDraining = true })
		}
	})
	n.background.Go(func() { n.trackReplacedPeers(ctx) })
	// A witness that restarts has forgotten the version, so witnessesByStart is keyed by membership.Member.StartID.
	for witnessesByStart := map[uint64]*witness{}; ; {
		previous := witnessesByStart
		witnessesByStart = map[uint64]*witness{}
		isStarting, interval := time.Now().Before(deadline), witnessInterval
		if isStarting {
			interval = startWitnessInterval
		}
		for index, member := range n.gossip.GetView().ListOldestPerDomain(maxWitnessNodeCount) {
			asked := previous[member.StartID]
			if asked == nil {
				asked = n.newNodeWitness(member)
			}
			witnessesByStart[member.StartID] = asked
			if savesVersion := index < witnessNodeCount || asked.hasVersion.Load(); savesVersion || isStarting || !asked.wasAsked.Load() {
				n.startWitnessExchange(ctx, asked, savesVersion)
			}
		}
		if storeWitness != nil {
			n.startWitnessExchange(ctx, storeWitness, true)
		}
		select {
		case <-ctx.Done():
			return
		case <-clock.AfterAligned(interval):
		}
	}
}

func (n *node) isPeerDown() bool {
	return slices.ContainsFunc(n.store.ListPeers(), func(peer replica.PeerStatus) bool { return !peer.IsLive })
}

// startWitnessExchange does nothing while the witness is up to date and every peer can check the disk, as on an idle node.
func (n *node) startWitnessExchange(ctx context.Context, asked *witness, savesVersion bool) {
	if asked.isExchanging.Swap(true) {
		return
	}
	var version []byte
	if savesVersion {
		version = n.store.GetDiskVersion()
	}
	if version != nil && bytes.Equal(version, asked.savedVersion) && !n.isPeerDown() {
		asked.isExchanging.Store(false)
		return
	}
	n.background.Go(func() {
		defer asked.isExchanging.Store(false)
		if err := n.exchangeDiskVersion(ctx, asked, version); err != nil {
			n.logger.Debug("cannot exchange the disk version", "witness", asked.name, "error", err)
		}
	})
}

// exchangeDiskVersion checks before it saves, so that an old disk never erases the evidence against it.
func (n *node) exchangeDiskVersion(ctx context.Context, asked *witness, version []byte) error {
	ctx, cancel := context.WithTimeout(ctx, control.CallTimeout)
	defer cancel()
	remembered, err := asked.load(ctx)
	if err != nil {
		return err
	}
	if version != nil || len(slices.Concat(remembered...)) > 0 {
		asked.hasVersion.Store(true)
	}
	for _, earlier := range remembered {
		result := make(chan bool, 1)
		n.store.CheckDiskVersion(earlier, asked.name, func(isCurrent bool) { result <- isCurrent })
		select {
		case isCurrent := <-result:
			if !isCurrent {
				asked.wasAsked.Store(true)
				return errOldDisk
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	asked.wasAsked.Store(true)
	if version == nil || bytes.Equal(version, asked.savedVersion) {
		return nil
	}
	if err := asked.save(ctx, version); err != nil {
		return err
	}
	asked.savedVersion = version
	return nil
}

// diskVersionTable is this node's side as a witness.
type diskVersionTable struct {
	mutex sync.Mutex
	// saved comes from the nodes themselves, and relayed from query nodes.
	saved, relayed control.DiskVersions
}

func newDiskVersionTable() *diskVersionTable {
	return &diskVersionTable{saved: control.DiskVersions{}, relayed: control.DiskVersions{}}
}

func (t *diskVersionTable) handleLoad(_ context.Context, nodeID kv.NodeID) ([][]byte, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return [][]byte{t.saved[nodeID], t.relayed[nodeID]}, nil
}

func (t *diskVersionTable) handleSave(_ context.Context, versions control.DiskVersions) (control.None, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for nodeID, version := range versions {
		t.saved[nodeID] = version
		delete(t.relayed, nodeID)
	}
	return control.None{}, nil
}

// exchangeWithQueryNode returns the latest versions of members and of the nodes that a query node remembers. Only a node among
// members keeps remembered: no node updates its version elsewhere, and an outdated one would confirm an old disk.
func (t *diskVersionTable) exchangeWithQueryNode(localID kv.NodeID, remembered control.DiskVersions, members []membership.Member) control.DiskVersions {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(members, func(member membership.Member) bool { return member.NodeID == localID }) {
		maps.Copy(t.relayed, remembered)
	}
	versions := control.DiskVersions{}
	nodeIDs := slices.Collect(maps.Keys(remembered))
	for _, member := range members {
		nodeIDs = append(nodeIDs, member.NodeID)
	}
	for _, nodeID := range nodeIDs {
		if version := t.saved[nodeID]; version != nil {
			versions[nodeID] = version
		}
	}
	return versions
}
