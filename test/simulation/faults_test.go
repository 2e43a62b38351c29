package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/test/simulation/machine"
)

const maxFaultDuration = 20 * time.Second

// fault is a failure or an operation that must not break any guarantee.
type fault struct {
	name string
	// inject returns after it has ended the fault.
	inject func(*faultRun)
	// isExclusive keeps the fault from overlapping with another.
	isExclusive bool
}

// faultRun is one occurrence of a fault.
type faultRun struct {
	*cluster
	random *rand.Rand
	// target is a node of either kind that has no other fault.
	target   *node
	duration time.Duration
}

var faults = []fault{
	{name: "kill", inject: func(f *faultRun) {
		f.target.KillProcess()
		time.Sleep(f.duration)
		f.startNode(f.target)
	}},
	{name: "power failure", inject: func(f *faultRun) { f.cyclePower(f.target) }},
	{name: "power failure of all storage nodes", isExclusive: true, inject: func(f *faultRun) { f.cyclePower(f.storageNodes...) }},
	{name: "graceful restart", inject: func(f *faultRun) {
		f.terminateNode(f.target)
		f.startNode(f.target)
	}},
	{name: "pause", inject: func(f *faultRun) {
		f.target.SetPaused(true)
		time.Sleep(f.duration)
		f.target.SetPaused(false)
	}},
	{name: "connection resets", inject: func(f *faultRun) {
		for range 10 {
			f.target.ResetConnections()
			time.Sleep(f.duration / 10)
		}
	}},
	{name: "partition", inject: func(f *faultRun) {
		var sides [2][]*machine.Machine
		for _, member := range f.listNodes() {
			index := f.random.IntN(2)
			sides[index] = append(sides[index], member.Machine)
		}
		defer f.partitionNetwork(sides[0], sides[1])()
		time.Sleep(f.duration)
	}},
	{name: "one-way link failure", inject: func(f *faultRun) {
		defer f.network.BlockLinks(listMachines(f.target), listMachines(chooseOne(f.random, f.listNodes()...)))()
		time.Sleep(f.duration)
	}},
	{name: "slow network", inject: func(f *faultRun) {
		f.network.SetConditions(machine.Conditions{MinDelay: time.Millisecond, MeanJitter: drawDuration(f.random, 100*time.Millisecond), PacketLossRate: 0.2})
		time.Sleep(f.duration)
		f.network.SetConditions(f.conditions)
	}},
	{name: "slow disk", inject: func(f *faultRun) {
		f.target.SetSyncDelay(drawDuration(f.random, time.Second))
		time.Sleep(f.duration)
		f.target.SetSyncDelay(f.settings.SyncDelay)
	}},
	{name: "empty disk", isExclusive: true, inject: (*faultRun).emptyDisk},
	{name: "old disk", isExclusive: true, inject: (*faultRun).revertDisk},
	{name: "corrupt table", isExclusive: true, inject: (*faultRun).corruptTable},
	{name: "store change", inject: func(f *faultRun) {
		// The copy continues beside later faults. Another fault or an unfinished change may fail the request.
		change := adminapi.BackupStoreChange{URL: f.objectStore.formatURL(fmt.Sprint("backup-", f.random.Uint32()))}
		_, err := f.client.Admin.SetBackupStore(context.Background(), change)
		f.logger.Info("requested a store change", "url", change.URL, "error", err)
	}},
	{name: "rolling upgrade", isExclusive: true, inject: (*faultRun).upgradeCluster},
	{name: "unreachable object store", inject: func(f *faultRun) {
		nodes := chooseOne(f.random, []*node{f.target}, f.listNodes())
		defer f.partitionNetwork(listMachines(nodes...), []*machine.Machine{f.objectStore.machine})()
		time.Sleep(f.duration)
	}},
	{name: "failing object store", inject: func(f *faultRun) {
		f.objectStore.setFaults(objectStoreFaults{maxDelay: drawDuration(f.random, 10*time.Second), errorRate: chooseOne(f.random, 0, 0.5, 1)})
		time.Sleep(f.duration)
		f.objectStore.setFaults(objectStoreFaults{})
	}},
}

// injectFaults starts faults for duration, and returns when they have ended. Each call uses a random subset of the kinds, because
// frequent crashes would hide the bugs that need a long-lived process. Each of additional is as frequent as that whole subset.
func (c *cluster) injectFaults(duration time.Duration, additional ...fault) {
	enabled := slices.Clone(faults)
	c.random.Shuffle(len(enabled), func(i, j int) { enabled[i], enabled[j] = enabled[j], enabled[i] })
	enabled = enabled[:3+c.random.IntN(len(enabled)-2)]
	enabled = append(enabled, slices.Repeat(additional, len(enabled))...)
	maxInterval := chooseOne(c.random, 6*time.Second, 20*time.Second)
	var running sync.WaitGroup
	defer running.Wait()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		time.Sleep(drawDuration(c.random, maxInterval))
		kind := chooseOne(c.random, enabled...)
		run := &faultRun{
			cluster: c, random: rand.New(rand.NewPCG(c.random.Uint64(), 0)),
			target: chooseOne(c.random, c.listNodes()...), duration: drawDuration(c.random, maxFaultDuration),
		}
		injectFault := func() {
			c.logger.Info("fault starts", "kind", kind.name, "target", run.target.name, "duration", run.duration)
			kind.inject(run)
			c.logger.Info("fault ends", "kind", kind.name, "target", run.target.name)
			run.target.hasFault.Store(false)
		}
		if kind.isExclusive {
			running.Wait()
			injectFault()
		} else if run.target.hasFault.CompareAndSwap(false, true) {
			running.Go(injectFault)
		}
	}
}

func (f *faultRun) cyclePower(nodes ...*node) {
	for _, target := range nodes {
		target.CutPower(chooseOne(f.random, 0, 50))
	}
	time.Sleep(f.duration)
	for _, target := range nodes {
		f.startNode(target)
	}
}

// upgradeCluster restarts each node with support for one more cluster version, and finalizes that version during a power failure.
func (f *faultRun) upgradeCluster() {
	nodes, version := f.listNodes(), max(f.target.maxVersion, clusterconfig.LatestVersion)+1
	for _, index := range f.random.Perm(len(nodes)) {
		f.terminateNode(nodes[index])
		nodes[index].maxVersion = version
		f.startNode(nodes[index])
		time.Sleep(f.duration / 4)
	}
	var finalization sync.WaitGroup
	defer finalization.Wait()
	finalization.Go(func() {
		f.retryUntilSuccess("the finalization of an upgrade", func(ctx context.Context) error {
			status, err := f.client.Admin.FinalizeUpgrade(ctx)
			if err == nil && status.ActiveVersion != uint32(version) {
				return fmt.Errorf("the active version is %d, expected %d", status.ActiveVersion, version)
			}
			return err
		})
	})
	time.Sleep(drawDuration(f.random, 100*time.Millisecond))
	f.cyclePower(f.target)
}

// terminateNode stops a node gracefully.
func (c *cluster) terminateNode(target *node) {
	target.process.Terminate()
	select {
	case <-target.exited:
	case <-time.After(requestTimeout):
		c.reportViolation("node %s has not exited %v after its termination", target.name, requestTimeout)
	}
	target.KillProcess()
}

func (s *simulation) partitionNetwork(left, right []*machine.Machine) (heal func()) {
	unblockLeft, unblockRight := s.network.BlockLinks(left, right), s.network.BlockLinks(right, left)
	return func() {
		unblockLeft()
		unblockRight()
	}
}
