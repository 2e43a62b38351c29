package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/rawio"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	closeTimeout    = time.Second
	copyMessageSize = 64 << 10
)

// Rows is a result in text format. NULL is the string "NULL".
type Rows [][]string

// Connection is a SQL connection with little client-side cost per query: values are text, and a socket deadline
// replaces contexts. It is not safe for concurrent use.
type Connection struct {
	// UsesPreparedStatements makes Query prepare each statement text once, and otherwise use the unnamed statement.
	UsesPreparedStatements bool

	wire           *pgconn.PgConn
	login          loginObserver
	statementNames map[string]string
	parameters     [][]byte
	// queryOverHTTP is nil before UseHTTP.
	queryOverHTTP func(Statement) (Rows, error)
}

// connect opens a connection whose deadline is that of ctx.
func connect(ctx context.Context, sockets network.Network, config pgconn.Config) (*Connection, error) {
	connection := &Connection{statementNames: map[string]string{}, login: loginObserver{dial: makeDialFunc(sockets)}}
	config.DialFunc, config.BuildFrontend = connection.login.dialSocket, connection.login.buildFrontend
	wire, err := pgconn.ConnectConfig(ctx, &config)
	if err != nil {
		return nil, err
	}
	connection.wire, connection.login.times.Ready = wire, time.Now()
	deadline, _ := ctx.Deadline()
	connection.SetDeadline(deadline)
	return connection, nil
}

func makeDialFunc(sockets network.Network) network.DialFunc {
	return func(ctx context.Context, protocol, address string) (net.Conn, error) {
		socket, err := sockets.MakeDialFunc(new(net.Dialer))(ctx, protocol, address)
		if tcpSocket, ok := socket.(*net.TCPConn); ok {
			return rawio.NewConn(tcpSocket)
		}
		return socket, err
	}
}

// SetDeadline sets the time after which calls fail and close the connection. The zero time means never.
func (c *Connection) SetDeadline(deadline time.Time) {
	// This fails only on a closed socket, which the next call reports.
	_ = c.wire.Conn().SetDeadline(deadline)
}

// Execute runs statements with the simple protocol, and discards their rows.
func (c *Connection) Execute(script string) error {
	return c.wire.Exec(context.Background(), script).Close()
}

// CopyFrom runs a COPY FROM STDIN statement with the content of source. pgconn's CopyFrom holds a mutex while it reads, which
// stops the virtual time of a simulation.
func (c *Connection) CopyFrom(statement string, source io.Reader) error {
	frontend := c.wire.Frontend()
	frontend.SendQuery(&pgproto3.Query{String: statement})
	if err := sendCopyData(frontend, source); err != nil {
		c.Close()
		return err
	}
	var statementError error
	for {
		message, err := c.wire.ReceiveMessage(context.Background())
		if _, isReady := message.(*pgproto3.ReadyForQuery); isReady || err != nil {
			return cmp.Or(err, statementError)
		} else if response, isError := message.(*pgproto3.ErrorResponse); isError {
			statementError = pgconn.ErrorResponseToPgError(response)
		}
	}
}

func sendCopyData(frontend *pgproto3.Frontend, source io.Reader) error {
	for buffer := make([]byte, copyMessageSize); ; {
		size, err := source.Read(buffer)
		if size > 0 {
			frontend.Send(&pgproto3.CopyData{Data: buffer[:size]})
		}
		if errors.Is(err, io.EOF) {
			frontend.Send(&pgproto3.CopyDone{})
			return frontend.Flush()
		} else if err := cmp.Or(err, frontend.Flush()); err != nil {
			return err
		}
	}
}

// Query runs one statement with the extended protocol.
func (c *Connection) Query(statement string, arguments ...string) (Rows, error) {
	if c.queryOverHTTP != nil {
		return c.queryOverHTTP(Statement{Text: statement, Arguments: arguments})
	}
	c.parameters = c.parameters[:0]
	for _, argument := range arguments {
		c.parameters = append(c.parameters, []byte(argument))
	}
	if !c.UsesPreparedStatements {
		return readRows(c.wire.ExecParams(context.Background(), statement, c.parameters, nil, nil, nil))
	}
	if err := c.Prepare(statement); err != nil {
		return nil, err
	}
	return readRows(c.wire.ExecPrepared(context.Background(), c.statementNames[statement], c.parameters, nil, nil))
}

// Prepare creates a named prepared statement, unless the connection has one with that text.
func (c *Connection) Prepare(statement string) error {
	if _, isPrepared := c.statementNames[statement]; isPrepared {
		return nil
	}
	name := "statement_" + strconv.Itoa(len(c.statementNames))
	_, err := c.wire.Prepare(context.Background(), name, statement, nil)
	if err == nil {
		c.statementNames[statement] = name
	}
	return err
}

// SendWithoutReading starts a statement whose result is never read. Only Close may follow.
func (c *Connection) SendWithoutReading(statement string) error {
	c.wire.Frontend().SendQuery(&pgproto3.Query{String: statement})
	return c.wire.Frontend().Flush()
}

func readRows(reader *pgconn.ResultReader) (Rows, error) {
	var rows Rows
	for reader.NextRow() {
		row := make([]string, len(reader.Values()))
		for index, value := range reader.Values() {
			row[index] = string(value)
			if value == nil {
				row[index] = "NULL"
			}
		}
		rows = append(rows, row)
	}
	_, err := reader.Close()
	return rows, err
}

// IsClosed reports whether the connection has failed or was closed.
func (c *Connection) IsClosed() bool { return c.wire.IsClosed() }

// Close closes the connection.
func (c *Connection) Close() {
	c.SetDeadline(time.Now().Add(closeTimeout))
	// The socket is closed even if the Terminate message cannot be sent.
	_ = c.wire.Close(context.Background())
}

// GetSQLState returns the code of the server's error in err's chain, or the empty code.
func GetSQLState(err error) sqlstate.Code {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return sqlstate.Code(serverError.Code)
	}
	return ""
}

// HadNoEffect reports whether err proves that its transaction did not commit.
func HadNoEffect(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && serverError.SeverityUnlocalized != "FATAL" && GetSQLState(err) != sqlstate.StatementCompletionUnknown
}
