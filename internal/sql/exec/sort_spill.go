package exec

import (
	"bytes"
	"container/heap"
	"os"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// A sort writes a run once it holds a quarter of the memory limit or is refused memory, within these bounds.
	minRunSize, maxRunSize = 1 << 20, 64 << 20
	spillBlockSize         = 32 << 10
	// spilledBytesPerCharge is the size of file that counts as one byte of query memory, which so bounds the files too.
	spilledBytesPerCharge = 8
)

// sortSpill holds sorted runs in a temporary file, and merges them. The file has no name, so it disappears with the
// process.
type sortSpill struct {
	memory memoryCharge
	file   *os.File
	size   int64
	// runs is a heap of the runs that have rows, once the merge has started.
	runs runHeap
}

// spilledRun is the unread part of a run.
type spilledRun struct {
	// number orders equal keys, which keeps the sort stable.
	number     int
	offset     int64
	blockSizes []int
	// key and value are those of the first row, and block has the rows after it. Values alias it, so it is never reused.
	key, value, block []byte
}

type runHeap []*spilledRun

func (h runHeap) Len() int      { return len(h) }
func (h runHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(run any) { *h = append(*h, run.(*spilledRun)) }

func (h runHeap) Less(i, j int) bool {
	order := bytes.Compare(h[i].key, h[j].key)
	return order < 0 || order == 0 && h[i].number < h[j].number
}

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func newSpillError(err error) error {
	return sqlstate.Errorf(sqlstate.IOError, "could not use the temporary file of a sort: %v", err)
}

func (s *sortSpill) getRunSize() int {
	return min(max(s.memory.execution.meter.GetMemoryLimit()/4, minRunSize), maxRunSize)
}

func (s *sortSpill) isUsed() bool { return s.file != nil }

func (s *sortSpill) reset() {
	if file := s.file; file != nil {
		// Freeing a large file takes long.
		go func() { _ = file.Close() }()
		s.file, s.size, s.runs = nil, 0, nil
		s.memory.clear()
	}
}

// writeRun sorts rows, moves them to the file, and empties them.
func (s *sortSpill) writeRun(rows *packedRows) (err error) {
	if err := rows.sort(); err != nil {
		return err
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "baltradb-sort-*"); err == nil {
			err = os.Remove(s.file.Name())
		}
		if err != nil {
			return newSpillError(err)
		}
	}
	run, maxBlockSize := &spilledRun{number: len(s.runs), offset: s.size}, 0
	var block []byte
	for position := range rows.entries {
		key, value := rows.getInOrder(position)
		if block = codec.AppendBytes(codec.AppendBytes(block, key), value); len(block) < spillBlockSize && position < len(rows.entries)-1 {
			continue
		}
		if _, err := s.file.Write(block); err != nil {
			return newSpillError(err)
		}
		if err := s.memory.execution.meter.Step(len(block) / 64); err != nil {
			return err
		}
		run.blockSizes, s.size, maxBlockSize = append(run.blockSizes, len(block)), s.size+int64(len(block)), max(maxBlockSize, len(block))
		block = block[:0]
	}
	rows.reset()
	s.runs = append(s.runs, run)
	// The merge holds one block of each run.
	return s.memory.grow(max(int(s.size-run.offset)/spilledBytesPerCharge, maxBlockSize))
}

// startMerge follows the last writeRun. No run is empty.
func (s *sortSpill) startMerge() error {
	for _, run := range s.runs {
		if _, err := s.advance(run); err != nil {
			return err
		}
	}
	heap.Init(&s.runs)
	return nil
}

func (s *sortSpill) advance(run *spilledRun) (hasRow bool, err error) {
	if len(run.block) == 0 {
		if len(run.blockSizes) == 0 {
			return false, nil
		}
		run.block = make([]byte, run.blockSizes[0])
		if _, err := s.file.ReadAt(run.block, run.offset); err != nil {
			return false, newSpillError(err)
		}
		run.offset, run.blockSizes = run.offset+int64(len(run.block)), run.blockSizes[1:]
	}
	run.key, run.block = fields.SplitPacked(run.block)
	run.value, run.block = fields.SplitPacked(run.block)
	return true, s.memory.execution.meter.Step(1 + len(run.value)/256)
}

// next returns the value of the next row in order.
func (s *sortSpill) next() (value []byte, hasRow bool, err error) {
	if len(s.runs) == 0 {
		return nil, false, nil
	}
	value = s.runs[0].value
	if hasMore, err := s.advance(s.runs[0]); err != nil {
		return nil, false, err
	} else if hasMore {
		heap.Fix(&s.runs, 0)
	} else {
		heap.Pop(&s.runs)
	}
	return value, true, nil
}
