package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/workload/client"
)

// TestAutoscalingLimit checks that a database gets its day's autoscaling once, whatever happens to its leaders.
func TestAutoscalingLimit(t *testing.T) {
	const name, ruPerDay = "viral", 1000
	runSeeds(t, func(s *simulation) {
		c := s.startCluster("source", 3, s.objectStore.formatURL("backup"))
		c.createDatabaseWithSchema(name, `CREATE TABLE visits (number int)`)
		c.retryUntilSuccess("the change of the budget", func(ctx context.Context) error {
			_, err := c.client.Admin.UpdateDatabase(ctx, name, adminapi.DatabaseSettings{Budget: &adminapi.BudgetUpdate{
				RUPerSecond: new(int64(1)), BurstRU: new(int64(20)), MaxRUPerSecond: new(int64(100_000)), AutoscaleRUPerDay: new(int64(ruPerDay)),
			}})
			return err
		})
		exhaustBudget := func() (requestUnits int64) {
			c.retryUntilSuccess("inserts until a refusal", func(ctx context.Context) (err error) {
				for err == nil {
					err = client.RunScript(ctx, c.client, name, `INSERT INTO visits VALUES (1)`)
				}
				if client.GetSQLState(err) != sqlstate.ConfigurationLimitExceeded {
					return err
				}
				database, err := c.client.Admin.GetDatabase(ctx, name)
				requestUnits = database.Usage.RequestUnits
				return err
			})
			return requestUnits
		}
		before := exhaustBudget()
		c.injectFaults(time.Minute)
		if after := exhaustBudget(); before < ruPerDay || after-before > ruPerDay/2 {
			s.reportViolation("the usage is %d RU before the faults and %d RU after them, with autoscale_ru_per_day %d", before, after, ruPerDay)
		}
	})
}
