package admin

import (
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/baltra/baltradb/internal/process"
)

// RegisterHealthCheck adds /healthz. listTokens returns nothing until the node has joined its cluster and serves. checkHealth, unless
// it is nil, says why the node should get no clients.
func RegisterHealthCheck(mux *http.ServeMux, listTokens func() []string, checkHealth func() error) {
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, request *http.Request) {
		if len(listTokens()) == 0 {
			writeProblem(writer, http.StatusServiceUnavailable, "the node has not joined its cluster yet")
			return
		}
		if checkHealth != nil {
			if err := checkHealth(); err != nil {
				writeProblem(writer, http.StatusServiceUnavailable, err.Error())
				return
			}
		}
		// This status passes a load balancer's check, and deploy/haproxy.lua reads it.
		if request.URL.Query().Has("load") && process.IsBusy() {
			writer.WriteHeader(http.StatusNonAuthoritativeInfo)
		}
		fmt.Fprintln(writer, "ok")
	})
}

// RegisterMonitoring adds the routes of every node: /healthz, /metrics and, behind the admin token, /debug/pprof/.
func RegisterMonitoring(mux *http.ServeMux, gatherer prometheus.Gatherer, listTokens func() []string, checkHealth func() error) {
	RegisterHealthCheck(mux, listTokens, checkHealth)
	mux.Handle("GET /metrics", promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}))
	for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET /debug/pprof/"+path, requireToken(listTokens, handler))
	}
}
