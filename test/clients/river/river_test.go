// Package river_test is a module of its own, so that baltradb does not depend on River. TestNotificationClients runs it.
package river_test

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"
	"github.com/stretchr/testify/require"
)

type emptyArguments struct{}

func (emptyArguments) Kind() string { return "empty" }

func openClient(t *testing.T, uriVariable string, config *river.Config) *river.Client[pgx.Tx] {
	pool, err := pgxpool.New(t.Context(), os.Getenv(uriVariable))
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	migrator, err := rivermigrate.New(riverpgxv5.New(pool), nil)
	require.NoError(t, err)
	_, err = migrator.Migrate(t.Context(), rivermigrate.DirectionUp, nil)
	require.NoError(t, err)
	client, err := river.NewClient(riverpgxv5.New(pool), config)
	require.NoError(t, err)
	return client
}

func TestJobsRunWithoutPolling(t *testing.T) {
	workers := river.NewWorkers()
	river.AddWorker(workers, river.WorkFunc(func(context.Context, *river.Job[emptyArguments]) error { return nil }))
	consumer := openClient(t, "DATABASE_URL", &river.Config{
		Workers: workers, Queues: map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 4}}, FetchPollInterval: time.Hour,
	})
	producer := openClient(t, "SECOND_DATABASE_URL", &river.Config{})
	completions, unsubscribe := consumer.Subscribe(river.EventKindJobCompleted)
	defer unsubscribe()
	require.NoError(t, consumer.Start(t.Context()))
	for range 5 {
		// A client sends one notification per cooldown.
		time.Sleep(2 * river.FetchCooldownDefault)
		inserted, err := producer.Insert(t.Context(), emptyArguments{}, nil)
		require.NoError(t, err)
		require.Equal(t, inserted.Job.ID, (<-completions).Job.ID)
	}
	require.NoError(t, consumer.Stop(t.Context()))
}
