package backup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// chainBuilder finds the chain of a database's state at target without the index, from extents in any order.
type chainBuilder struct {
	target position
	// image is the newest base image before the target, if hasImage is set. changes holds at least the later extents.
	image    message.Extent
	hasImage bool
	changes  []message.Extent
	// next is the first extent after the target, or nil.
	next *message.Extent
}

func (b *chainBuilder) addExtent(added message.Extent) {
	switch {
	case b.target.precedes(added.FirstVersion, added.FirstTime):
		if b.next == nil || added.From < b.next.From {
			b.next = new(added)
		}
	case b.hasImage && added.To <= b.image.To:
	case added.IsBase && !b.target.precedes(added.To, added.LastTime):
		b.image, b.hasImage = added, true
	default:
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
	slices.SortFunc(b.changes, func(left, right message.Extent) int {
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
	for _, extent := range b.changes {
		if !b.hasImage || extent.FirstVersion > cursor {
			return nil, fmt.Errorf("%w: choose a time before %s", kv.ErrHistoryGap, formatTime(extent.FirstTime))
		}
	}
	if b.next != nil && b.next.From > cursor {
		return nil, fmt.Errorf("%w: the backup lacks changes before %s", kv.ErrBeforeHistory, formatTime(b.next.FirstTime))
	} else if !b.hasImage {
		return nil, kv.ErrBeforeHistory
	}
	return chain, nil
}
