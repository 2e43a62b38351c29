// Package block frames the compressed, checksummed blocks of which every object of the backup consists.
package block

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/baltra/baltradb/internal/codec"
)

// HeaderSize is the length of a block's size and checksum.
const HeaderSize = 8

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Append appends data in compressed form, after the size and the checksum of that.
func Append(buffer, data []byte) []byte {
	buffer = slices.Grow(buffer, HeaderSize+s2.MaxEncodedLen(len(data)))
	compressed := s2.Encode(buffer[len(buffer)+HeaderSize:cap(buffer)], data)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(compressed)))
	return append(binary.BigEndian.AppendUint32(buffer, crc32.Checksum(compressed, checksumTable)), compressed...)
}

// Read returns the data of the next block of source. It uses scratch for the compressed form.
func Read(source *io.LimitedReader, scratch *[]byte) ([]byte, error) {
	var header [HeaderSize]byte
	if source.N < HeaderSize {
		return nil, codec.ErrMalformed
	} else if _, err := io.ReadFull(source, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if size == 0 || int64(size) > source.N {
		return nil, codec.ErrMalformed
	}
	*scratch = slices.Grow((*scratch)[:0], size)[:size]
	if _, err := io.ReadFull(source, *scratch); err != nil {
		return nil, err
	}
	if checksum, expected := crc32.Checksum(*scratch, checksumTable), binary.BigEndian.Uint32(header[4:]); checksum != expected {
		return nil, fmt.Errorf("%w: block has checksum %08x, expected %08x", codec.ErrMalformed, checksum, expected)
	}
	return s2.Decode(nil, *scratch)
}

// NewSource returns an argument of Read for the blocks in encoded.
func NewSource(encoded []byte) *io.LimitedReader {
	return &io.LimitedReader{R: bytes.NewReader(encoded), N: int64(len(encoded))}
}
