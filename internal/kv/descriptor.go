package kv

import (
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
)

// NodeID identifies one lifetime of a node's disk. It is never reused, and zero means none.
type NodeID uint64

// RangeID identifies a range. It is never reused, and zero means none.
type RangeID uint64

// ReplicaID identifies a member of one range's Raft group. It is never reused within the range.
type ReplicaID uint64

// ReplicaDescriptor is one member of a range.
type ReplicaDescriptor struct {
	NodeID    NodeID
	ReplicaID ReplicaID
	IsLearner bool
	// SwapRole is set on two voters while one replaces the other.
	SwapRole SwapRole `json:",omitempty"`
}

// SwapRole is a voter's part in a joint configuration. Its values are stored where a learner has learnerCode.
type SwapRole uint8

// The values of SwapRole.
const (
	SwapNone     SwapRole = 0
	SwapIncoming SwapRole = 2
	SwapOutgoing SwapRole = 3
)

const learnerCode = 1

// RangeDescriptor holds a range's bounds and members. It is immutable once shared.
type RangeDescriptor struct {
	RangeID RangeID
	// Generation increases with every split, merge and membership change. Of two descriptors that overlap, the one
	// with the higher generation is newer.
	Generation uint64
	// Span holds cluster keys.
	Span          keys.Span
	Replicas      []ReplicaDescriptor
	NextReplicaID ReplicaID
}

// FindReplica returns the range's replica on a node.
func (r *RangeDescriptor) FindReplica(nodeID NodeID) (ReplicaDescriptor, bool) {
	for _, replica := range r.Replicas {
		if replica.NodeID == nodeID {
			return replica, true
		}
	}
	return ReplicaDescriptor{}, false
}

// FindOutgoingNode returns the node whose voter is being replaced, or zero.
func (r *RangeDescriptor) FindOutgoingNode() NodeID {
	for _, replica := range r.Replicas {
		if replica.SwapRole == SwapOutgoing {
			return replica.NodeID
		}
	}
	return 0
}

// Append appends the encoding of r.
func (r *RangeDescriptor) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, r.RangeID)
	buffer = codec.AppendUint(buffer, r.Generation)
	buffer = codec.AppendBytes(buffer, r.Span.Start)
	buffer = codec.AppendBytes(buffer, r.Span.End)
	buffer = codec.AppendUint(buffer, r.NextReplicaID)
	buffer = codec.AppendUint(buffer, len(r.Replicas))
	for _, replica := range r.Replicas {
		buffer = codec.AppendUint(buffer, replica.NodeID)
		buffer = codec.AppendUint(buffer, replica.ReplicaID)
		if replica.IsLearner {
			buffer = append(buffer, learnerCode)
		} else {
			buffer = codec.AppendUint(buffer, replica.SwapRole)
		}
	}
	return buffer
}

// ReadRangeDescriptor decodes a descriptor. The result does not alias the decoder's input.
func ReadRangeDescriptor(decoder *codec.Decoder) *RangeDescriptor {
	descriptor := &RangeDescriptor{RangeID: RangeID(decoder.ReadUint()), Generation: decoder.ReadUint()}
	descriptor.Span.Start = append([]byte(nil), decoder.ReadBytes()...)
	descriptor.Span.End = append([]byte(nil), decoder.ReadBytes()...)
	descriptor.NextReplicaID = ReplicaID(decoder.ReadUint())
	descriptor.Replicas = make([]ReplicaDescriptor, decoder.ReadCount())
	for index := range descriptor.Replicas {
		replica := &descriptor.Replicas[index]
		replica.NodeID, replica.ReplicaID = NodeID(decoder.ReadUint()), ReplicaID(decoder.ReadUint())
		if code := decoder.ReadUint(); code == learnerCode {
			replica.IsLearner = true
		} else {
			replica.SwapRole = SwapRole(code)
		}
	}
	return descriptor
}
