// Package membership tells each storage node which others exist, where they listen and whether they are up. It is a
// hint for routing and placement: no guarantee depends on it, and it carries nothing per range or per database.
package membership

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"
	"golang.org/x/time/rate"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
)

const (
	// rejoinInterval paces the attempts to reach nodes that are down, which memberlist gives up on.
	rejoinInterval = time.Second
	// rejoinNodeCount is the expected number of nodes that make such an attempt per interval.
	rejoinNodeCount = 4
	// maxRejoinAddressCount bounds the addresses of one attempt.
	maxRejoinAddressCount = 8
	// discoveryPeriod is the time in which the running nodes that have the address of a starting one reach it.
	discoveryPeriod = 5 * rejoinInterval
	// seedTimeout is how long a starting node waits for one join address before it also tries the next.
	seedTimeout = 300 * time.Millisecond
	// seedRejoinPeriod is the expected number of attempts between two that consider the join addresses.
	seedRejoinPeriod = 20
	// downRetention is how long a node that is down stays in the view.
	downRetention            = 24 * time.Hour
	isolationWarningInterval = 30 * time.Second
	broadcastTimeout         = 500 * time.Millisecond
	// indirectCheckCount is the number of nodes that also probe a node that does not answer. With a share f of a node's
	// links broken, f^(indirectCheckCount+1) of its probes start a suspicion, which must reach every node, as must its
	// refutation. See journal/failure-detection.md.
	indirectCheckCount = 16
	// updatePadding is the room in the metadata for the flags that UpdateLocal sets.
	updatePadding = 64
)

// Config configures a Gossip.
type Config struct {
	Local     Member
	ClusterID string
	// Endpoint listens on ListenAddress, whose UDP port gossip uses too.
	Endpoint      *rpc.Endpoint
	ListenAddress *net.TCPAddr
	Credentials   *rpc.Credentials
	JoinAddresses []string
	Logger        *slog.Logger
	// VersionClock and Settings, if set, are exchanged whenever two nodes exchange their members: at a join, and about every 30 s.
	VersionClock VersionClock
	Settings     SettingsHolder
}

// SettingsHolder is a node's copy of the cluster's settings.
type SettingsHolder interface {
	GetSettings() clusterconfig.Settings
	// ObserveSettings receives another node's copy, and does not block.
	ObserveSettings(settings clusterconfig.Settings)
}

type exchangedState struct {
	VersionClock kv.Version
	Settings     clusterconfig.Settings
}

// VersionClock is a clock that advances to the highest value in the cluster.
type VersionClock interface {
	GetVersionClock() kv.Version
	ObserveVersionClock(version kv.Version)
}

// Gossip is a node's participation in the membership protocol. It is safe for concurrent use.
type Gossip struct {
	config           Config
	list             *memberlist.Memberlist
	transport        *transport
	startedAt        time.Time
	isolationWarning rate.Sometimes
	// view is nil if members has changed since it was built.
	view atomic.Pointer[View]
	// discoveryCount is the number of members that were new since the last call of catchUp.
	discoveryCount atomic.Int64
	// hasFailedJoin holds, for each join address that has been tried, whether the last attempt failed.
	hasFailedJoin sync.Map

	mutex   sync.Mutex
	local   Member
	members map[kv.NodeID]Member
	// liveInstances holds, for each node, the addresses at which memberlist considers it live, in order of arrival. A node
	// that crashes and restarts at another address has two, until the old one times out.
	liveInstances map[kv.NodeID][]Member
	// isClosed stops the events of memberlist's suspicion timers, which outlive its shutdown.
	isClosed bool
}

// Start starts gossiping, and contacts the join addresses in the background.
func Start(config Config) (*Gossip, error) {
	g := &Gossip{
		config: config, local: config.Local, members: map[kv.NodeID]Member{}, liveInstances: map[kv.NodeID][]Member{},
		startedAt: time.Now(), isolationWarning: rate.Sometimes{Interval: isolationWarningInterval},
	}
	if size := len(delegate{g}.NodeMeta(0)); size+updatePadding > memberlist.MetaMaxSize {
		return nil, fmt.Errorf("address %q and failure domain %q are too long", g.local.Address, g.local.FailureDomain)
	}
	var err error
	if g.transport, err = newTransport(config); err != nil {
		return nil, err
	}
	options := memberlist.DefaultLANConfig()
	// The address is part of the name, because memberlist refuses a known name at a new address.
	options.Name = fmt.Sprintf("%d@%s", g.local.NodeID, g.transport.advertised)
	options.Label = config.ClusterID
	options.Transport, options.Delegate, options.Events, options.Ping = g.transport, delegate{g}, delegate{g}, delegate{g}
	options.Logger = slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug)
	options.IndirectChecks, options.TCPTimeout = indirectCheckCount, 3*time.Second
	options.EnableCompression = false
	if config.Credentials != nil {
		gossipKeys := config.Credentials.GossipKeys
		if options.Keyring, err = memberlist.NewKeyring(gossipKeys, gossipKeys[0]); err != nil {
			return nil, errors.Join(err, g.transport.Shutdown())
		}
	}
	if g.list, err = memberlist.Create(options); err != nil {
		return nil, errors.Join(err, g.transport.Shutdown())
	}
	go g.joinSeeds(g.transport.ctx)
	go g.runRejoins(g.transport.ctx)
	go g.runCatchUps(g.transport.ctx)
	return g, nil
}

// GetView returns the current members, this node included.
func (g *Gossip) GetView() *View {
	if view := g.view.Load(); view != nil {
		return view
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := clock.System.Now()
	maps.DeleteFunc(g.members, func(_ kv.NodeID, member Member) bool {
		return !member.IsLive && now-member.DownSince > downRetention
	})
	view := NewView(slices.Collect(maps.Values(g.members)))
	for _, member := range view.Members {
		// The replacement lasts even if the successor leaves that address.
		if known := g.members[member.NodeID]; member.IsReplaced && !known.IsLive {
			known.IsReplaced = true
			g.members[member.NodeID] = known
		}
	}
	g.view.Store(view)
	return view
}

// IsDiscovering reports whether this node has started so recently that running nodes may not have found it yet.
func (g *Gossip) IsDiscovering() bool { return time.Since(g.startedAt) < discoveryPeriod }

// UpdateLocal changes this node's flags, and waits briefly for the change to spread.
func (g *Gossip) UpdateLocal(update func(local *Member)) {
	g.mutex.Lock()
	update(&g.local)
	g.mutex.Unlock()
	if err := g.list.UpdateNode(broadcastTimeout); err != nil {
		g.config.Logger.Debug("membership update is still spreading", "error", err)
	}
}

// Close announces that this node is down, and stops gossiping.
func (g *Gossip) Close() error {
	if err := g.list.Leave(broadcastTimeout); err != nil {
		g.config.Logger.Debug("departure is still spreading", "error", err)
	}
	g.mutex.Lock()
	g.isClosed = true
	g.mutex.Unlock()
	return g.list.Shutdown()
}

func (g *Gossip) joinAddress(address string) {
	if address == g.config.Local.Address {
		return
	}
	_, err := g.list.Join([]string{address})
	if slices.Contains(g.config.JoinAddresses, address) {
		g.hasFailedJoin.Store(address, err != nil)
	}
	if err != nil {
		g.config.Logger.Debug("cannot gossip with node", "address", address, "error", err)
		if len(g.GetView().Members) == 1 && time.Since(g.startedAt) > isolationWarningInterval {
			g.isolationWarning.Do(func() { g.config.Logger.Warn("no other storage node has been reached", "error", err) })
		}
	}
}

// joinSeeds contacts the join addresses one after another, until the view is large enough to hold them all. Each
// exchange carries the whole membership, so contacting all of them would overload them when many nodes start.
func (g *Gossip) joinSeeds(ctx context.Context) {
	seeds := g.config.JoinAddresses
	for _, index := range rand.Perm(len(seeds)) {
		joined := make(chan struct{})
		go func() {
			defer close(joined)
			g.joinAddress(seeds[index])
		}()
		select {
		case <-ctx.Done():
			return
		case <-joined:
		case <-time.After(seedTimeout):
		}
		if g.GetView().CountLive() > len(seeds) {
			return
		}
	}
}

// runRejoins heals the membership after partitions and restarts, at a total rate that is independent of the cluster's
// size.
func (g *Gossip) runRejoins(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-clock.AfterAligned(rejoinInterval):
		}
		if rand.IntN(max(1, g.list.NumMembers())) >= rejoinNodeCount {
			continue
		}
		for _, address := range g.listRejoinAddresses() {
			go g.joinAddress(address)
		}
	}
}

// listRejoinAddresses returns the addresses of one attempt of runRejoins.
func (g *Gossip) listRejoinAddresses() []string {
	addresses := append(listMissingAddresses(g.GetView(), g.config.JoinAddresses), g.listUnreachedJoinAddresses()...)
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	rand.Shuffle(len(addresses), func(a, b int) { addresses[a], addresses[b] = addresses[b], addresses[a] })
	return addresses[:min(len(addresses), maxRejoinAddressCount)]
}

// listUnreachedJoinAddresses returns those whose node may have been down since before this one joined. Neither then knows the
// other, and a forced recovery would miss the replicas of one of them.
func (g *Gossip) listUnreachedJoinAddresses() []string {
	return slices.DeleteFunc(slices.Clone(g.config.JoinAddresses), func(address string) bool {
		hasFailed, _ := g.hasFailedJoin.Load(address)
		return hasFailed != true
	})
}

// listMissingAddresses returns the addresses of the members that are down, and the join addresses. Those may be other
// names of live members, so they are included only now and then once the live members are enough to hold them all.
func listMissingAddresses(view *View, joinAddresses []string) []string {
	var addresses []string
	for _, member := range view.Members {
		if !member.IsLive && !member.IsReplaced {
			addresses = append(addresses, member.Address)
		}
	}
	if view.CountLive() < max(2, len(joinAddresses)) || rand.IntN(seedRejoinPeriod) == 0 {
		addresses = append(addresses, joinAddresses...)
	}
	return addresses
}

func (g *Gossip) observeNode(node *memberlist.Node, isLive bool) {
	var member Member
	if err := json.Unmarshal(node.Meta, &member); err != nil {
		g.config.Logger.Warn("ignored a member with malformed metadata", "name", node.Name, "error", err)
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return
	}
	previous, isKnown := g.members[member.NodeID]
	if !isKnown {
		g.discoveryCount.Add(1)
	}
	member = g.selectInstanceLocked(member, isLive)
	if isKnown && !member.IsLive && !previous.IsLive && previous.StartCount > member.StartCount {
		return
	}
	if (previous.IsLive != member.IsLive || previous.Address != member.Address) && member.NodeID != g.local.NodeID {
		g.config.Logger.Info("membership changed", "member", member.NodeID, "address", member.Address, "live", member.IsLive)
	}
	g.members[member.NodeID] = member
	g.view.Store(nil)
}

// selectInstanceLocked records an event for one address of a node, and returns the instance that now stands for the node:
// the latest live one, or else the one that has just failed. memberlist orders events only per address.
func (g *Gossip) selectInstanceLocked(observed Member, isLive bool) Member {
	instances := slices.DeleteFunc(g.liveInstances[observed.NodeID], func(other Member) bool { return other.Address == observed.Address })
	observed.IsLive = isLive
	if isLive && (observed.NodeID != g.local.NodeID || observed.StartID == g.local.StartID) {
		instances = append(instances, observed)
	}
	if len(instances) == 0 {
		delete(g.liveInstances, observed.NodeID)
		observed.IsLive, observed.DownSince = false, clock.System.Now()
		return observed
	}
	slices.SortStableFunc(instances, func(a, b Member) int { return cmp.Compare(a.StartCount, b.StartCount) })
	g.liveInstances[observed.NodeID] = instances
	return instances[len(instances)-1]
}

// delegate implements memberlist's Delegate, EventDelegate and PingDelegate.
type delegate struct{ gossip *Gossip }

func (d delegate) NodeMeta(int) []byte {
	d.gossip.mutex.Lock()
	defer d.gossip.mutex.Unlock()
	encoded, _ := json.Marshal(d.gossip.local) // Member has only strings, integers and booleans.
	return encoded
}

func (d delegate) NotifyJoin(node *memberlist.Node)   { d.gossip.observeNode(node, true) }
func (d delegate) NotifyUpdate(node *memberlist.Node) { d.gossip.observeNode(node, true) }
func (d delegate) NotifyLeave(node *memberlist.Node)  { d.gossip.observeNode(node, false) }
func (delegate) NotifyMsg([]byte)                     {}
func (delegate) GetBroadcasts(_, _ int) [][]byte      { return nil }

func (d delegate) AckPayload() []byte {
	return binary.AppendUvarint(nil, d.gossip.config.Local.StartID)
}

// NotifyPingComplete joins a node that has restarted before its failure was noticed. If its join addresses are down, it knows no member.
func (d delegate) NotifyPingComplete(node *memberlist.Node, _ time.Duration, payload []byte) {
	var member Member
	if startID, length := binary.Uvarint(payload); length > 0 && json.Unmarshal(node.Meta, &member) == nil && startID != member.StartID {
		go d.gossip.joinAddress(member.Address)
	}
}

func (d delegate) LocalState(bool) []byte {
	var state exchangedState
	if versionClock := d.gossip.config.VersionClock; versionClock != nil {
		state.VersionClock = versionClock.GetVersionClock()
	}
	if holder := d.gossip.config.Settings; holder != nil {
		state.Settings = holder.GetSettings()
	}
	encoded, _ := json.Marshal(state) // The values of settings are valid JSON.
	return encoded
}

func (d delegate) MergeRemoteState(encoded []byte, _ bool) {
	var state exchangedState
	if err := json.Unmarshal(encoded, &state); err != nil {
		d.gossip.config.Logger.Warn("ignored a member's malformed state", "error", err)
		return
	}
	if versionClock := d.gossip.config.VersionClock; versionClock != nil {
		versionClock.ObserveVersionClock(state.VersionClock)
	}
	if holder := d.gossip.config.Settings; holder != nil {
		holder.ObserveSettings(state.Settings)
	}
}
