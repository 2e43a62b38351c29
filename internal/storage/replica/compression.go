package replica

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/baltra/baltradb/internal/codec"
)

// A large batch repeats its key prefix in each row, and the log's bytes limit a bulk write. See journal/restore.md.
const (
	// compressedBatchTag starts a compressed batch. A plain one starts with a sequence number of zero.
	compressedBatchTag = 1
	// maxCompressedBatchBytes bounds the time for which one compression delays the loop.
	maxCompressedBatchBytes = 1 << 20
	// maxCompressionRatio is enforced by padding, because the limits on a replica's work and memory count the bytes of entries.
	maxCompressionRatio = 4
	// A scratch buffer above maxScratchBytes is not kept. It has spareBytes for the small writes that follow a huge one, which would
	// otherwise copy it.
	maxScratchBytes, spareBytes = 2 * maxCompressedBatchBytes, 64 << 10
)

// compressBatch compresses the batch at entry[offset:] in place, if that saves a quarter of it and leaves it to the bulk writer.
func (a *applier) compressBatch(entry []byte, offset int) []byte {
	size := len(entry) - offset
	var compressed []byte
	if size > maxCompressedBatchBytes && a.canDeduplicate != nil && a.canDeduplicate() {
		compressed = deduplicateBatch(entry[offset:])
	} else if size <= maxCompressedBatchBytes && size >= maxCompressionRatio*a.minBulkBytes {
		a.compressionBuffer = slices.Grow(a.compressionBuffer[:0], s2.MaxEncodedLen(size))
		compressed = s2.Encode(a.compressionBuffer[:cap(a.compressionBuffer)], entry[offset:])
	}
	if compressed == nil || len(compressed) > size-size/4 {
		return entry
	}
	entry = codec.AppendBytes(append(entry[:offset], compressedBatchTag), compressed)
	return entry[:max(len(entry), offset+size/maxCompressionRatio)]
}

// decompressBatch returns the plain form of an entry's batch, which is valid until the next call. A decompressed one above
// maxScratchBytes belongs to the caller.
func (a *applier) decompressBatch(batch []byte) ([]byte, error) {
	if len(batch) == 0 || batch[0] != compressedBatchTag {
		return batch, nil
	}
	decoder := codec.NewDecoder(batch[1:])
	block := decoder.ReadBytes()
	size, err := s2.DecodedLen(block)
	if err != nil {
		return nil, err
	} else if size > maxScratchBytes {
		return s2.Decode(make([]byte, size+spareBytes), block)
	}
	a.compressionBuffer, err = s2.Decode(a.compressionBuffer[:cap(a.compressionBuffer)], block)
	return a.compressionBuffer, err
}
