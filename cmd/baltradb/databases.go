package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

type databaseCommands struct {
	Create     createDatabaseCommand  `cmd:"" help:"Create a database, empty or as a copy, and print its connection URI."`
	List       listDatabasesCommand   `cmd:"" help:"List all databases."`
	Show       showDatabaseCommand    `cmd:"" help:"Show a database's budget and usage."`
	Update     updateDatabaseCommand  `cmd:"" help:"Change a database's budget, passwords, suspension or delete protection."`
	Delete     deleteDatabaseCommand  `cmd:"" help:"Delete a database, at once and for good."`
	Statements listStatementsCommand  `cmd:"" help:"List a database's most expensive recent statements."`
	Isolate    isolateDatabaseCommand `cmd:"" help:"Give a database ranges of its own."`
	Check      checkIndexesCommand    `cmd:"" help:"Compare a database's indexes with their tables."`
	Import     importCommand          `cmd:"" help:"Copy PostgreSQL databases into new databases."`

	Snapshot snapshotCommands       `cmd:"" help:"Create, list and delete snapshots."`
	Restore  restoreDatabaseCommand `cmd:"" help:"Restore a database to a snapshot or a time. The replaced state becomes a snapshot."`

	Throttled     listThrottledCommand `cmd:"" help:"List the databases that were refused in the last 10 seconds."`
	DefaultBudget defaultBudgetCommand `cmd:"" help:"Show or change the budget of new databases."`
	OperatorLogin operatorLoginCommand `cmd:"" help:"Print a new connection URI whose work is not charged to the database, for exports and imports."`
}

type databaseFlags struct {
	Name string `arg:"" help:"Name of the database."`
	clientFlags
}

type settingsFlags struct {
	Password         *string `help:"Password. A new database gets a generated one by default."`
	ReadOnlyPassword *string `help:"A second password, whose sessions cannot write. An empty one deletes it."`
	Suspended        *bool   `negatable:"" help:"End open sessions and refuse new ones."`
	DeleteProtection *bool   `negatable:"" help:"Refuse the database's deletion."`
	budgetFlags
}

func (f settingsFlags) makeSettings() adminapi.DatabaseSettings {
	return adminapi.DatabaseSettings{
		Password:         f.Password,
		Budget:           new(f.makeBudgetUpdate()),
		ReadOnlyPassword: f.ReadOnlyPassword,
		Suspended:        f.Suspended,
		DeleteProtection: f.DeleteProtection,
	}
}

type createDatabaseCommand struct {
	databaseFlags
	settingsFlags
	Source    *string `placeholder:"NAME" help:"Copy the schema and rows of this database, by default the current ones."`
	Collation string  `placeholder:"LOCALE" help:"How text sorts by default: C.UTF-8 (code points, the default), en_US.UTF-8 (the GNU C library) or en-US (ICU)."`
	restorePointFlags
}

func (c *createDatabaseCommand) Run(ctx context.Context, client *adminapi.Client) error {
	var source *adminapi.Source
	if c.Source != nil {
		source = &adminapi.Source{Database: *c.Source, RestorePoint: adminapi.RestorePoint(c.restorePointFlags)}
	} else if c.restorePointFlags != (restorePointFlags{}) {
		return errors.New("--snapshot and --timestamp need --source")
	}
	database, err := client.SendCreateRequest(ctx, adminapi.CreateDatabaseRequest{Name: c.Name, DatabaseSettings: c.makeSettings(), Source: source, Collation: c.Collation})
	if err != nil {
		return err
	}
	return c.printResult(database, [][]any{
		{"name", database.Name}, {"id", database.ID}, {"password", database.Password}, {"connection URI", database.ConnectionURI},
	})
}

type listDatabasesCommand struct{ clientFlags }

func (c *listDatabasesCommand) Run(ctx context.Context, client *adminapi.Client) error {
	databases, err := adminapi.Collect(client.ListDatabases(ctx))
	if err != nil {
		return err
	}
	return c.printResult(adminapi.DatabasePage{Databases: databases}, tabulateDatabases(databases...))
}

type showDatabaseCommand struct{ databaseFlags }

func (c *showDatabaseCommand) Run(ctx context.Context, client *adminapi.Client) error {
	database, err := client.GetDatabase(ctx, c.Name)
	if err != nil {
		return err
	}
	return c.printResult(database, tabulateDatabases(database))
}

type updateDatabaseCommand struct {
	databaseFlags
	settingsFlags
}

func (c *updateDatabaseCommand) Run(ctx context.Context, client *adminapi.Client) error {
	database, err := client.UpdateDatabase(ctx, c.Name, c.makeSettings())
	if err != nil {
		return err
	}
	return c.printResult(database, tabulateDatabases(database))
}

type deleteDatabaseCommand struct{ databaseFlags }

func (c *deleteDatabaseCommand) Run(ctx context.Context, client *adminapi.Client) error {
	if err := client.DeleteDatabase(ctx, c.Name); err != nil {
		return err
	}
	return c.printResult(map[string]string{"deleted": c.Name}, [][]any{{"deleted", c.Name}})
}

type listStatementsCommand struct{ databaseFlags }

func (c *listStatementsCommand) Run(ctx context.Context, client *adminapi.Client) error {
	statements, err := client.ListStatements(ctx, c.Name)
	if err != nil {
		return err
	}
	rows := [][]any{{"RU", "EXECUTIONS", "STATEMENT"}}
	for _, statement := range statements {
		// Quoting keeps a tenant's control characters from the operator's terminal.
		rows = append(rows, []any{int64(statement.RequestUnits), statement.ExecutionCount, fmt.Sprintf("%.200q", statement.Text)})
	}
	return c.printResult(adminapi.StatementList{Statements: statements}, rows)
}

type isolateDatabaseCommand struct{ databaseFlags }

func (c *isolateDatabaseCommand) Run(ctx context.Context, client *adminapi.Client) error {
	ranges, err := client.IsolateDatabase(ctx, c.Name)
	if err != nil {
		return err
	}
	return c.printRanges(ranges)
}

type checkIndexesCommand struct{ databaseFlags }

func (c *checkIndexesCommand) Run(ctx context.Context, client *adminapi.Client) error {
	report, err := client.CheckIndexes(ctx, c.Name)
	if err != nil {
		return err
	}
	if len(report.Inconsistencies) == 0 {
		return c.printResult(report, [][]any{{"Every index matches its table."}})
	}
	var rows [][]any
	for _, inconsistency := range report.Inconsistencies {
		// Quoting keeps the control characters of a tenant's names from the operator's terminal.
		rows = append(rows, []any{fmt.Sprintf("%q", inconsistency)})
	}
	if err := c.printResult(report, rows); err != nil {
		return err
	}
	return fmt.Errorf("found %d inconsistent indexes", len(rows))
}

func tabulateDatabases(databases ...adminapi.Database) [][]any {
	rows := [][]any{{"NAME", "ID", "RU/S", "BURST RU", "STORAGE LIMIT", "STORAGE", "RU USED", "THROTTLED", "SUSPENDED", "PROTECTED", "MAX RU/S", "AUTOSCALE RU/DAY"}}
	for _, database := range databases {
		budget, usage := database.Budget, database.Usage
		rows = append(rows, []any{
			database.Name, database.ID, budget.RUPerSecond, budget.BurstRU, formatSize(budget.StorageBytes),
			formatSize(usage.StorageBytes), usage.RequestUnits, usage.ThrottledRequests, database.Suspended, database.DeleteProtection,
			budget.MaxRUPerSecond, budget.AutoscaleRUPerDay,
		})
	}
	return rows
}

func formatSize(size int64) string { return humanize.IBytes(uint64(max(size, 0))) }
