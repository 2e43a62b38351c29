package kvclient

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestOnlyUninterruptedFailuresCountAsAnOutage(t *testing.T) {
	for _, test := range []struct {
		name            string
		cause           error
		attemptDuration time.Duration
		expectsTimeout  bool
	}{
		{"a lock wait between splits", message.StatusWrongRange, 12 * time.Second, false},
		{"a route that stays stale", message.StatusWrongRange, 10 * time.Millisecond, true},
		{"a silent leader", kv.ErrNotDelivered, time.Second, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var retry backoff
				var err error
				for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(test.attemptDuration) {
					err = retry.wait(t.Context(), clock.SystemRuntime, test.cause)
				}
				require.Equal(t, test.expectsTimeout, err != nil, "error: %v", err)
			})
		})
	}
}

// failingSender fails each request with cause. Each second attempt takes slowDuration.
type failingSender struct {
	kv.Sender
	cause        error
	slowDuration time.Duration
	attemptCount int
}

func (s *failingSender) Send(context.Context, []byte, []byte) ([]byte, error) {
	const maxFailureCount = 40
	if s.attemptCount++; s.attemptCount > maxFailureCount {
		return new(message.Response).Append(nil), nil
	} else if s.attemptCount%2 == 0 {
		time.Sleep(s.slowDuration)
	}
	return nil, s.cause
}

func TestLongEvaluationBetweenLeaderChangesIsNoOutage(t *testing.T) {
	errReset := errors.New("connection reset")
	for _, test := range []struct {
		name         string
		body         message.Body
		cause        error
		slowDuration time.Duration
		expectedCode string
	}{
		{"transferred leadership", &message.Refresh{}, kv.ErrRedirected, 12 * time.Second, ""},
		{"killed leader", &message.Refresh{}, errReset, 4 * time.Second, ""},
		{"leader without a majority", &message.Refresh{}, kv.ErrRedirected, 2 * time.Second, "57P03"},
		{"silent directories", &message.Refresh{}, kv.ErrNotDelivered, 5 * time.Second, "57P03"},
		{"commit", &message.Commit{}, errReset, 4 * time.Second, "40003"},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := &Client{runtime: clock.SystemRuntime, config: Config{Sender: &failingSender{cause: test.cause, slowDuration: test.slowDuration}}}
				err := client.send(t.Context(), nil, &message.Request{Body: test.body}, new(message.Response))
				if test.expectedCode == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, "SQLSTATE "+test.expectedCode)
				}
			})
		})
	}
}
