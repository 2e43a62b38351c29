package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/client"
)

const itemCount, updatePercent = 20, 10

func makeItemDefinition(name string) databaseDefinition {
	return databaseDefinition{name: name, scripts: []string{fmt.Sprintf(`CREATE TABLE item (id int PRIMARY KEY, label text, view_count int);
		INSERT INTO item SELECT id, '%s/' || id, 0 FROM generate_series(0, %d) id`, name, itemCount-1)}}
}

type queryFunc func(statement string, arguments ...string) (client.Rows, error)

// checkedOperation runs statements on the named database through query, and checks their answers.
type checkedOperation func(name string, random *rand.Rand, query queryFunc) error

// runItemStatement reads or updates one row of the named database through query, and checks the answer.
func runItemStatement(name string, random *rand.Rand, query queryFunc) error {
	statement, id := "SELECT label FROM item WHERE id = $1", strconv.Itoa(app.PickZipf(random, itemCount))
	if random.IntN(100) < updatePercent {
		statement = "UPDATE item SET view_count = view_count + 1 WHERE id = $1 RETURNING label"
	}
	rows, err := query(statement, id)
	if expected := name + "/" + id; err == nil && (len(rows) != 1 || rows[0][0] != expected) {
		return fmt.Errorf("%w: label is %v, expected %s", app.ErrWrongAnswer, rows, expected)
	}
	return err
}

// reconnectingPool behaves as pool.query of node-postgres: it opens a connection when none is idle, reuses the most recent
// one, and closes a connection after any error. Its callers' number bounds its size.
type reconnectingPool struct {
	name                   string
	dialer                 *client.Dialer
	usesPreparedStatements bool
	runOperation           checkedOperation

	mutex sync.Mutex
	idle  []nodeConnection
}

type nodeConnection struct {
	*client.Connection
	nodeIndex int
}

// takeIdle returns a connection to one of the first nodeCount query nodes, or the zero value. It closes those to other nodes.
func (p *reconnectingPool) takeIdle(nodeCount int) nodeConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) > 0 {
		last := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		if last.nodeIndex < nodeCount {
			return last
		}
		go last.Close()
	}
	return nodeConnection{}
}

func (p *reconnectingPool) closeIdle() { p.takeIdle(0) }

// runStatement uses connection, or opens one to one of the first nodeCount query nodes if that is the zero value.
func (p *reconnectingPool) runStatement(ctx context.Context, connection nodeConnection, nodeCount int, timeout time.Duration, random *rand.Rand) (err error) {
	if connection.Connection == nil {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		connection.nodeIndex = random.IntN(nodeCount)
		if connection.Connection, err = p.dialer.Connect(ctx, connection.nodeIndex); err != nil {
			return addDatabaseName(p.name, err)
		}
		connection.UsesPreparedStatements = p.usesPreparedStatements
	}
	connection.SetDeadline(time.Now().Add(timeout))
	if err := p.runOperation(p.name, random, connection.Query); err != nil {
		connection.Close()
		return addDatabaseName(p.name, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, connection)
	return nil
}
