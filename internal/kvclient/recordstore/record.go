package recordstore

import "encoding/binary"

// headerSize covers a record's key length, value length and Tag.
const headerSize = 2 + 4 + 4 + 1

// Tag is what the caller stores beside a key and a value.
type Tag struct {
	Position uint32
	Flags    uint8
}

// Record is one encoded version of a key. It is immutable, and stays valid for as long as it is referenced.
type Record []byte

func appendRecord(buffer, key, value []byte, tag Tag) []byte {
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(key)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(value)))
	buffer = append(binary.LittleEndian.AppendUint32(buffer, tag.Position), tag.Flags)
	return append(append(buffer, key...), value...)
}

func (r Record) getKeyEnd() int { return headerSize + int(binary.LittleEndian.Uint16(r)) }

// getSize returns the encoded size. The slice may extend beyond that.
func (r Record) getSize() int { return r.getKeyEnd() + int(binary.LittleEndian.Uint32(r[2:])) }

// GetKey returns the record's key.
func (r Record) GetKey() []byte {
	end := r.getKeyEnd()
	return r[headerSize:end:end]
}

// GetValue returns the record's value, or nil if that is empty.
func (r Record) GetValue() []byte {
	if start, end := r.getKeyEnd(), r.getSize(); start < end {
		return r[start:end:end]
	}
	return nil
}

// GetTag returns the record's tag.
func (r Record) GetTag() Tag {
	return Tag{Position: binary.LittleEndian.Uint32(r[6:]), Flags: r[10]}
}

const (
	minArenaBlockSize = 256
	// offsetBitCount is the part of a location that is the offset in its block.
	offsetBitCount = 16
)

// arena holds the records that are in memory, in blocks that the garbage collector does not scan.
type arena struct{ blocks [][]byte }

// location names a record of an arena. A later record has a higher location.
type location uint32

func (a *arena) add(key, value []byte, tag Tag) location {
	size, last := headerSize+len(key)+len(value), len(a.blocks)-1
	if last < 0 || size > cap(a.blocks[last])-len(a.blocks[last]) {
		a.blocks = append(a.blocks, make([]byte, 0, max(size, min(minArenaBlockSize<<min(len(a.blocks), 8), 1<<offsetBitCount))))
		last++
	}
	offset := len(a.blocks[last])
	a.blocks[last] = appendRecord(a.blocks[last], key, value, tag)
	return location(last<<offsetBitCount | offset)
}

func (a *arena) get(at location) Record { return a.blocks[at>>offsetBitCount][uint16(at):] }

func (a *arena) getKey(at location) []byte { return a.get(at).GetKey() }
