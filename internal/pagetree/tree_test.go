package pagetree

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/baltradb/internal/keys"
)

func formatKey(number int) string { return fmt.Sprintf("%06d", number) }

func measureTree(tree *Tree) int {
	if len(tree.entries) == 0 {
		return 0
	}
	size := nodeSize + len(tree.entries)
	for _, child := range tree.children {
		size += measureTree(child)
	}
	return size
}

func checkTree(t *testing.T, random *rand.Rand, tree *Tree, model map[string]string, keyCount int) {
	t.Helper()
	if actual, expected := tree.GetSize(), measureTree(tree); actual != expected {
		t.Fatalf("GetSize() = %d, expected %d", actual, expected)
	}
	for range 10 {
		start, isReverse := random.IntN(keyCount), random.IntN(2) == 0
		end := start + 1 + random.IntN(1+keyCount>>random.IntN(10))
		var actual, expected []string
		for number := start; number < end; number++ {
			key := formatKey(number)
			if value := string(tree.Get([]byte(key))); value != model[key] {
				t.Fatalf("Get(%s) = %q, expected %q", key, value, model[key])
			} else if value != "" {
				expected = append(expected, key+value)
			}
		}
		if isReverse {
			slices.Reverse(expected)
		}
		tree.Iterate(keys.Span{Start: []byte(formatKey(start)), End: []byte(formatKey(end))}, isReverse, nil, func(key, value []byte) bool {
			actual = append(actual, string(key)+string(value))
			return true
		})
		if !slices.Equal(actual, expected) {
			t.Fatalf("scan of [%d, %d) with isReverse=%t returned %d entries that differ from the expected %d", start, end, isReverse, len(actual), len(expected))
		}
	}
}

func TestTreeMatchesMap(t *testing.T) {
	for seed, keyCount := range []int{3, 100, 3000, 3000} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		tree, model := new(Tree), map[string]string{}
		for step := range 50 {
			previousTree, previousModel := tree, maps.Clone(model)
			var writes []Entry
			deletedPercent, maxGap := 50*random.IntN(3), 1<<(4*random.IntN(3))
			start := max(0, random.IntN(keyCount)-keyCount/4)
			for number, end := start, start+random.IntN(keyCount+1); number < end; number += 1 + random.IntN(maxGap) {
				key, value := formatKey(number), ""
				if random.IntN(100) >= deletedPercent {
					value = fmt.Sprint(step) + strings.Repeat("v", random.IntN(8<<(3*seed)))
				}
				writes, model[key] = append(writes, Entry{[]byte(key), []byte(value)}), value
			}
			tree, _ = tree.ApplyWrites(writes)
			checkTree(t, random, tree, model, keyCount)
			checkTree(t, random, previousTree, previousModel, keyCount)
		}
	}
}

func BenchmarkTree(b *testing.B) {
	entries := make([]Entry, 50_000)
	for index := range entries {
		entries[index] = Entry{[]byte(formatKey(index)), make([]byte, 90)}
	}
	tree, _ := new(Tree).ApplyWrites(entries)
	b.Run("get", func(b *testing.B) {
		for b.Loop() {
			tree.Get(entries[rand.IntN(len(entries))].Key)
		}
	})
	b.Run("write", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			tree, _ = tree.ApplyWrites(entries[rand.IntN(len(entries)):][:1])
		}
	})
}
