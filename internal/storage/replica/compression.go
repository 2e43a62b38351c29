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
)

// compressBatch compresses the batch at entry[offset:] in place, if that saves a quarter of it and leaves it to the bulk writer.
func (a *applier) compressBatch(entry []byte, offset int) []byte {
	size := len(entry) - offset
	if size < maxCompressionRatio*a.minBulkBytes || size > maxCompressedBatchBytes {
		return entry
	}
	a.compressionBuffer = slices.Grow(a.compressionBuffer[:0], s2.MaxEncodedLen(size))
	compressed := s2.Encode(a.compressionBuffer[:cap(a.compressionBuffer)], entry[offset:])
	if len(compressed) > size-size/4 {
		return entry
	}
	entry = codec.AppendBytes(append(entry[:offset], compressedBatchTag), compressed)
	return entry[:max(len(entry), offset+size/maxCompressionRatio)]
}

// decompressBatch returns the plain form of an entry's batch, which is valid until the next call.
func (a *applier) decompressBatch(batch []byte) (_ []byte, err error) {
	if len(batch) == 0 || batch[0] != compressedBatchTag {
		return batch, nil
	}
	decoder := codec.NewDecoder(batch[1:])
	a.compressionBuffer, err = s2.Decode(a.compressionBuffer[:cap(a.compressionBuffer)], decoder.ReadBytes())
	return a.compressionBuffer, err
}
