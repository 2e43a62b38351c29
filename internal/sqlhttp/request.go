package sqlhttp

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"unicode/utf8"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// requestBody is one query, or a batch of them that runs as one transaction.
type requestBody struct {
	queryBody
	Queries []batchedQuery `json:"queries"`
}

type queryBody struct {
	Query *string `json:"query"`
	// Parameters stays encoded until its query runs, because a decoded parameter can have 50 times the size of its JSON.
	Parameters json.RawMessage `json:"params"`
}

var errMissingQuery = errors.New(`an element of "queries" has no field "query"`)

// batchedQuery ends the decoding at the first element without a query, which would exceed decodedSizeFactor.
type batchedQuery queryBody

// UnmarshalJSON implements json.Unmarshaler.
func (q *batchedQuery) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, (*queryBody)(q))
	if err == nil && q.Query == nil {
		return errMissingQuery
	}
	return err
}

// skippedValue has no size, so a slice of it only counts the elements of an array.
type skippedValue struct{}

// UnmarshalJSON implements json.Unmarshaler.
func (*skippedValue) UnmarshalJSON([]byte) error { return nil }

const (
	// maxParameterCount is that of the wire protocol.
	maxParameterCount = math.MaxUint16
	// decodedParameterSize is the memory of a parameter besides its text. A list of up to maxUnchargedListSize bytes of JSON is not charged.
	decodedParameterSize, maxUnchargedListSize = 96, 512
)

func decodeRequest(text []byte) (body requestBody, err error) {
	// The JSON decoder would replace each invalid byte by U+FFFD.
	if !utf8.Valid(text) {
		return body, sqlstate.Errorf(sqlstate.CharacterNotInRepertoire, "request body is not valid UTF-8")
	} else if err := json.Unmarshal(text, &body); err != nil {
		return body, newBodyError(err)
	}
	return body, nil
}

// executeRequest leaves the response in the session's output.
func executeRequest(session *sql.Session, body requestBody, isReadOnly bool) error {
	if body.Queries == nil {
		if err := executeQuery(session, body.queryBody, true); err != nil {
			return err
		}
		return checkFinished(session)
	}
	session.StartBatch()
	// Every isolation level runs as serializable, and a read-only transaction never waits.
	if isReadOnly {
		if err := executeQuery(session, queryBody{Query: new("SET TRANSACTION READ ONLY")}, false); err != nil {
			return err
		}
	}
	session.Output = append(session.Output[:0], `{"results":[`...)
	for index, query := range body.Queries {
		if index > 0 {
			session.Output = append(session.Output, ',')
		}
		if err := executeQuery(session, queryBody(query), index == len(body.Queries)-1); err != nil {
			return err
		}
	}
	session.Output = append(session.Output, "]}"...)
	return checkFinished(session)
}

func newBodyError(err error) error {
	return sqlstate.Errorf(sqlstate.ProtocolViolation, "request body is not valid: %v", err)
}

// checkFinished keeps a request from reporting success for writes that the end of its session rolls back.
func checkFinished(session *sql.Session) error {
	if session.GetStatus() != sql.StatusIdle {
		return sqlstate.Unsupportedf("a transaction block that outlasts its HTTP request").
			WithHint("Send the transaction as one batch, or use the WebSocket endpoint.")
	}
	return nil
}

func executeQuery(session *sql.Session, query queryBody, isLast bool) error {
	if query.Query == nil {
		return sqlstate.Errorf(sqlstate.ProtocolViolation, `request body has no field "query"`)
	}
	var parameters []json.RawMessage
	if len(query.Parameters) > maxUnchargedListSize {
		count, err := countParameters(query.Parameters)
		if err != nil {
			return err
		} else if err := session.GetMemoryAccount().Reserve(int64(count * decodedParameterSize)); err != nil {
			return err
		}
		defer session.GetMemoryAccount().Release(int64(count * decodedParameterSize))
		parameters = make([]json.RawMessage, 0, count)
	}
	if query.Parameters != nil {
		if err := json.Unmarshal(query.Parameters, &parameters); err != nil {
			return newBodyError(err)
		}
	}
	arguments := make([]sql.Argument, len(parameters))
	for index, parameter := range parameters {
		arguments[index] = decodeArgument(parameter)
	}
	if err := session.Prepare("", *query.Query, nil); err != nil {
		return err
	}
	if err := session.Bind("", "", arguments, ""); err != nil {
		return err
	}
	return session.Execute("", sql.ExecuteOptions{Describe: true, IsLast: isLast})
}

func countParameters(list json.RawMessage) (int, error) {
	var elements []skippedValue
	if err := json.Unmarshal(list, &elements); err != nil {
		return 0, newBodyError(err)
	} else if len(elements) > maxParameterCount {
		return 0, sqlstate.Errorf(sqlstate.ProtocolViolation, "query has %d parameters, which exceeds the limit of %d", len(elements), maxParameterCount)
	}
	return len(elements), nil
}

// decodeArgument takes a JSON string as PostgreSQL's text format, as the driver sends it, and any other value as its
// JSON text.
func decodeArgument(value json.RawMessage) (argument sql.Argument) {
	switch value[0] {
	case 'n':
		argument.IsNull = true
	case '"':
		argument.Value = decodeString(value)
	default:
		argument.Value = string(value)
	}
	return argument
}

// decodeString requires a valid JSON string.
func decodeString(value json.RawMessage) string {
	if bytes.IndexByte(value, '\\') < 0 {
		return string(value[1 : len(value)-1])
	}
	var text string
	_ = json.Unmarshal(value, &text)
	return text
}
