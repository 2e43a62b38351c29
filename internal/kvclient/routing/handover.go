package routing

import (
	"sync"
	"time"
)

// A split or a leadership transfer leaves a range without a leader for two to four round trips. A redirect during that time
// could name no leader, and its sender would try the replicas at random, with a growing backoff. The node holds the request
// instead, until it can serve it or name the leader. See journal/handovers.md.

const (
	// maxHoldTime counts from a request's arrival. It bounds the delay at a replica that is cut off from the others.
	maxHoldTime      = 50 * time.Millisecond
	holdPollInterval = time.Millisecond
)

// heldRequests are the requests that wait for a leader, in the order in which their handler refused them.
type heldRequests struct {
	mutex      sync.Mutex
	responders []*responder
}

// holdRequest reports whether it has taken r, which has had no effect. route is that of the local replica.
func (s *Server) holdRequest(r *responder, route Route) bool {
	runtime := s.router.config.Runtime
	if runtime.Now() >= r.holdDeadline || route.LeaderNodeID != 0 && route.LeaderNodeID != s.local.NodeID {
		return false
	}
	s.held.mutex.Lock()
	defer s.held.mutex.Unlock()
	if len(s.held.responders) == 0 {
		runtime.AfterFunc(holdPollInterval, s.retryHeldRequests)
	}
	s.held.responders = append(s.held.responders, r)
	return true
}

// retryHeldRequests serves, redirects or again holds each held request.
func (s *Server) retryHeldRequests() {
	s.held.mutex.Lock()
	responders := s.held.responders
	s.held.responders = nil
	s.held.mutex.Unlock()
	for _, r := range responders {
		if routes := s.node.ListRoutes(makePointSpan(r.clusterKey)); len(routes) > 0 && routes[0].LeaderNodeID == s.local.NodeID {
			r.flags = 0
			r.handler.Handle(r.clusterKey, r.request, r)
		} else {
			r.Redirect()
		}
	}
}
