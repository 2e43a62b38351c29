package main

import (
	"context"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

type budgetFlags struct {
	RUPerSecond  *int64    `name:"ru-per-second" placeholder:"N" help:"Sustained request units per second."`
	BurstRU      *int64    `name:"burst-ru" placeholder:"N" help:"Burst of request units."`
	StorageBytes *byteSize `placeholder:"SIZE" help:"Storage limit."`

	MaxRUPerSecond    *int64 `name:"max-ru-per-second" placeholder:"N" help:"Rate up to which cheap statements may use spare capacity; 0 for a hard ceiling."`
	AutoscaleRUPerDay *int64 `name:"autoscale-ru-per-day" placeholder:"N" help:"Request units above --ru-per-second in 24 hours; 0 for a hard ceiling."`
}

func (f budgetFlags) makeBudgetUpdate() adminapi.BudgetUpdate {
	return adminapi.BudgetUpdate{
		RUPerSecond: f.RUPerSecond, BurstRU: f.BurstRU, StorageBytes: (*int64)(f.StorageBytes), MaxRUPerSecond: f.MaxRUPerSecond, AutoscaleRUPerDay: f.AutoscaleRUPerDay,
	}
}

type defaultBudgetCommand struct {
	clientFlags
	budgetFlags
}

func (c *defaultBudgetCommand) Run(ctx context.Context, client *adminapi.Client) (err error) {
	var budget adminapi.Budget
	if c.budgetFlags == (budgetFlags{}) {
		budget, err = client.GetDefaultBudget(ctx)
	} else {
		budget, err = client.UpdateDefaultBudget(ctx, c.makeBudgetUpdate())
	}
	if err != nil {
		return err
	}
	return c.printResult(budget, [][]any{
		{"RU/S", "BURST RU", "STORAGE LIMIT", "MAX RU/S", "AUTOSCALE RU/DAY"},
		{budget.RUPerSecond, budget.BurstRU, formatSize(budget.StorageBytes), budget.MaxRUPerSecond, budget.AutoscaleRUPerDay},
	})
}

type listThrottledCommand struct{ clientFlags }

func (c *listThrottledCommand) Run(ctx context.Context, client *adminapi.Client) error {
	list, err := client.ListThrottledDatabases(ctx)
	if err != nil {
		return err
	}
	rows := [][]any{{"NAME", "RESOURCE"}}
	for _, database := range list.Databases {
		rows = append(rows, []any{database.Name, database.Resource})
	}
	return c.printResult(list, rows)
}

type operatorLoginCommand struct {
	databaseFlags
	Delete bool `help:"Delete the login instead."`
}

func (c *operatorLoginCommand) Run(ctx context.Context, client *adminapi.Client) error {
	if c.Delete {
		return client.DeleteOperatorLogin(ctx, c.Name)
	}
	login, err := client.CreateOperatorLogin(ctx, c.Name)
	if err != nil {
		return err
	}
	return c.printResult(login, [][]any{{login.ConnectionURI}})
}
