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
	"strconv"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/tenant"
)

const (
	maxRequestSize = 16 << 20
	// decodedSizeFactor bounds the memory of a decoded request, relative to its JSON.
	decodedSizeFactor = 8
	// transferTimeout bounds reading a request, and writing a response.
	transferTimeout = time.Minute
	// refusalRatePerSecond is the rate of one database's requests over a limit above which their errors are delayed.
	refusalRatePerSecond = 200
)

type handler struct {
	engine       *sql.Engine
	wire         *pgwire.Server
	refusalPacer *tenant.RefusalPacer
	logins       *otter.Cache[loginKey, *sql.LoginRecord]
}

// NewHandler returns the handler of both endpoints. The caller provides TLS.
func NewHandler(engine *sql.Engine, wire *pgwire.Server) http.Handler {
	h, router := &handler{engine: engine, wire: wire, refusalPacer: tenant.NewRefusalPacer(refusalRatePerSecond), logins: newLoginCache()}, http.NewServeMux()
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

// serveQuery answers every failure with status 400, the only one for which the driver keeps the SQLSTATE.
func (h *handler) serveQuery(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	credentials, err := parseCredentials(request.Header.Get("Neon-Connection-String"))
	if err == nil {
		err = h.runRequest(writer, request, credentials)
	}
	if err == nil {
		return
	}
	if sqlstate.HasCode(err, sqlstate.ConfigurationLimitExceeded) || sqlstate.HasCode(err, sqlstate.TooManyConnections) {
		h.refusalPacer.DelayRefusal(request.Context(), credentials.databaseName)
	}
	writer.WriteHeader(http.StatusBadRequest)
	_ = json.NewEncoder(writer).Encode(makeErrorBody(sqlstate.Convert(err)))
}

func (h *handler) runRequest(writer http.ResponseWriter, request *http.Request, credentials credentials) error {
	options := sql.SessionOptions{Parameters: credentials.parameters, IsSingleRequest: true, Client: &encoder{
		writer:      writer,
		isRawText:   request.Header.Get("Neon-Raw-Text-Output") == "true",
		isArrayMode: request.Header.Get("Neon-Array-Mode") == "true",
	}}
	options.ClientAddress = request.RemoteAddr
	body := chargedReader{source: http.MaxBytesReader(writer, request.Body, maxRequestSize)}
	defer body.release()
	getText := sync.OnceValues(func() ([]byte, error) { return readBody(writer, &body) })
	return h.runWithLogin(request.Context(), credentials, func(login *sql.Login, awaitLogin func() error) error {
		options.AwaitLogin = awaitLogin
		session, err := login.OpenSession(options)
		if err != nil {
			return err
		}
		defer session.Close()
		if awaitLogin != nil {
			go func() {
				if awaitLogin() != nil {
					session.Interrupt(errLoginOutdated)
				}
			}()
		}
		if body.account == nil {
			body.account, body.source = session.GetMemoryAccount(), admission.NewPacedReader(body.source, session.PaceInput)
		}
		text, err := getText()
		if err != nil {
			return err
		}
		return answerRequest(session, request, text)
	})
}

func readBody(writer http.ResponseWriter, body io.Reader) ([]byte, error) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(transferTimeout))
	text, err := io.ReadAll(body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "request body exceeds the limit of %d bytes", maxRequestSize)
	} else if err != nil {
		return nil, err
	}
	_ = http.NewResponseController(writer).SetReadDeadline(time.Time{})
	return text, nil
}

// answerRequest sends nothing if it fails.
func answerRequest(session *sql.Session, request *http.Request, text []byte) error {
	defer context.AfterFunc(request.Context(), func() { session.Interrupt(sql.ErrDisconnected) })()
	session.Resume()
	defer session.Suspend()
	if err := executeRequest(session, text, request.Header); err != nil {
		return err
	}
	if err := session.RequireLogin(); err != nil {
		return err
	}
	// The status has been sent, so a failure cannot be reported.
	_ = session.Flush()
	return nil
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

func (r *chargedReader) release() {
	if r.reservedSize > 0 {
		r.account.Release(r.reservedSize)
	}
}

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
