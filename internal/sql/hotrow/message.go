package hotrow

import (
	"encoding/json"
	"errors"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Request is a forwarded statement with all of its session that it can observe. One without Text withdraws the statement
// with the same ID. New fields go at the end, which an older node ignores.
type Request struct {
	Database                   string
	Incarnation, SchemaVersion kv.Version
	ID                         kv.ForwardedCommitID
	Row                        kv.Read
	Text, Signature            string
	// Parameters holds stored values, and Settings a result of settings.Values.Encode.
	Parameters                                  []byte
	Settings, ClientAddress                     string
	ProcessID                                   int32
	TransactionTime, StatementTime, LiteralTime int64
}

// Append appends the encoding of r.
func (r *Request) Append(buffer []byte) []byte {
	const fixedSize = 128
	buffer = append(make([]byte, 0, len(buffer)+fixedSize+len(r.Text)+len(r.Parameters)+len(r.Settings)), buffer...)
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendBytes(buffer, r.Database), r.Incarnation), r.SchemaVersion)
	buffer = codec.AppendUint(codec.AppendUint(buffer, r.ID[0]), r.ID[1])
	buffer = codec.AppendBool(codec.AppendBytes(buffer, r.Row.Start), r.Row.IndexJoin)
	buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(buffer, r.Text), r.Signature), r.Parameters)
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, r.Settings), r.ClientAddress)
	buffer = codec.AppendInt(codec.AppendInt(buffer, int64(r.ProcessID)), r.TransactionTime)
	return codec.AppendInt(codec.AppendInt(buffer, r.StatementTime), r.LiteralTime)
}

// DecodeRequest decodes a result of Request.Append, and aliases it.
func DecodeRequest(encoded []byte) (*Request, error) {
	d := codec.NewDecoder(encoded)
	request := &Request{
		Database: string(d.ReadBytes()), Incarnation: kv.Version(d.ReadUint()), SchemaVersion: kv.Version(d.ReadUint()),
		ID: kv.ForwardedCommitID{d.ReadUint(), d.ReadUint()}, Row: kv.Read{Start: d.ReadBytes(), IndexJoin: d.ReadBool()},
		Text: string(d.ReadBytes()), Signature: string(d.ReadBytes()), Parameters: d.ReadBytes(),
		Settings: string(d.ReadBytes()), ClientAddress: string(d.ReadBytes()),
		ProcessID: int32(d.ReadInt()), TransactionTime: d.ReadInt(), StatementTime: d.ReadInt(), LiteralTime: d.ReadInt(),
	}
	return request, d.Err()
}

// The statuses of a reply.
const (
	statusCommitted = iota
	statusFailed
	statusNotBatched
	statusSchemaChanged
	statusConflict
	statusNotForwarded
)

// statusErrors holds the errors that the sender of a request handles.
var statusErrors = [...]error{
	statusNotBatched: transaction.ErrNotBatched, statusSchemaChanged: kv.ErrSchemaChanged, statusConflict: kv.ErrConflict,
	statusNotForwarded: ErrNotForwarded,
}

// EncodeReply returns the answer to a request. result is what Forward returns.
func EncodeReply(result []byte, outcome Outcome) []byte {
	status := statusCommitted
	if outcome.Err != nil {
		status = statusFailed
		result, _ = json.Marshal(sqlstate.Convert(outcome.Err)) // It has only strings and numbers.
		for candidate, err := range statusErrors {
			if err != nil && errors.Is(outcome.Err, err) {
				status, result = candidate, nil
			}
		}
	}
	const fixedSize = 32
	reply := codec.AppendUint(codec.AppendUint(make([]byte, 0, fixedSize+len(result)), status), outcome.Version)
	// Earlier releases have a version here whose upload the caller awaits.
	reply = codec.AppendUint(reply, uint64(0))
	return codec.AppendBytes(codec.AppendBool(codec.AppendInt(reply, int64(outcome.Cost)), outcome.IsContended), result)
}

func decodeReply(encoded []byte) (result []byte, outcome Outcome, err error) {
	d := codec.NewDecoder(encoded)
	status := d.ReadUint()
	outcome.Version = kv.Version(d.ReadUint())
	d.ReadUint()
	outcome.Cost, outcome.IsContended = admission.Cost(d.ReadInt()), d.ReadBool()
	switch result = d.ReadBytes(); {
	case d.Err() != nil || status >= uint64(len(statusErrors)):
		return nil, outcome, codec.ErrMalformed
	case status == statusFailed:
		failure := new(sqlstate.Error)
		outcome.Err = failure
		return nil, outcome, json.Unmarshal(result, failure)
	}
	outcome.Err = statusErrors[status]
	return result, outcome, nil
}
