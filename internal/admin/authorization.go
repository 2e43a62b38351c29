package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/admin/tokens"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/tenant"
)

const (
	createDatabaseOperation = "create-database"
	deleteDatabaseOperation = "delete-database"
)

// operationsByScope lists all that a scoped token may call, so a new operation needs an admin token.
var operationsByScope = map[string][]string{
	// These return no credential, no statement text and no hash key.
	adminapi.ReadOnlyScope: {
		"list-databases", "get-database", "list-snapshots", "list-database-ranges", "list-hot-databases", "list-throttled-databases",
		"get-default-budget", "get-status", "list-nodes", "list-ranges", "get-backup-status", "get-backup-store", "get-upgrade-status", "get-recovery",
	},
	// These reach their database only through kv.Cluster, which applies kv.WithPinnedDatabase.
	adminapi.DatabaseScope: {
		createDatabaseOperation, "get-database", "update-database", deleteDatabaseOperation, "list-statements",
		"create-snapshot", "list-snapshots", "delete-snapshot", "restore-database",
	},
}

func makeForbiddenError(format string, arguments ...any) error {
	return huma.Error403Forbidden(fmt.Sprintf(format, arguments...))
}

// authorize is a middleware of every operation.
func (s *server) authorize(request huma.Context, next func(huma.Context)) {
	operationID, name := request.Operation().OperationID, request.Param("name")
	ctx, err := authorizeOperation(request.Context(), operationID, name)
	if err != nil {
		// A write error means that the client has disconnected.
		_ = huma.WriteErr(s.api, request, http.StatusForbidden, err.Error())
		return
	}
	next(huma.WithContext(request, ctx))
}

// authorizeOperation returns the context in which the request's token may call operationID on the database in its path.
func authorizeOperation(ctx context.Context, operationID, name string) (context.Context, error) {
	token := getScopedToken(ctx)
	switch {
	case token == nil:
		return ctx, nil
	case !slices.Contains(operationsByScope[token.Scope], operationID):
		return nil, makeForbiddenError("a token of scope %s cannot call %s", token.Scope, operationID)
	case token.Scope == adminapi.ReadOnlyScope, operationID == createDatabaseOperation:
		return ctx, nil
	case operationID == deleteDatabaseOperation && name == token.Database.Name:
		return nil, makeForbiddenError("the token can delete only its clones")
	}
	return pinDatabase(ctx, token, name)
}

// pinDatabase fails alike for a missing database and for another tenant's.
func pinDatabase(ctx context.Context, token *tokens.Token, name string) (context.Context, error) {
	pinned, isFound := token.FindDatabase(name)
	if !isFound {
		return nil, makeForbiddenError("the token is limited to the database %q and the clones that it has created", token.Database.Name)
	}
	return kv.WithPinnedDatabase(ctx, pinned), nil
}

// authorizeSettings leaves the limits and controls of a database to the operator.
func authorizeSettings(ctx context.Context, settings adminapi.DatabaseSettings) error {
	passwords := adminapi.DatabaseSettings{Password: settings.Password, ReadOnlyPassword: settings.ReadOnlyPassword}
	if getScopedToken(ctx) != nil && settings != passwords {
		return makeForbiddenError("the token can set only password and read_only_password")
	}
	return nil
}

// createScopedClone creates a clone with the budget of its source, and adds it to the scope of token.
func (s *server) createScopedClone(ctx context.Context, token *tokens.Token, request adminapi.CreateDatabaseRequest) (header kv.Header, password string, err error) {
	if prefix := token.Database.Name + "-"; request.Source == nil || !strings.HasPrefix(request.Name, prefix) || !tenant.IsValidName(request.Name) {
		return header, "", makeForbiddenError("the token can create only a clone, with a source and a valid name that starts with %q", prefix)
	} else if err := authorizeSettings(ctx, request.DatabaseSettings); err != nil {
		return header, "", err
	}
	sourceContext, err := pinDatabase(ctx, token, request.Source.Database)
	if err != nil {
		return header, "", err
	}
	source, err := s.Tenants.GetDatabase(sourceContext, request.Source.Database)
	if err != nil {
		return header, "", err
	} else if source.Header.IsSuspended {
		return header, "", makeForbiddenError("the token cannot clone the suspended database %q", source.Name)
	}
	settings, budget := convertSettings(request.DatabaseSettings), source.Header.Budget
	settings.RUPerSecond, settings.BurstRU, settings.MaxStorageSize = &budget.RUPerSecond, &budget.BurstRU, &budget.MaxStorageSize
	settings.MaxRUPerSecond, settings.AutoscaleRUPerDay = &budget.MaxRUPerSecond, &budget.AutoscaleRUPerDay

	reservationID, err := s.Tokens.ReserveClone(ctx, token.ID, request.Name)
	if err != nil {
		return header, "", err
	}
	header, password, err = s.Tenants.CloneDatabase(sourceContext, request.Name, settings, source.Name, tenant.RestorePoint(request.Source.RestorePoint))
	if err == nil {
		// The clone exists, so a client that has disconnected must still get it.
		confirmContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), defaultTimeout)
		defer cancel()
		err = s.Tokens.ConfirmClone(confirmContext, token.ID, reservationID, header.GetCreationVersion())
	} else if convertError(err).GetStatus() != http.StatusServiceUnavailable {
		// If this fails, the reservation expires.
		_ = s.Tokens.CancelClone(ctx, token.ID, reservationID)
	}
	return header, password, err
}
