package simulation

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/baltra/baltradb/internal/workload/client"
)

const cachedDatabase = "cached"

// TestCachedReadsOfDeposedLeader cuts off each storage node together with a query node that has a copy of the database.
// The random faults rarely send a freshness check to a leader that does not know of its successor.
func TestCachedReadsOfDeposedLeader(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		c := s.startCluster("source", 3, s.objectStore.formatURL("backup"))
		c.createDatabaseWithSchema(cachedDatabase, `CREATE TABLE counter AS SELECT 0 AS value`)
		for index, isolated := range c.storageNodes {
			var reader *client.Connection
			c.retryUntilSuccess("the reader's login", func(ctx context.Context) (err error) {
				reader, err = c.client.ConnectToNode(ctx, 0, cachedDatabase)
				return err
			})
			checkValue := func(expected int) {
				rows, err := reader.Query(`SELECT value FROM counter`)
				if err == nil && rows[0][0] != strconv.Itoa(expected) {
					s.reportViolation("a read has returned %s after the commit of %d", rows[0][0], expected)
				}
			}
			for range 300 {
				checkValue(index)
			}
			others := slices.DeleteFunc(c.listNodes(), func(other *node) bool { return other == isolated || other == c.queryNodes[0] })
			healNetwork := s.partitionNetwork(listMachines(isolated, c.queryNodes[0]), listMachines(others...))
			isolated.SetPaused(true) // Otherwise it would step down.
			c.retryUntilSuccess("the write", func(ctx context.Context) error {
				writer, err := c.client.ConnectToNode(ctx, 1, cachedDatabase)
				if err != nil {
					return err
				}
				defer writer.Close()
				return writer.Execute(fmt.Sprint(`UPDATE counter SET value = `, index+1))
			})
			isolated.SetPaused(false)
			checkValue(index + 1)
			reader.Close()
			healNetwork()
			time.Sleep(5 * time.Second)
		}
	})
}
