package concurrency

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// maxCheckEventsSize bounds the events in the reply to a message.CheckStreams, so that it does not queue behind large replies. One
// database gets at most half of what remains.
const maxCheckEventsSize = 24 << 10

// checkStreams answers a freshness check without reading the engine. Whatever would delay or fail a database's reads only makes its
// stream unavailable, so the other databases do not wait.
func (s *Server) checkStreams(clusterKey []byte, body *message.CheckStreams, responder kv.Responder) {
	var voterStorage [8]kv.ConfirmingVoter
	var leaderStorage [8]*leader
	voters, coveredLeaders := voterStorage[:0], leaderStorage[:0]
	for decoder := codec.NewDecoder(body.Voters); decoder.HasMore(); {
		voters = append(voters, kv.ReadConfirmingVoter(&decoder))
	}
	if len(voters) == 0 {
		if coveredLeaders = append(coveredLeaders, s.findLeader(clusterKey)); coveredLeaders[0] == nil {
			responder.Redirect()
			return
		}
	}
	response := message.Response{StreamUpdates: make([]message.StreamUpdate, len(body.Checks))}
	now, remainingSize := s.config.Clock.Now(), invariants.VaryValue("maxCheckEventsSize", maxCheckEventsSize, 512)
	for index := range body.Checks {
		update, stream := &response.StreamUpdates[index], s.streams.findStream(body.Checks[index].StreamID)
		if stream == nil || stream.view.leader.isStopped.Load() {
			update.Outcome = message.StreamEnded
			continue
		}
		if owner := stream.view.leader; !slices.Contains(coveredLeaders, owner) {
			if !owner.isConfirmedBy(voters) {
				update.Outcome = message.StreamUnavailable
				continue
			}
			coveredLeaders = append(coveredLeaders, owner)
		}
		*update = stream.admitReads(&body.Checks[index], remainingSize/2, now)
		remainingSize -= len(update.Events)
	}
	reply := response.Append(make([]byte, 0, 32*len(body.Checks)))
	if len(voters) > 0 {
		responder.Reply(reply, false)
	} else {
		coveredLeaders[0].confirmAndReply(reply, responder)
	}
}

func (l *leader) isConfirmedBy(voters []kv.ConfirmingVoter) bool {
	preferred, alternate := l.leadership.GetConfirmingVoters()
	return slices.ContainsFunc(voters, func(voter kv.ConfirmingVoter) bool {
		return preferred.Covers(voter) || alternate.Covers(voter)
	})
}

func (l *leader) confirmAndReply(reply []byte, responder kv.Responder) {
	if preferred, _ := l.leadership.GetConfirmingVoters(); responder.DelegateConfirmation(preferred) {
		responder.Reply(reply, false)
		return
	}
	l.leadership.Confirm(func(isConfirmed bool) {
		if isConfirmed {
			responder.Reply(reply, false)
		} else {
			responder.Redirect()
		}
	})
}

// admitReads returns message.StreamCurrent only if admitLocked would let a new plain read pass at once.
func (s *changeStream) admitReads(check *message.StreamCheck, maxEventsSize int, now time.Duration) message.StreamUpdate {
	v, owner := s.view, s.view.tenant
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	update := s.readLocked(check.Offset, now)
	switch {
	case update.Outcome != message.StreamCurrent:
	case v.header.IsSuspended || owner.locks.ExcludesReaders() || !owner.bucket.AdmitsCheapWork(owner.bucketBudget, now):
		return message.StreamUpdate{Outcome: message.StreamUnavailable}
	case len(update.Events) > maxEventsSize:
		return message.StreamUpdate{Outcome: message.StreamBehind}
	default:
		v.chargeLocked(check.Cost, now)
		// The range must be able to serve these reads whenever the stream ends.
		v.leader.addLoad(v, admission.Cost(check.ReadCount)*(admission.ReadRequestCost+admission.SeekCost), loadShort)
	}
	return update
}
