package recordstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
)

// makeKey returns keys of three indexes, whose common prefixes end inside and beyond a sort word.
func makeKey(number int) []byte {
	key := keys.AppendIndexID(nil, []uint32{8, 9, 70_000}[number%3])
	return binary.BigEndian.AppendUint32(append(key, bytes.Repeat([]byte{0}, number%3*11)...), uint32(number)*7)
}

func TestStoreMatchesSortedList(t *testing.T) {
	for seed := range uint64(18) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			keyCount, readInterval := []int{4, 300, 1 << 20}[seed%3], []int{20, 2000}[seed/3%2]
			store := &Store{Meter: admission.NewUnlimitedMeter(), Directory: t.TempDir(), MaxMemorySize: []int{1000, 60_000, 1 << 30}[seed/6]}
			var expected []Record
			for position := range 3000 {
				key, value := makeKey(random.IntN(keyCount)), bytes.Repeat([]byte{byte(position)}, random.IntN(30))
				if position%1000 < 100 {
					key = makeKey(position)
				} else if position%1000 == 500 {
					value = make([]byte, 100_000)
				}
				tag := Tag{Position: uint32(position), Flags: uint8(random.IntN(3))}
				require.NoError(t, store.Add(key, value, tag))
				index, _ := slices.BinarySearchFunc(expected, keys.MakeSuccessor(key), func(record Record, key []byte) int { return bytes.Compare(record.GetKey(), key) })
				expected = slices.Insert(expected, index, Record(appendRecord(nil, key, value, tag)))
				if random.IntN(readInterval/10) == 0 {
					requireFind(t, store, expected, expected[random.IntN(len(expected))].GetKey())
					requireFind(t, store, expected, makeKey(random.IntN(keyCount)))
				}
				if random.IntN(readInterval*5) == 0 {
					span := keys.Span{Start: makeKey(random.IntN(keyCount)), End: makeKey(random.IntN(keyCount))}
					requireIteration(t, store, expected, span, random.IntN(2) == 0)
				}
			}
			requireIteration(t, store, expected, keys.RelativeSpan, false)
			requireIteration(t, store, expected, keys.RelativeSpan, true)
			require.Less(t, len(store.files), 3*mergedFileCount)
			namedFiles, err := os.ReadDir(store.Directory)
			require.NoError(t, err)
			require.Empty(t, namedFiles)
			store.Clear()
			require.Zero(t, store.Meter.GetUsedSize())
		})
	}
}

func trimRecord(record Record) Record {
	if record == nil {
		return nil
	}
	return record[:record.getSize()]
}

func requireFind(t *testing.T, store *Store, records []Record, key []byte) {
	isAccepted := func(tag Tag) bool { return tag.Flags != 0 }
	var expected Record
	for _, record := range records {
		if bytes.Equal(record.GetKey(), key) && isAccepted(record.GetTag()) {
			expected = record
		}
	}
	actual, err := store.Find(key, 0xff, isAccepted)
	require.NoError(t, err)
	require.Equal(t, expected, trimRecord(actual))
}

func requireIteration(t *testing.T, store *Store, records []Record, span keys.Span, isReverse bool) {
	expected := slices.DeleteFunc(slices.Clone(records), func(record Record) bool { return !span.Contains(record.GetKey()) })
	if isReverse {
		slices.Reverse(expected)
	}
	var actual []Record
	require.NoError(t, store.Iterate(span, isReverse, func(record Record) (bool, error) {
		actual = append(actual, trimRecord(record))
		return true, nil
	}))
	require.True(t, slices.EqualFunc(expected, actual, func(left, right Record) bool { return bytes.Equal(left, right) }),
		"span %x, isReverse %t: got %d records, expected %d", span, isReverse, len(actual), len(expected))
}

func BenchmarkAddAndIterate(b *testing.B) {
	const recordCount = 1_000_000
	for _, isUnique := range []bool{false, true} {
		b.Run(fmt.Sprint("unique=", isUnique), func(b *testing.B) {
			for b.Loop() {
				store := &Store{Meter: admission.NewUnlimitedMeter(), Directory: b.TempDir(), MaxMemorySize: 16 << 20}
				key := make([]byte, 17)
				for range recordCount {
					binary.BigEndian.PutUint64(key[1:], rand.Uint64())
					if isUnique {
						_, _ = store.Find(key, 0xff, func(Tag) bool { return true })
					}
					_ = store.Add(key, key[:9], Tag{Flags: 1})
				}
				require.NoError(b, store.Iterate(keys.RelativeSpan, false, func(Record) (bool, error) { return true, nil }))
				store.Clear()
			}
		})
	}
}
