package message

import "github.com/baltra/baltradb/internal/kv"

func codeForwardedCommit(c *coder, forwardedCommit *kv.ForwardedCommit) {
	codeCommitID(c, 1, (*CommitID)(&forwardedCommit.ID))
	codeBytes(c, 2, &forwardedCommit.Reply)
}

// Fence gives the forwarded commit with ID Request.CommitID an outcome. It returns StatusAborted, or the version of its commit
// with kv.ForwardedCommit.Reply as the only value.
type Fence struct{ noFields }

// GetType implements Body.
func (*Fence) GetType() Type { return TypeFence }
