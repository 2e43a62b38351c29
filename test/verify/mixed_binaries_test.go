package verify

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/devcluster"
	"github.com/baltra/baltradb/test/harness"
)

const (
	mixedRolePassword = "role-password"
	// mixedSchema is created once per step and query node, with the name of a new schema and role in place of STEP.
	mixedSchema = `
		CREATE SCHEMA STEP;
		CREATE ROLE STEP LOGIN PASSWORD '` + mixedRolePassword + `';
		CREATE DOMAIN STEP.code AS varchar(8) CHECK (VALUE <> '');
		CREATE TYPE STEP.label AS (code varchar(8), rank int);
		CREATE FUNCTION STEP.fold(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower($1);
		CREATE TABLE STEP.tasks (
			id serial PRIMARY KEY, owner_id int, title STEP.code, label STEP.label DEFAULT ROW('new'::text, 1),
			folded_title text GENERATED ALWAYS AS (STEP.fold(title)) STORED);
		CREATE INDEX ON STEP.tasks (owner_id);
		CREATE INDEX ON STEP.tasks (STEP.fold(title));
		INSERT INTO STEP.tasks (owner_id, title) SELECT n % 10, 'Task ' || n FROM generate_series(1, 50) n;
		CREATE VIEW STEP.addresses AS SELECT ctid, id FROM STEP.tasks;
		CREATE FUNCTION STEP.count_tasks() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM STEP.tasks';
		GRANT USAGE ON SCHEMA STEP TO STEP;
		GRANT SELECT ON STEP.tasks TO STEP;
		ALTER TABLE STEP.tasks ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE POLICY first_tasks ON STEP.tasks USING (id <= 30);
		CREATE TABLE STEP.documents AS SELECT n AS id, repeat(md5(n::text), 30) AS body FROM generate_series(1, 300) n`
)

var expectedMixedValues = map[string]string{
	"SELECT string_agg(title, ',' ORDER BY id) FROM STEP.tasks WHERE owner_id = 3 AND title <> 'Task 13'": "Task 3,Task 23",
	"SELECT concat(folded_title, label) FROM STEP.tasks WHERE STEP.fold(title) = 'task 7'":                "task 7(new,1)",
	"SELECT concat_ws(' ', count(*), STEP.count_tasks()) FROM STEP.addresses":                             "30 30",
	"SELECT count(DISTINCT body)::text FROM STEP.documents":                                               "300",
}

// mixedCluster stores the same objects through every query node at each step, and reads those of all earlier steps.
type mixedCluster struct {
	*harness.Cluster
	t           *testing.T
	database    harness.Database
	schemaNames []string
}

// Each step has another combination of binaries, and what any step has stored must be readable in all later ones.
func TestMixedBinariesShareDataAndSnapshots(t *testing.T) {
	previous, current := getPreviousBinary(t), harness.GetExecutable(t)
	cluster := &mixedCluster{t: t, Cluster: harness.StartCluster(t, harness.Options{Executable: previous, StorageFlags: []string{"--max-range-bytes=512KiB"}})}
	cluster.database = cluster.CreateDatabase(t, "shop", harness.LargeBudget)
	cluster.runStep("previous")
	harness.WaitUntil(t, "the database has split", func() bool {
		ranges, err := cluster.Admin.ListDatabaseRanges(harness.NewContext(t), cluster.database.Name)
		return err == nil && len(ranges) > 1
	})
	firstNodes, lastNode := cluster.StorageNodes[:2], cluster.StorageNodes[2]

	cluster.replaceDisk(current, lastNode)
	cluster.runStep("snapshot_from_previous")
	replaceBinary(t, cluster.Cluster, current, slices.Concat(firstNodes, cluster.QueryNodes[:1])...)
	cluster.runStep("mixed_query_nodes")
	replaceBinary(t, cluster.Cluster, current, cluster.QueryNodes[1])
	cluster.runStep("current")
	snapshot, err := cluster.Admin.CreateSnapshot(harness.NewContext(t), cluster.database.Name, "before the rollback")
	require.NoError(t, err)
	snapshotSchemaNames := slices.Clone(cluster.schemaNames)

	cluster.replaceDisk(previous, lastNode)
	cluster.runStep("snapshot_to_previous")
	replaceBinary(t, cluster.Cluster, previous, firstNodes...)
	cluster.runStep("previous_storage_nodes")
	replaceBinary(t, cluster.Cluster, previous, cluster.QueryNodes...)
	cluster.runStep("rolled_back")

	_, err = cluster.Admin.RestoreDatabase(harness.NewContext(t), cluster.database.Name, adminapi.RestorePoint{SnapshotID: &snapshot.ID})
	require.NoError(t, err)
	cluster.schemaNames = snapshotSchemaNames
	cluster.runStep("restored")
}

// replaceDisk restarts node with binary and an empty disk, so that it needs a snapshot of every range.
func (c *mixedCluster) replaceDisk(binary string, node *devcluster.Node) {
	previousNodeID := node.NodeID
	node.Stop()
	require.NoError(c.t, os.RemoveAll(node.DataDirectory))
	node.Command[0] = binary
	c.Restart(c.t, node)
	require.NotEqual(c.t, previousNodeID, node.NodeID)
	harness.WaitUntil(c.t, node.Name+" has a replica of every range", func() bool {
		nodes, nodesError := c.Admin.ListNodes(harness.NewContext(c.t))
		status, statusError := c.Admin.GetStatus(harness.NewContext(c.t))
		return nodesError == nil && statusError == nil && status.UnderReplicatedRangeCount == 0 &&
			slices.ContainsFunc(nodes, func(listed adminapi.Node) bool {
				return listed.NodeID == node.NodeID && listed.ReplicaCount == status.RangeCount
			})
	})
}

func (c *mixedCluster) runStep(name string) {
	t := c.t
	t.Log(time.Now().Format(time.TimeOnly), "step", name)
	for index := range c.QueryNodes {
		schemaName := fmt.Sprint(name, "_", index)
		harness.Execute(t, c.database.Connect(t, index), strings.ReplaceAll(mixedSchema, "STEP", schemaName))
		c.schemaNames = append(c.schemaNames, schemaName)
	}
	for index := range c.QueryNodes {
		owner := c.database.Connect(t, index)
		for _, schemaName := range c.schemaNames {
			// A change by one binary must find the index entries that the other has written.
			harness.Execute(t, owner, "UPDATE "+schemaName+".tasks SET title = reverse(title) WHERE id = 1")
			for query, expected := range expectedMixedValues {
				query = strings.ReplaceAll(query, "STEP", schemaName)
				require.Equal(t, expected, harness.QueryValue[string](t, owner, query), query)
			}
			login := c.database
			login.RoleName, login.Password = schemaName, mixedRolePassword
			member := login.Connect(t, index)
			require.Equal(t, 30, harness.QueryValue[int](t, member, "SELECT count(*) FROM "+schemaName+".tasks"))
			require.NoError(t, member.Close(t.Context()))
		}
	}
	c.checkAutoscalingBudget(name)
	indexes, err := c.Admin.CheckIndexes(harness.NewContext(t), c.database.Name)
	require.NoError(t, err)
	require.Empty(t, indexes.Inconsistencies)
	_, err = c.RunCommand(t, "range", "check")
	require.NoError(t, err)
}

// checkAutoscalingBudget creates a database with such a budget, and reads the budgets of those of the earlier steps.
func (c *mixedCluster) checkAutoscalingBudget(name string) {
	const maxRUPerSecond = 123_456
	c.CreateDatabase(c.t, name, &adminapi.BudgetUpdate{MaxRUPerSecond: new(int64(maxRUPerSecond)), AutoscaleRUPerDay: new(int64(1_000_000))})
	for database, err := range c.Admin.ListDatabases(harness.NewContext(c.t)) {
		require.NoError(c.t, err)
		if database.Name != c.database.Name {
			require.EqualValues(c.t, maxRUPerSecond, database.Budget.MaxRUPerSecond, database.Name)
		}
	}
}
