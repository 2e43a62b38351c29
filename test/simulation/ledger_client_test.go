package simulation

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/workload/client"
)

var largeBudget = &adminapi.BudgetUpdate{RUPerSecond: new(int64(10_000_000)), BurstRU: new(int64(1_000_000_000)), StorageBytes: new(int64(1 << 40))}

// neutralStatements leave the content of a ledger unchanged.
var neutralStatements = []string{
	`DROP TABLE mirror; CREATE TABLE mirror AS SELECT position, token FROM entries`,
	`TRUNCATE mirror; INSERT INTO mirror SELECT position, token FROM entries`,
	`DELETE FROM mirror; INSERT INTO mirror SELECT position, token FROM entries`,
	`DROP INDEX IF EXISTS mirror_index; CREATE UNIQUE INDEX mirror_index ON mirror (token)`,
	`ALTER TABLE mirror ADD copy bigint; UPDATE mirror SET copy = token + coalesce(copy, 0); ALTER TABLE mirror DROP token; ALTER TABLE mirror RENAME copy TO token`,
	`UPDATE entries SET padding = left(md5(padding) || padding, 4000)`,
	`DO $$ BEGIN TRUNCATE mirror; RAISE 'rollback'; EXCEPTION WHEN raise_exception THEN NULL; END $$`,
}

// ledgerWorkload commits to ledgers, and deletes, snapshots, restores and clones them.
type ledgerWorkload struct {
	clients []*ledgerClient
	// adminSuccesses wakes a waiting receiver after each acknowledged deletion, snapshot or restore.
	adminSuccesses chan struct{}
}

type ledgerClient struct {
	*cluster
	name   string
	random *rand.Rand
	// Only the last of ledgers is in use.
	ledgers        []*ledger
	connection     *client.Connection
	maxPaddingSize int
	// successCounts has the number of successful operations by kind.
	successCounts map[string]int
}

func newLedgerWorkload(c *cluster, clientCount int) *ledgerWorkload {
	w := &ledgerWorkload{adminSuccesses: make(chan struct{})}
	for index := range clientCount {
		name := fmt.Sprint("ledger", index)
		added := &ledgerClient{cluster: c, name: name, random: c.makeRandom(name), maxPaddingSize: []int{30_000, 100}[index%2], successCounts: map[string]int{}}
		added.addLedger()
		w.clients = append(w.clients, added)
	}
	return w
}

// startClients runs the clients until stop is called, which waits for their last operations.
func (w *ledgerWorkload) startClients() (stop func()) {
	for _, owner := range w.clients {
		owner.closeConnection()
	}
	return startLoops(len(w.clients), func(index int) time.Duration {
		if kind, err := w.clients[index].runOperation(); err == nil && slices.Contains([]string{"delete", "snapshot", "restore"}, kind) {
			select {
			case w.adminSuccesses <- struct{}{}:
			default:
			}
		}
		return drawDuration(w.clients[index].random, 2*time.Second)
	})
}

// startLoops calls step repeatedly on each of loopCount goroutines, and sleeps for the returned delay.
func startLoops(loopCount int, step func(loopIndex int) time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for index := range loopCount {
		group.Go(func() {
			for ctx.Err() == nil {
				_ = clock.SystemRuntime.Sleep(ctx, step(index))
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func (w *ledgerWorkload) listLedgers() (ledgers []*ledger) {
	for _, owner := range w.clients {
		ledgers = append(ledgers, owner.ledgers...)
	}
	return ledgers
}

// checkLedgers compares every database and snapshot with its model. The clients must be stopped.
func (w *ledgerWorkload) checkLedgers(c *cluster) {
	for _, owner := range w.clients {
		c.logger.Info("checking ledgers", "client", owner.name, "success_counts", owner.successCounts)
	}
	if !slices.ContainsFunc(w.clients, func(owner *ledgerClient) bool { return owner.successCounts["append"] > 0 }) {
		c.reportViolation("no ledger client has committed")
	}
	for _, model := range w.listLedgers() {
		c.requireContent("database "+model.name, c.fetchContent(model.name), model.states[model.currentIndex:])
		c.checkSnapshots(model)
	}
}

func (c *cluster) checkSnapshots(model *ledger) {
	const cloneName = "snapshot_check"
	for id, expected := range model.snapshots {
		subject := fmt.Sprintf("snapshot %s of database %s", id, model.name)
		c.retryUntilSuccess("a clone of "+subject, func(ctx context.Context) error {
			if err := c.client.DeleteDatabase(ctx, cloneName); err != nil {
				return err
			}
			return c.client.CloneDatabase(ctx, cloneName, largeBudget, &adminapi.Source{Database: model.name, RestorePoint: adminapi.RestorePoint{SnapshotID: &id}})
		})
		c.requireContent(subject, c.fetchContent(cloneName), []state{{content: expected, startTime: c.startTime}})
	}
}

func (c *ledgerClient) addLedger() *ledger {
	c.closeConnection()
	added := &ledger{name: fmt.Sprint(c.name, "_", len(c.ledgers)), states: []state{{content: noDatabase, startTime: time.Now()}}, snapshots: map[string]content{}}
	c.ledgers = append(c.ledgers, added)
	return added
}

func (c *ledgerClient) closeConnection() {
	if c.connection != nil {
		c.connection.Close()
		c.connection = nil
	}
}

func (c *ledgerClient) runOperation() (kind string, err error) {
	model := c.ledgers[len(c.ledgers)-1]
	kind, operation := "append", c.appendToken
	switch choice := c.random.IntN(60); {
	case model.getContent() == noDatabase:
		kind, operation = "create", c.createDatabase
	case model.currentIndex < len(model.states)-1 || model.getContent() == noTables:
		// Only a later commit settles an unknown outcome.
	case choice < 1:
		kind, operation = "delete", c.deleteLedger
	case choice < 3:
		kind, operation = "snapshot", c.createSnapshot
	case choice < 4:
		kind, operation = "clone", c.cloneDatabase
	case choice < 5 && len(model.snapshots) > 0:
		kind, operation = "restore", c.restoreSnapshot
	}
	err = operation(model)
	c.logger.Info("ledger operation", "kind", kind, "database", model.name, "content", model.getContent(), "error", err)
	c.requireDocumentedError(err)
	if err == nil {
		c.successCounts[kind]++
	} else if kind != "append" && kind != "snapshot" {
		// The failed admin request may still take effect, so the client changes to another name.
		c.addLedger()
	}
	if err != nil || kind != "append" {
		c.closeConnection()
	}
	return kind, err
}

// requireDocumentedError reports each SQLSTATE or HTTP status that neither a fault nor a conflict explains.
func (s *simulation) requireDocumentedError(err error) {
	if code := client.GetSQLState(err); code != "" && !slices.Contains([]sqlstate.Code{
		"23505", "25P03", "40001", "40003", "40P01", "42P07", "53000", "55P03", "57014", "57P01", "57P03",
	}, code) || adminapi.HasStatus(err, http.StatusBadRequest) || adminapi.HasStatus(err, http.StatusInternalServerError) {
		s.reportViolation("unexpected error: %v", err)
	}
}

func (c *ledgerClient) createDatabase(model *ledger) error {
	return model.applyChange(noTables, func(ctx context.Context) error { return c.client.CreateDatabase(ctx, model.name, largeBudget) })
}

func (c *ledgerClient) appendToken(model *ledger) error {
	if c.connection == nil {
		if err := callWithTimeout(func(ctx context.Context) (err error) {
			c.connection, err = c.client.Connect(ctx, model.name)
			return err
		}); err != nil {
			return err
		}
		observed, err := c.readContent(c.connection, model.name)
		if err != nil {
			return err
		}
		c.requireContent("database "+model.name, observed, model.states[model.currentIndex:])
		model.setObservedContent(observed)
	}
	script, next := c.makeAppendScript(model.getContent())
	c.connection.SetDeadline(time.Now().Add(requestTimeout))
	return model.applyChange(next, func(context.Context) error { return c.connection.Execute(script) })
}

// makeAppendScript returns one transaction. Its position conflicts with that of an earlier one whose outcome is unknown.
func (c *ledgerClient) makeAppendScript(current content) (script string, next content) {
	token := c.random.Int64N(1 << 40)
	next = content(fmt.Sprint(string(current), " ", token))
	if current == noTables {
		script, next = ledgerSchema, content(fmt.Sprint(token))
	}
	script += fmt.Sprintf(`INSERT INTO entries (position, token, padding) VALUES (%[1]d, %[2]d, repeat('x', %[3]d));
		INSERT INTO mirror VALUES (%[1]d, %[2]d); UPDATE total SET token_sum = token_sum + %[2]d WHERE id = 0;`,
		strings.Count(string(next), " "), token, c.random.IntN(c.maxPaddingSize))
	if c.random.IntN(4) == 0 {
		script += chooseOne(c.random, neutralStatements...)
	}
	return fmt.Sprintf(chooseOne(c.random, "%s", "BEGIN; %s; COMMIT"), script), next
}

// deleteLedger repeats a failed request, as an operator would. Status 404 then acknowledges the deletion.
func (c *cluster) deleteLedger(model *ledger) error {
	clear(model.snapshots)
	request := func(ctx context.Context) error { return c.client.DeleteDatabase(ctx, model.name) }
	firstError := model.applyChange(noDatabase, request)
	if firstError == nil || model.applyChange(noDatabase, request) == nil {
		model.uploadedIndex, model.deletionIndex = model.currentIndex, model.currentIndex
	}
	return firstError
}

func (c *ledgerClient) createSnapshot(model *ledger) error {
	return callWithTimeout(func(ctx context.Context) error {
		snapshot, err := c.client.Admin.CreateSnapshot(ctx, model.name, "")
		if err == nil {
			model.snapshots[snapshot.ID], model.uploadedIndex = model.getContent(), model.currentIndex
		}
		return err
	})
}

func (c *ledgerClient) restoreSnapshot(model *ledger) error {
	id, replaced := chooseOne(c.random, slices.Sorted(maps.Keys(model.snapshots))...), model.getContent()
	return model.applyChange(model.snapshots[id], func(ctx context.Context) error {
		restored, err := c.client.Admin.RestoreDatabase(ctx, model.name, adminapi.RestorePoint{SnapshotID: &id})
		if err == nil {
			model.snapshots[restored.ReplacedSnapshot.ID], model.uploadedIndex = replaced, len(model.states)-1
		}
		return err
	})
}

// cloneDatabase clones the current state or that of a past acknowledgment, and continues with the clone.
func (c *ledgerClient) cloneDatabase(model *ledger) error {
	source, expected := &adminapi.Source{Database: model.name}, model.getContent()
	past := chooseOne(c.random, model.states[model.deletionIndex+1:]...)
	if past.acknowledgmentTime.After(c.historyStartTime) && time.Since(past.acknowledgmentTime) < backup.MinWindow-requestTimeout && c.random.IntN(3) > 0 {
		source.Timestamp, expected = &past.acknowledgmentTime, past.content
	}
	clone := c.addLedger()
	return clone.applyChange(expected, func(ctx context.Context) error { return c.client.CloneDatabase(ctx, clone.name, largeBudget, source) })
}
