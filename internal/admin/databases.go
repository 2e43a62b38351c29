package admin

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/process"
	"github.com/baltra/baltradb/internal/tenant"
)

const databasePath = "/v1/databases/{name}"

type nameInput struct {
	Name string `path:"name"`
}

type createInput struct {
	Body adminapi.CreateDatabaseRequest
	RequestHost
}

// RequestHost is embedded in the input of an operation that returns a connection URI.
type RequestHost struct{ host string }

// Resolve records the host name by which the client reached this node.
func (i *RequestHost) Resolve(ctx huma.Context) []error {
	i.host = (&url.URL{Host: ctx.Host()}).Hostname()
	return nil
}

type updateInput struct {
	Name    string `path:"name"`
	Body    adminapi.DatabaseSettings
	RawBody []byte
}

// Resolve gives a read_only_password of null the meaning of the empty string, as JSON Merge Patch does.
func (i *updateInput) Resolve(huma.Context) []error {
	var fields map[string]json.RawMessage
	if json.Unmarshal(i.RawBody, &fields) == nil && string(fields["read_only_password"]) == "null" {
		i.Body.ReadOnlyPassword = new("")
	}
	return nil
}

func (s *server) registerDatabaseOperations() {
	register(s.api, route{method: http.MethodPost, path: "/v1/databases", id: "create-database",
		summary: "Create a database, empty or as a copy", status: http.StatusCreated, timeout: copyTimeout}, s.createDatabase)
	register(s.api, route{method: http.MethodGet, path: "/v1/databases", id: "list-databases",
		summary: "List databases"}, s.listDatabases)
	register(s.api, route{method: http.MethodGet, path: databasePath, id: "get-database",
		summary: "Get a database's budget and usage"}, s.getDatabase)
	register(s.api, route{method: http.MethodPatch, path: databasePath, id: "update-database",
		summary: "Change a database's budget, passwords, suspension or delete protection"}, s.updateDatabase)
	register(s.api, route{method: http.MethodDelete, path: databasePath, id: "delete-database",
		summary: "Delete a database"}, s.deleteDatabase)
	register(s.api, route{method: http.MethodGet, path: databasePath + "/statements", id: "list-statements",
		summary: "List a database's most expensive statements on this query node"}, s.listStatements)
	register(s.api, route{method: http.MethodPost, path: databasePath + "/check-indexes", id: "check-indexes",
		summary: "Compare a database's indexes with their tables", timeout: time.Hour}, s.checkIndexes)
}

func (s *server) createDatabase(ctx context.Context, input *createInput) (_ *body[adminapi.CreatedDatabase], err error) {
	name, settings := input.Body.Name, convertSettings(input.Body.DatabaseSettings)
	var header kv.Header
	var password string
	settings.Collation = input.Body.Collation
	if source := input.Body.Source; source != nil && settings.Collation != "" {
		err = fmt.Errorf("%w: collation cannot be combined with source, whose collation the copy has", tenant.ErrInvalidArgument)
	} else if source != nil {
		header, password, err = s.Tenants.CloneDatabase(ctx, name, settings, source.Database, tenant.RestorePoint(source.RestorePoint))
	} else {
		header, password, err = s.Tenants.CreateDatabase(ctx, name, settings)
	}
	if err != nil {
		return nil, err
	}
	database := s.convertDatabase(kv.DatabaseInfo{Name: name, Header: header})
	return &body[adminapi.CreatedDatabase]{adminapi.CreatedDatabase{
		Name: name, ID: database.ID, Password: password, ConnectionURI: s.makeConnectionURI(input.RequestHost, name, name, password), Budget: database.Budget,
	}}, nil
}

func (s *server) makeConnectionURI(request RequestHost, databaseName, userName, password string) string {
	address := replacePort(process.ReplaceWildcardHost(strings.ReplaceAll(s.SQLAddress, "{database}", databaseName), request.host), s.findAffinityPort(databaseName))
	uri := adminapi.MakeUserConnectionURI(address, databaseName, userName, password)
	if s.RequiresTLS {
		uri += "?sslmode=require"
	}
	return uri
}

func (s *server) listDatabases(ctx context.Context, input *pageInput) (*body[adminapi.DatabasePage], error) {
	databases, err := s.Tenants.ListDatabases(ctx, input.After, input.Limit+1)
	if err != nil {
		return nil, err
	}
	var next string
	if len(databases) > input.Limit {
		databases = databases[:input.Limit]
		next = databases[input.Limit-1].Name
	}
	return &body[adminapi.DatabasePage]{adminapi.DatabasePage{Databases: convertAll(databases, s.convertDatabase), Next: next}}, nil
}

func (s *server) getDatabase(ctx context.Context, input *nameInput) (*body[adminapi.Database], error) {
	database, err := s.Tenants.GetDatabase(ctx, input.Name)
	return &body[adminapi.Database]{s.convertDatabase(database)}, err
}

func (s *server) updateDatabase(ctx context.Context, input *updateInput) (*body[adminapi.Database], error) {
	header, err := s.Tenants.UpdateDatabase(ctx, input.Name, convertSettings(input.Body))
	// A suspension has taken effect even if its upload has failed.
	if header.IsSuspended {
		s.EndSessions(input.Name, header.Incarnation, kv.NewSuspendedError(), 0)
	}
	if err != nil {
		return nil, err
	}
	return s.getDatabase(ctx, &nameInput{input.Name})
}

func (s *server) deleteDatabase(ctx context.Context, input *nameInput) (*struct{}, error) {
	return nil, s.Tenants.DeleteDatabase(ctx, input.Name)
}

func (s *server) listStatements(ctx context.Context, input *nameInput) (*body[adminapi.StatementList], error) {
	info, err := s.Tenants.GetDatabase(ctx, input.Name)
	if err != nil {
		return nil, err
	}
	return &body[adminapi.StatementList]{adminapi.StatementList{Statements: s.ListStatements(input.Name, info.Header.Incarnation)}}, nil
}

func (s *server) checkIndexes(ctx context.Context, input *nameInput) (*body[adminapi.IndexReport], error) {
	inconsistencies, err := s.CheckIndexes(ctx, input.Name)
	return &body[adminapi.IndexReport]{adminapi.IndexReport{Inconsistencies: append([]string{}, inconsistencies...)}}, err
}

func convertSettings(settings adminapi.DatabaseSettings) tenant.Settings {
	converted := tenant.Settings{
		Password: settings.Password, ReadOnlyPassword: settings.ReadOnlyPassword, IsSuspended: settings.Suspended, IsDeleteProtected: settings.DeleteProtection,
	}
	if budget := settings.Budget; budget != nil {
		converted.RUPerSecond, converted.BurstRU, converted.MaxStorageSize = budget.RUPerSecond, budget.BurstRU, budget.StorageBytes
		converted.MaxRUPerSecond, converted.AutoscaleRUPerDay = budget.MaxRUPerSecond, budget.AutoscaleRUPerDay
	}
	return converted
}

func (s *server) convertDatabase(database kv.DatabaseInfo) adminapi.Database {
	// A version is unique only among databases of one name.
	id := sha256.Sum256(fmt.Appendf(nil, "%s/%d", database.Name, database.Header.GetCreationVersion()))
	usage := database.Usage
	return adminapi.Database{
		Name:   database.Name,
		ID:     fmt.Sprintf("%x", id[:16]),
		Budget: convertBudget(database.Header.Budget),
		Usage: adminapi.Usage{
			RequestUnits:      int64(math.Ceil(usage.Cost.ToRequestUnits())),
			StorageBytes:      usage.StorageBytes,
			ThrottledRequests: usage.ThrottledRequestCount,
		},
		AffinityPort: s.findAffinityPort(database.Name),
		Suspended:    database.Header.IsSuspended, DeleteProtection: database.Header.IsDeleteProtected, HasReadOnlyPassword: database.Header.ReadOnlyVerifier != nil,
	}
}
