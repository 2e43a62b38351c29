package storage

import (
	"bytes"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/concurrency"
)

var (
	backupLagMetric        = describeMetric("backup_lag_seconds", "Age of the oldest change in the led ranges that the backup store lacks.")
	backupRestorableMetric = describeMetric("backup_restorable_through_timestamp_seconds", "Unix time by which the store has every acknowledged commit of the led ranges, or 0 if that is unknown.")
	backupPendingMetric    = describeMetric("backup_pending_databases", "Databases in the led ranges with such changes.")
	backupBacklogMetric    = describeMetric("backup_backlog_bytes", "Changes that the backup store lacks, and that count toward --backup-backlog-limit.")
	backupBytesMetric      = describeMetric("backup_uploaded_bytes_total", "Changes and base images in the uploaded objects.")
	backupObjectsMetric    = describeMetric("backup_uploaded_objects_total", "Uploaded objects, without those of compaction.")
	backupFailuresMetric   = describeMetric("backup_failures_total", "Failed attempts, which are repeated.", "step")
	backupDamageMetric     = describeMetric("backup_damage_total", "Databases and manifest segments for which the store has lost or corrupted an object.")
	backupGapsMetric       = describeMetric("backup_gaps_total", "Intervals of a database's history that expired before their upload.")
)

// prepareBackup returns nil if the node has no backup store.
func (n *node) prepareBackup(identity control.Identity) concurrency.BackupListener {
	config := n.config.Backup
	if config.Store == nil {
		return nil
	}
	config.Store, config.Logger = config.Store.SelectCluster(identity.ClusterID), n.logger
	newClient := func(handle localHandler) *kvclient.Client {
		return kvclient.New(kvclient.Config{Sender: localFirstSender{Sender: n.router, node: n, handle: handle}, HashKey: identity.HashKey, Settings: n.settings.Cache})
	}
	if n.config.hasUnstoredRollback.Swap(false) {
		n.storeRollbackTime(time.Now())
	}
	config.SaveReplicaVersions = func(ctx context.Context, name string) error {
		_, err := control.SaveReplicaVersionsProcedure.CallRange(ctx, n.router, keys.MakeDatabasePrefix(identity.HashKey, name), control.None{})
		return err
	}
	config.AskWitnesses = n.askStoreWitnesses
	config.ReportCutOff = func(isCutOff bool) { n.controller.ReportBackupCutOff(isCutOff) }
	config.Client = newClient((*concurrency.Server).Handle)
	n.collector = backup.NewCollector(config)
	config.Client = newClient((*concurrency.Server).HandleUploaderRequest)
	n.uploader = backup.NewUploader(config, backup.DefaultInterval)
	return n.uploader
}

func (n *node) askStoreWitnesses(ctx context.Context, query control.StoreQuery) []control.StoreReport {
	var others []control.Node
	for _, member := range n.gossip.GetView().Members {
		if member.NodeID != n.id {
			others = append(others, describeMember(member))
		}
	}
	return control.AskStoreWitnesses(ctx, n.endpoint, others, query)
}

func (n *node) handleInspectStore(ctx context.Context, query control.StoreQuery) (control.StoreReport, error) {
	if n.uploader == nil {
		return control.StoreReport{HasNoStore: true}, nil
	}
	return n.uploader.InspectStore(ctx, query), nil
}

func (n *node) startBackup(ctx context.Context) {
	control.InspectStoreProcedure.HandleNode(n.mux, n.handleInspectStore)
	n.startStoreCoordinator(ctx)
	if n.uploader == nil {
		n.logger.Warn("this node makes no backup; set --backup-url on every node")
		return
	}
	control.MeasureBackupProcedure.HandleNode(n.mux, func(_ context.Context, spans []keys.Span) (control.BackupProgress, error) {
		return n.uploader.MeasureProgress(spans)
	})
	n.background.Go(func() { n.uploader.Run(ctx, fencedBackupNode{n.server, n}) })
	n.background.Go(func() { n.collector.Run(ctx, n.server) })
	n.background.Go(func() { n.recordRollback(ctx) })
}

func (n *node) storeRollbackTime(rollbackTime time.Time) {
	if err := n.updateRecord(func(record *nodeRecord) error {
		record.RollbackTime = rollbackTime
		return nil
	}); err != nil {
		n.logger.Error("cannot store whether the backup has recorded --accept-old-disk", "error", err)
	}
}

// recordRollback keeps a restore from mixing the commits that an old disk has lost with later ones.
func (n *node) recordRollback(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: time.Minute}
	for rollbackTime := n.getRecord().RollbackTime; !rollbackTime.IsZero(); {
		_, settingsChanged := n.settings.WatchSettings()
		err := n.uploader.RecordRollback(ctx, n.server, rollbackTime)
		if err == nil {
			n.storeRollbackTime(time.Time{})
			return
		}
		select {
		case <-settingsChanged:
		case <-clock.AfterAligned(time.Second):
		case <-ctx.Done():
			return
		}
		failureLog.Do(func() { n.logger.Warn("cannot yet start the backup anew after --accept-old-disk", "error", err) })
	}
}

func (n *node) collectBackupMetrics(output chan<- prometheus.Metric) {
	if n.uploader == nil {
		return
	}
	statistics := n.uploader.GetStatistics()
	restorableTime, _ := n.uploader.MeasureOwnRestorableTime() // It is zero after an error.
	output <- prometheus.MustNewConstMetric(backupRestorableMetric, prometheus.GaugeValue, float64(restorableTime/1e3)/1e3)
	output <- prometheus.MustNewConstMetric(backupLagMetric, prometheus.GaugeValue, statistics.Lag.Seconds())
	output <- prometheus.MustNewConstMetric(backupPendingMetric, prometheus.GaugeValue, float64(statistics.PendingDatabaseCount))
	output <- prometheus.MustNewConstMetric(backupBacklogMetric, prometheus.GaugeValue, float64(n.server.GetBacklogSize()))
	output <- prometheus.MustNewConstMetric(backupBytesMetric, prometheus.CounterValue, float64(statistics.UploadedBytes))
	output <- prometheus.MustNewConstMetric(backupObjectsMetric, prometheus.CounterValue, float64(statistics.ObjectCount))
	output <- prometheus.MustNewConstMetric(backupDamageMetric, prometheus.CounterValue, float64(statistics.DamageCount))
	output <- prometheus.MustNewConstMetric(backupGapsMetric, prometheus.CounterValue, float64(statistics.GapCount))
	output <- prometheus.MustNewConstMetric(backupFailuresMetric, prometheus.CounterValue, float64(statistics.FailureCount), "upload")
	output <- prometheus.MustNewConstMetric(backupFailuresMetric, prometheus.CounterValue, float64(n.collector.GetFailureCount()), "collection")
}

// localFirstSender calls the node's own server for the ranges that it leads, which saves the network's system calls.
type localFirstSender struct {
	kv.Sender
	node   *node
	handle localHandler
}

type localHandler func(server *concurrency.Server, clusterKey, request []byte, responder kv.Responder)

// Send implements kv.Sender. It refuses a fenced request, because a base image of a survivor's state would supersede the commits that
// the recovery has yet to restore. The router would hold that request, and with it a worker that other databases need.
func (s localFirstSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if s.node.isFenced(clusterKey, request) {
		return nil, errFenced
	} else if !s.node.server.IsLeader(clusterKey) {
		return s.Sender.Send(ctx, clusterKey, request)
	}
	replies := make(localResponder, 1)
	s.handle(s.node.server, bytes.Clone(clusterKey), bytes.Clone(request), replies)
	select {
	case reply := <-replies:
		if reply == nil {
			// The router learns the current ranges only from its own requests.
			return s.Sender.Send(ctx, clusterKey, request)
		}
		return reply, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// localResponder receives a reply, or nil if the request should go through the router. The backup's requests are idempotent.
type localResponder chan []byte

func (r localResponder) Reply(reply []byte, attachRanges bool) {
	if attachRanges {
		reply = nil
	}
	r <- bytes.Clone(reply)
}

func (localResponder) DelegateConfirmation(kv.ConfirmingVoter) bool { return false }

func (r localResponder) Redirect() { r <- nil }
