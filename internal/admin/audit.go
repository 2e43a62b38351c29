package admin

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/time/rate"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

const (
	auditMessage = "audit"
	// adminScope is the logged scope of an admin token.
	adminScope = "admin"
	// maxRefusalRecordsPerSecond bounds the log that a client without a valid token can cause.
	maxRefusalRecordsPerSecond = 10
)

// auditRecord describes one request. It never holds a token or a password.
type auditRecord struct {
	requestID, clientAddress, method, path string
	// scope is empty unless the request's token is valid.
	tokenID, scope string
	isStarted      bool
	// fields has the keys and values that the operation has added.
	fields []any
}

type auditRecordKey struct{}

func getAuditRecord(ctx context.Context) *auditRecord {
	return ctx.Value(auditRecordKey{}).(*auditRecord)
}

func recordCaller(ctx context.Context, tokenID, scope string) {
	record := getAuditRecord(ctx)
	record.tokenID, record.scope = tokenID, scope
}

func addAuditFields(ctx context.Context, keysAndValues ...any) {
	record := getAuditRecord(ctx)
	record.fields = append(record.fields, keysAndValues...)
}

// listSettingNames returns the JSON names of the fields that settings has, separated by commas.
func listSettingNames(settings adminapi.DatabaseSettings) string {
	var names []string
	for name, isSet := range map[string]bool{
		"password": settings.Password != nil, "read_only_password": settings.ReadOnlyPassword != nil, "budget": settings.Budget != nil,
		"suspended": settings.Suspended != nil, "delete_protection": settings.DeleteProtection != nil,
	} {
		if isSet {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return strings.Join(names, ",")
}

// makeAdminTokenID tells the admin tokens apart. It is too short to confirm a guess of a weak one.
func makeAdminTokenID(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return fmt.Sprintf("admin-%x", hash[:2])
}

func (r *auditRecord) write(logger *slog.Logger, stage string, keysAndValues ...any) {
	common := []any{"stage", stage, "request_id", r.requestID, "token_id", r.tokenID, "scope", r.scope, "client", r.clientAddress, "method", r.method, "path", r.path}
	logger.Info(auditMessage, slices.Concat(common, r.fields, keysAndValues)...)
}

// auditStart is a middleware of every operation. It logs a change before its effect, which a crash may separate from its result.
func (s *server) auditStart(request huma.Context, next func(huma.Context)) {
	record := getAuditRecord(request.Context())
	record.fields = append(record.fields, "operation", request.Operation().OperationID)
	if request.Method() != http.MethodGet && request.Operation().OperationID != "locate-databases" {
		record.isStarted = true
		record.write(s.Logger, "started")
	}
	next(request)
}

// auditResults logs the result of each change, of each request with a scoped token, and of each failed authentication.
func (s *server) auditResults(next http.Handler) http.Handler {
	refusalLimiter := rate.NewLimiter(maxRefusalRecordsPerSecond, maxRefusalRecordsPerSecond)
	var omittedCount atomic.Int64
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		record := &auditRecord{
			requestID: rand.Text(), clientAddress: request.RemoteAddr,
			method: fmt.Sprintf("%.20s", request.Method), path: fmt.Sprintf("%.200s", request.URL.Path),
		}
		response := &statusWriter{ResponseWriter: writer, status: http.StatusOK}
		next.ServeHTTP(response, request.WithContext(context.WithValue(request.Context(), auditRecordKey{}, record)))
		switch {
		case record.scope == "" && !refusalLimiter.Allow():
			omittedCount.Add(1)
		case record.scope == "":
			record.write(s.Logger, "refused", "status", response.status, "omitted_count", omittedCount.Swap(0))
		case record.isStarted || record.scope != adminScope:
			record.write(s.Logger, "finished", "status", response.status)
		}
	})
}

// statusWriter passes a response on, and records its status.
type statusWriter struct {
	http.ResponseWriter
	status int
}

func (w *statusWriter) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap lets huma set the deadline of the request's body.
func (w *statusWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
