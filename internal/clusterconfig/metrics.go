package clusterconfig

import "github.com/prometheus/client_golang/prometheus"

var (
	activeVersionMetric = prometheus.NewDesc("baltradb_cluster_version", "The active cluster version.", nil, nil)
	maxVersionMetric    = prometheus.NewDesc("baltradb_max_cluster_version", "The highest cluster version that the binary supports.", []string{"release"}, nil)
)

// CollectMetrics is a prometheus.CollectorFunc of the node's versions.
func (c *Cache) CollectMetrics(metrics chan<- prometheus.Metric) {
	metrics <- prometheus.MustNewConstMetric(activeVersionMetric, prometheus.GaugeValue, float64(c.activeVersion.Load()))
	metrics <- prometheus.MustNewConstMetric(maxVersionMetric, prometheus.GaugeValue, float64(LatestVersion), Release)
}
