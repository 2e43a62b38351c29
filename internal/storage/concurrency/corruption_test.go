package concurrency

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

type redirectCounter struct {
	slowResponder
	redirectCount int
}

func (r *redirectCounter) Redirect() { r.redirectCount++ }

func TestListThatReadsCorruptionIsRedirected(t *testing.T) {
	s, connection := newScript(t), new(redirectCounter)
	require.NoError(t, s.engine.Flush())
	levels, err := s.engine.SSTables()
	require.NoError(t, err)
	for _, table := range levels[0] {
		data, err := s.disk.UnsafeGetFileDataBuffer(fmt.Sprintf("%s.sst", table.BackingSSTNum))
		require.NoError(t, err)
		data[0] ^= 1
	}
	s.server.Handle(keys.ClusterSpan.Start, (&message.Request{Body: &message.List{Limit: 10}}).Append(nil), connection)
	s.advanceClock(0)
	require.Empty(t, connection.statuses)
	require.Equal(t, 1, connection.redirectCount)
}
