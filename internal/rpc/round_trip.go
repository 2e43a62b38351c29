package rpc

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/eventloop"
)

// publishRoundTrip tells the event loop the median round trip of the connections that it may read.
func publishRoundTrip(connections []*connection) {
	var roundTrips []time.Duration
	for _, connection := range connections {
		if roundTrip := connection.loopRoundTrip.Load(); roundTrip != 0 {
			roundTrips = append(roundTrips, time.Duration(roundTrip))
		}
	}
	if len(roundTrips) > 0 {
		slices.Sort(roundTrips)
		eventloop.SetRoundTrip(roundTrips[len(roundTrips)/2])
	}
}
