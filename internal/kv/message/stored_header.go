package message

import (
	"bytes"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// taggedHeaderPrefix encodes zero in two bytes, which the incarnation at the start of a positional header never is.
const taggedHeaderPrefix = "\x80\x00"

// AppendTaggedHeader appends the encoding of clusterconfig.TaggedHeaderVersion.
func AppendTaggedHeader(buffer []byte, header kv.Header) []byte {
	c := startEncoding(append(buffer, taggedHeaderPrefix...))
	codeHeader(c, &header)
	c.endRecord()
	buffer, _ = c.finish() // Only decoding fails.
	return buffer
}

// AppendHeader appends the positional encoding, which every cluster version reads, unless that would drop a field of header.
func AppendHeader(buffer []byte, header kv.Header) []byte {
	if len(header.UnknownFields) > 0 || header.Budget.MaxRUPerSecond != 0 || header.Budget.AutoscaleRUPerDay != 0 {
		return AppendTaggedHeader(buffer, header)
	}
	buffer = codec.AppendUint(codec.AppendUint(buffer, header.Incarnation), header.SchemaVersion)
	buffer = codec.AppendInt(codec.AppendBytes(buffer, header.Verifier), header.Budget.RUPerSecond)
	buffer = codec.AppendInt(codec.AppendInt(buffer, header.Budget.BurstRU), header.Budget.MaxStorageSize)
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, header.OperatorVerifier), header.ReadOnlyVerifier)
	buffer = codec.AppendBool(codec.AppendBool(codec.AppendUint(buffer, header.CreationVersion), header.IsSuspended), header.IsDeleteProtected)
	if header.FirstIncarnation != 0 || header.RecoveryVersion != 0 {
		buffer = codec.AppendUint(buffer, header.FirstIncarnation)
	}
	if header.RecoveryVersion != 0 {
		buffer = codec.AppendUint(buffer, header.RecoveryVersion)
	}
	return buffer
}

// ReadHeader reads the rest of decoder, which is a value of AppendHeader or AppendTaggedHeader.
func ReadHeader(decoder *codec.Decoder) (header kv.Header) {
	if !bytes.HasPrefix(new(*decoder).ReadRest(), []byte(taggedHeaderPrefix)) {
		return readPositionalHeader(decoder)
	}
	c := startDecoding(codec.NewDecoder(decoder.ReadRest()[len(taggedHeaderPrefix):]))
	c.startRecord()
	codeHeader(c, &header)
	c.endRecord()
	if _, err := c.finish(); err != nil {
		decoder.Fail()
	}
	return header
}

func readPositionalHeader(decoder *codec.Decoder) kv.Header {
	header := kv.Header{
		Incarnation: kv.Version(decoder.ReadUint()), SchemaVersion: kv.Version(decoder.ReadUint()),
		Verifier: decoder.ReadBytes(),
		Budget:   admission.Budget{RUPerSecond: decoder.ReadInt(), BurstRU: decoder.ReadInt(), MaxStorageSize: decoder.ReadInt()},
	}
	// Storage format 1 ends here.
	if decoder.HasMore() {
		header.OperatorVerifier = decoder.ReadBytes()
	}
	if decoder.HasMore() {
		header.ReadOnlyVerifier, header.CreationVersion = decoder.ReadBytes(), kv.Version(decoder.ReadUint())
		header.IsSuspended, header.IsDeleteProtected = decoder.ReadBool(), decoder.ReadBool()
	}
	if decoder.HasMore() {
		header.FirstIncarnation = kv.Version(decoder.ReadUint())
	}
	if decoder.HasMore() {
		header.RecoveryVersion = kv.Version(decoder.ReadUint())
	}
	return header
}
