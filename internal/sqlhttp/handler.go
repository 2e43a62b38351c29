// Package sqlhttp serves Neon's serverless driver: SQL over HTTP at POST /sql, and the wire protocol over a WebSocket
// at /v2. Both use the same sessions, passwords and budgets as a TCP connection.
package sqlhttp

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	maxRequestSize = 16 << 20
	// decodedSizeFactor bounds the memory of a decoded request, relative to its JSON.
	decodedSizeFactor = 8
	// transferTimeout bounds reading a request, and writing a response.
	transferTimeout = time.Minute
)

var errDisconnected = &sqlstate.Error{
	Severity: sql.SeverityFatal, Code: sqlstate.QueryCanceled, Message: "canceling statement because the client disconnected",
}

type handler struct {
	engine *sql.Engine
	wire   *pgwire.Server
}

// NewHandler returns the handler of both endpoints. The caller provides TLS.
func NewHandler(engine *sql.Engine, wire *pgwire.Server) http.Handler {
	h, router := &handler{engine: engine, wire: wire}, http.NewServeMux()
	router.HandleFunc("POST /sql", h.serveQuery)
	router.HandleFunc("OPTIONS /sql", servePreflight)
	router.HandleFunc("GET /v2", h.serveTunnel)
	return router
}

// servePreflight allows every origin: a request carries its own password, and no cookie.
func servePreflight(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	writer.Header().Set("Access-Control-Allow-Headers", "*, Authorization")
	writer.Header().Set("Access-Control-Max-Age", "86400")
	writer.WriteHeader(http.StatusNoContent)
}

func (h *handler) serveTunnel(writer http.ResponseWriter, request *http.Request) {
	socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{OriginPatterns: []string{"*"}})
	if err == nil {
		h.wire.ServeTunnel(websocket.NetConn(context.Background(), socket, websocket.MessageBinary))
	}
}

// serveQuery answers every failure with status 400, the only one for which the driver keeps the SQLSTATE.
func (h *handler) serveQuery(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	if err := h.runRequest(writer, request); err != nil {
		writer.WriteHeader(http.StatusBadRequest)
		_ = json.NewEncoder(writer).Encode(makeErrorBody(sqlstate.Convert(err)))
	}
}

func (h *handler) runRequest(writer http.ResponseWriter, request *http.Request) error {
	session, err := h.openSession(request, &encoder{
		writer:      writer,
		isRawText:   request.Header.Get("Neon-Raw-Text-Output") == "true",
		isArrayMode: request.Header.Get("Neon-Array-Mode") == "true",
	})
	if err != nil {
		return err
	}
	defer session.Close()
	defer context.AfterFunc(request.Context(), func() { session.Interrupt(errDisconnected) })()

	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(transferTimeout))
	body := chargedReader{source: http.MaxBytesReader(writer, request.Body, maxRequestSize), account: session.GetMemoryAccount()}
	defer body.release()
	text, err := io.ReadAll(&body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "request body exceeds the limit of %d bytes", maxRequestSize)
	} else if err != nil {
		return err
	}
	_ = http.NewResponseController(writer).SetReadDeadline(time.Time{})

	session.Resume()
	if err := executeRequest(session, text, request.Header); err != nil {
		return err
	}
	// The status has been sent, so a failure cannot be reported.
	_ = session.Flush()
	session.Suspend()
	return nil
}

func (h *handler) openSession(request *http.Request, client sql.Client) (*sql.Session, error) {
	// The error of url.Parse is not shown, because it quotes the password.
	address, err := url.Parse(request.Header.Get("Neon-Connection-String"))
	if err != nil || address.User == nil {
		return nil, sqlstate.Errorf(sqlstate.InvalidAuthorizationSpecification,
			"the header Neon-Connection-String must have the form postgres://NAME:PASSWORD@HOST/NAME")
	}
	userName := address.User.Username()
	login, err := h.engine.StartLogin(request.Context(), userName, cmp.Or(strings.TrimPrefix(address.Path, "/"), userName))
	if err != nil {
		return nil, err
	}
	password, _ := address.User.Password()
	if err := login.CheckPassword(request.Context(), password); err != nil {
		return nil, err
	}
	return login.OpenSession(sql.SessionOptions{
		Client: client, Parameters: pgwire.ParseOptions(address.Query().Get("options")), IsSingleRequest: true,
	})
}

// chargedReader charges the tenant for a request as it arrives.
type chargedReader struct {
	source       io.Reader
	account      *admission.MemoryAccount
	reservedSize int64
}

func (r *chargedReader) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination)
	if err := r.account.Reserve(int64(count * decodedSizeFactor)); err != nil {
		return 0, err
	}
	r.reservedSize += int64(count * decodedSizeFactor)
	return count, err
}

func (r *chargedReader) release() { r.account.Release(r.reservedSize) }

// errorBody has the field names of node-postgres's DatabaseError.
type errorBody struct {
	Message    string `json:"message"`
	Code       string `json:"code"`
	Severity   string `json:"severity"`
	Detail     string `json:"detail,omitempty"`
	Hint       string `json:"hint,omitempty"`
	Position   string `json:"position,omitempty"`
	Where      string `json:"where,omitempty"`
	Schema     string `json:"schema,omitempty"`
	Table      string `json:"table,omitempty"`
	Column     string `json:"column,omitempty"`
	DataType   string `json:"dataType,omitempty"`
	Constraint string `json:"constraint,omitempty"`
	Routine    string `json:"routine,omitempty"`
}

func makeErrorBody(err *sqlstate.Error) errorBody {
	body := errorBody{
		Message: err.Message, Code: string(err.Code), Severity: cmp.Or(err.Severity, "ERROR"), Detail: err.Detail,
		Hint: err.Hint, Where: err.Where, Schema: err.Schema, Table: err.Table, Column: err.Column,
		DataType: err.DataType, Constraint: err.Constraint, Routine: err.Routine,
	}
	if err.Position > 0 {
		body.Position = strconv.Itoa(err.Position)
	}
	return body
}
