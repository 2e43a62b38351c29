package verify

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/verify/history"
)

const notificationSchema = `CREATE TABLE announced (id int PRIMARY KEY, total bigint); INSERT INTO announced VALUES (1, 0);
	CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('totals', NEW.total::text); RETURN NEW; END $$;
	CREATE TRIGGER announce AFTER UPDATE ON announced FOR EACH ROW EXECUTE FUNCTION announce()`

// makeNotificationScenarios increment a counter whose trigger sends each new value, while other clients listen.
func makeNotificationScenarios() []scenario {
	return []scenario{
		{
			name: history.Notifications, streamGroup: notificationStreamGroup, schema: notificationSchema, clientCount: 2, interval: 100 * time.Millisecond,
			runOperation: func(s *session) {
				s.recordStatement(incrementStep, `UPDATE announced SET total = total + 1 WHERE id = 1 RETURNING total`)
			},
			readFinalState: func(s *session) { s.record(func() { readAnnouncedTotal(s) }) },
		},
		{name: history.Notifications, streamGroup: notificationStreamGroup, clientCount: 2, interval: 10 * time.Millisecond, runOperation: listenForTotals},
	}
}

const announcedTotalSQL = `SELECT total FROM announced WHERE id = 1`

func readAnnouncedTotal(s *session) { s.query(readCounterStep, announcedTotalSQL) }

// detectListenSupport enables the listeners once the cluster version allows LISTEN. Until then the check is inconclusive.
func (r *Run) detectListenSupport(ctx context.Context) {
	if r.canListen {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.Timeout)
	defer cancel()
	status, err := r.cluster.Admin.GetUpgradeStatus(ctx)
	r.canListen = err == nil && clusterconfig.Version(status.ActiveVersion) >= clusterconfig.NotificationVersion
}

// listenForTotals records one interval of listening. It polls, so that an outage ends it with an error.
func listenForTotals(s *session) {
	const maxListenTime, pollInterval = 1500 * time.Millisecond, 50 * time.Millisecond
	if !s.run.canListen {
		return
	}
	isComplete := s.record(func() {
		s.execute(history.Step{}, `LISTEN totals`)
		if s.hasFailed() {
			return
		}
		connection := s.connection
		received := history.Step{Action: history.ReceiveNotifications, SQL: "-- notifications", Key: getSingleValue(s.query(history.Step{}, announcedTotalSQL)) + 1}
		time.Sleep(time.Duration(s.random.Int64N(int64(maxListenTime))))
		lastTotal := getSingleValue(s.query(history.Step{}, announcedTotalSQL))
		for deadline := time.Now().Add(s.run.options.Timeout); !s.hasFailed() && time.Now().Before(deadline); time.Sleep(pollInterval) {
			if lastTotal < received.Key || getLastPayload(connection) >= lastTotal {
				break
			}
			s.query(history.Step{}, announcedTotalSQL)
		}
		s.execute(history.Step{}, `UNLISTEN totals`)
		if !s.hasFailed() {
			received.LastKey = lastTotal
		}
		s.recordAnswer(&received, connection.Notifications)
		s.operation.Steps, connection.Notifications = append(s.operation.Steps, received), nil
	})
	if !isComplete {
		s.disconnect()
	}
}

func getLastPayload(connection *client.Connection) int64 {
	// recordAnswer reports a malformed payload.
	rows, _ := parseRows(connection.Notifications[max(0, len(connection.Notifications)-1):])
	return getSingleValue(rows)
}
