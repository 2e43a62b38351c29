package membership

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	catchUpInterval = 2 * time.Second
	// burstMemberCount is the number of new members per interval that suggests that others are still unknown.
	burstMemberCount = 4
)

// RequestCatchUp says that the view lacks a node that exists. It does not block.
func (g *Gossip) RequestCatchUp() { g.discoveryCount.Add(burstMemberCount) }

// runCatchUps exchanges the whole membership with a random node while many nodes join. Gossip packets carry about 100
// announcements per second, so thousands of joins would take minutes to reach every node.
func (g *Gossip) runCatchUps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(catchUpInterval):
		}
		g.catchUp()
	}
}

// catchUp reports whether an exchange was due. The members that it discovers count toward the next one.
func (g *Gossip) catchUp() bool {
	if g.discoveryCount.Swap(0) < burstMemberCount {
		return false
	}
	members := g.GetView().Members
	if partner := members[rand.IntN(len(members))]; partner.IsLive {
		g.joinAddress(partner.Address)
	}
	return true
}
