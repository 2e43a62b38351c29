package querynode

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/nameserver"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/steering"
	"github.com/baltra/baltradb/internal/steering/exchange"
)

// DNSConfig configures a query node's name server.
type DNSConfig struct {
	// Address is empty for no name server.
	Address string
	// Zone and NameServers are those of nameserver.Handler.
	Zone        nameserver.Domain
	NameServers []nameserver.Domain
}

// nameServer delivers a poller's choices by DNS.
type nameServer struct {
	server   *nameserver.Server
	poller   *exchange.Poller
	settings *clusterconfig.Cache
	logger   *slog.Logger
}

// openNameServer returns nil if the node has none.
func (n *node) openNameServer() (*nameServer, error) {
	if n.config.DNS.Address == "" {
		return nil, nil
	}
	poller := exchange.NewPoller(exchange.PollerConfig{
		ListLiveNodes: n.listLiveNodes, ListSlots: n.control.ListSlots, Logger: n.config.Logger,
		CallNode: func(ctx context.Context, address string, request []byte) ([]byte, error) {
			return n.peers.Call(ctx, address, rpc.MethodHealth, request)
		},
	})
	n.registry.MustRegister(prometheus.CollectorFunc(poller.CollectMetrics))
	replies := promauto.With(n.registry).NewCounterVec(
		prometheus.CounterOpts{Name: "baltradb_dns_replies_total", Help: "DNS replies by response code."}, []string{"code"})
	server, err := nameserver.Listen(n.config.DNS.Address, &nameserver.Handler{
		Zone: n.config.DNS.Zone, NameServers: n.config.DNS.NameServers,
		CountReply: func(code string) { replies.WithLabelValues(code).Inc() },
		ChooseNodes: func(name string) [][]netip.Addr {
			if name == "" {
				return poller.ChooseAnyNodes(rand.Uint64())
			}
			return poller.ChooseNodes(n.makeSteeringKey(name), rand.Uint64())
		},
	})
	if err != nil {
		return nil, fmt.Errorf("--dns-listen: %w", err)
	}
	return &nameServer{server: server, poller: poller, settings: n.control.GetSettingsCache(), logger: n.config.Logger}, nil
}

func (n *node) listLiveNodes(ctx context.Context) (nodes []steering.Node, err error) {
	listed, err := n.control.ListLiveQueryNodes(ctx)
	for _, node := range listed {
		nodes = append(nodes, steering.Node{Address: node.Address, Zone: node.FailureDomain})
	}
	return nodes, err
}

func (s *nameServer) serve(ctx context.Context) error {
	go s.runPoller(ctx)
	return s.server.Serve(ctx)
}

// runPoller waits until every query node knows rpc.MethodHealth.
func (s *nameServer) runPoller(ctx context.Context) {
	if !s.settings.IsActive(clusterconfig.HealthReportVersion) {
		s.logger.Warn("the name server answers SERVFAIL until `baltradb upgrade finalize`", "required_version", clusterconfig.HealthReportVersion)
	}
	for {
		current, changed := s.settings.WatchSettings()
		if current.GetVersions().Active >= clusterconfig.HealthReportVersion {
			s.poller.Run(ctx)
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
