package kv

import "github.com/baltra/baltradb/internal/codec"

// Witness is a voter that forms a majority with a range's leader. If, after a read began, the leader has not been
// replaced as far as either of them knows, the read is current. A sender that asks both at once saves the leader's own
// round trip to the voter. The zero value is no witness. See journal/read-confirmation.md.
type Witness struct {
	NodeID NodeID
	// BootID is the start of the node whose disk the leader has verified.
	BootID    uint64
	RangeID   RangeID
	ReplicaID ReplicaID
	// Term is the leader's.
	Term uint64
}

// Append appends the encoding of w.
func (w Witness) Append(buffer []byte) []byte {
	if buffer = codec.AppendUint(buffer, w.NodeID); w.NodeID == 0 {
		return buffer
	}
	buffer = codec.AppendUint(codec.AppendFixedUint(buffer, w.BootID), w.RangeID)
	return codec.AppendUint(codec.AppendUint(buffer, w.ReplicaID), w.Term)
}

// ReadWitness reads a value of Witness.Append.
func ReadWitness(decoder *codec.Decoder) Witness {
	nodeID := NodeID(decoder.ReadUint())
	if nodeID == 0 {
		return Witness{}
	}
	return Witness{
		NodeID: nodeID, BootID: decoder.ReadFixedUint(),
		RangeID: RangeID(decoder.ReadUint()), ReplicaID: ReplicaID(decoder.ReadUint()), Term: decoder.ReadUint(),
	}
}
