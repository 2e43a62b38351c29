package recordstore

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"sort"

	"github.com/baltra/baltradb/internal/admission"
)

const (
	minFileBlockSize = 8 << 10
	// blockSizePerKeyByte keeps the blocks' first keys a small part of a file's size.
	blockSizePerKeyByte = 64
	// blockOverhead is the memory of a fileBlock beyond its key.
	blockOverhead   = 48
	writeBufferSize = 256 << 10
)

// file is a sorted run in a temporary file. It has no name, so it disappears with the process.
type file struct {
	handle *os.File
	blocks []fileBlock
	// filter is nil until the first lookup.
	filter      filter
	recordCount int
	// level is the number of merges that its records have been through.
	level int

	// cached is the block at cachedIndex, unless it is empty.
	cached      loadedBlock
	cachedIndex int
}

type loadedBlock struct {
	data    Record
	offsets []uint32
}

type fileBlock struct {
	firstKey          []byte
	offset            int64
	size, recordCount int
}

// writeFile stores the sorted records that produce passes to its argument.
func writeFile(directory string, produce func(add func(Record) (bool, error)) error) (*file, error) {
	handle, err := os.CreateTemp(directory, "baltradb-spill-*")
	if err != nil {
		return nil, fmt.Errorf("create a temporary file for the transaction's writes: %w", err)
	}
	written := &file{handle: handle}
	writer := bufio.NewWriterSize(handle, writeBufferSize)
	if err = os.Remove(handle.Name()); err == nil {
		err = produce(func(record Record) (bool, error) {
			record = record[:record.getSize()]
			written.indexRecord(record)
			_, err := writer.Write(record)
			return true, err
		})
	}
	if err == nil {
		err = writer.Flush()
	}
	if err != nil {
		written.close()
		return nil, err
	}
	return written, nil
}

func (f *file) indexRecord(record Record) {
	var last *fileBlock
	if len(f.blocks) > 0 {
		last = &f.blocks[len(f.blocks)-1]
	}
	if last == nil || last.size >= max(minFileBlockSize, blockSizePerKeyByte*len(last.firstKey)) {
		started := fileBlock{firstKey: bytes.Clone(record.GetKey())}
		if last != nil {
			started.offset = last.offset + int64(last.size)
		}
		f.blocks = append(f.blocks, started)
		last = &f.blocks[len(f.blocks)-1]
	}
	last.size, last.recordCount = last.size+len(record), last.recordCount+1
	f.recordCount++
}

func (f *file) buildFilter(meter *admission.Meter) error {
	built := newFilter(f.recordCount)
	for index := range f.blocks {
		block, err := f.readBlock(index)
		if err == nil {
			err = meter.Step(len(block.offsets))
		}
		if err != nil {
			return err
		}
		for _, offset := range block.offsets {
			built.add(hashKey(block.data[offset:].GetKey()))
		}
	}
	f.filter = built
	return nil
}

// getMemorySize covers the filter, the block index and the cached block.
func (f *file) getMemorySize() (size int) {
	maxBlockSize := 0
	for _, block := range f.blocks {
		size, maxBlockSize = size+blockOverhead+len(block.firstKey), max(maxBlockSize, block.size)
	}
	return size + maxBlockSize + 8*f.recordCount/keysPerFilterWord
}

// findBlock returns the last block that starts before at, or else the first.
func (f *file) findBlock(at boundary) int {
	return max(0, sort.Search(len(f.blocks), func(index int) bool { return at.isAtOrBefore(f.blocks[index].firstKey) })-1)
}

func (f *file) readBlock(index int) (loadedBlock, error) {
	if f.cached.data != nil && f.cachedIndex == index {
		return f.cached, nil
	}
	block := &f.blocks[index]
	loaded := loadedBlock{data: make(Record, block.size), offsets: make([]uint32, block.recordCount)}
	if _, err := f.handle.ReadAt(loaded.data, block.offset); err != nil {
		return loadedBlock{}, fmt.Errorf("read the transaction's writes at offset %d: %w", block.offset, err)
	}
	offset := 0
	for position := range loaded.offsets {
		loaded.offsets[position] = uint32(offset)
		offset += loaded.data[offset:].getSize()
	}
	f.cached, f.cachedIndex = loaded, index
	return loaded, nil
}

// close does not wait, because freeing a large file takes long.
func (f *file) close() { go func() { _ = f.handle.Close() }() }
