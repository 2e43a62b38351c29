package routing

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/rpc"
)

const directoryCount = 3

// Node is the storage node that a Server runs on. Its methods do not block.
type Node interface {
	GetView() *membership.View
	// ListRoutes returns the routes of the local replicas that overlap span.
	ListRoutes(span keys.Span) []Route
	// RequestLeader gives the election of a key's range priority, if the node has a replica of it without a leader.
	RequestLeader(clusterKey []byte)
	// ConfirmLeader reports whether the node is voter and knows of no later term.
	ConfirmLeader(voter kv.ConfirmingVoter) bool
}

// Server is the storage node's side of routing: it receives routed requests, publishes the node's routes, and is a
// directory when its turn comes.
type Server struct {
	held         heldRequests
	router       *Router
	local        membership.Member
	node         Node
	publisher    publisher
	publications publicationQueue
}

// NewServer starts answering lookups, publications, confirmations and relays on the endpoint of the node's own router.
func NewServer(router *Router, local membership.Member, node Node) *Server {
	s := &Server{router: router, local: local, node: node}
	transport := router.config.Transport
	transport.Handle(rpc.MethodLookupRoutes, func(payload []byte, replier Replier) {
		router.config.Runtime.Go(func() { s.handleLookup(payload, replier) })
	})
	transport.Handle(rpc.MethodPublishRoutes, s.handlePublication)
	transport.Handle(rpc.MethodConfirm, s.handleConfirmation)
	s.Handle(rpc.MethodRelay, relayHandler{s})
	return s
}

// Handle passes the requests of Router.Send (rpc.MethodKV) or Router.SendControl (rpc.MethodRangeControl) to handler.
func (s *Server) Handle(method rpc.Method, handler kv.Handler) {
	s.router.config.Transport.Handle(method, func(payload []byte, replier Replier) {
		decoder := codec.NewDecoder(payload)
		voter, clusterKey := kv.ReadConfirmingVoter(&decoder), decoder.ReadBytes()
		if !keys.ClusterSpan.Contains(clusterKey) {
			replier.Fail(codec.ErrMalformed)
			return
		}
		sender := &responder{server: s, replier: replier, handler: handler, clusterKey: clusterKey, request: decoder.ReadRest(), askedVoter: voter}
		if method == rpc.MethodKV {
			sender.holdDeadline = s.router.config.Runtime.Now() + maxHoldTime
		}
		handler.Handle(clusterKey, sender.request, sender)
	})
}

// responder implements kv.Responder.
type responder struct {
	server              *Server
	replier             Replier
	handler             kv.Handler
	clusterKey, request []byte
	// holdDeadline ends the time in which Redirect may hold the request.
	holdDeadline time.Duration
	// askedVoter is the one that the sender has asked, and nextVoter, with hasVoter, the one that it should ask.
	askedVoter, nextVoter kv.ConfirmingVoter
	flags                 replyFlags
	prefixBuffer          [1 + voterBufferSize]byte
}

func (r *responder) DelegateConfirmation(voter kv.ConfirmingVoter) bool {
	r.nextVoter, r.flags = voter, hasVoter
	if voter.Covers(r.askedVoter) {
		r.flags |= needsConfirmation
	}
	return r.flags&needsConfirmation != 0
}

// makePrefix returns the reply's flags, and the next voter unless the sender has it.
func (r *responder) makePrefix() []byte {
	if r.flags&hasVoter == 0 || r.nextVoter == r.askedVoter {
		return append(r.prefixBuffer[:0], byte(r.flags&^hasVoter))
	}
	return r.nextVoter.Append(append(r.prefixBuffer[:0], byte(r.flags)))
}

func (r *responder) Reply(reply []byte, attachRanges bool) {
	prefix := r.makePrefix()
	// A voter of another range shows that the sender has missed a split or a merge.
	if attachRanges || r.flags == hasVoter && r.askedVoter.NodeID != 0 && r.nextVoter.NodeID != 0 && r.askedVoter.RangeID != r.nextVoter.RangeID {
		prefix[0] |= byte(hasUpdate)
		prefix = r.server.appendRoutes(prefix, makeDatabaseSpan(r.clusterKey))
	}
	r.replier.Reply(prefix, reply)
}

func (r *responder) Redirect() {
	r.server.node.RequestLeader(r.clusterKey)
	span, flags := makePointSpan(r.clusterKey), isRedirect|hasUpdate
	if routes := r.server.node.ListRoutes(span); len(routes) > 0 && r.server.holdRequest(r, routes[0]) {
		return
	} else if len(routes) > 0 && routes[0].LeaderNodeID == 0 {
		flags |= isLeaderless
	}
	r.replier.Reply(r.server.appendRoutes([]byte{byte(flags)}, span), nil)
}

// makeDatabaseSpan returns the keys of the database that holds clusterKey, or else only that key.
func makeDatabaseSpan(clusterKey []byte) keys.Span {
	if prefix := keys.GetDatabasePrefix(clusterKey); prefix != nil {
		return keys.MakePrefixSpan(prefix)
	}
	return makePointSpan(clusterKey)
}

func (s *Server) appendRoutes(buffer []byte, span keys.Span) []byte {
	// The cache knows ranges that have left this node.
	routes := append(s.router.ListRoutes(span), s.node.ListRoutes(span)...)
	return s.makeUpdate(routes).append(buffer)
}

func (s *Server) makeUpdate(routes []Route) update {
	view := s.node.GetView()
	result := update{routes: routes, addresses: map[kv.NodeID]string{}}
	for _, route := range routes {
		for _, replica := range route.Descriptor.Replicas {
			if member, isKnown := view.FindMember(replica.NodeID); isKnown {
				result.addresses[member.NodeID] = member.Address
			}
		}
	}
	return result
}

func (s *Server) handleLookup(payload []byte, replier Replier) {
	decoder := codec.NewDecoder(payload)
	span := keys.Span{Start: decoder.ReadBytes(), End: decoder.ReadBytes()}
	after := readCursor(&decoder)
	if err := decoder.Err(); err != nil {
		replier.Fail(err)
		return
	}
	if after.startID != s.local.StartID {
		after = cursor{}
	}
	if after.sequence == 0 {
		s.router.cache.insertRoutes(s.node.ListRoutes(span))
	}
	routes, sequence := s.router.cache.listRoutes(span, after.sequence)
	directories := s.node.GetView().ListOldestPerDomain(directoryCount)
	reply := cursor{startID: s.local.StartID, sequence: sequence}.append(nil)
	reply = codec.AppendBool(reply, slices.ContainsFunc(directories, func(member membership.Member) bool {
		return member.NodeID == s.local.NodeID
	}))
	reply = codec.AppendUint(reply, len(directories))
	for _, member := range directories {
		reply = codec.AppendBytes(reply, member.Address)
	}
	replier.Reply(nil, s.makeUpdate(routes).append(reply))
}
