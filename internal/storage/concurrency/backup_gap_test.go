package concurrency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv/message"
)

// idleBackupListener makes a script log its changes, and uploads none.
type idleBackupListener struct{ BackupListener }

func (idleBackupListener) GetWallTime() time.Time { return time.Unix(1, 0) }

func (idleBackupListener) ObserveChange(string, int64, bool) {}

func TestGapVersionOutlastsTheEvictionOfItsDatabase(t *testing.T) {
	s := newScript(t)
	s.server.config.Backup = idleBackupListener{}
	sendBody := func(body message.Body) (hasGap bool) {
		s.sendRequest("request", scriptPrefix, &message.Request{Body: body})
		s.advanceClock(0)
		_, state, err := loadUsage(s.engine, scriptPrefix)
		require.NoError(t, err)
		return state.HasGap
	}
	makeAdvance := func() *message.AdvanceBackup {
		return &message.AdvanceBackup{DatabaseID: scriptIncarnation, ResolvedVersion: s.server.findLeader(scriptPrefix).getAppliedVersion(), ClosesGap: true}
	}
	sendBody(&message.MarkBackupGap{})
	earlierAdvance := makeAdvance()
	sendBody(&message.MarkBackupGap{})
	laterAdvance := makeAdvance()
	sendBody(&message.LogEmptyChange{})
	s.advanceClock(4 * maintenanceInterval)
	require.Empty(t, s.server.tenants)

	require.True(t, sendBody(earlierAdvance), "an image has closed a gap that was marked after its version")
	require.False(t, sendBody(laterAdvance))
}
