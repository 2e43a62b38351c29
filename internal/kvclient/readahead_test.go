package kvclient_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// The pieces of a long scan end between keys, beyond keys and inside gaps. Together they must give each key once, also
// one that has been deleted since the snapshot.
func TestLongScanReturnsEveryKeyOfItsSnapshot(t *testing.T) {
	const keyCount = 8000
	random := rand.New(rand.NewPCG(1, 1))
	for name, makeSuffix := range map[string]func(number int) []byte{
		"dense":  func(number int) []byte { return makeKey(number)[1:] },
		"random": func(int) []byte { return binary.BigEndian.AppendUint64(nil, random.Uint64()) },
		"clustered": func(number int) []byte {
			return append(bytes.Repeat([]byte{byte(number / 3000 * 100)}, 12), makeKey(number * (1 + number/1000*20))[1:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := storagetest.NewCluster(t)
			database := cluster.AddDatabase("test")
			var expected [][]byte
			for number := range keyCount {
				expected = append(expected, append([]byte{keys.FirstUserIndexID}, makeSuffix(number)...))
			}
			slices.SortFunc(expected, bytes.Compare)
			writeAll := func(write func(txn kv.Txn, index int) error) {
				require.NoError(t, runImplicit(database, func(txn kv.Txn) (err error) {
					for index := 0; index < keyCount && err == nil; index++ {
						err = write(txn, index)
					}
					return err
				}))
			}
			writeAll(func(txn kv.Txn, index int) error { return txn.Put(expected[index], make([]byte, 1000)) })
			cluster.SplitDatabase("test", expected[keyCount-1000])
			reader, span := beginTxn(database, false), keys.MakeIndexSpan(keys.FirstUserIndexID)
			requireAllKeys := func() {
				for _, isReverse := range []bool{false, true} {
					pairs, err := scanAll(reader, kv.Read{Start: span.Start, End: span.End, Reverse: isReverse}, kv.ReadOptions{})
					require.NoError(t, err)
					if isReverse {
						slices.Reverse(pairs)
					}
					require.Len(t, pairs, keyCount)
					require.True(t, slices.EqualFunc(pairs, expected, func(pair kv.Pair, key []byte) bool { return bytes.Equal(pair.Key, key) }))
				}
			}
			requireAllKeys()
			writeAll(func(txn kv.Txn, index int) error {
				if index%10 == 0 {
					return nil
				}
				return txn.Delete(expected[index])
			})
			requireAllKeys()
		})
	}
}
