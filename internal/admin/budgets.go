package admin

import (
	"context"
	"net/http"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/tenant"
)

func (s *server) registerBudgetOperations() {
	const defaultBudgetPath = "/v1/default-budget"
	register(s.api, route{method: http.MethodGet, path: defaultBudgetPath, id: "get-default-budget",
		summary: "Get the budget of new databases"}, s.getDefaultBudget)
	register(s.api, route{method: http.MethodPatch, path: defaultBudgetPath, id: "update-default-budget",
		summary: "Change the budget of new databases"}, s.updateDefaultBudget)
	register(s.api, route{method: http.MethodGet, path: "/v1/throttled-databases", id: "list-throttled-databases",
		summary: "List the databases that were refused in the last 10 seconds"}, s.listThrottledDatabases)
	register(s.api, route{method: http.MethodPost, path: databasePath + "/operator-login", id: "create-operator-login",
		summary: "Create a login whose work is not charged to the database", status: http.StatusCreated}, s.createOperatorLogin)
	register(s.api, route{method: http.MethodDelete, path: databasePath + "/operator-login", id: "delete-operator-login",
		summary: "Delete a database's operator login"}, s.deleteOperatorLogin)
}

func convertBudget(budget admission.Budget) adminapi.Budget {
	return adminapi.Budget{
		RUPerSecond: budget.RUPerSecond, BurstRU: budget.BurstRU, StorageBytes: budget.MaxStorageSize,
		MaxRUPerSecond: budget.MaxRUPerSecond, AutoscaleRUPerDay: budget.AutoscaleRUPerDay,
	}
}

func (s *server) getDefaultBudget(ctx context.Context, _ *struct{}) (*body[adminapi.Budget], error) {
	budget, err := s.Tenants.GetDefaultBudget(ctx)
	return &body[adminapi.Budget]{convertBudget(budget)}, err
}

func (s *server) updateDefaultBudget(ctx context.Context, input *body[adminapi.BudgetUpdate]) (*body[adminapi.Budget], error) {
	budget, err := s.Tenants.UpdateDefaultBudget(ctx, convertSettings(adminapi.DatabaseSettings{Budget: &input.Body}))
	return &body[adminapi.Budget]{convertBudget(budget)}, err
}

func (s *server) listThrottledDatabases(ctx context.Context, _ *struct{}) (*body[adminapi.ThrottledDatabaseList], error) {
	throttles, err := s.Control.ListThrottles(ctx)
	return &body[adminapi.ThrottledDatabaseList]{adminapi.ThrottledDatabaseList{
		Databases: convertAll(throttles, func(throttle kv.Throttle) adminapi.ThrottledDatabase {
			return adminapi.ThrottledDatabase{Name: throttle.Database, Resource: string(throttle.Resource)}
		}),
	}}, err
}

type operatorLoginInput struct {
	Name string `path:"name"`
	RequestHost
}

func (s *server) createOperatorLogin(ctx context.Context, input *operatorLoginInput) (*body[adminapi.OperatorLogin], error) {
	password, err := s.Tenants.CreateOperatorLogin(ctx, input.Name)
	userName := tenant.MakeOperatorName(input.Name)
	return &body[adminapi.OperatorLogin]{adminapi.OperatorLogin{
		User: userName, Password: password, ConnectionURI: s.makeConnectionURI(input.RequestHost, input.Name, userName, password),
	}}, err
}

func (s *server) deleteOperatorLogin(ctx context.Context, input *nameInput) (*struct{}, error) {
	return nil, s.Tenants.DeleteOperatorLogin(ctx, input.Name)
}
