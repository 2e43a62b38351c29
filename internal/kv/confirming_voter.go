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
	// Alternate, unless it is zero, is another voter whose confirmation counts as well. A sender may ask both, and take the first answer.
	Alternate AlternateVoter
}

// AlternateVoter has the fields in which two confirming voters of one leadership differ.
type AlternateVoter struct {
	NodeID    NodeID
	BootID    uint64
	ReplicaID ReplicaID
}

// alternateTag precedes an AlternateVoter, from clusterconfig.AlternateVoterVersion on. Without one the tag is 0, or 1 from a node of
// cluster version 6 that confirms reads in batches.
const alternateTag = 2

// SwapAlternate returns the voter that w.Alternate names, with w as its alternate.
func (w ConfirmingVoter) SwapAlternate() ConfirmingVoter {
	return ConfirmingVoter{
		NodeID: w.Alternate.NodeID, BootID: w.Alternate.BootID, RangeID: w.RangeID, ReplicaID: w.Alternate.ReplicaID, Term: w.Term,
		Alternate: AlternateVoter{NodeID: w.NodeID, BootID: w.BootID, ReplicaID: w.ReplicaID},
	}
}

// Covers reports whether w, which a leader has named, includes every voter that can confirm for a sender that has asked askedVoter.
func (w ConfirmingVoter) Covers(askedVoter ConfirmingVoter) bool {
	if askedVoter.Alternate.NodeID == 0 {
		askedVoter.Alternate = w.Alternate
	}
	return w.NodeID != 0 && w == askedVoter
}

// Append appends the encoding of w.
func (w ConfirmingVoter) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, w.NodeID)
	if w.NodeID == 0 {
		return buffer
	}
	buffer = codec.AppendUint(codec.AppendFixedUint(buffer, w.BootID), w.RangeID)
	buffer = codec.AppendUint(codec.AppendUint(buffer, w.ReplicaID), w.Term)
	if w.Alternate.NodeID == 0 {
		return append(buffer, 0)
	}
	buffer = codec.AppendUint(append(buffer, alternateTag), w.Alternate.NodeID)
	return codec.AppendUint(codec.AppendFixedUint(buffer, w.Alternate.BootID), w.Alternate.ReplicaID)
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
	if decoder.ReadUint() == alternateTag {
		voter.Alternate = AlternateVoter{NodeID: NodeID(decoder.ReadUint()), BootID: decoder.ReadFixedUint(), ReplicaID: ReplicaID(decoder.ReadUint())}
	}
	return voter
}
