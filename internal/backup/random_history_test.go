package backup

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/tenant"
)

var historySeedCount = flag.Uint64("history-seeds", 2, "number of seeds of TestRandomHistorySurvivesRetention")

// historyModel is the expected content of a backup.
type historyModel struct {
	*fixture
	random    *rand.Rand
	databases map[string]*testDatabase
	snapshots map[string][]pastState
	states    map[string][]pastState
}

func (m *historyModel) changeRandomDatabase(step int) {
	ctx, name := m.t.Context(), fmt.Sprint("app", m.random.IntN(1+m.random.IntN(4)))
	database, snapshots := m.databases[name], m.snapshots[name]
	snapshotIndex := m.random.IntN(max(1, len(snapshots)))
	switch operation := m.random.IntN(20); {
	case database == nil:
		database = m.createDatabase(name)
		m.databases[name], m.snapshots[name], m.states[name] = database, nil, nil
	case operation == 0:
		require.NoError(m.t, m.newService().DeleteDatabase(ctx, name))
		delete(m.databases, name)
		return
	case operation < 4:
		m.snapshots[name] = append(snapshots, database.requestSnapshot())
	case operation < 7:
		database.uploadBaseImage()
	case operation < 10 && len(snapshots) > 0:
		require.NoError(m.t, m.newService().DeleteSnapshot(ctx, name, kv.Snapshot{Version: snapshots[snapshotIndex].version}.FormatID()))
		m.snapshots[name] = slices.Delete(snapshots, snapshotIndex, snapshotIndex+1)
	case operation < 12 && len(snapshots) > 0:
		replaced, err := m.newService().RestoreDatabase(ctx, name, tenant.RestorePoint{SnapshotID: new(kv.Snapshot{Version: snapshots[snapshotIndex].version}.FormatID())})
		require.NoError(m.t, err)
		m.snapshots[name] = append(snapshots, database.captureState(replaced.Version))
		database.expected = maps.Clone(snapshots[snapshotIndex].expected)
	default:
		database.commitRows(makeRows(8, m.random.IntN(20), 2, fmt.Sprint(step)))
	}
	m.states[name] = append(m.states[name], database.captureState(0))
}

func (m *historyModel) checkBackup(targetID string) (target *fixture) {
	verification := m.verifyBackup()
	require.Zero(m.t, verification.CountDefects(), verification)
	target = m.newTargetFixture(targetID)
	target.timeOffset.Store(m.timeOffset.Load())
	target.waitUntilUploaded()
	report, err := ClusterRestore{Source: m.config.Store, Target: target.config}.Run(m.t.Context())
	require.NoError(m.t, err)
	require.Zero(m.t, len(report.Failures)+len(report.LostSnapshots)+len(report.ManifestGaps), report)
	require.Equal(m.t, len(m.databases), report.RestoredCount)
	for _, name := range slices.Sorted(maps.Keys(m.databases)) {
		database := m.databases[name]
		require.Equal(m.t, database.expected, exportRows(m.t, target, name))
		(&testDatabase{fixture: target, name: name, id: database.id}).requireSnapshots(m.snapshots[name])
		// The first time of the window needs the oldest extents.
		for _, age := range []time.Duration{DefaultWindow - time.Minute, time.Duration(m.random.Int64N(int64(DefaultWindow)))} {
			restoreTime := m.GetWallTime().Add(-age)
			states := slices.DeleteFunc(slices.Clone(m.states[name]), func(state pastState) bool { return state.time.After(restoreTime) })
			if len(states) > 0 {
				restored, report := m.tryRestore(ClusterRestore{Name: name, Time: restoreTime})
				require.Equal(m.t, 1, report.RestoredCount, report)
				require.Equal(m.t, states[len(states)-1].expected, exportRows(m.t, restored, name))
			}
		}
	}
	return target
}

// continueInCluster makes a result of checkBackup the source.
func (m *historyModel) continueInCluster(target *fixture) {
	m.stopUploader()
	m.fixture, m.states = target, map[string][]pastState{}
	for _, database := range m.databases {
		database.fixture = target
	}
}

func TestRandomHistorySurvivesRetention(t *testing.T) {
	t.Parallel()
	for seed := range *historySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &historyModel{
				fixture: newFixture(t, fastInterval), random: rand.New(rand.NewPCG(seed, 0)),
				databases: map[string]*testDatabase{}, snapshots: map[string][]pastState{}, states: map[string][]pastState{},
			}
			for step := 1; step <= 60; step++ {
				m.changeRandomDatabase(step)
				m.waitUntilUploaded()
				if m.random.IntN(10) == 0 {
					m.restartNode()
				}
				if m.random.IntN(3) == 0 {
					m.collectGarbageAfter(time.Duration(m.random.Int64N(int64(DefaultWindow * 3 / 4))))
				}
				m.waitUntilUploaded()
				if step == 30 {
					m.continueInCluster(m.checkBackup("second"))
				} else if step%15 == 0 {
					m.checkBackup(fmt.Sprint("drill", step)).stopUploader()
				}
			}
		})
	}
}
