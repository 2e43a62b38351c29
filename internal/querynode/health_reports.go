package querynode

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/process"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/steering"
	"github.com/baltra/baltradb/internal/steering/exchange"
)

const resolutionRetryDelay = 5 * time.Second

func (n *node) makeSteeringKey(name string) steering.Key {
	return steering.Key(keys.HashDatabaseName(n.control.GetIdentity().HashKey, name))
}

// serveHealthReports answers the polls of name servers. Those count as a load balancer's checks, so a stop waits for them.
func (n *node) serveHealthReports(ctx context.Context) {
	var addresses atomic.Pointer[[]netip.Addr]
	addresses.Store(&n.config.PublicIPs)
	// A node that is never polled needs no address.
	startResolution := sync.OnceFunc(func() { go n.resolvePublicIPs(ctx, &addresses) })
	reporter := exchange.NewReporter(ctx, exchange.ReporterConfig{
		MeasureHealth: process.MeasureHealth, CheckHealth: n.health.checkHealth, IsDraining: n.health.isStopping.Load,
		Loads: &n.loads, MakeKey: n.makeSteeringKey,
		ListAddresses: func() []netip.Addr {
			startResolution()
			return *addresses.Load()
		},
	})
	n.peers.Handle(rpc.MethodHealth, reporter.HandlePoll)
	promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "baltradb_steering_weight", Help: "The share of its new connections that this node asks for, or 0 if no name server polls it.",
	}, reporter.GetWeight)
}

// resolvePublicIPs returns once addresses is not empty.
func (n *node) resolvePublicIPs(ctx context.Context, addresses *atomic.Pointer[[]netip.Addr]) {
	for len(*addresses.Load()) == 0 {
		resolved, err := resolveAdvertisedHost(ctx, n.config.AdvertiseAddress, n.config.SQLAddress)
		if err == nil {
			addresses.Store(&resolved)
			return
		}
		n.config.Logger.Error("this node is in no DNS answer; set --public-ip", "error", err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(resolutionRetryDelay):
		}
	}
}

func resolveAdvertisedHost(ctx context.Context, advertiseAddress, listenAddress string) ([]netip.Addr, error) {
	listened, err := net.ResolveTCPAddr("tcp", listenAddress)
	if err != nil {
		return nil, err
	}
	host, _, err := net.SplitHostPort(advertiseAddress)
	if err != nil {
		return nil, err
	}
	resolved, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	var usable []netip.Addr
	for _, address := range resolved {
		// Many systems map their own host name to a loopback or a link-local address.
		if address.IsGlobalUnicast() || address.IsLoopback() && listened.IP.Equal(address.AsSlice()) {
			usable = append(usable, address.Unmap())
		}
	}
	if len(usable) == 0 {
		return nil, fmt.Errorf("the host of --advertise %s resolves to %v, expected an address that other machines reach", advertiseAddress, resolved)
	}
	slices.SortFunc(usable, netip.Addr.Compare)
	return slices.Compact(usable), nil
}
