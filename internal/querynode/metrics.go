package querynode

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/kv"
)

// timedSender measures the requests to storage nodes, which separates their latency from the query node's own.
type timedSender struct {
	kv.Sender
	durations prometheus.Histogram
	health    *healthState
}

func newTimedSender(sender kv.Sender, registerer prometheus.Registerer, health *healthState) *timedSender {
	durations := promauto.With(registerer).NewHistogram(prometheus.HistogramOpts{
		Name:    "baltradb_kv_request_duration_seconds",
		Help:    "Round trips to storage nodes, with lock waits and replication.",
		Buckets: prometheus.ExponentialBuckets(100e-6, 2.5, 14),
	})
	return &timedSender{Sender: sender, durations: durations, health: health}
}

// Send implements kv.Sender.
func (s *timedSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	start := clock.System.Now()
	reply, err := s.Sender.Send(ctx, clusterKey, request)
	s.durations.Observe((clock.System.Now() - start).Seconds())
	s.health.observeReply(reply, err)
	return reply, err
}

func registerEventLoopGauge(registerer prometheus.Registerer) {
	options := prometheus.GaugeOpts{Name: "baltradb_event_loop_enabled", Help: "1 while statements run in batches on the event loop."}
	promauto.With(registerer).NewGaugeFunc(options, func() float64 {
		if eventloop.IsEnabled() {
			return 1
		}
		return 0
	})
}
