package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/raftlog"
)

// The first byte of a transport message.
const (
	batchMessage                byte = iota + 1 // A batchHeader, then records.
	appendBatchMessage                          // A batch of only appends, which can wait for the end of the receiver's log write.
	acknowledgementBatchMessage                 // A batch of only appends and their acknowledgements.
	heartbeatMessage                            // A periodic batch, which can wait for the receiver's next tick.
	confirmRequestMessage
	confirmResponseMessage
)

// The kinds of record in a batch.
const (
	raftRecord              byte = iota + 1
	quiesceRecord                // A Raft heartbeat that needs no response, after which the follower stops ticking.
	loadRecord                   // A node heartbeat: a heartbeatStamp, then the result of Config.GetLoad.
	descriptorQueryRecord        // A leaderless replica's descriptor, to be answered with a newer one.
	descriptorRecord             // Evidence against obsolete replicas.
	mergeConfirmationRecord      // The sender is ready to apply a merge.
	snapshotOfferRecord
	snapshotChunkRecord
	snapshotReplyRecord
	snapshotKeepAliveRecord // The ID of a snapshot whose sender has not given up.
	checksumRecord
	commitHintRecord
	probeRecord // Empty: the batch is sent for its header.
	// Each of these is alone in its batch, and is handled even if either node does not serve.
	logQueryRecord
	logReportRecord
	// Each of these holds a replicaReference.
	intactQueryRecord
	intactAnswerRecord
	repairRequestRecord
	spanCopyQueryRecord

	spanCopyRecord
)

func (s *Store) handleBatch(batch receivedBatch) {
	from, decoder := batch.from, codec.NewDecoder(batch.data)
	header := readBatchHeader(&decoder)
	if decoder.Err() != nil || from == 0 || from == s.config.NodeID {
		return
	}
	sender := s.getPeer(from)
	isAccepted, isLive := s.acceptHeader(sender, header)
	for isAccepted && decoder.HasMore() {
		switch kind := byte(decoder.ReadUint()); {
		case kind == logQueryRecord:
			s.answerLogQuery(sender)
			return
		case kind == logReportRecord:
			if payload := codec.NewDecoder(decoder.ReadBytes()); decoder.Err() == nil {
				s.handleLogReport(sender, &payload)
			}
		case !isLive || !s.isServing.Load():
			return
		case kind == raftRecord, kind == quiesceRecord:
			rangeID := kv.RangeID(decoder.ReadUint())
			if message := readRaftMessage(&decoder); decoder.Err() == nil {
				s.handleRaftMessage(from, rangeID, message, kind == quiesceRecord)
			}
		default:
			payload := codec.NewDecoder(decoder.ReadBytes())
			s.handleRecord(from, kind, &payload, batch.receiveTime)
		}
	}
}

// handleRecord handles the records that have a length prefix. Each handler ignores a malformed payload.
func (s *Store) handleRecord(from kv.NodeID, kind byte, payload *codec.Decoder, receiveTime time.Duration) {
	switch kind {
	case loadRecord:
		if stamp := readHeartbeatStamp(payload); payload.Err() == nil {
			sender := s.getPeer(from)
			sender.link.addHeartbeat(stamp, receiveTime)
			sender.load = payload.ReadRest()
		}
	case descriptorQueryRecord:
		s.answerDescriptorQuery(from, payload)
	case descriptorRecord:
		if descriptor := kv.ReadRangeDescriptor(payload); payload.Err() == nil {
			s.removeObsoleteReplicas(descriptor, true)
		}
	case mergeConfirmationRecord:
		s.handleMergeConfirmation(from, readMergeID(payload))
	case snapshotOfferRecord:
		s.handleSnapshotOffer(from, payload)
	case snapshotChunkRecord:
		s.handleSnapshotChunk(from, payload)
	case snapshotReplyRecord:
		s.handleSnapshotReply(payload)
	case snapshotKeepAliveRecord:
		if incoming := s.findIncomingSnapshot(payload.ReadUint()); incoming != nil {
			incoming.lastHeardTick = s.tickCount
		}
	case intactQueryRecord:
		s.queueSourceQuery(&s.intactQueries, sourceQuery{readReplicaReference(payload), from}, s.newIntactReader)
	case spanCopyQueryRecord:
		s.queueSourceQuery(&s.spanCopyQueries, sourceQuery{readReplicaReference(payload), from}, s.newSpanCopyReader)
	case spanCopyRecord:
		s.handleSpanCopy(payload)
	case intactAnswerRecord:
		s.handleIntactAnswer(from, payload)
	case repairRequestRecord:
		s.handleRepairRequest(from, payload)
	case commitHintRecord:
		s.handleCommitHint(payload)
	case checksumRecord:
		s.recordChecksum(from, payload.ReadUint(), payload.ReadRest())
	}
}

func appendRaftMessage(buffer []byte, message *raftpb.Message) []byte {
	for _, field := range [...]uint64{
		uint64(message.GetType()), message.GetTo(), message.GetFrom(), message.GetTerm(),
		message.GetLogTerm(), message.GetIndex(), message.GetCommit(), message.GetRejectHint(),
	} {
		buffer = codec.AppendUint(buffer, field)
	}
	buffer = codec.AppendBytes(codec.AppendBool(buffer, message.GetReject()), message.GetContext())
	buffer = codec.AppendUint(buffer, len(message.GetEntries()))
	for _, entry := range message.GetEntries() {
		buffer = codec.AppendUint(codec.AppendUint(buffer, entry.GetTerm()), uint64(entry.GetType()))
		buffer = codec.AppendBytes(buffer, entry.GetData())
	}
	return buffer
}

// readRaftMessage returns a message whose fields share one allocation, and whose entries alias the input.
func readRaftMessage(decoder *codec.Decoder) *raftpb.Message {
	fields := &struct {
		message     raftpb.Message
		messageType raftpb.MessageType
		numbers     [7]uint64
		reject      bool
	}{messageType: raftpb.MessageType(decoder.ReadUint())}
	message := &fields.message
	for index, field := range [...]**uint64{
		&message.To, &message.From, &message.Term, &message.LogTerm, &message.Index, &message.Commit, &message.RejectHint,
	} {
		fields.numbers[index] = decoder.ReadUint()
		*field = &fields.numbers[index]
	}
	fields.reject = decoder.ReadBool()
	message.Type, message.Reject, message.Context = &fields.messageType, &fields.reject, decoder.ReadBytes()
	message.Entries = make([]*raftpb.Entry, decoder.ReadCount())
	for offset := range message.Entries {
		message.Entries[offset] = raftlog.MakeEntry(message.GetIndex()+1+uint64(offset),
			decoder.ReadUint(), raftpb.EntryType(decoder.ReadUint()), decoder.ReadBytes())
	}
	return message
}

// makeRaftMessage returns a message that the store, not Raft, originates.
func makeRaftMessage(messageType raftpb.MessageType, from, to kv.ReplicaID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: &messageType, From: new(uint64(from)), To: new(uint64(to)), Term: &term}
}
