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
}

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
		buffer = codec.AppendBool(buffer, replica.IsLearner)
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
		descriptor.Replicas[index] = ReplicaDescriptor{
			NodeID:    NodeID(decoder.ReadUint()),
			ReplicaID: ReplicaID(decoder.ReadUint()),
			IsLearner: decoder.ReadBool(),
		}
	}
	return descriptor
}
