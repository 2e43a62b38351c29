package wide

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/coder/websocket"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/baltra/baltradb/internal/workload/client"
)

// The transports.
const (
	transportTCP       = "tcp"
	transportHTTP      = "http"
	transportWebSocket = "websocket"
)

// session is one database of one system, reached through one transport.
type session struct {
	*runner
	transport string
	config    *pgconn.Config
	// connection uses TCP if the transport is HTTP, and then serves only setup and check.
	connection *pgconn.PgConn
}

func (r *runner) openSession(ctx context.Context, config *pgconn.Config, transport string) (*session, error) {
	if transport == transportWebSocket {
		config.TLSConfig, config.Fallbacks = nil, nil
		config.DialFunc = func(dialContext context.Context, _, _ string) (net.Conn, error) {
			socket, _, err := websocket.Dial(dialContext, r.HTTPURL+"/v2", &websocket.DialOptions{HTTPClient: r.HTTPClient}) //nolint:bodyclose // Dial closes it.
			if err != nil {
				return nil, err
			}
			return websocket.NetConn(ctx, socket, websocket.MessageBinary), nil
		}
	}
	connection, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	opened := &session{runner: r, transport: transport, config: config, connection: connection}
	return opened, opened.execute(ctx, "SET TimeZone = 'UTC'")
}

func (s *session) close(ctx context.Context) {
	// The socket is closed even if the Terminate message cannot be sent.
	_ = s.connection.Close(ctx)
}

func (s *session) execute(ctx context.Context, script string) error {
	return s.connection.Exec(ctx, script).Close()
}

func (s *session) supportsAction(kind action) bool {
	switch kind {
	case actionDump:
		return s.transport == transportTCP && s.PGDump != ""
	case actionCopyIn, actionCopyOut:
		return s.transport != transportHTTP
	}
	return true
}

// runFeature runs a feature once on a dataset of the given size, and returns the time of its statement.
func (s *session) runFeature(ctx context.Context, feature *feature, size int) (result answer, elapsed time.Duration, err error) {
	result.isOrdered = feature.isOrdered
	for _, script := range feature.setup {
		if err := s.execute(ctx, script); err != nil {
			return result, 0, fmt.Errorf("setup: %w", err)
		}
	}
	if elapsed, err = s.timeStatement(ctx, feature, size, &result); err == nil && feature.check != "" {
		err = readRows(ctx, s.connection, feature.check, &result)
	}
	if err == nil && feature.setup != nil {
		// The other system's next run shares the cores.
		err = s.execute(ctx, vacuumScratch)
	}
	return result, elapsed, err
}

func (s *session) timeStatement(ctx context.Context, feature *feature, size int, result *answer) (_ time.Duration, err error) {
	var input string
	if feature.action == actionCopyIn {
		input = makeCopyInput(size)
	}
	startTime := time.Now()
	switch {
	case s.transport == transportHTTP:
		body, err := s.postQuery(ctx, feature)
		elapsed := time.Since(startTime)
		if err == nil {
			return elapsed, addHTTPRows(body, result)
		}
		return 0, err
	case feature.action == actionCopyIn:
		_, err = s.connection.CopyFrom(ctx, strings.NewReader(input), feature.statement)
	case feature.action == actionCopyOut:
		_, err = s.connection.CopyTo(ctx, result, feature.statement)
	case feature.action == actionDump:
		err = s.runDump(ctx, result)
	case feature.action == actionConnect:
		var connection *pgconn.PgConn
		if connection, err = pgconn.ConnectConfig(ctx, s.config); err == nil {
			defer connection.Close(ctx)
			err = readRows(ctx, connection, feature.statement, result)
		}
	default:
		err = readRows(ctx, s.connection, feature.statement, result)
	}
	return time.Since(startTime), err
}

func readRows(ctx context.Context, connection *pgconn.PgConn, statement string, result *answer) error {
	reader := connection.ExecParams(ctx, statement, nil, nil, nil, nil)
	for reader.NextRow() {
		result.addRow(reader.Values()...)
	}
	_, err := reader.Close()
	return err
}

// postQuery sends a statement as Neon's driver does, and returns the response's body.
func (s *session) postQuery(ctx context.Context, feature *feature) ([]byte, error) {
	endpoint := client.HTTPEndpoint{URL: s.HTTPURL, Client: s.HTTPClient, ClosesConnections: feature.action == actionConnect}
	return endpoint.Post(ctx, s.config, client.Statement{Text: feature.statement})
}

func addHTTPRows(body []byte, result *answer) error {
	var decoded struct{ Rows [][]*string }
	if err := json.Unmarshal(body, &decoded); err != nil {
		return err
	}
	for _, row := range decoded.Rows {
		values := make([][]byte, len(row))
		for index, value := range row {
			if value != nil {
				values[index] = []byte(*value)
			}
		}
		result.addRow(values...)
	}
	return nil
}

func (s *session) runDump(ctx context.Context, result *answer) error {
	dump, err := client.RunDump(ctx, s.PGDump, s.config, "--no-owner", "--no-privileges", "--exclude-table", "scratch*")
	result.addDump(dump)
	return err
}
