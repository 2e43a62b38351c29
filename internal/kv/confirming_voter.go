package kv

import "github.com/baltra/baltradb/internal/codec"

// ConfirmingVoter is a voter that forms a majority with a range's leader. If, after a read began, the leader has not been
// replaced as far as either of them knows, the read is current. A sender that asks both at once saves the leader's own
// round trip to the voter. The zero value is no voter. See journal/read-confirmation.md.
type ConfirmingVoter struct {
	NodeID NodeID
	// BootID is the start of the node whose disk the leader has verified.
	BootID    uint64
	RangeID   RangeID
	ReplicaID ReplicaID
	// Term is the leader's.
	Term uint64
}

// Append appends the encoding of w.
func (w ConfirmingVoter) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, w.NodeID)
	if w.NodeID == 0 {
		return buffer
	}
	buffer = codec.AppendUint(codec.AppendFixedUint(buffer, w.BootID), w.RangeID)
	return codec.AppendBool(codec.AppendUint(codec.AppendUint(buffer, w.ReplicaID), w.Term), false)
}

// ReadConfirmingVoter reads a value of ConfirmingVoter.Append.
func ReadConfirmingVoter(decoder *codec.Decoder) ConfirmingVoter {
	nodeID := NodeID(decoder.ReadUint())
	if nodeID == 0 {
		return ConfirmingVoter{}
	}
	voter := ConfirmingVoter{
		NodeID: nodeID, BootID: decoder.ReadFixedUint(),
		RangeID: RangeID(decoder.ReadUint()), ReplicaID: ReplicaID(decoder.ReadUint()), Term: decoder.ReadUint(),
	}
	decoder.ReadBool() // With this flag, leaders of earlier releases offer to confirm reads in batches.
	return voter
}
