// Package pagetree is an immutable B+ tree of byte strings. It has two pointers per page and none per entry, so the garbage
// collector does not scan its data.
package pagetree

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
)

const (
	// A write copies one leaf of up to maxLeafSize bytes, unless an entry is larger, and up to maxChildCount pointers per level.
	maxLeafSize, maxChildCount = 2048, 48
	// nodeSize is the memory of a node and of its parent's pointer.
	nodeSize = 72
)

// Entry is a key and its value. In a write, an empty value deletes the key.
type Entry struct{ Key, Value []byte }

// Tree is a node and its descendants. The zero value is an empty leaf. Only a root is ever empty.
type Tree struct {
	// entries of a branch has a lower bound on the keys of each child. That of the first child is not used.
	entries  page
	children []*Tree
	size     int
}

// GetSize returns the tree's memory in bytes.
func (t *Tree) GetSize() int { return t.size }

func (t *Tree) findChildIndex(key []byte) int {
	index, isFound := t.entries.search(key)
	if isFound {
		return index
	}
	return max(index-1, 0)
}

// Get returns the value of key, or nil.
func (t *Tree) Get(key []byte) []byte {
	for t.children != nil {
		t = t.children[t.findChildIndex(key)]
	}
	if index, isFound := t.entries.search(key); isFound {
		return t.entries.getValue(index)
	}
	return nil
}

// Iterate calls visit for the entries of span until that returns false, and then returns false itself. It omits a leaf that lies
// within span if trySkip, which may be nil, accepts the number of its entries.
func (t *Tree) Iterate(span keys.Span, isReverse bool, trySkip func(entryCount int) bool, visit func(key, value []byte) bool) bool {
	count := t.entries.getCount()
	if trySkip != nil && t.children == nil && count > 0 && span.Contains(t.entries.getKey(0)) && span.Contains(t.entries.getKey(count-1)) && trySkip(count) {
		return true
	}
	var index int
	step := 1
	switch {
	case isReverse:
		index, _ = t.entries.search(span.End)
		index, step = index-1, -1
		if t.children != nil {
			index = max(index, 0)
		}
	case t.children != nil:
		index = t.findChildIndex(span.Start)
	default:
		index, _ = t.entries.search(span.Start)
	}
	for ; 0 <= index && index < count; index += step {
		if t.children != nil {
			if !t.children[index].Iterate(span, isReverse, trySkip, visit) {
				return false
			}
			continue
		}
		key := t.entries.getKey(index)
		isOutside := isReverse && bytes.Compare(key, span.Start) < 0 || !isReverse && bytes.Compare(key, span.End) >= 0
		if isOutside || !visit(key, t.entries.getValue(index)) {
			return false
		}
	}
	return true
}

// ApplyWrites returns the tree after writes, which are sorted and have distinct keys, and the bytes of t that it does not share.
func (t *Tree) ApplyWrites(writes []Entry) (result *Tree, replacedSize int) {
	nodes := t.appendReplacements(make([]*Tree, 0, 4), writes, &replacedSize)
	for len(nodes) > 1 {
		nodes = appendBranches(nil, nodes)
	}
	if len(nodes) == 0 {
		return new(Tree), replacedSize
	}
	return nodes[0], replacedSize
}

// appendReplacements appends the nodes that hold t's entries after writes.
func (t *Tree) appendReplacements(nodes []*Tree, writes []Entry, replacedSize *int) []*Tree {
	*replacedSize += nodeSize + len(t.entries)
	if t.children == nil {
		return t.appendReplacedLeaves(nodes, writes)
	}
	children, nextIndex, keepsBounds := make([]*Tree, 0, len(t.children)), 0, true
	size := t.size
	for len(writes) > 0 {
		index, writeCount := t.findChildIndex(writes[0].Key), len(writes)
		if index+1 < len(t.children) {
			bound := t.entries.getKey(index + 1)
			writeCount = sort.Search(len(writes), func(position int) bool { return bytes.Compare(writes[position].Key, bound) >= 0 })
		}
		children = append(children, t.children[nextIndex:index]...)
		childCount := len(children)
		children = t.children[index].appendReplacements(children, writes[:writeCount], replacedSize)
		if keepsBounds = keepsBounds && len(children) == childCount+1; keepsBounds {
			size += children[childCount].size - t.children[index].size
		}
		writes, nextIndex = writes[writeCount:], index+1
	}
	children = append(children, t.children[nextIndex:]...)
	if keepsBounds {
		return append(nodes, &Tree{entries: t.entries, children: children, size: size})
	}
	return appendBranches(nodes, children)
}

func (t *Tree) appendReplacedLeaves(nodes []*Tree, writes []Entry) []*Tree {
	buffer := entryPool.Get().(*[]Entry)
	entries, nextIndex := (*buffer)[:0], 0
	for _, write := range writes {
		index, isFound := t.entries.search(write.Key)
		entries, nextIndex = t.entries.appendEntries(entries, nextIndex, index), index
		if isFound {
			nextIndex++
		}
		if len(write.Value) > 0 {
			entries = append(entries, write)
		}
	}
	entries = t.entries.appendEntries(entries, nextIndex, t.entries.getCount())
	nodes = appendLeaves(nodes, entries)
	clear(entries)
	*buffer = entries
	entryPool.Put(buffer)
	return nodes
}

var entryPool = sync.Pool{New: func() any { return new([]Entry) }}

func appendLeaves(nodes []*Tree, entries []Entry) []*Tree {
	if len(entries) == 0 {
		return nodes
	} else if half := len(entries) / 2; half > 0 && getEntriesSize(entries) > invariants.VaryValue("maxLeafSize", maxLeafSize, 64)-offsetSize {
		return appendLeaves(appendLeaves(nodes, entries[:half]), entries[half:])
	}
	leaf := &Tree{entries: makePage(entries)}
	leaf.size = nodeSize + len(leaf.entries)
	return append(nodes, leaf)
}

func appendBranches(nodes, children []*Tree) []*Tree {
	if len(children) == 0 {
		return nodes
	} else if len(children) > maxChildCount {
		half := len(children) / 2
		return appendBranches(appendBranches(nodes, children[:half]), children[half:])
	}
	branch, bounds := &Tree{children: slices.Clone(children)}, make([]Entry, len(children))
	for index, child := range children {
		branch.size += child.size
		for child.children != nil {
			child = child.children[0]
		}
		bounds[index].Key = child.entries.getKey(0)
	}
	branch.entries = makePage(bounds)
	branch.size += nodeSize + len(branch.entries)
	return append(nodes, branch)
}
