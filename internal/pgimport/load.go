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
	// maxReportedErrorCount bounds the list of rejected statements, most of which usually depend on the first.
	maxReportedErrorCount = 10
)

// A loader fills one suspended database through its operator login.
type loader struct {
	name   string
	source *source
	schema schema
	target *pgconn.PgConn
}

// executeStatements runs statements in as few round trips as their errors allow, and names each that the target rejects.
// Inside a transaction block, the caller has established the savepoint "batch".
func (l *loader) executeStatements(ctx context.Context, statements []string) error {
	executeAtomically := func(statements ...string) error {
		if l.target.TxStatus() == 'I' {
			return execute(ctx, l.target, statements...)
		}
		err := execute(ctx, l.target, slices.Concat(statements, []string{"RELEASE batch; SAVEPOINT batch"})...)
		if err != nil && !isTransient(err) {
			return errors.Join(err, execute(ctx, l.target, "ROLLBACK TO batch"))
		}
		return err
	}
	var rejections []error
	for batch := range slices.Chunk(statements, statementBatchLength) {
		if err := executeAtomically(batch...); err == nil {
			continue
		} else if isTransient(err) {
			return err
		}
		for _, statement := range batch {
			if err := executeAtomically(statement); isTransient(err) {
				return err
			} else if err != nil {
				rejections = append(rejections, fmt.Errorf("%.160s: %w", strings.Join(strings.Fields(statement), " "), err))
			}
			if len(rejections) == maxReportedErrorCount {
				return errors.Join(rejections...)
			}
		}
	}
	return errors.Join(rejections...)
}

// planSettings tries the source's settings. It returns the statements that store the supported ones, and describes the others.
func (l *loader) planSettings(ctx context.Context) (statements, differences []string, _ error) {
	ownerAliases, ownerLogin := l.source.listOwnerAliases(), l.source.findOwnerLogin(l.name)
	for _, setting := range slices.Concat(l.source.SessionDefaults, l.source.Settings) {
		object, description := "DATABASE "+quoteIdentifier(l.name), setting.Name+" = "+setting.Value
		if setting.Role != "" {
			object, description = "ROLE "+quoteIdentifier(setting.Role), description+" of role "+setting.Role
		}
		if slices.Contains(ownerAliases, setting.Role) {
			object = "ROLE SESSION_USER"
		}
		if setting.Name == "default_transaction_read_only" && !strings.HasPrefix(object, `ROLE "`) {
			continue // It stops the source's writers during the import.
		}
		if setting.Role != ownerLogin && slices.Contains(ownerAliases, setting.Role) {
			differences = append(differences, fmt.Sprintf("setting %s is not copied: the new owner has the settings of role %s", description, ownerLogin))
			continue
		}
		// FROM CURRENT keeps the quoting of a list such as search_path.
		statement := fmt.Sprintf("SELECT pg_catalog.set_config(%s, %s, true); ALTER %s SET %s FROM CURRENT",
			quoteLiteral(setting.Name), quoteLiteral(setting.Value), object, quoteIdentifier(setting.Name))
		if err := execute(ctx, l.target, "BEGIN", statement); isTransient(err) {
			return nil, nil, err
		} else if err != nil {
			differences = append(differences, fmt.Sprintf("setting %s is not copied: %v", description, err))
		} else {
			statements = append(statements, statement)
		}
		if err := execute(ctx, l.target, "ROLLBACK"); err != nil {
			return nil, nil, err
		}
	}
	return statements, differences, nil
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
func (l *loader) loadRows(ctx context.Context, addProgress func(rowCount int64)) (rowCount int64, err error) {
	checksums := make([]checksum, len(l.source.Tables))
	for index, table := range l.source.Tables {
		if checksums[index], err = table.copyRows(ctx, l.source.connection, l.target, addProgress); err != nil {
			return 0, fmt.Errorf("copying %s: %w", table.Name, err)
		}
		rowCount += checksums[index].rowCount
	}
	// Sequences have no snapshot, so they are now at or above every copied value.
	sequenceStates, err := readSequences(ctx, l.source.connection, l.source.Sequences)
	if err != nil {
		return 0, fmt.Errorf("reading the sequences: %w", err)
	}
	if err := l.executeStatements(ctx, slices.Concat(sequenceStates, l.schema.afterRows)); err != nil {
		return 0, err
	}
	for index, table := range l.source.Tables {
		if err := table.verifyRows(ctx, l.target, checksums[index]); err != nil {
			return 0, fmt.Errorf("verifying %s: %w", table.Name, err)
		}
	}
	return rowCount, l.executeStatements(ctx, l.schema.afterVerification)
}
