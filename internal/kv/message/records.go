package message

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// This file lists the fields of the records that are nested in requests and responses.

func codeSpan(c *coder, span *keys.Span) {
	codeBytes(c, 1, &span.Start)
	codeBytes(c, 2, &span.End)
}

func codeCommitIDHalves(c *coder, id *CommitID) {
	codeInteger(c, 1, &id[0])
	codeInteger(c, 2, &id[1])
}

func codeRead(c *coder, read *kv.Read) {
	codeBytes(c, 1, &read.Start)
	codeBytes(c, 2, &read.End)
	codeInteger(c, 3, &read.Limit)
	codeBool(c, 4, &read.Reverse)
	codeBool(c, 5, &read.IndexJoin)
	codeBool(c, 6, &read.AwaitsAllIntents)
}

func codeResult(c *coder, result *kv.Result) {
	codePairs(c, 1, &result.Pairs)
	codeBytes(c, 2, &result.Resume)
	codeBytes(c, 3, &result.JoinedKeys)
	codeInteger(c, 4, &result.PackedCount)
	codeBytes(c, 5, &result.Packed)
}

func codeMutation(c *coder, mutation *Mutation) {
	codeBytes(c, 1, &mutation.Key)
	codeBytes(c, 2, &mutation.Value)
	codeBool(c, 3, &mutation.IsWrite)
	codeInteger(c, 4, &mutation.Condition)
}

func codePrefetchHint(c *coder, hint *kv.PrefetchHint) {
	codeInteger(c, 1, &hint.Source)
	codeRecords(c, 2, &hint.Parts, codeKeyPart)
	codeInteger(c, 3, &hint.Limit)
	codeBool(c, 4, &hint.IsScan)
	codeBool(c, 5, &hint.Reverse)
	codeBool(c, 6, &hint.IndexJoin)
}

func codeKeyPart(c *coder, part *kv.KeyPart) {
	codeBytes(c, 1, &part.Bytes)
	codeInteger(c, 2, &part.FieldID)
	codeInteger(c, 3, &part.Format)
}

func codePrefetchedResult(c *coder, prefetched *kv.PrefetchedResult) {
	codeInteger(c, 1, &prefetched.HintIndex)
	codeBytes(c, 2, &prefetched.Start)
	codeRecord(c, 3, &prefetched.Result, codeResult)
}

func codeSequence(c *coder, sequence *kv.Sequence) {
	codeInteger(c, 1, &sequence.ID)
	codeInteger(c, 2, &sequence.Increment)
	codeInteger(c, 3, &sequence.Min)
	codeInteger(c, 4, &sequence.Max)
	codeBool(c, 5, &sequence.Cycle)
	codeInteger(c, 6, &sequence.OID)
}

func codeSequenceState(c *coder, state *kv.SequenceState) {
	codeInteger(c, 1, &state.LastValue)
	codeBool(c, 2, &state.IsCalled)
}

func codeHeader(c *coder, header *kv.Header) {
	codeInteger(c, 1, &header.Incarnation)
	codeInteger(c, 2, &header.SchemaVersion)
	codeBytes(c, 3, &header.Verifier)
	codeInteger(c, 4, &header.Budget.RUPerSecond)
	codeInteger(c, 5, &header.Budget.BurstRU)
	codeInteger(c, 6, &header.Budget.MaxStorageSize)
	codeBytes(c, 7, &header.OperatorVerifier)
	codeBytes(c, 8, &header.ReadOnlyVerifier)
	codeInteger(c, 9, &header.CreationVersion)
	codeBool(c, 10, &header.IsSuspended)
	codeBool(c, 11, &header.IsDeleteProtected)
	codeInteger(c, 12, &header.FirstIncarnation)
	codeInteger(c, 13, &header.RecoveryVersion)
	codeInteger(c, 14, &header.Budget.MaxRUPerSecond)
	codeInteger(c, 15, &header.Budget.AutoscaleRUPerDay)
	codeUnknownFields(c, &header.UnknownFields)
}

func codeDatabase(c *coder, database *kv.DatabaseInfo) {
	codeString(c, 1, &database.Name)
	codeRecord(c, 2, &database.Header, codeHeader)
	codeInteger(c, 3, &database.Usage.Cost)
	codeInteger(c, 4, &database.Usage.StorageBytes)
	codeInteger(c, 5, &database.Usage.ThrottledRequestCount)
}
