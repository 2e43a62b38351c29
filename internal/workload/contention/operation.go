package contention

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/baltra/baltradb/internal/workload/client"
)

// operation is one request of an app. After its first error it sends nothing, and queries return no rows.
type operation struct {
	connection *client.Connection
	// secondConnection is set if the role asks for one.
	secondConnection *client.Connection
	random           *rand.Rand
	// sequence counts the operations of all clients of the role, from 1.
	sequence                   int
	thinkTime, thinkTimeJitter time.Duration

	// writeCount is what the operation adds to its role's storedQuery if it commits. It starts at 1.
	writeCount int
	// kind names the operation, if its role has several kinds.
	kind string
	// statement is the last one that was sent.
	statement   string
	err         error
	wrongAnswer string
}

func (o *operation) query(statement string, arguments ...any) client.Rows {
	return o.queryOn(o.connection, statement, arguments...)
}

func (o *operation) queryOn(connection *client.Connection, statement string, arguments ...any) (rows client.Rows) {
	if o.err != nil {
		return nil
	}
	if o.statement != "" {
		time.Sleep(o.thinkTime + rand.N(o.thinkTimeJitter+1))
	}
	texts := make([]string, len(arguments))
	for index, argument := range arguments {
		texts[index] = fmt.Sprint(argument)
	}
	o.statement = statement
	if rows, o.err = connection.Query(statement, texts...); o.err != nil {
		return nil
	}
	return rows
}

// queryInteger runs a statement that must return one row, and returns its first column.
func (o *operation) queryInteger(statement string, arguments ...any) int {
	rows := o.query(statement, arguments...)
	o.expectEqual(1, len(rows))
	if len(rows) != 1 {
		return 0
	}
	value, err := strconv.Atoi(rows[0][0])
	o.expectEqual(nil, err)
	return value
}

// expectEqual records a wrong answer to the last statement, unless the operation has failed.
func (o *operation) expectEqual(expected, actual any) {
	if o.err == nil && o.wrongAnswer == "" && expected != actual {
		o.wrongAnswer = fmt.Sprintf("expected %v, got %v, from: %s", expected, actual, o.statement)
	}
}

// chooseKey returns a random key from 1 to count.
func (o *operation) chooseKey(count int) int { return 1 + o.random.IntN(count) }

// skewExponent is that of Zipf's law in chooseSkewedKey.
const skewExponent = 0.7

// chooseSkewedKey is chooseKey in which a key's probability falls with its value.
func (o *operation) chooseSkewedKey(count int) int {
	total := math.Pow(float64(count+1), 1-skewExponent) - 1
	return min(int(math.Pow(1+o.random.Float64()*total, 1/(1-skewExponent))), count)
}

// chooseKeyPair returns two different keys from 1 to count, in random order.
func (o *operation) chooseKeyPair(count int) (first, second int) {
	return chooseDistinctKeys(func() int { return o.chooseKey(count) })
}
