package backup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// chainBuilder finds the chain of a database's state at target without the index, from extents in any order. Of two that are
// interchangeable, it takes the first.
type chainBuilder struct {
	target position
	// image is the newest base image before the target, if hasImage is set. changes holds at least the later extents.
	image    message.Extent
	hasImage bool
	changes  []message.Extent
	// next is the first extent after the target, or nil.
	next *message.Extent
	// recoveries are the forced recoveries of the cluster.
	recoveries []RangeRecovery
}

func (b *chainBuilder) addExtent(added message.Extent) {
	switch {
	case b.target.precedes(added.FirstVersion, added.FirstTime):
		if b.next == nil || added.From < b.next.From {
			b.next = new(added)
		}
	case added.IsBase && !b.target.precedes(added.To, added.LastTime):
		// Of two images of one version, the later may be the repair of the earlier.
		if !b.hasImage || cmp.Or(cmp.Compare(added.To, b.image.To), cmp.Compare(added.LastTime, b.image.LastTime)) > 0 {
			b.image, b.hasImage = added, true
		}
	case !b.hasImage || added.To > b.image.To:
		b.changes = append(b.changes, added)
	}
}

func (b *chainBuilder) measureExtents() int64 {
	size := b.image.Size
	for _, extent := range b.changes {
		size += extent.Size
	}
	return size
}

// buildChain allows for extents that overlap, because a leader was lost between an upload and its record. Only the chain's
// last extent has changes after the target.
func (b *chainBuilder) buildChain() ([]message.Extent, error) {
	slices.SortStableFunc(b.changes, func(left, right message.Extent) int {
		return cmp.Or(cmp.Compare(left.From, right.From), cmp.Compare(right.To, left.To))
	})
	chain, cursor := []message.Extent{b.image}, b.image.To
	for _, extent := range b.changes {
		if b.hasImage && !extent.IsBase && extent.From <= cursor && cursor < extent.To {
			chain, cursor = append(chain, extent), extent.To
			if b.target.precedes(extent.To, extent.LastTime) {
				return chain, nil
			}
		}
	}
	// If the next extent continues the chain, those beyond it precede the target only by the clock of another leader.
	isContinued := b.next != nil && (b.next.From == cursor || b.next.From < cursor && cursor < b.next.To)
	for _, extent := range b.changes {
		if !b.hasImage || extent.FirstVersion > cursor && !isContinued {
			return nil, fmt.Errorf("%w: choose a time before %s", kv.ErrHistoryGap, formatTime(extent.FirstTime))
		}
	}
	// resumeVersion exceeds cursor if the chain has lost commits. The recovered history then continues from it.
	resumeVersion := cursor
	for _, extent := range b.changes {
		// Such an image ends a gap around the target, of which the chain fills only the start.
		if extent.IsBase && cursor < min(extent.To, b.target.version) && (b.next == nil || b.next.From > cursor) {
			if endTime := b.findChainEndTime(extent, cursor); b.target.time >= endTime {
				return nil, fmt.Errorf("%w: choose a time before %s", kv.ErrHistoryGap, formatTime(endTime))
			}
			resumeVersion = max(resumeVersion, extent.To)
		}
	}
	if b.next != nil && b.next.From > cursor && (resumeVersion == cursor || b.next.From < resumeVersion) {
		return nil, fmt.Errorf("%w: the backup lacks changes before %s", kv.ErrBeforeHistory, formatTime(b.next.FirstTime))
	} else if !b.hasImage {
		return nil, kv.ErrBeforeHistory
	}
	return chain, nil
}

// findChainEndTime returns the time of the first forced recovery above cursor in the gap that image ends. The chain to cursor holds the
// uploaded commits that it has lost, and serves any earlier time. Without such a recovery, the result is the start of the gap.
func (b *chainBuilder) findChainEndTime(image message.Extent, cursor kv.Version) int64 {
	if cursor == b.image.To && cursor == image.FirstVersion && b.image.Object.IsArchive {
		// A long first image is recorded before its changes, of which the survivor may have some.
		return image.FirstTime
	}
	var times []int64
	for _, recovery := range b.recoveries {
		if cursor < recovery.Version && recovery.Version <= image.To && image.FirstTime <= recovery.Time {
			times = append(times, recovery.Time)
		}
	}
	if len(times) == 0 {
		return image.FirstTime
	}
	return slices.Min(times)
}
