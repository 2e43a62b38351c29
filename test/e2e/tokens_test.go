package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/test/harness"
)

func TestScopedTokens(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *harness.Cluster){
		"allowed operations": testAllowedOperations,
		"audit log":          testAuditLog,
		"commands":           testTokenCommands,
		"database scope":     testDatabaseScope,
		"invalid requests":   testInvalidTokenRequests,
		"reused name":        testTokenOfReusedName,
	})
}

func createToken(t *testing.T, cluster *harness.Cluster, scope, database string) (adminapi.CreatedToken, *adminapi.Client) {
	token, err := cluster.Admin.CreateToken(harness.NewContext(t), adminapi.TokenRequest{Scope: scope, Database: database})
	require.NoError(t, err)
	return token, adminapi.NewClient([]string{cluster.QueryNodes[0].HTTPURL, cluster.QueryNodes[1].HTTPURL}, token.Secret, nil)
}

func requireHTTPStatus(t *testing.T, expected int, err error) {
	t.Helper()
	require.True(t, adminapi.HasStatus(err, expected), "expected status %d, got %v", expected, err)
}

func getError[Result any](_ Result, err error) error { return err }

func sendWithToken(t *testing.T, method, url, secret string) (status int) {
	request, err := http.NewRequestWithContext(harness.NewContext(t), method, url, strings.NewReader("{}"))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+secret)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

// testAllowedOperations sends every operation of the OpenAPI document, so it also covers those that are added later.
func testAllowedOperations(t *testing.T, cluster *harness.Cluster) {
	baseURL := cluster.QueryNodes[0].HTTPURL
	response, err := http.Get(baseURL + "/openapi.json")
	require.NoError(t, err)
	defer response.Body.Close()
	var document struct {
		Paths map[string]map[string]struct{ OperationID string }
	}
	require.NoError(t, json.NewDecoder(response.Body).Decode(&document))
	listAllowed := func(scope, tokenDatabase, pathDatabase string) (operationIDs []string) {
		token, _ := createToken(t, cluster, scope, tokenDatabase)
		for path, operations := range document.Paths {
			path = regexp.MustCompile(`\{\w+\}`).ReplaceAllString(strings.ReplaceAll(path, "{name}", pathDatabase), "1")
			for method, operation := range operations {
				status := sendWithToken(t, strings.ToUpper(method), baseURL+path, token.Secret)
				require.NotContains(t, []int{http.StatusUnauthorized, http.StatusTooManyRequests}, status)
				if status != http.StatusForbidden {
					operationIDs = append(operationIDs, operation.OperationID)
				}
			}
		}
		require.Equal(t, http.StatusUnauthorized, sendWithToken(t, http.MethodGet, baseURL+"/debug/pprof/", token.Secret))
		return operationIDs
	}
	cluster.CreateDatabase(t, "own", nil)
	cluster.CreateDatabase(t, "foreign", nil)

	require.ElementsMatch(t, []string{
		"list-databases", "get-database", "list-snapshots", "list-database-ranges", "list-hot-databases", "list-throttled-databases", "get-default-budget",
		"get-status", "list-nodes", "list-ranges", "get-backup-status", "get-backup-store", "get-upgrade-status", "get-recovery",
	}, listAllowed(adminapi.ReadOnlyScope, "", "own"))
	// A creation without a name fails its validation, which precedes the check of its source.
	require.ElementsMatch(t, []string{
		"create-database", "get-database", "update-database", "list-statements", "create-snapshot", "list-snapshots", "delete-snapshot", "restore-database",
	}, listAllowed(adminapi.DatabaseScope, "own", "own"))
	require.Equal(t, []string{"create-database"}, listAllowed(adminapi.DatabaseScope, "own", "foreign"))
	require.Equal(t, []string{"create-database"}, listAllowed(adminapi.DatabaseScope, "own", "missing"))
}

func testDatabaseScope(t *testing.T, cluster *harness.Cluster) {
	ctx, noSettings, source := harness.NewContext(t), adminapi.DatabaseSettings{}, &adminapi.Source{Database: "shop"}
	shop := cluster.CreateDatabase(t, "shop", &adminapi.BudgetUpdate{RUPerSecond: new(int64(700))})
	harness.Execute(t, shop.Connect(t, 0), "CREATE TABLE item AS SELECT 7 AS id")
	_, err := cluster.Admin.CloneDatabase(ctx, "shop-of-operator", noSettings, source)
	require.NoError(t, err)
	_, client := createToken(t, cluster, adminapi.DatabaseScope, "shop")

	snapshot, err := client.CreateSnapshot(ctx, "shop", "")
	require.NoError(t, err)
	harness.Execute(t, shop.Connect(t, 0), "DROP TABLE item")
	_, err = client.RestoreDatabase(ctx, "shop", adminapi.RestorePoint{SnapshotID: &snapshot.ID})
	require.NoError(t, err)
	clone, err := client.CloneDatabase(ctx, "shop-preview", noSettings, source)
	require.NoError(t, err)
	require.Equal(t, shop.Budget, clone.Budget)
	cloned := shop
	cloned.CreatedDatabase = clone
	require.Equal(t, 7, harness.QueryValue[int](t, cloned.Connect(t, 1), "SELECT id FROM item"))
	require.NoError(t, getError(client.CloneDatabase(ctx, "shop-second", noSettings, &adminapi.Source{Database: "shop-preview"})))
	require.NoError(t, getError(client.UpdateDatabase(ctx, "shop-second", adminapi.DatabaseSettings{Password: new("replaced")})))
	require.NoError(t, client.DeleteDatabase(ctx, "shop-second"))
	requireHTTPStatus(t, http.StatusNotFound, getError(client.GetDatabase(ctx, "shop-second")))

	requireHTTPStatus(t, http.StatusConflict, getError(client.CloneDatabase(ctx, "shop-of-operator", noSettings, source)))
	raisedBudget := adminapi.DatabaseSettings{Budget: &adminapi.BudgetUpdate{RUPerSecond: new(int64(9000))}}
	for _, err := range []error{
		getError(client.GetDatabase(ctx, "shop-of-operator")),
		getError(client.CloneDatabase(ctx, "shop-copy", noSettings, &adminapi.Source{Database: "shop-of-operator"})),
		getError(client.CreateDatabase(ctx, "shop-empty", noSettings)),
		getError(client.CloneDatabase(ctx, "preview", noSettings, source)),
		getError(client.CloneDatabase(ctx, "shop-large", raisedBudget, source)),
		getError(client.UpdateDatabase(ctx, "shop", raisedBudget)),
		getError(client.UpdateDatabase(ctx, "shop", adminapi.DatabaseSettings{Suspended: new(false)})),
		getError(client.UpdateDatabase(ctx, "shop", adminapi.DatabaseSettings{DeleteProtection: new(false)})),
		client.DeleteDatabase(ctx, "shop"),
	} {
		requireHTTPStatus(t, http.StatusForbidden, err)
	}
	require.NoError(t, getError(cluster.Admin.UpdateDatabase(ctx, "shop", adminapi.DatabaseSettings{Suspended: new(true)})))
	requireHTTPStatus(t, http.StatusForbidden, getError(client.CloneDatabase(ctx, "shop-resumed", noSettings, source)))
}

func testTokenOfReusedName(t *testing.T, cluster *harness.Cluster) {
	ctx, noSettings := harness.NewContext(t), adminapi.DatabaseSettings{}
	cluster.CreateDatabase(t, "blog", nil)
	_, client := createToken(t, cluster, adminapi.DatabaseScope, "blog")
	require.NoError(t, getError(client.CloneDatabase(ctx, "blog-clone", noSettings, &adminapi.Source{Database: "blog"})))
	for _, name := range []string{"blog", "blog-clone"} {
		require.NoError(t, cluster.Admin.DeleteDatabase(ctx, name))
		later := cluster.CreateDatabase(t, name, nil)
		snapshot, err := cluster.Admin.CreateSnapshot(ctx, name, "")
		require.NoError(t, err)
		point := adminapi.RestorePoint{SnapshotID: &snapshot.ID}
		for _, err := range []error{
			getError(client.GetDatabase(ctx, name)),
			getError(client.UpdateDatabase(ctx, name, adminapi.DatabaseSettings{Password: new("replaced")})),
			getError(client.CreateSnapshot(ctx, name, "")),
			getError(client.ListSnapshots(ctx, name)),
			client.DeleteSnapshot(ctx, name, snapshot.ID),
			getError(client.RestoreDatabase(ctx, name, point)),
			getError(client.RestoreDatabase(ctx, name, adminapi.RestorePoint{Timestamp: &snapshot.CreatedAt})),
			getError(client.CloneDatabase(ctx, "blog-copy", noSettings, &adminapi.Source{Database: name})),
			client.DeleteDatabase(ctx, name),
		} {
			requireHTTPStatus(t, http.StatusForbidden, err)
		}
		harness.Execute(t, later.Connect(t, 0), "SELECT 1")
	}
}

func testInvalidTokenRequests(t *testing.T, cluster *harness.Cluster) {
	ctx := harness.NewContext(t)
	for request, expected := range map[adminapi.TokenRequest]int{
		{Scope: "admin"}:                                                 http.StatusBadRequest,
		{Scope: adminapi.DatabaseScope}:                                  http.StatusBadRequest,
		{Scope: adminapi.ReadOnlyScope, Database: "own"}:                 http.StatusBadRequest,
		{Scope: adminapi.DatabaseScope, Database: "missing"}:             http.StatusNotFound,
		{Scope: adminapi.ReadOnlyScope, Label: strings.Repeat("x", 257)}: http.StatusUnprocessableEntity,
	} {
		requireHTTPStatus(t, expected, getError(cluster.Admin.CreateToken(ctx, request)))
	}
	requireHTTPStatus(t, http.StatusNotFound, cluster.Admin.RevokeToken(ctx, strings.Repeat("x", 20_000)))
}

func testTokenCommands(t *testing.T, cluster *harness.Cluster) {
	output, err := cluster.RunCommand(t, "token", "create", "--read-only", "--label", "dashboard", "--json")
	require.NoError(t, err)
	var token adminapi.CreatedToken
	require.NoError(t, json.Unmarshal([]byte(output), &token))
	output, err = cluster.RunCommand(t, "token", "list")
	require.NoError(t, err)
	require.Regexp(t, token.ID+` +read_only .*"dashboard"`, output)
	require.NotContains(t, output, token.Secret)
	_, err = harness.RunCommand(t, "top", "--admin-url", cluster.QueryNodes[1].HTTPURL, "--admin-token", token.Secret)
	require.NoError(t, err)

	_, err = cluster.RunCommand(t, "token", "revoke", token.ID)
	require.NoError(t, err)
	for _, node := range cluster.QueryNodes {
		require.Equal(t, http.StatusUnauthorized, sendWithToken(t, http.MethodGet, node.HTTPURL+"/v1/status", token.Secret))
	}
	_, err = cluster.RunCommand(t, "token", "revoke", token.ID)
	require.Error(t, err)
}

func testAuditLog(t *testing.T, cluster *harness.Cluster) {
	const password = "audited-password"
	ctx := harness.NewContext(t)
	cluster.CreateDatabase(t, "audited", nil)
	token, client := createToken(t, cluster, adminapi.DatabaseScope, "audited")
	require.NoError(t, getError(client.UpdateDatabase(ctx, "audited", adminapi.DatabaseSettings{Password: new(password)})))
	requireHTTPStatus(t, http.StatusForbidden, client.DeleteDatabase(ctx, "audited"))
	require.Equal(t, http.StatusUnauthorized, sendWithToken(t, http.MethodGet, cluster.QueryNodes[0].HTTPURL+"/v1/line%0Abreak", token.Secret+"0"))

	var log string
	patterns := []string{
		`stage=finished .* token_id=admin-\w+ scope=admin .* operation=create-database database=audited .*status=201`,
		fmt.Sprintf(`stage=finished .* operation=create-token database=audited created_token_id=%s created_scope=database status=201`, token.ID),
		fmt.Sprintf(`stage=started .* token_id=%s scope=database .* method=PATCH path=/v1/databases/audited `, token.ID),
		fmt.Sprintf(`stage=finished .* token_id=%s .* operation=update-database settings=password status=200`, token.ID),
		fmt.Sprintf(`stage=finished .* token_id=%s .* operation=delete-database status=403`, token.ID),
		`stage=refused .* path="/v1/line\\nbreak" status=401`,
	}
	harness.WaitUntil(t, "the audit records", func() bool {
		log = ""
		for _, node := range cluster.QueryNodes {
			content, err := os.ReadFile(node.LogPath)
			require.NoError(t, err)
			log += string(content)
		}
		return !slices.ContainsFunc(patterns, func(pattern string) bool { return !regexp.MustCompile(pattern).MatchString(log) })
	})
	for _, credential := range []string{password, token.Secret, cluster.AdminToken} {
		require.NotContains(t, log, credential)
	}
}
