package sqlhttp

import (
	"bytes"
	"encoding/json"
	"unicode/utf8"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// requestBody is one query, or a batch of them that runs as one transaction.
type requestBody struct {
	queryBody
	Queries []queryBody `json:"queries"`
}

type queryBody struct {
	Query      *string           `json:"query"`
	Parameters []json.RawMessage `json:"params"`
}

// executeRequest leaves the response in the session's output.
func executeRequest(session *sql.Session, text []byte, isReadOnly bool) error {
	// The JSON decoder would replace each invalid byte by U+FFFD.
	if !utf8.Valid(text) {
		return sqlstate.Errorf(sqlstate.CharacterNotInRepertoire, "request body is not valid UTF-8")
	}
	var body requestBody
	if err := json.Unmarshal(text, &body); err != nil {
		return sqlstate.Errorf(sqlstate.ProtocolViolation, "request body is not valid: %v", err)
	}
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
		if err := executeQuery(session, query, index == len(body.Queries)-1); err != nil {
			return err
		}
	}
	session.Output = append(session.Output, "]}"...)
	return checkFinished(session)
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
	arguments := make([]sql.Argument, len(query.Parameters))
	for index, parameter := range query.Parameters {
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
