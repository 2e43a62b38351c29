package message

import (
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
)

func appendLink(buffer []byte, link kv.Link) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, link.Source), link.Limit)
	buffer = codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, link.IsScan), link.Reverse), link.Follow)
	return appendList(buffer, link.Parts, func(buffer []byte, part kv.KeyPart) []byte {
		return codec.AppendUint(codec.AppendUint(codec.AppendBytes(buffer, part.Bytes), part.FieldID), part.Format)
	})
}

func readLinks(decoder *codec.Decoder) []kv.Link {
	links := makeList[kv.Link](decoder)
	for index := range links {
		links[index] = kv.Link{
			Source: int(decoder.ReadUint()), Limit: int(decoder.ReadUint()),
			IsScan: decoder.ReadBool(), Reverse: decoder.ReadBool(), Follow: decoder.ReadBool(), Parts: makeList[kv.KeyPart](decoder),
		}
		for position := range links[index].Parts {
			links[index].Parts[position] = kv.KeyPart{
				Bytes: decoder.ReadBytes(), FieldID: decoder.ReadUint(), Format: fields.KeyFormat(decoder.ReadUint()),
			}
		}
	}
	return links
}

func appendLinkedResult(buffer []byte, linked kv.LinkedResult) []byte {
	return appendResult(codec.AppendBytes(codec.AppendUint(buffer, linked.LinkIndex), linked.Start), linked.Result)
}

func readLinkedResults(decoder *codec.Decoder) []kv.LinkedResult {
	results := makeList[kv.LinkedResult](decoder)
	for index := range results {
		results[index] = kv.LinkedResult{LinkIndex: int(decoder.ReadUint()), Start: decoder.ReadBytes(), Result: readResult(decoder)}
	}
	return results
}
