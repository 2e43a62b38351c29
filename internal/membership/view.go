package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv"
)

// Member describes a storage node.
type Member struct {
	NodeID        kv.NodeID `json:"id"`
	Address       string    `json:"address"`
	FailureDomain string    `json:"domain"`
	// StartID is random, and changes when the node restarts.
	StartID uint64 `json:"start"`
	// StartCount is the number of the node's starts, which orders its addresses.
	StartCount uint64 `json:"start_count"`
	// StartTime is the wall time in Unix milliseconds. It only orders the nodes at one address, until gossip finds one down.
	StartTime  int64 `json:"start_time"`
	IsDraining bool  `json:"draining,omitempty"`
	// IsStopping is set during a graceful shutdown.
	IsStopping bool `json:"stopping,omitempty"`
	// LayoutVersion is that of the newest placement layout that the node has read from or written to the system range.
	LayoutVersion uint64 `json:"layout,omitempty"`

	// IsLive is the local failure detector's opinion, which lags a few seconds.
	IsLive bool `json:"-"`
	// DownSince is when IsLive became false, on clock.System.
	DownSince time.Duration `json:"-"`
	// IsReplaced is set if the node is down and another has been live at its address since, so it is not coming back.
	IsReplaced bool `json:"-"`
}

// View is an immutable list of the known members.
type View struct {
	// Members is sorted by NodeID.
	Members []Member
}

// NewView returns the view of members, which it takes ownership of.
func NewView(members []Member) *View {
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.NodeID, b.NodeID) })
	latestByAddress := make(map[string]Member, len(members))
	for _, member := range members {
		if member.IsLive && member.StartTime >= latestByAddress[member.Address].StartTime {
			latestByAddress[member.Address] = member
		}
	}
	for index := range members {
		member := &members[index]
		if latest, isUsed := latestByAddress[member.Address]; isUsed && latest.NodeID != member.NodeID {
			member.IsLive, member.IsReplaced = false, true
		}
	}
	return &View{Members: members}
}

// FindMember returns the member with an ID.
func (v *View) FindMember(nodeID kv.NodeID) (Member, bool) {
	index, isFound := slices.BinarySearchFunc(v.Members, nodeID, func(member Member, nodeID kv.NodeID) int {
		return cmp.Compare(member.NodeID, nodeID)
	})
	if !isFound {
		return Member{}, false
	}
	return v.Members[index], true
}

// CountLive returns the number of live members.
func (v *View) CountLive() int {
	count := 0
	for _, member := range v.Members {
		if member.IsLive {
			count++
		}
	}
	return count
}

// ListOldestPerDomain returns the live members with the lowest IDs of up to limit failure domains.
func (v *View) ListOldestPerDomain(limit int) []Member {
	var members []Member
	for _, member := range v.Members {
		if len(members) == limit {
			break
		}
		if member.IsLive && !slices.ContainsFunc(members, func(other Member) bool { return other.FailureDomain == member.FailureDomain }) {
			members = append(members, member)
		}
	}
	return members
}
