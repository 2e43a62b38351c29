package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

const (
	clearScreen    = "\x1b[H\x1b[2J"
	minTopInterval = 100 * time.Millisecond
	topTimeout     = 10 * time.Second
)

type topCommand struct {
	Interval time.Duration `default:"2s" help:"Time between updates."`
	Limit    int           `default:"15" help:"Number of databases to show."`
	Once     bool          `help:"Print one view and exit. This is the default unless the output is a terminal."`
	clientFlags
}

// topView is one update of the display.
type topView struct {
	Status    adminapi.Status `json:"status"`
	Nodes     []adminapi.Node `json:"nodes"`
	Databases []topDatabase   `json:"databases"`
}

type topDatabase struct {
	adminapi.Database
	RUPerSecond float64 `json:"ru_per_second"`
}

func (c *topCommand) Run(ctx context.Context, client *adminapi.Client) error {
	output, err := os.Stdout.Stat()
	isLive := err == nil && output.Mode()&os.ModeCharDevice != 0 && !c.Once && !c.JSON
	for {
		view, err := c.loadView(ctx, client)
		if !isLive {
			if err != nil {
				return err
			}
			return c.printResult(view, view.tabulate())
		}
		fmt.Print(clearScreen)
		if err != nil {
			fmt.Println(err)
		} else if err := printTable(view.tabulate()); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(max(c.Interval, minTopInterval)):
		}
	}
}

func (c *topCommand) loadView(ctx context.Context, client *adminapi.Client) (view topView, err error) {
	ctx, cancel := context.WithTimeout(ctx, topTimeout)
	defer cancel()
	if view.Status, err = client.GetStatus(ctx); err != nil {
		return view, err
	}
	if view.Nodes, err = client.ListNodes(ctx); err != nil {
		return view, err
	}
	hotDatabases, err := client.ListHotDatabases(ctx, c.Limit)
	for _, hot := range hotDatabases {
		// A database that was deleted since is left out.
		if database, err := client.GetDatabase(ctx, hot.Name); err == nil {
			view.Databases = append(view.Databases, topDatabase{database, hot.RUPerSecond})
		}
	}
	return view, err
}

func (v topView) tabulate() [][]any {
	separator := [][]any{{""}}
	databases := [][]any{{"DATABASE", "RU/S", "BUDGET RU/S", "THROTTLED", "STORAGE"}}
	for _, database := range v.Databases {
		databases = append(databases, []any{
			database.Name, int64(database.RUPerSecond), database.Budget.RUPerSecond,
			database.Usage.ThrottledRequests, formatSize(database.Usage.StorageBytes),
		})
	}
	return slices.Concat(tabulateStatus(v.Status), separator, databases, separator, tabulateNodes(v.Nodes...))
}
