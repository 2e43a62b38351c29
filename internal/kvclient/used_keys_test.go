package kvclient

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestUsedKeysBeyondTheirMemoryAreKnown(t *testing.T) {
	const keyCount = 2*maxRunHashCount + 10
	makeKey := func(number int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(number)) }
	for _, canSpill := range []bool{true, false} {
		directory := t.TempDir()
		if !canSpill {
			directory = filepath.Join(directory, "absent")
		}
		var used usedKeys
		for index := range keyCount {
			used.add(makeKey(2*index), directory)
		}
		var contested []message.Lock
		var expected []message.KeyUsage
		for number := 0; number < 2*keyCount; number += 10_007 {
			contested = append(contested, message.Lock{Span: keys.Span{Start: makeKey(number)}})
			if isUsed := number%2 == 0; canSpill || isUsed && number < 2*maxRunHashCount {
				expected = append(expected, message.KeyUsage{Key: makeKey(number), IsUsed: isUsed})
			}
		}
		require.Equal(t, expected, used.describeUsage(contested))
		used.close()
	}
}
