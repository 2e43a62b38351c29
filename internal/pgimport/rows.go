package pgimport

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/time/rate"
)

// copyBatchSize bounds the input of one transaction in the target.
const copyBatchSize = 1 << 20

// A checksum summarizes a multiset of rows, because the two servers return them in different orders.
type checksum struct {
	rowCount int64
	hashSum  uint64
}

// Write adds one row. A server sends each row of COPY in its own message, and pgconn writes each message with one call.
func (c *checksum) Write(row []byte) (int, error) {
	c.rowCount++
	c.hashSum += xxhash.Sum64(row)
	return len(row), nil
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func (t table) exportRows(ctx context.Context, connection *pgconn.PgConn, writer io.Writer) error {
	_, err := connection.CopyTo(ctx, writer, "COPY (SELECT "+t.Columns+" FROM ONLY "+t.Name+") TO STDOUT")
	return err
}

// A CopyMeter paces and counts the rows that all jobs send to the cluster, also in failed attempts.
type CopyMeter struct {
	CopiedRowCount, CopiedSize atomic.Int64
	limiter                    *rate.Limiter // Nil without a limit.
}

// LimitRate precedes all jobs.
func (m *CopyMeter) LimitRate(bytesPerSecond int64) {
	m.limiter = rate.NewLimiter(rate.Limit(bytesPerSecond), copyBatchSize)
}

func (m *CopyMeter) waitForRate(ctx context.Context, size int) (err error) {
	for ; m.limiter != nil && size > 0 && err == nil; size -= copyBatchSize {
		err = m.limiter.WaitN(ctx, min(size, copyBatchSize))
	}
	return err
}

// copyRows returns the checksum of the source's rows. If the target rejects one, source stays usable.
func (t table) copyRows(ctx context.Context, source, target *pgconn.PgConn, meter *CopyMeter) (sum checksum, _ error) {
	statement := "COPY " + t.Name + " FROM STDIN"
	if t.Columns != "" {
		statement = "COPY " + t.Name + " (" + t.Columns + ") FROM STDIN"
	}
	var batch bytes.Buffer
	flushBatch := func() error {
		size := batch.Len()
		if err := meter.waitForRate(ctx, size); err != nil {
			return err
		}
		tag, err := target.CopyFrom(ctx, &batch, statement)
		if err == nil {
			meter.CopiedRowCount.Add(tag.RowsAffected())
			meter.CopiedSize.Add(int64(size))
		}
		return err
	}
	var rejection error
	err := t.exportRows(ctx, source, io.MultiWriter(&sum, writerFunc(func(row []byte) (int, error) {
		if rejection != nil {
			return len(row), nil
		}
		batch.Write(row)
		if batch.Len() >= copyBatchSize {
			if rejection = flushBatch(); isTransient(rejection) {
				return 0, rejection
			}
		}
		return len(row), nil
	})))
	if err == nil && rejection == nil && batch.Len() > 0 {
		err = flushBatch()
	}
	return sum, cmp.Or(rejection, err)
}

func (t table) verifyRows(ctx context.Context, target *pgconn.PgConn, expected checksum) error {
	var actual checksum
	if err := t.exportRows(ctx, target, &actual); err != nil {
		return err
	} else if actual != expected {
		return fmt.Errorf("the copy has %d rows with checksum %016x, expected %d rows with checksum %016x", actual.rowCount, actual.hashSum, expected.rowCount, expected.hashSum)
	}
	return nil
}

// readSequences returns a setval call for the current state of each sequence.
func readSequences(ctx context.Context, connection *pgconn.PgConn, names []string) (statements []string, _ error) {
	for chunk := range slices.Chunk(names, statementBatchLength) {
		var queries string
		for _, name := range chunk {
			queries += "SELECT last_value, is_called FROM " + name + ";"
		}
		results, err := connection.Exec(ctx, queries).ReadAll()
		if err != nil {
			return nil, err
		}
		for index, result := range results {
			statements = append(statements, fmt.Sprintf("SELECT pg_catalog.setval(%s, %s, %s)",
				quoteLiteral(chunk[index]), quoteLiteral(string(result.Rows[0][0])), quoteLiteral(string(result.Rows[0][1]))))
		}
	}
	return statements, nil
}
