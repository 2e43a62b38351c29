package message

// LifecycleFence is a part of each operator's request that changes a database's header, snapshots or load. It keeps a
// delayed delivery from taking effect after the operator has read the database, or has changed it again.
type LifecycleFence struct {
	// Token, unless it is zero, must be home's current one. Any other gets StatusFenced, with the current one in Response.Token.
	Token uint64
}

// UnknownLifecycleToken is never current.
const UnknownLifecycleToken = 1

// FencedBody is a Body with a LifecycleFence.
type FencedBody interface {
	GetLifecycleFence() *LifecycleFence
}

// GetLifecycleFence implements FencedBody.
func (f *LifecycleFence) GetLifecycleFence() *LifecycleFence { return f }
