package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/rpc"
)

func TestLoginsAndFirstReadsWaitForNoSendPeriod(t *testing.T) {
	getRequestUrgency := func(request message.Request) rpc.Urgency {
		encoded := request.Append(nil)
		request.MarkDeferrable(encoded)
		return getUrgency(rpc.MethodKV, encoded)
	}
	require.Equal(t, rpc.UrgencyHigh, getRequestUrgency(message.Request{Body: &message.Open{}}))
	require.Equal(t, rpc.UrgencyHigh, getRequestUrgency(message.Request{Body: &message.Read{}, Flags: message.FlagUrgent}))
	require.Equal(t, rpc.UrgencyNormal, getRequestUrgency(message.Request{Body: &message.Commit{}}))
	require.Equal(t, rpc.UrgencyLow, getRequestUrgency(message.Request{Body: &message.Read{}}))
	require.Equal(t, rpc.UrgencyHigh, getUrgency(rpc.MethodRangeControl, nil))
}
