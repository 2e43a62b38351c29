package membership

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/memberlist"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
)

func startMember(t *testing.T, nodeID kv.NodeID, address string, joinAddresses ...string) (gossip *Gossip, stop func()) {
	return startMemberWithClock(t, nodeID, address, nil, joinAddresses...)
}

func startMemberWithClock(t *testing.T, nodeID kv.NodeID, address string, versionClock VersionClock, joinAddresses ...string) (gossip *Gossip, stop func()) {
	endpoint := rpc.NewEndpoint(rpc.Config{})
	endpoint.SetIdentity("cluster", nodeID)
	listenAddress, err := endpoint.Listen(address)
	require.NoError(t, err)
	gossip, err = Start(Config{
		Local:     Member{NodeID: nodeID, Address: listenAddress.String(), StartID: rand.Uint64()},
		ClusterID: "cluster", Endpoint: endpoint, ListenAddress: listenAddress, JoinAddresses: joinAddresses,
		Logger: slog.New(slog.DiscardHandler), VersionClock: versionClock,
	})
	require.NoError(t, err)
	stop = sync.OnceFunc(func() {
		require.NoError(t, gossip.Close())
		endpoint.Close()
	})
	t.Cleanup(stop)
	return gossip, stop
}

func waitForMember(t *testing.T, observer *Gossip, nodeID kv.NodeID, condition func(Member) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		member, isKnown := observer.GetView().FindMember(nodeID)
		return isKnown && condition(member)
	}, time.Minute, 10*time.Millisecond)
}

func TestViewFollowsRestartsAndReplacements(t *testing.T) {
	first, _ := startMember(t, 1, "127.0.0.1:0")
	seed := first.config.Local.Address
	second, stopSecond := startMember(t, 2, "127.0.0.1:0", seed)
	waitForMember(t, first, 2, func(member Member) bool { return member.IsLive })

	second.UpdateLocal(func(local *Member) { local.IsDraining = true })
	waitForMember(t, first, 2, func(member Member) bool { return member.IsDraining })
	stopSecond()
	waitForMember(t, first, 2, func(member Member) bool { return !member.IsLive && !member.IsReplaced })

	moved, stopMoved := startMember(t, 2, "127.0.0.1:0", seed)
	address := moved.config.Local.Address
	waitForMember(t, first, 2, func(member Member) bool { return member.IsLive && member.Address == address })
	stopMoved()

	_, stopSuccessor := startMember(t, 3, address, seed)
	waitForMember(t, first, 2, func(member Member) bool { return member.IsReplaced })
	require.Equal(t, 2, first.GetView().CountLive())
	waitForMember(t, first, 3, func(member Member) bool { return member.IsLive })
	stopSuccessor()
	waitForMember(t, first, 3, func(member Member) bool { return !member.IsLive })
	waitForMember(t, first, 2, func(member Member) bool { return member.IsReplaced })
}

func TestLatestStartAtAnAddressReplacesTheOthersWhateverTheirIDs(t *testing.T) {
	view := NewView([]Member{
		{NodeID: 1, Address: "a", StartTime: 10, IsLive: true}, {NodeID: 2, Address: "a", StartTime: 30, IsLive: true},
		{NodeID: 3, Address: "a", StartTime: 20, IsLive: true}, {NodeID: 4, Address: "a", StartTime: 40},
	})
	for _, member := range view.Members {
		require.Equal(t, member.NodeID == 2, member.IsLive, "node %d", member.NodeID)
		require.Equal(t, member.NodeID != 2, member.IsReplaced, "node %d", member.NodeID)
	}
}

func TestCrashedNodeRestartsAtAnotherAddress(t *testing.T) {
	first, _ := startMember(t, 1, "127.0.0.1:0")
	crashed, _ := startMember(t, 2, "127.0.0.1:0", first.config.Local.Address)
	waitForMember(t, first, 2, func(member Member) bool { return member.IsLive })
	require.NoError(t, crashed.transport.Shutdown())
	crashed.config.Endpoint.Close()

	moved, _ := startMember(t, 2, "127.0.0.1:0", first.config.Local.Address)
	for _, observer := range []*Gossip{first, moved} {
		waitForMember(t, observer, 1, func(member Member) bool { return member.IsLive })
		waitForMember(t, observer, 2, func(member Member) bool { return member.IsLive && member.Address == moved.config.Local.Address })
	}
}

func TestLatestStartWinsInEveryOrderOfEvents(t *testing.T) {
	type event struct {
		member Member
		isLive bool
	}
	old := Member{NodeID: 2, Address: "old", StartID: 10, StartCount: 1}
	moved := Member{NodeID: 2, Address: "new", StartID: 5, StartCount: 2}
	for _, local := range []Member{{NodeID: 1}, moved} {
		for _, events := range [][]event{
			{{old, true}, {moved, true}, {old, false}}, {{moved, true}, {old, true}, {old, false}}, {{old, true}, {old, false}, {moved, true}},
		} {
			gossip := &Gossip{
				config: Config{Logger: slog.New(slog.DiscardHandler)}, local: local,
				members: map[kv.NodeID]Member{}, liveInstances: map[kv.NodeID][]Member{},
			}
			hasMoved := false
			for _, next := range events {
				metadata, err := json.Marshal(next.member)
				require.NoError(t, err)
				gossip.observeNode(&memberlist.Node{Meta: metadata}, next.isLive)
				if hasMoved = hasMoved || next.member == moved; hasMoved {
					member, _ := gossip.GetView().FindMember(2)
					require.True(t, member.IsLive && member.Address == moved.Address, "%+v in %+v", member, events)
				}
			}
		}
	}
}

func TestCatchUpFollowsBurstOrRequest(t *testing.T) {
	gossip := &Gossip{}
	gossip.view.Store(NewView([]Member{{NodeID: 1}}))
	gossip.discoveryCount.Add(burstMemberCount - 1)
	require.False(t, gossip.catchUp(), "a few joins spread by gossip")
	gossip.RequestCatchUp()
	require.True(t, gossip.catchUp())
	require.False(t, gossip.catchUp(), "the exchange discovered nothing")
}

func TestListOldestPerDomain(t *testing.T) {
	view := NewView([]Member{
		{NodeID: 5, Address: "5", FailureDomain: "c", IsLive: true}, {NodeID: 4, Address: "4", FailureDomain: "b", IsLive: true},
		{NodeID: 3, Address: "3", FailureDomain: "a", IsLive: true}, {NodeID: 2, Address: "2", FailureDomain: "a", IsLive: true},
		{NodeID: 1, Address: "1", FailureDomain: "b"},
	})
	require.Equal(t, []Member{view.Members[1], view.Members[3]}, view.ListOldestPerDomain(2))
}

func TestJoinAddressesAreTriedWhileFewMembersAreLive(t *testing.T) {
	view := &View{Members: []Member{{NodeID: 1, Address: "a"}, {NodeID: 2, Address: "b"}, {NodeID: 4, Address: "d", IsLive: true}}}
	for range 10 {
		require.Contains(t, listMissingAddresses(view, []string{"a", "b", "c"}), "c")
	}
}

func TestUnreachedJoinAddressIsTriedAlthoughEnoughMembersAreLive(t *testing.T) {
	stopped, stop := startMember(t, 1, "127.0.0.1:0")
	stop()
	first, _ := startMember(t, 2, "127.0.0.1:0")
	second, _ := startMember(t, 3, "127.0.0.1:0", stopped.config.Local.Address, first.config.Local.Address)
	waitForMember(t, second, 2, func(member Member) bool { return member.IsLive })
	require.Eventually(t, func() bool {
		return slices.Equal(second.listUnreachedJoinAddresses(), []string{stopped.config.Local.Address})
	}, time.Minute, 10*time.Millisecond)
	for range seedRejoinPeriod {
		require.Contains(t, second.listRejoinAddresses(), stopped.config.Local.Address)
	}

	startMember(t, 1, stopped.config.Local.Address)
	waitForMember(t, second, 1, func(member Member) bool { return member.IsLive })
	require.Eventually(t, func() bool { return len(second.listUnreachedJoinAddresses()) == 0 }, time.Minute, 10*time.Millisecond)
}

type fakeVersionClock struct{ version atomic.Uint64 }

func (c *fakeVersionClock) GetVersionClock() kv.Version { return kv.Version(c.version.Load()) }

func (c *fakeVersionClock) ObserveVersionClock(version kv.Version) {
	c.version.Store(max(c.version.Load(), uint64(version)))
}

func TestJoiningNodeLearnsTheVersionClock(t *testing.T) {
	var running, restarted fakeVersionClock
	running.ObserveVersionClock(1 << 40)
	first, _ := startMemberWithClock(t, 1, "127.0.0.1:0", &running)
	startMemberWithClock(t, 2, "127.0.0.1:0", &restarted, first.config.Local.Address)
	require.Eventually(t, func() bool { return restarted.GetVersionClock() == 1<<40 }, time.Minute, 10*time.Millisecond)
}

func TestEveryMemberThatIsDownIsTriedUpToALimit(t *testing.T) {
	gossip := &Gossip{}
	members := []Member{{NodeID: 1, Address: "1", IsLive: true}}
	var expected []string
	for nodeID := kv.NodeID(2); nodeID < 2*maxRejoinAddressCount; nodeID++ {
		members, expected = append(members, Member{NodeID: nodeID, Address: fmt.Sprint(nodeID)}), append(expected, fmt.Sprint(nodeID))
		gossip.view.Store(NewView(members))
		addresses := gossip.listRejoinAddresses()
		require.Len(t, addresses, min(len(expected), maxRejoinAddressCount))
		require.Subset(t, expected, addresses)
	}
}

// The restarted node has no join address, and answers the probes of its former start.
func TestProbeOfARestartedNodeJoinsIt(t *testing.T) {
	prober, _ := startMember(t, 1, "127.0.0.1:0")
	restarted, _ := startMember(t, 2, "127.0.0.1:0")
	former := restarted.config.Local
	former.StartID++
	metadata, err := json.Marshal(former)
	require.NoError(t, err)
	delegate{prober}.NotifyPingComplete(&memberlist.Node{Meta: metadata}, 0, delegate{restarted}.AckPayload())
	waitForMember(t, restarted, 1, func(member Member) bool { return member.IsLive })
}
