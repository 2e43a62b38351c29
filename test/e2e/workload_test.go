package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
	"github.com/baltra/baltradb/test/harness"
)

const (
	fleetArguments = "fleet --databases 60 --active-percent 10 --connections 20 --rate 300 --first-query-rate 10 --warmup 0s --duration 5s"
	noisyArguments = "noisy --idle 100 --steady 2 --steady-rate 20 --first-query-rate 10 --quiet 1s --ramp 1s --hold 4s " +
		"--viral-rate 500 --viral-users 20 --viral-connections 8 --runaway-rows 1000"
)

// triggerWriter calls trigger when the workload's progress first mentions text.
type triggerWriter struct {
	text    string
	trigger func()
}

func (w triggerWriter) Write(content []byte) (int, error) {
	if strings.Contains(string(content), w.text) {
		w.trigger()
	}
	return len(content), nil
}

// runWorkload requires that no answer is wrong, and that only runaways get errors.
func runWorkload(t *testing.T, cluster *harness.Cluster, arguments string, progress io.Writer) *report.Report {
	path := filepath.Join(t.TempDir(), "report.json")
	command := exec.CommandContext(t.Context(), harness.GetExecutable(t),
		slices.Concat([]string{"workload"}, strings.Fields(arguments), []string{"--timeout", "1m", "--output", path, "--data-dir", cluster.DataDirectory})...)
	command.Stdout, command.Stderr = t.Output(), io.MultiWriter(t.Output(), progress)
	require.NoError(t, command.Run())

	result, err := report.Read(path)
	require.NoError(t, err)
	require.Zero(t, result.WrongAnswerCount)
	for _, phase := range result.Phases {
		require.NotNil(t, phase.FindRow("first query"))
		for _, row := range phase.Rows {
			if row.Name == "runaway" {
				delete(row.Errors, string(sqlstate.ConfigurationLimitExceeded))
			}
			require.Empty(t, row.Errors, "%s in phase %s", row.Name, phase.Name)
		}
	}
	return result
}

// forEachFault runs test on a healthy cluster, and on one that loses the leader of leaderDatabase in the
// middle of the workload.
func forEachFault(t *testing.T, options harness.Options, leaderDatabase string, test func(*testing.T, *harness.Cluster, io.Writer)) {
	t.Run("healthy", func(t *testing.T) { test(t, harness.StartCluster(t, options), io.Discard) })
	t.Run("storage node killed", func(t *testing.T) {
		cluster := harness.StartCluster(t, options)
		cluster.CreateDatabase(t, leaderDatabase, nil)
		leader := cluster.FindLeader(t, leaderDatabase)
		test(t, cluster, triggerWriter{text: " 2s ", trigger: sync.OnceFunc(leader.Kill)})
		require.False(t, leader.IsRunning())
	})
}

func TestFleetWorkload(t *testing.T) {
	options := harness.Options{StorageFlags: []string{"--max-range-databases", "10"}}
	forEachFault(t, options, "fleet_0", func(t *testing.T, cluster *harness.Cluster, progress io.Writer) {
		phase := runWorkload(t, cluster, fleetArguments, progress).Phases[0]
		for _, operation := range app.FullMix {
			require.NotNil(t, phase.FindRow(operation.Name), operation.Name)
		}
		require.NotNil(t, phase.FindRow("migration"))
		require.NotNil(t, phase.FindRow("create and delete"))
	})
}

func TestNoisyWorkload(t *testing.T) {
	options := harness.Options{StorageFlags: []string{"--hot-ru-per-second", "300"}}
	// The workload puts its databases in the range of the name "noisy".
	forEachFault(t, options, "noisy", func(t *testing.T, cluster *harness.Cluster, progress io.Writer) {
		result := runWorkload(t, cluster, noisyArguments, progress)
		require.True(t, slices.ContainsFunc(result.Events, func(event report.Event) bool { return event.Kind == report.SplitEvent }))
	})
}

func TestViralModes(t *testing.T) {
	const modes = "pages,serial-inserts,uuid-inserts,hot-upsert,hot-check,hot-trigger,hot-mixed,insert-counter"
	result := runWorkload(t, harness.StartCluster(t, harness.Options{}),
		"noisy --idle 5 --steady 0 --runaways 0 --quiet 0s --ramp 0s --hold 1s --viral-rate 100 --viral-users 2 --viral-connections 8 --modes "+modes, io.Discard)
	require.Len(t, result.Phases, len(strings.Split(modes, ",")))
	for _, phase := range result.Phases {
		require.NotNil(t, phase.FindRow("viral"), phase.Name)
	}
}

func TestNoisyWorkloadUsesKeptViralDatabase(t *testing.T) {
	const arguments = "noisy --steady 0 --runaways 0 --quiet 0s --ramp 0s --hold 1s --viral-rate 50 --viral-users 2 --viral-connections 4 --modes hot-upsert"
	cluster := harness.StartCluster(t, harness.Options{})
	target, err := client.NewCluster(cluster.Admin, cluster.GetManifest().SQLAddresses, nil)
	require.NoError(t, err)
	ctx := harness.NewContext(t)
	require.NoError(t, target.CreateDatabase(ctx, "kept", harness.LargeBudget))
	connection, err := target.Connect(ctx, "kept")
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.Execute(app.NewDataset("kept").MakeScripts(app.MinUserCount)[0]+";"+app.ViralSchema))

	runWorkload(t, cluster, arguments+" --idle 5 --viral-database kept", io.Discard)
	rows, err := connection.Query("SELECT page FROM upserted_totals WHERE total > 0")
	require.NoError(t, err)
	require.Len(t, rows, 1)
}

func TestWorkloadDetectsChangedData(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	target, err := client.NewCluster(cluster.Admin, cluster.GetManifest().SQLAddresses, nil)
	require.NoError(t, err)
	for index, change := range []string{
		"UPDATE users SET name = 'changed'",
		"UPDATE posts SET like_count = 0",
		"UPDATE posts SET like_count = like_count + 1",
		"UPDATE posts SET credits_earned = 0",
		"DELETE FROM comments WHERE number = 2",
		"DELETE FROM preferences",
		"UPDATE mixed_totals SET total = 1",
		"UPDATE posts SET number = -number",
	} {
		t.Run(change, func(t *testing.T) {
			ctx, name := harness.NewContext(t), fmt.Sprintf("changed_%d", index)
			require.NoError(t, target.CreateDatabase(ctx, name, harness.LargeBudget))
			connection, err := target.Connect(ctx, name)
			require.NoError(t, err)
			defer connection.Close()
			require.NoError(t, connection.Execute(app.NewDataset(name).MakeScripts(app.MinUserCount)[0]+";"+app.ViralSchema))
			tenant, err := app.OpenTenant(connection, name)
			require.NoError(t, err)

			random := rand.New(rand.NewPCG(1, 1))
			runMix := func(mix app.Mix) error {
				for range 200 {
					if err := mix[mix.PickIndex(random)].Run(tenant, connection, random); err != nil {
						return err
					}
				}
				return tenant.Verify(connection)
			}
			require.NoError(t, runMix(app.FullMix))
			require.NoError(t, connection.Execute(change))
			require.ErrorIs(t, runMix(app.ReadMix), app.ErrWrongAnswer)
		})
	}
}
