package message

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

func TestEveryHeaderFieldSurvivesBothStoredEncodings(t *testing.T) {
	var later kv.Header
	fillValue(reflect.ValueOf(&later).Elem(), new(int))
	current := later
	current.UnknownFields = nil
	for _, expected := range []kv.Header{later, current, {}} {
		for _, encoded := range [][]byte{AppendHeader(nil, expected), AppendTaggedHeader(nil, expected)} {
			decoder := codec.NewDecoder(encoded)
			require.Equal(t, expected, ReadHeader(&decoder))
			require.NoError(t, decoder.Err())
		}
	}
	current.Budget.MaxRUPerSecond, current.Budget.AutoscaleRUPerDay = 0, 0
	require.Equal(t, current, readPositionalHeader(new(codec.NewDecoder(AppendHeader(nil, current)))))
	encoded := AppendTaggedHeader(nil, later)
	for length := range len(encoded) {
		decoder := codec.NewDecoder(encoded[:length])
		ReadHeader(&decoder)
		require.ErrorIs(t, decoder.Err(), codec.ErrMalformed, "cut to %d bytes", length)
	}
}
