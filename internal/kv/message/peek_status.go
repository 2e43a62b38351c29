package message

import "github.com/baltra/baltradb/internal/codec"

// PeekStatus returns the status of an encoded Response, without decoding the rest.
func PeekStatus(data []byte) (status Status) {
	c := startDecoding(codec.NewDecoder(data))
	c.startRecord()
	codeInteger(c, 1, &status)
	_, _ = c.finish() // Decode reports a malformed response.
	return status
}
