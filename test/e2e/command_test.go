package e2e

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/devcluster"
	"github.com/baltra/baltradb/internal/process/processtest"
	"github.com/baltra/baltradb/test/harness"
)

// runningCommand is a process that ends with its test.
type runningCommand struct {
	*exec.Cmd
	output *bufio.Scanner
}

func startCommand(t *testing.T, environment []string, arguments ...string) runningCommand {
	command := exec.CommandContext(harness.NewContext(t), arguments[0], arguments[1:]...)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Env, command.Stderr = append([]string{}, environment...), command.Stdout
	require.NoError(t, command.Start())
	// The context has ended by then, which kills the process.
	t.Cleanup(func() { _ = command.Wait() })
	return runningCommand{command, bufio.NewScanner(io.TeeReader(output, t.Output()))}
}

// waitForOutput returns what follows text in the next line that contains it.
func (c runningCommand) waitForOutput(t *testing.T, text string) string {
	for c.output.Scan() {
		if _, rest, found := strings.Cut(c.output.Text(), text); found {
			return rest
		}
	}
	t.Fatalf("%v ended without printing %q", c.Args, text)
	return ""
}

func (c runningCommand) stop(t *testing.T) {
	require.NoError(t, c.Process.Signal(syscall.SIGTERM))
	require.NoError(t, c.Wait())
}

func connectToURI(t *testing.T, uri string) *pgx.Conn {
	connection, err := pgx.Connect(harness.NewContext(t), uri)
	require.NoError(t, err)
	t.Cleanup(func() { connection.PgConn().Conn().Close() })
	return connection
}

func TestDevCommand(t *testing.T) {
	directory, basePort := t.TempDir(), strconv.Itoa(harness.ReservePorts(t))
	startDev := func() (runningCommand, *pgx.Conn) {
		dev := startCommand(t, []string{"BALTRADB_DATA_DIR=" + directory, "BALTRADB_BASE_PORT=" + basePort}, harness.GetExecutable(t), "dev", "--node-cpus", "2")
		return dev, connectToURI(t, dev.waitForOutput(t, "psql "))
	}
	dev, connection := startDev()
	harness.Execute(t, connection, "CREATE TABLE notes (body text); INSERT INTO notes VALUES ('kept')")

	file, err := os.Stat(filepath.Join(directory, devcluster.ManifestFileName))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, file.Mode())
	_, err = harness.RunCommand(t, "dev", "--data-dir", directory, "--base-port", basePort)
	require.ErrorContains(t, err, "another cluster is running")
	manifest, err := devcluster.ReadManifest(directory)
	require.NoError(t, err)
	require.Len(t, manifest.Nodes, 5)
	require.Equal(t, "127.0.0.1:"+basePort, manifest.SQLAddresses[0])

	node := manifest.Nodes[1]
	require.NoError(t, syscall.Kill(node.ProcessID, syscall.SIGKILL))
	dev.waitForOutput(t, fmt.Sprintf("%s (pid %d) exited", node.Name, node.ProcessID))
	restarted := startCommand(t, nil, node.Command...)
	admin := adminapi.NewClient(manifest.AdminURLs, manifest.AdminToken, nil)
	harness.WaitUntil(t, "the restarted node is live under its ID", func() bool {
		members, _ := admin.ListNodes(t.Context())
		return slices.ContainsFunc(members, func(member adminapi.Node) bool { return member.NodeID == node.NodeID && member.Live })
	})
	restarted.stop(t)
	dev.stop(t)
	for _, node := range manifest.Nodes {
		require.ErrorIs(t, syscall.Kill(node.ProcessID, 0), syscall.ESRCH, node.Name)
	}

	dev, connection = startDev()
	require.Equal(t, "kept", harness.QueryValue[string](t, connection, "SELECT body FROM notes"))
	dev.stop(t)
}

func TestJoinAddressNeedsAPort(t *testing.T) {
	for _, command := range []string{"query", "init"} {
		_, err := harness.RunCommand(t, command, "--join", "127.0.0.1")
		require.ErrorContains(t, err, "--join: address 127.0.0.1: missing port")
	}
}

func TestClientCommands(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	output, err := cluster.RunCommand(t, "db", "create", "shop", "--storage-bytes", "5MiB", "--json")
	require.NoError(t, err)
	var created adminapi.CreatedDatabase
	require.NoError(t, json.Unmarshal([]byte(output), &created))
	require.EqualValues(t, 5<<20, created.Budget.StorageBytes)
	harness.Execute(t, connectToURI(t, created.ConnectionURI), "SELECT count(*) FROM generate_series(1, 100000)")

	for _, step := range []struct{ arguments, expectedOutput, expectedError string }{
		{"db create shop", "", "already exists"},
		{"db update shop --ru-per-second 4321", "4321", ""},
		{"db update shop --storage-bytes much", "", "expected a size"},
		{"db show shop", "5.0 MiB", ""},
		{"db list", created.ID, ""},
		{"db statements shop", "generate_series", ""},
		{"db isolate shop", "[1 2 3]", ""},
		{"range list --database shop --json", `"database_count": 1`, ""},
		{"db check shop", "Every index matches", ""},
		{"db check absent", "", "HTTP 404"},
		{"range check", "identical", ""},
		{"node list", cluster.StorageNodes[2].Address, ""},
		{"node drain 12345", "", "HTTP 404"},
		{"status --json", `"database_count": 1`, ""},
		{"top", "query-2", ""},
		{"db delete shop", "deleted", ""},
		{"db show shop", "", "does not exist"},
		{"workload fleet --databases 0", "", "--databases is 0"},
	} {
		output, err := cluster.RunCommand(t, strings.Fields(step.arguments)...)
		if step.expectedError != "" {
			require.ErrorContains(t, err, step.expectedError)
			continue
		}
		require.NoError(t, err)
		require.Contains(t, output, step.expectedOutput, step.arguments)
	}
}

// TestSecureDeployment follows the steps of a deployment without `dev`, with a cluster secret and TLS.
func TestSecureDeployment(t *testing.T) {
	executable, directory, basePort := harness.GetExecutable(t), t.TempDir(), harness.ReservePorts(t)
	makeAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", basePort+offset) }
	secretFile, certificateFile, keyFile := filepath.Join(directory, "secret"), filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key")
	require.NoError(t, os.WriteFile(secretFile, []byte(rand.Text()+rand.Text()), 0o600))
	processtest.WriteCertificate(t, certificateFile, keyFile)
	environment := []string{"BALTRADB_JOIN=" + makeAddress(0), "BALTRADB_CLUSTER_SECRET_FILE=" + secretFile, "BALTRADB_MEMORY=1GiB"}

	startCommand(t, environment, executable, "storage", "--data-dir", filepath.Join(directory, "data"), "--listen", makeAddress(0), "--replica-count", "1")
	queryArguments := []string{
		executable, "query", "--sql-listen", makeAddress(1), "--http-listen", makeAddress(2), "--admin-listen", makeAddress(3),
		"--tls-cert-file", certificateFile, "--tls-key-file", keyFile,
	}
	query := startCommand(t, environment, queryArguments...)
	token := strings.TrimSpace(startCommand(t, environment, executable, "init").waitForOutput(t, "admin token"))
	startCommand(t, environment, executable, "init").waitForOutput(t, "already initialized")
	require.Equal(t, token, strings.TrimSpace(startCommand(t, environment, executable, "init", "--show").waitForOutput(t, "admin token")))
	query.waitForOutput(t, "serving")

	runClient := func(adminAddress string, arguments ...string) (string, error) {
		return harness.RunCommand(t, append(arguments, "--admin-url", "https://"+adminAddress, "--admin-token", token, "--tls-ca-file", certificateFile)...)
	}
	_, err := runClient(makeAddress(2), "status")
	require.ErrorContains(t, err, "HTTP 404", "--admin-listen moves the admin API")

	output, err := runClient(makeAddress(3), "db", "create", "secure", "--json")
	require.NoError(t, err)
	var created adminapi.CreatedDatabase
	require.NoError(t, json.Unmarshal([]byte(output), &created))
	require.Contains(t, created.ConnectionURI, "sslmode=require")
	require.Equal(t, 1, harness.QueryValue[int](t, connectToURI(t, created.ConnectionURI+"&sslrootcert="+certificateFile), "SELECT 1"))
	query.stop(t)

	tokenFile, newToken := filepath.Join(directory, "admin-tokens"), rand.Text()
	require.NoError(t, os.WriteFile(tokenFile, []byte(newToken+"\n"), 0o600))
	query = startCommand(t, environment, append(queryArguments, "--admin-token-file", tokenFile)...)
	query.waitForOutput(t, "serving")
	_, err = runClient(makeAddress(3), "status")
	require.ErrorContains(t, err, "HTTP 401", "the token file revokes the generated token")
	token = newToken
	_, err = runClient(makeAddress(3), "status")
	require.NoError(t, err)
	query.stop(t)
}
