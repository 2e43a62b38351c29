package message

// These flags mean nothing to the receiver.
const (
	// FlagUrgent keeps MarkDeferrable from marking a request.
	FlagUrgent Flags = 1 << 6
	// flagDeferrable is set by MarkDeferrable.
	flagDeferrable Flags = 1 << 7
)

// MarkDeferrable marks the encoding of r if the transport may delay it briefly. No other transaction waits for a read that
// neither takes nor holds a lock.
func (r *Request) MarkDeferrable(encoded []byte) {
	if r.IsPlainRead() && r.TxnID == 0 && r.Flags&FlagUrgent == 0 {
		encoded[1] |= byte(flagDeferrable)
	}
}

// IsDeferrable reports whether MarkDeferrable has marked an encoded request.
func IsDeferrable(request []byte) bool { return Flags(request[1])&flagDeferrable != 0 }
