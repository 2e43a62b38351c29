package admin

import (
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/ingress"
)

func writeProblem(writer http.ResponseWriter, status int, detail string) {
	writer.Header().Set("Content-Type", "application/problem+json")
	writer.WriteHeader(status)
	// A write error means that the client has disconnected.
	_ = json.NewEncoder(writer).Encode(huma.NewError(status, detail))
}

// requireToken passes on the requests that carry one of the admin tokens, without the limits of an unauthenticated connection.
func requireToken(listTokens func() []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		isCorrect := slices.ContainsFunc(listTokens(), func(expected string) bool {
			return subtle.ConstantTimeCompare([]byte(token), []byte(expected)) == 1
		})
		if !isCorrect || token == "" || !strings.EqualFold(scheme, "Bearer") {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			writeProblem(writer, http.StatusUnauthorized, "the Authorization header does not hold the admin token as a bearer token")
			return
		}
		ingress.GetTicket(request.Context()).Release()
		controller := http.NewResponseController(writer)
		_, _ = controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})
		next.ServeHTTP(writer, request)
	})
}

// assumeJSON treats every body as JSON, because `curl -d` labels it as a form.
func assumeJSON(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Set("Content-Type", "application/json")
		next.ServeHTTP(writer, request)
	})
}

// ReportUnknownRoutes replaces the plain-text 404 and 405 responses of mux by problem documents. A path with an empty or a
// dot segment gets 404 too, because mux would redirect the request, with its method, to another resource.
func ReportUnknownRoutes(mux *http.ServeMux) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler, pattern := mux.Handler(request)
		if !adminapi.IsCleanPath(request.URL.EscapedPath()) {
			handler = http.NotFoundHandler()
		} else if pattern != "" {
			mux.ServeHTTP(writer, request)
			return
		}
		recorder := statusRecorder{ResponseWriter: writer}
		handler.ServeHTTP(&recorder, request)
		writeProblem(writer, recorder.status, fmt.Sprintf("no route for %.20s %.200s", request.Method, request.URL.Path))
	})
}

// statusRecorder keeps a response's headers, records its status and discards its body.
type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (r *statusRecorder) WriteHeader(status int) { r.status = status }

func (r *statusRecorder) Write(content []byte) (int, error) { return len(content), nil }
