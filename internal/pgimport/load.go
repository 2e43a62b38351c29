package pgimport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	statementBatchLength = 200
	// minRehearsalSize is the source size above which an unsupported statement must be found before the rows are copied.
	minRehearsalSize = 16 << 20
	// maxRejectionCount bounds the list of rejected statements, most of which usually depend on the first few.
	maxRejectionCount = 100
)

// A loader fills one suspended database through its operator login.
type loader struct {
	*Importer
	// targetName differs from record.Name in a dry run.
	targetName  string
	record      *Record
	source      *source
	schema      schema
	target      *pgconn.PgConn
	differences differenceList
}

// loadDatabase copies and verifies everything. It stops before the rows at a difference that is not allowed, except in a dry run.
func (l *loader) loadDatabase(ctx context.Context) error {
	l.source.listDifferences(&l.differences)
	if l.source.OtherSessionCount > 0 && !l.FreezesSource {
		l.differences.add(KindOpenSessions, "the source has %d other sessions, whose later commits would be lost", l.source.OtherSessionCount)
	}
	if err := l.source.compareOrders(ctx, &l.differences); err != nil {
		return fmt.Errorf("sorting the source's text: %w", err)
	}
	if err := l.executeStatements(ctx, slices.Concat([]string{sessionSetup}, l.source.makeRoleStatements(l.record.Name, &l.differences))); err != nil {
		return err
	}
	settingStatements, err := l.planSettings(ctx)
	if err != nil {
		return err
	}
	if err := l.loadSchema(ctx); err != nil {
		return err
	}
	if err := l.checkDifferences(l.differences); err != nil && !l.IsDryRun {
		return err
	}
	if err := l.loadRows(ctx); err != nil {
		return err
	}
	// Each has its own transaction, which ends the effect of its value on this session.
	for _, statement := range settingStatements {
		if err := execute(ctx, l.target, statement); err != nil {
			return err
		}
	}
	// The freeze that a dry run omits would prevent the changes.
	if !l.IsDryRun || !l.FreezesSource {
		if hasChanged, err := l.source.hasChanged(ctx, l.record.Name, l.record.SourceFingerprint); err != nil {
			return fmt.Errorf("reading the source again: %w", err)
		} else if hasChanged {
			l.differences.add(KindChangedSource, "the source changed during the copy, which lacks those writes")
		}
	}
	return l.checkDifferences(l.differences)
}

// executeStatements names each of statements that the target rejects.
func (l *loader) executeStatements(ctx context.Context, statements []string) error {
	rejections, err := l.tryStatements(ctx, statements)
	if err != nil {
		return err
	}
	return errors.Join(rejections...)
}

// tryStatements runs statements in as few round trips as their rejections allow. It fails only with a transient error.
// Inside a transaction block, the caller has established the savepoint "batch".
func (l *loader) tryStatements(ctx context.Context, statements []string) (rejections []error, _ error) {
	executeAtomically := func(statements ...string) error {
		if l.target.TxStatus() == 'I' {
			return execute(ctx, l.target, statements...)
		}
		err := execute(ctx, l.target, slices.Concat(statements, []string{"RELEASE batch; SAVEPOINT batch"})...)
		if err != nil && !isTransient(err) {
			if rollbackError := execute(ctx, l.target, "ROLLBACK TO batch"); rollbackError != nil {
				return rollbackError
			}
		}
		return err
	}
	for batch := range slices.Chunk(statements, statementBatchLength) {
		if err := executeAtomically(batch...); err == nil {
			continue
		} else if isTransient(err) || ctx.Err() != nil {
			return nil, err
		}
		for _, statement := range batch {
			if err := executeAtomically(statement); isTransient(err) {
				return nil, err
			} else if err != nil {
				rejections = append(rejections, fmt.Errorf("%.160s: %w", strings.Join(strings.Fields(statement), " "), err))
			}
			if len(rejections) == maxRejectionCount {
				return rejections, nil
			}
		}
	}
	return rejections, nil
}

// loadSchema creates the objects that precede the rows. If it fails, it has tried the others too, so that one run lists all obstacles.
func (l *loader) loadSchema(ctx context.Context) error {
	rejections, err := l.tryStatements(ctx, l.schema.beforeRows)
	if err != nil {
		return err
	}
	if l.source.LargeObjectCount > 0 {
		rejections = append(rejections, fmt.Errorf("the source has %d large objects, which are not supported; convert them to bytea", l.source.LargeObjectCount))
	}
	if err := l.checkFunctions(ctx); err != nil {
		return err
	}
	if len(rejections) > 0 || l.IsDryRun || l.source.Size >= minRehearsalSize {
		if err = l.rehearseSchema(ctx); isTransient(err) {
			return err
		}
	}
	return errors.Join(append(rejections, err)...)
}

// rehearseSchema runs the remaining phases on the empty tables, and rolls them back.
func (l *loader) rehearseSchema(ctx context.Context) error {
	if err := execute(ctx, l.target, "BEGIN; SAVEPOINT batch"); err != nil {
		return err
	}
	// A view's query can fail on empty tables, for example by a division by their row count.
	statements := slices.DeleteFunc(slices.Concat(l.schema.afterRows, l.schema.afterVerification), func(statement string) bool {
		return strings.HasPrefix(statement, "REFRESH ")
	})
	if err := l.executeStatements(ctx, statements); err != nil {
		return err
	}
	return execute(ctx, l.target, "ROLLBACK")
}

// loadRows copies and verifies all tables and sequences, and completes the schema.
func (l *loader) loadRows(ctx context.Context) error {
	checksums := make([]checksum, len(l.source.Tables))
	var failures []error
	for index, table := range l.source.Tables {
		var err error
		if checksums[index], err = table.copyRows(ctx, l.source.connection, l.target, &l.CopyMeter); err != nil {
			// A dry run lists each table that the target rejects.
			failures = append(failures, fmt.Errorf("copying %s: %w", table.Name, err))
			if !l.IsDryRun || isTransient(err) || l.source.connection.TxStatus() != 'T' {
				break
			}
		}
		l.record.RowCount += checksums[index].rowCount
	}
	if failures != nil {
		return errors.Join(failures...)
	}
	// Sequences have no snapshot, so they are now at or above every copied value.
	sequenceStates, err := readSequences(ctx, l.source.connection, l.source.Sequences)
	if err != nil {
		return fmt.Errorf("reading the sequences: %w", err)
	}
	l.record.SourceFingerprint = l.source.makeFingerprint(checksums, sequenceStates)
	if err := l.executeStatements(ctx, slices.Concat(sequenceStates, l.schema.afterRows)); err != nil {
		return err
	}
	for index, table := range l.source.Tables {
		if err := table.verifyRows(ctx, l.target, checksums[index]); err != nil {
			return fmt.Errorf("verifying %s: %w", table.Name, err)
		}
	}
	if err := l.compareComputedValues(ctx); err != nil {
		return err
	}
	return l.executeStatements(ctx, l.schema.afterVerification)
}

// compareComputedValues reports the generated columns and materialized views that the target has filled with other values.
func (l *loader) compareComputedValues(ctx context.Context) error {
	for _, computed := range l.source.ComputedTables {
		var expected, actual checksum
		if err := errors.Join(computed.exportRows(ctx, l.source.connection, &expected), computed.exportRows(ctx, l.target, &actual)); err != nil {
			return fmt.Errorf("verifying %s: %w", computed.Name, err)
		} else if actual != expected {
			l.differences.add(KindComputedValues, "%s (%s) is computed again, and gets other values", computed.Name, computed.Columns)
		}
	}
	return nil
}
