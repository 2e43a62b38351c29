package message

import (
	"encoding/binary"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// The encodings in this file are part of the storage format.

func appendList[T any](buffer []byte, list []T, appendElement func([]byte, T) []byte) []byte {
	buffer = codec.AppendUint(buffer, len(list))
	for index := range list {
		buffer = appendElement(buffer, list[index])
	}
	return buffer
}

// makeList reads a list's length. The caller reads the elements, because a callback would move decoder to the heap.
func makeList[T any](decoder *codec.Decoder) []T {
	if count := decoder.ReadCount(); count > 0 {
		return make([]T, count)
	}
	return nil
}

// CommitIDLength is the length of an encoded CommitID.
const CommitIDLength = 16

// AppendCommitID appends an order-preserving encoding of id.
func AppendCommitID(buffer []byte, id CommitID) []byte {
	return codec.AppendFixedUint(codec.AppendFixedUint(buffer, id[0]), id[1])
}

// ReadCommitID reads a value of AppendCommitID.
func ReadCommitID(decoder *codec.Decoder) CommitID {
	return CommitID{decoder.ReadFixedUint(), decoder.ReadFixedUint()}
}

func appendSpan(buffer []byte, span keys.Span) []byte {
	return codec.AppendBytes(codec.AppendBytes(buffer, span.Start), span.End)
}

func readSpan(decoder *codec.Decoder) keys.Span {
	return keys.Span{Start: decoder.ReadBytes(), End: decoder.ReadBytes()}
}

func readSpans(decoder *codec.Decoder) []keys.Span {
	spans := makeList[keys.Span](decoder)
	for index := range spans {
		spans[index] = readSpan(decoder)
	}
	return spans
}

func appendMutation(buffer []byte, mutation Mutation) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, mutation.Key), mutation.Value)
	return codec.AppendUint(codec.AppendBool(buffer, mutation.IsWrite), mutation.Condition)
}

func readMutation(decoder *codec.Decoder) Mutation {
	return Mutation{
		Key: decoder.ReadBytes(), Value: decoder.ReadBytes(),
		IsWrite: decoder.ReadBool(), Condition: Condition(decoder.ReadUint()),
	}
}

// AppendMutations appends the encoding of mutations.
func AppendMutations(buffer []byte, mutations []Mutation) []byte {
	return appendList(buffer, mutations, appendMutation)
}

// ReadMutations reads a value of AppendMutations.
func ReadMutations(decoder *codec.Decoder) []Mutation {
	mutations := makeList[Mutation](decoder)
	for index := range mutations {
		mutations[index] = readMutation(decoder)
	}
	return mutations
}

// AppendSequenceState appends the encoding of state.
func AppendSequenceState(buffer []byte, state kv.SequenceState) []byte {
	return codec.AppendBool(codec.AppendInt(buffer, state.LastValue), state.IsCalled)
}

// sequenceRecordSize holds the longest state and nonce. Only home accounts for a database's size, so the record of a
// sequence in another range must not grow.
const sequenceRecordSize = 2*binary.MaxVarintLen64 + 1

// EncodeSequenceRecord returns the stored value of a sequence: its state, nonce and padding.
func EncodeSequenceRecord(state kv.SequenceState, nonce uint64) []byte {
	record := make([]byte, sequenceRecordSize)
	codec.AppendUint(AppendSequenceState(record[:0], state), nonce)
	return record
}

// ReadSequenceState reads a value of AppendSequenceState.
func ReadSequenceState(decoder *codec.Decoder) kv.SequenceState {
	return kv.SequenceState{LastValue: decoder.ReadInt(), IsCalled: decoder.ReadBool()}
}

// AppendUsage appends the encoding of usage.
func AppendUsage(buffer []byte, usage kv.Usage) []byte {
	buffer = codec.AppendInt(codec.AppendInt(buffer, int64(usage.Cost)), usage.StorageBytes)
	return codec.AppendInt(buffer, usage.ThrottledRequestCount)
}

// ReadUsage reads a value of AppendUsage.
func ReadUsage(decoder *codec.Decoder) kv.Usage {
	return kv.Usage{
		Cost: admission.Cost(decoder.ReadInt()), StorageBytes: decoder.ReadInt(), ThrottledRequestCount: decoder.ReadInt(),
	}
}
