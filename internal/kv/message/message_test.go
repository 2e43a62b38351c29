package message

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// localFields are the fields that are deliberately not sent.
var localFields = map[string]bool{"Read.Selection": true, "Read.IsContinued": true, "Request.Body": true}

// fillValue sets everything in value to a distinct non-zero value, so that a field without a tag fails a round trip.
func fillValue(value reflect.Value, counter *int) {
	*counter++
	switch {
	case value.CanInt():
		value.SetInt(int64(-*counter))
	case value.CanUint():
		value.SetUint(uint64(*counter%255 + 1))
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	case value.Kind() == reflect.String:
		value.SetString(string(rune(*counter)))
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), counter)
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			if name := value.Type().Field(index).Name; name == "UnknownFields" {
				c := startEncoding(nil)
				codeLaterFields(c, 59)
				value.Field(index).SetBytes(c.buffer)
			} else if !localFields[value.Type().Name()+"."+name] {
				fillValue(value.Field(index), counter)
			}
		}
	default:
		if value.Kind() == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		}
		for index := range value.Len() {
			fillValue(value.Index(index), counter)
		}
	}
}

func makeFullRequests() (requests []Request) {
	for _, newBody := range bodyConstructors {
		if newBody != nil {
			request := Request{Body: newBody()}
			fillValue(reflect.ValueOf(&request).Elem(), new(int))
			fillValue(reflect.ValueOf(request.Body).Elem(), new(int))
			requests = append(requests, request)
		}
	}
	return requests
}

func makeFullResponse() (response Response) {
	fillValue(reflect.ValueOf(&response).Elem(), new(int))
	return response
}

func TestEveryRequestFieldSurvivesEncoding(t *testing.T) {
	for _, full := range makeFullRequests() {
		for _, expected := range []Request{full, {Body: bodyConstructors[full.GetType()]()}} {
			encoded := expected.Append(nil)
			var decoded Request
			require.NoError(t, decoded.Decode(encoded))
			require.Equal(t, expected, decoded)
			for length := range len(encoded) {
				require.ErrorIs(t, new(Request).Decode(encoded[:length]), codec.ErrMalformed, "%T cut to %d bytes", expected.Body, length)
			}
		}
	}
}

func TestEveryResponseFieldSurvivesEncoding(t *testing.T) {
	for _, expected := range []Response{makeFullResponse(), {}, {Details: &Details{}}} {
		var decoded Response
		require.NoError(t, decoded.Decode(expected.Append(nil)))
		require.Equal(t, expected, decoded)
	}
}

// laterPrepare is Prepare as a later release might define it, with new fields of every wire type.
type laterPrepare struct{ Prepare }

func codeLaterFields(c *coder, firstTag byte) {
	codeInteger(c, firstTag, new(-7))
	codeString(c, firstTag+1, new("later"))
	codeSpans(c, firstTag+2, &[]keys.Span{{Start: []byte{0}}, {End: []byte{1}}})
	codeRecords(c, firstTag+3, &[]kv.PrefetchHint{{Parts: []kv.KeyPart{{FieldID: 1}, {}}}, {}}, codePrefetchHint)
}

func (b *laterPrepare) codeFields(c *coder) {
	codeRecords(c, 1, &b.Mutations, func(c *coder, mutation *Mutation) {
		codeMutation(c, mutation)
		codeLaterFields(c, 59)
	})
	codeInteger(c, 2, &b.RegisteredAt)
	codeLaterFields(c, 59)
}

func TestUnknownFieldsAreSkipped(t *testing.T) {
	expected := Prepare{Mutations: []Mutation{{Key: []byte("a"), IsWrite: true}, {Key: []byte("b")}}, RegisteredAt: 9}
	var decoded Request
	require.NoError(t, decoded.Decode((&Request{Body: &laterPrepare{expected}, TxnID: 3}).Append(nil)))
	require.Equal(t, Request{Body: &expected, TxnID: 3}, decoded)
}

func TestUnknownTypeIsRefused(t *testing.T) {
	require.ErrorIs(t, new(Request).Decode([]byte{byte(TypeCount), 0, 0, 0}), StatusUnsupported)
	require.EqualError(t, Status(200), "storage request failed: status 200 of a later release")
}

func TestDeeplyNestedUnknownFieldIsRefused(t *testing.T) {
	nested := bytes.Repeat([]byte{62<<2 | byte(wireRecords), 1}, 1<<20)
	require.ErrorIs(t, new(Response).Decode(append(nested, bytes.Repeat([]byte{endKey}, 1<<20+1)...)), codec.ErrMalformed)
}

func FuzzDecode(f *testing.F) {
	for _, request := range makeFullRequests() {
		f.Add(request.Append(nil))
	}
	f.Add(new(makeFullResponse()).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request, repeatedRequest Request
		if request.Decode(data) == nil {
			require.NoError(t, repeatedRequest.Decode(request.Append(nil)))
			require.Equal(t, request.Append(nil), repeatedRequest.Append(nil))
		}
		var response, repeatedResponse Response
		if response.Decode(data) == nil {
			require.NoError(t, repeatedResponse.Decode(response.Append(nil)))
			require.Equal(t, response.Append(nil), repeatedResponse.Append(nil))
		}
	})
}
