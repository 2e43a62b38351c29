// Package admin serves the admin API: database life cycle, cluster inspection, health, metrics and profiling.
package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/tenant"
)

const (
	defaultTimeout = 30 * time.Second
	securityScheme = "bearer"
)

// Config holds the dependencies of the API.
type Config struct {
	Tenants     *tenant.Service
	Control     *control.Client
	BackupStore *backup.ClusterStore
	// ListTokens returns the tokens that authorize requests.
	ListTokens func() []string
	// ListStatements returns a database's most expensive statements on this node.
	ListStatements func(name string, incarnation kv.Version) []adminapi.Statement
	// CheckIndexes describes each index of a database that differs from its table.
	CheckIndexes func(ctx context.Context, name string) ([]string, error)
	// EndSessions is sql.Engine.EndSessions.
	EndSessions func(name string, incarnation kv.Version, cause *sqlstate.Error, minIdleTime time.Duration)
	// SQLAddress is the host and port in connection URIs. An unspecified host is replaced by that of the request.
	SQLAddress string
	// AffinityPorts, unless empty, replaces the port of SQLAddress by one that depends on the database.
	AffinityPorts PortRange
	// RequiresTLS adds sslmode=require to connection URIs.
	RequiresTLS bool
}

type server struct {
	Config
	api huma.API
}

// body is the input or output of an operation that has only a body.
type body[Document any] struct{ Body Document }

// pageInput holds the query parameters of a list.
type pageInput struct {
	Limit int    `query:"limit" default:"100" minimum:"1" maximum:"10000"`
	After string `query:"after" doc:"The next field of the previous page."`
}

// RegisterAPI adds the /v1 routes, which need the admin token, and the OpenAPI document, which does not.
func RegisterAPI(mux *http.ServeMux, config Config) {
	apiConfig := huma.DefaultConfig("baltradb admin API", "1")
	// The default documentation page loads scripts from a third party, and the default hook adds fields to responses.
	apiConfig.DocsPath, apiConfig.SchemasPath, apiConfig.CreateHooks = "", "", nil
	apiConfig.Components.SecuritySchemes = map[string]*huma.SecurityScheme{securityScheme: {Type: "http", Scheme: "bearer"}}
	apiConfig.Security = []map[string][]string{{securityScheme: {}}}

	apiMux := http.NewServeMux()
	s := &server{Config: config, api: humago.New(apiMux, apiConfig)}
	s.registerDatabaseOperations()
	s.registerBudgetOperations()
	s.registerRestoreOperations()
	s.registerBackupOperations()
	s.registerClusterOperations()
	s.registerRecoveryOperations()
	s.registerUpgradeOperations()

	mux.Handle("GET /openapi.json", apiMux)
	mux.Handle("GET /openapi.yaml", apiMux)
	mux.Handle("/v1/", requireToken(config.ListTokens, assumeJSON(ReportUnknownRoutes(apiMux))))
}

// route describes an operation. A zero status means 200, or 204 without a body; a zero timeout means defaultTimeout.
type route struct {
	method, path, id, summary string
	status                    int
	timeout                   time.Duration
}

func register[Input, Output any](api huma.API, r route, handle func(context.Context, *Input) (*Output, error)) {
	operation := huma.Operation{Method: r.method, Path: r.path, OperationID: r.id, Summary: r.summary, DefaultStatus: r.status}
	huma.Register(api, operation, func(ctx context.Context, input *Input) (*Output, error) {
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(r.timeout, defaultTimeout))
		defer cancel()
		output, err := handle(ctx, input)
		if err != nil {
			return nil, convertError(err)
		}
		return output, nil
	})
}

// convertError maps err to a problem document. Whatever is not known to have had no effect becomes a 503.
func convertError(err error) error {
	_, isProblem := errors.AsType[huma.StatusError](err)
	switch {
	case isProblem:
		return err
	case errors.Is(err, tenant.ErrInvalidArgument), errors.Is(err, kv.ErrBeforeHistory), errors.Is(err, kv.ErrHistoryGap),
		errors.Is(err, kv.ErrHistoryMissing):
		return huma.Error400BadRequest(err.Error())
	case errors.Is(err, kv.ErrDatabaseNotFound), sqlstate.HasCode(err, sqlstate.DatabaseDropped):
		return huma.Error404NotFound(kv.ErrDatabaseNotFound.Error())
	case errors.Is(err, control.ErrNodeNotFound), errors.Is(err, control.ErrRangeNotFound), errors.Is(err, control.ErrNoRecovery), errors.Is(err, kv.ErrSnapshotNotFound):
		return huma.Error404NotFound(err.Error())
	case errors.Is(err, kv.ErrDatabaseExists), errors.Is(err, control.ErrRecoveryRefused), errors.Is(err, kv.ErrDeleteProtected), errors.Is(err, control.ErrUpgradeIncomplete),
		errors.Is(err, kv.ErrLoadAborted), errors.Is(err, kv.ErrTooManySnapshots), errors.Is(err, tenant.ErrSourceChanged), errors.Is(err, tenant.ErrNoHistory):
		return huma.Error409Conflict(err.Error())
	case errors.Is(err, kv.ErrDiskFull):
		return huma.NewError(http.StatusInsufficientStorage, err.Error())
	}
	return huma.Error503ServiceUnavailable("the outcome is unknown: " + err.Error())
}

func convertAll[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}
