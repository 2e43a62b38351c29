package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
)

// bitFlip is an injected corruption of a table.
type bitFlip struct {
	table  pebble.SSTableInfo
	path   string
	offset int
	// data is the content of the file with the flipped bit.
	data []byte
}

// coversKey reports whether a seek of storedKey in the table fails. It does not depend on the engine's inspection.
func (f bitFlip) coversKey(storedKey []byte) bool {
	if bytes.Compare(storedKey, f.table.Smallest.UserKey) < 0 || bytes.Compare(storedKey, f.table.Largest.UserKey) > 0 {
		return false
	}
	reader, err := sstable.NewMemReader(f.data, pebble.DefaultOptions().MakeReaderOptions())
	if err != nil {
		return pebble.IsCorruptionError(err)
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err == nil {
		iterator.SeekGE(storedKey, 0)
		err = iterator.Close()
	}
	return pebble.IsCorruptionError(err)
}

// corruptTable calls flipBit for each of the node's tables of space.
func (n *node) corruptTable(space keys.Space, pattern []byte, sparedKeys ...[]byte) {
	levels, err := n.engine.DB.SSTables(pebble.WithKeyRangeFilter(space[:], keys.MakePrefixEnd(space[:])))
	require.NoError(n.cluster.t, err)
	for _, table := range slices.Concat(levels...) {
		n.flipBit(table, pattern, sparedKeys...)
	}
}

// flipBit durably flips a bit of the first occurrence of pattern, unless its block covers one of sparedKeys.
func (n *node) flipBit(table pebble.SSTableInfo, pattern []byte, sparedKeys ...[]byte) {
	flip := bitFlip{table: table, path: fmt.Sprintf("/engine/%s.sst", table.BackingSSTNum)}
	data, _ := n.memory.UnsafeGetFileDataBuffer(flip.path) // A compaction may have removed the table.
	if flip.offset = bytes.Index(data, pattern); flip.offset < 0 {
		return
	}
	flip.data = bytes.Clone(data)
	flip.data[flip.offset] ^= 1
	if !slices.ContainsFunc(sparedKeys, flip.coversKey) {
		n.bitFlips = append(n.bitFlips, flip)
		n.writeByte(flip.path, flip.offset, flip.data[flip.offset])
	}
}

// revertBitFlips restores the tables that are not patched or removed.
func (n *node) revertBitFlips() {
	for _, flip := range slices.Backward(n.bitFlips) {
		if data, _ := n.memory.UnsafeGetFileDataBuffer(flip.path); bytes.Equal(data, flip.data) {
			n.writeByte(flip.path, flip.offset, flip.data[flip.offset]^1)
		}
	}
}

func (n *node) writeByte(path string, offset int, value byte) {
	file, err := n.memory.OpenReadWrite(path, "")
	require.NoError(n.cluster.t, err)
	_, err = file.WriteAt([]byte{value}, int64(offset))
	require.NoError(n.cluster.t, errors.Join(err, file.Sync(), file.Close()))
}

func (n *node) corruptRow(index int, sparedKeys ...[]byte) {
	_, value := makeFillerRow(index)
	n.corruptTable(keys.DataSpace, value[100:120], sparedKeys...)
}
