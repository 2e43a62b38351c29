package mvcc

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// maxWatermarkCount bounds the replicated state, and so a snapshot's lifetime, to about 18 minutes of writes.
const maxWatermarkCount = 8

// Watermarks is a range's replicated state: which epochs it has written history in, and up to which version. An old
// snapshot therefore stays valid for as long as the range is not written.
type Watermarks struct {
	// Threshold is the lowest snapshot that the range serves.
	Threshold kv.Version
	// latest holds the highest version written in each epoch, in ascending order.
	latest []kv.Version
}

// DecodeWatermarks decodes a range's state, which is empty for a new cluster.
func DecodeWatermarks(state []byte) Watermarks {
	decoder := codec.NewDecoder(state)
	watermarks := Watermarks{Threshold: kv.Version(decoder.ReadUint())}
	for decoder.HasMore() {
		watermarks.latest = append(watermarks.latest, kv.Version(decoder.ReadUint()))
	}
	return watermarks
}

// DecodeMaxVersion returns the highest version in a range's state, without allocating.
func DecodeMaxVersion(state []byte) (version kv.Version) {
	for decoder := codec.NewDecoder(state); decoder.HasMore(); {
		version = max(version, kv.Version(decoder.ReadUint()))
	}
	return version
}

// Encode returns the range state that holds w.
func (w *Watermarks) Encode() []byte {
	state := codec.AppendUint(make([]byte, 0, 8*(len(w.latest)+1)), w.Threshold)
	for _, version := range w.latest {
		state = codec.AppendUint(state, version)
	}
	return state
}

// GetMaxVersion returns the highest version written, and at least 1, since a zero snapshot means none.
func (w *Watermarks) GetMaxVersion() kv.Version {
	if len(w.latest) == 0 {
		return max(1, w.Threshold)
	}
	return max(w.latest[len(w.latest)-1], w.Threshold)
}

// Add records a write at version.
func (w *Watermarks) Add(version kv.Version) {
	index, isFound := slices.BinarySearchFunc(w.latest, version, func(left, right kv.Version) int {
		return cmp.Compare(getEpoch(left), getEpoch(right))
	})
	if isFound {
		w.latest[index] = max(w.latest[index], version)
		return
	}
	w.latest = slices.Insert(w.latest, index, version)
	if len(w.latest) > maxWatermarkCount {
		w.Threshold = max(w.Threshold, w.latest[0])
		w.latest = slices.Delete(w.latest, 0, 1)
	}
}

// Merge adds the writes of other.
func (w *Watermarks) Merge(other Watermarks) {
	w.Threshold = max(w.Threshold, other.Threshold)
	for _, version := range other.latest {
		w.Add(version)
	}
}

// AppendEpochsAfter appends, in ascending order, the epochs that hold a write above version. It also returns
// StatusTooOld if that list is incomplete.
func (w *Watermarks) AppendEpochsAfter(epochs []uint32, version kv.Version) ([]uint32, error) {
	for _, latest := range w.latest {
		if latest > version {
			epochs = append(epochs, getEpoch(latest))
		}
	}
	if version < w.Threshold {
		return epochs, message.StatusTooOld
	}
	return epochs, nil
}
