package mvcc

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// maxWatermarkCount bounds the replicated state, and so a snapshot's lifetime, to about 18 minutes of writes. Only jumps of the
// version clock put more epochs in one retention period.
const maxWatermarkCount = 8

// maxIncarnationThresholdCount bounds that state too. Beyond it, the lowest threshold applies to the whole range.
const maxIncarnationThresholdCount = 64

// Watermarks is a range's replicated state: which epochs it has written history in, and up to which version. An old
// snapshot therefore stays valid for as long as the range is not written.
type Watermarks struct {
	// Threshold is the lowest snapshot that the range serves.
	Threshold kv.Version
	// latest holds the highest version written in each epoch, in ascending order.
	latest []kv.Version
	// incarnationThresholds are above Threshold, in ascending order.
	incarnationThresholds []incarnationThreshold
}

// incarnationThreshold is the lowest snapshot that the range serves for one incarnation of a database. A collision of
// hashes only refuses more.
type incarnationThreshold struct {
	dataPrefixHash uint32
	version        kv.Version
}

// incarnationThresholdsMarker ends the versions of an encoded state, none of which is zero. Storage format 2 has none.
const incarnationThresholdsMarker = 0

// DecodeWatermarks decodes a range's state, which is empty for a new cluster.
func DecodeWatermarks(state []byte) Watermarks {
	decoder := codec.NewDecoder(state)
	watermarks := Watermarks{Threshold: kv.Version(decoder.ReadUint())}
	for version := readWatermark(&decoder); version != incarnationThresholdsMarker; version = readWatermark(&decoder) {
		watermarks.latest = append(watermarks.latest, version)
	}
	for decoder.HasMore() {
		threshold := incarnationThreshold{dataPrefixHash: uint32(decoder.ReadUint()), version: kv.Version(decoder.ReadUint())}
		watermarks.incarnationThresholds = append(watermarks.incarnationThresholds, threshold)
	}
	return watermarks
}

// DecodeMaxVersion returns the highest version in a range's state, without allocating.
func DecodeMaxVersion(state []byte) kv.Version {
	decoder := codec.NewDecoder(state)
	maxVersion := readWatermark(&decoder)
	for version := readWatermark(&decoder); version != incarnationThresholdsMarker; version = readWatermark(&decoder) {
		maxVersion = max(maxVersion, version)
	}
	return maxVersion
}

// readWatermark returns zero at the end of the input.
func readWatermark(decoder *codec.Decoder) kv.Version {
	if !decoder.HasMore() {
		return 0
	}
	return kv.Version(decoder.ReadUint())
}

// Encode returns the range state that holds w.
func (w *Watermarks) Encode() []byte {
	state := codec.AppendUint(make([]byte, 0, 8*(len(w.latest)+1)), w.Threshold)
	for _, version := range w.latest {
		state = codec.AppendUint(state, version)
	}
	if len(w.incarnationThresholds) > 0 {
		state = codec.AppendUint(state, incarnationThresholdsMarker)
	}
	for _, threshold := range w.incarnationThresholds {
		state = codec.AppendUint(codec.AppendUint(state, threshold.dataPrefixHash), threshold.version)
	}
	return state
}

// RaiseThreshold makes the range refuse the snapshots below version.
func (w *Watermarks) RaiseThreshold(version kv.Version) {
	w.Threshold = max(w.Threshold, version)
	w.incarnationThresholds = slices.DeleteFunc(w.incarnationThresholds, func(other incarnationThreshold) bool { return other.version <= w.Threshold })
}

// RaiseIncarnationThreshold is RaiseThreshold for only the incarnation with dataPrefix.
func (w *Watermarks) RaiseIncarnationThreshold(dataPrefix []byte, version kv.Version) {
	w.addIncarnationThreshold(incarnationThreshold{dataPrefixHash: crc32.ChecksumIEEE(dataPrefix), version: version})
}

func (w *Watermarks) addIncarnationThreshold(added incarnationThreshold) {
	added.version = max(added.version, w.getIncarnationThreshold(added.dataPrefixHash))
	thresholds := slices.DeleteFunc(w.incarnationThresholds, func(other incarnationThreshold) bool { return other.dataPrefixHash == added.dataPrefixHash })
	w.incarnationThresholds = append(thresholds, added)
	slices.SortStableFunc(w.incarnationThresholds, func(left, right incarnationThreshold) int { return cmp.Compare(left.version, right.version) })
	threshold := w.Threshold
	if len(w.incarnationThresholds) > maxIncarnationThresholdCount {
		threshold = w.incarnationThresholds[0].version
	}
	w.RaiseThreshold(threshold)
}

// GetThreshold returns the lowest snapshot that the range serves for the incarnation with dataPrefix.
func (w *Watermarks) GetThreshold(dataPrefix []byte) kv.Version {
	if len(w.incarnationThresholds) == 0 {
		return w.Threshold
	}
	return w.getIncarnationThreshold(crc32.ChecksumIEEE(dataPrefix))
}

func (w *Watermarks) getIncarnationThreshold(dataPrefixHash uint32) kv.Version {
	for _, threshold := range w.incarnationThresholds {
		if threshold.dataPrefixHash == dataPrefixHash {
			return threshold.version
		}
	}
	return w.Threshold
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
}

// ForgetExpiredEpochs removes the oldest epochs beyond maxWatermarkCount, but none from floor on.
func (w *Watermarks) ForgetExpiredEpochs(floor uint32) {
	for len(w.latest) > maxWatermarkCount && getEpoch(w.latest[0]) < floor {
		w.RaiseThreshold(w.latest[0])
		w.latest = slices.Delete(w.latest, 0, 1)
	}
}

// Merge adds the writes of other.
func (w *Watermarks) Merge(other Watermarks) {
	w.RaiseThreshold(other.Threshold)
	for _, threshold := range other.incarnationThresholds {
		w.addIncarnationThreshold(threshold)
	}
	for _, version := range other.latest {
		w.Add(version)
	}
}

// SkipUnwrittenEpochs returns the lowest version from version on that the range may have written, or version if there is none.
func (w *Watermarks) SkipUnwrittenEpochs(version kv.Version) kv.Version {
	if index, _ := slices.BinarySearch(w.latest, version); index < len(w.latest) && version > w.Threshold {
		return max(version, kv.Version(getEpoch(w.latest[index]))<<epochShift)
	}
	return version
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
