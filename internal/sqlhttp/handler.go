// Package sqlhttp serves Neon's serverless driver: SQL over HTTP at POST /sql, and the wire protocol over a WebSocket
// at /v2. Both use the same sessions, passwords and budgets as a TCP connection.
package sqlhttp

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/rawio"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/tenant"
)

const (
	maxRequestSize = 16 << 20
	// decodedSizeFactor bounds the memory of a decoded request, relative to its JSON.
	decodedSizeFactor = 8
	// While its queries run, a request retains its JSON, the encoded parameters and the arguments, and decodedQuerySize for each query.
	retainedSizeFactor, decodedQuerySize = 3, 96
	// transferTimeout bounds reading a request, and is the least send timeout.
	transferTimeout = time.Minute
	// maxSendTimeout applies to a session without a send timeout.
	maxSendTimeout = 24 * time.Hour
	// refusalRatePerSecond is the rate of one database's requests over a limit above which their errors are delayed.
	refusalRatePerSecond = 200
)

// Handler serves both endpoints. The caller provides TLS.
type Handler struct {
	http.ServeMux
	engine       *sql.Engine
	wire         *pgwire.Server
	refusalPacer *tenant.RefusalPacer
	// knownLogins has the connection strings whose last login has succeeded. It only exempts a request from the queue of logins.
	knownLogins *otter.Cache[loginKey, struct{}]
	// connections counts those that have left net/http.
	connections        sync.WaitGroup
	drainContext       context.Context
	cancelDrainContext context.CancelFunc
}

// NewHandler returns a Handler. It takes over keep-alive connections only from a server with ingress.Controller.ConfigureHTTPServer,
// which must have an IdleTimeout and an ErrorLog.
func NewHandler(engine *sql.Engine, wire *pgwire.Server) *Handler {
	h := &Handler{engine: engine, wire: wire, refusalPacer: tenant.NewRefusalPacer(refusalRatePerSecond)}
	h.knownLogins = otter.Must(&otter.Options[loginKey, struct{}]{MaximumSize: maxKnownLoginCount})
	h.drainContext, h.cancelDrainContext = context.WithCancel(context.Background())
	h.HandleFunc("POST /sql", h.serveQuery)
	h.HandleFunc("OPTIONS /sql", servePreflight)
	h.HandleFunc("GET /v2", h.serveTunnel)
	return h
}

// StartDraining closes each connection that has left net/http, after its running request.
func (h *Handler) StartDraining() { h.cancelDrainContext() }

// Shutdown follows that of the servers. It drains the connections, until ctx is done.
func (h *Handler) Shutdown(ctx context.Context) {
	h.StartDraining()
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		h.connections.Wait()
		cancel()
	}()
	<-ctx.Done()
}

// servePreflight allows every origin: a request carries its own password, and no cookie.
func servePreflight(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set(allowOriginHeader, "*")
	writer.Header().Set("Access-Control-Allow-Headers", "*, Authorization")
	writer.Header().Set("Access-Control-Max-Age", "86400")
	writer.WriteHeader(http.StatusNoContent)
}

func (h *Handler) serveQuery(writer http.ResponseWriter, request *http.Request) {
	transfer := newTransfer(http.NewResponseController(writer))
	body := &streamedBody{writer: writer, transfer: transfer, source: http.MaxBytesReader(writer, request.Body, maxRequestSize)}
	defer body.limitReservation(0)
	x := &exchange{ctx: request.Context(), clientAddress: request.RemoteAddr, responder: body, transfer: transfer, body: body}
	for name, values := range request.Header {
		x.header.addField(name, values[0])
	}
	if h.answerQuery(x) {
		h.takeOverConnection(writer, request)
	}
}

// answerQuery answers every failure with status 400, the only one for which the driver keeps the SQLSTATE.
func (h *Handler) answerQuery(x *exchange) (hasSucceeded bool) {
	client, err := x.getCredentials()
	var login *sql.Login
	if err == nil {
		login, err = h.logIn(x, client)
	} else {
		// A connection that has left net/http has no other pacing. The error is the same if the wait fails.
		x.detachTask()
		_ = ingress.GetTicket(x.ctx).WaitForLogin(x.ctx, "")
	}
	if err == nil {
		err = x.runSession(login, client.parameters)
	}
	if err == nil {
		return true
	}
	if refusal := ingress.GetTicket(x.ctx).GetRefusal(); refusal != nil {
		err = refusal
	} else if sqlstate.HasCode(err, sqlstate.ConfigurationLimitExceeded) || sqlstate.HasCode(err, sqlstate.TooManyConnections) {
		x.detachTask()
		h.refusalPacer.DelayRefusal(x.ctx, client.databaseName)
	}
	body, _ := json.Marshal(makeErrorBody(sqlstate.Convert(err))) // It has only strings.
	_ = x.responder.sendResponse(http.StatusBadRequest, append(body, '\n'))
	return false
}

// runSession sends nothing if it fails.
func (x *exchange) runSession(login *sql.Login, parameters [][2]string) error {
	options := sql.SessionOptions{
		Parameters: parameters, IsSingleRequest: true, ClientAddress: x.clientAddress, Abort: x.transfer.abort,
		Client: &encoder{responder: x.responder, isRawText: x.header.rawTextOutput == "true", isArrayMode: x.header.arrayMode == "true"},
	}
	if c := x.connection; c != nil {
		options.Coroutine, options.IsDisconnected = c.task, func() bool { return rawio.IsClosedByPeer(c.socket) }
	}
	session, err := login.OpenSession(options)
	if err != nil {
		return err
	}
	defer session.Close()
	defer x.transfer.finish()
	ticket := ingress.GetTicket(x.ctx)
	ticket.Release()
	if err := ticket.GetRefusal(); err != nil {
		return err
	}
	if x.connection == nil {
		defer context.AfterFunc(x.ctx, func() { session.Interrupt(sql.ErrDisconnected) })()
	}
	text, err := x.readText(session)
	if err != nil {
		ticket.MarkIdle() // No session counts the connection while net/http waits for the rest of the body.
		return err
	}
	session.Resume()
	defer session.Suspend()
	request, err := decodeRequest(text)
	if err != nil {
		return err
	} else if x.body != nil {
		x.body.limitReservation(int64(len(text)*retainedSizeFactor + len(request.Queries)*decodedQuerySize))
	}
	if err := executeRequest(session, request, x.header.batchReadOnly == "true"); err != nil {
		return err
	}
	x.transfer.sendTimeout = max(transferTimeout, cmp.Or(session.GetSendTimeout(), maxSendTimeout))
	// The status has been sent, so a failure cannot be reported.
	_ = session.FlushLast()
	return nil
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
