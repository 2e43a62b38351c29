package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResignedLeadershipIsReplaced(t *testing.T) {
	c := startCluster(t, 1, 0)
	resigned := c.leaderships[0].Load()
	isEnded := make(chan bool, 1)
	updateRow(*resigned, func(bool) { isEnded <- true })
	(*resigned).Resign()
	<-isEnded
	require.Eventually(t, func() bool { return c.leaderships[0].Load() != resigned }, waitTimeout, time.Millisecond)
	c.runRequests(10, 1, updateRow)
}
