// Package pgimport copies PostgreSQL databases into a cluster, through its admin API and its SQL port. A target stays
// suspended until its rows are verified. See docs/import.md.
package pgimport

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

const (
	maxAttemptCount = 5
	firstRetryDelay = 500 * time.Millisecond
	cleanupTimeout  = 10 * time.Second
)

// Options apply to every job of an Importer.
type Options struct {
	// Settings are those of the new databases. Suspension and delete protection take their values after the verification.
	Settings           adminapi.DatabaseSettings
	DumpProgram        string
	ExcludedExtensions []string
	// IsStrict fails a job that has differences.
	IsStrict bool
	// ReportDifferences is called, possibly concurrently, before a job copies any row.
	ReportDifferences func(name string, differences []string)
}

// An Importer runs jobs. It is safe for concurrent use with distinct names.
type Importer struct {
	Options
	Client *adminapi.Client
	// StateFile is needed only by ImportDatabase.
	StateFile *StateFile
	// CopiedRowCount includes the rows of failed attempts.
	CopiedRowCount atomic.Int64
}

// isTransient reports whether err stems from a failed or overloaded server, so that another attempt can succeed.
func isTransient(err error) bool {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return slices.Contains([]string{"08", "40", "57"}, serverError.Code[:2]) || serverError.Code == "53000" || serverError.Code == "53300"
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, pgconn.ErrConnClosed) || adminapi.HasStatus(err, http.StatusServiceUnavailable)
}

// ImportDatabase runs job, or continues it from the state file. It reports whether an earlier run had completed it.
func (i *Importer) ImportDatabase(ctx context.Context, job Job) (record Record, wasComplete bool, err error) {
	wasComplete = i.StateFile.getRecord(job.Name).State == StateImported
	for attempt := 1; ; attempt++ {
		var isCopied bool
		record, isCopied, err = i.attemptImport(ctx, job)
		wasComplete = wasComplete && !isCopied
		if !isTransient(err) || attempt == maxAttemptCount || ctx.Err() != nil {
			break
		}
		select {
		case <-ctx.Done():
		case <-time.After(firstRetryDelay << (attempt - 1)):
		}
	}
	if state := i.StateFile.getRecord(job.Name).State; err != nil && (state == StateCreating || state == StateLoading) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		if _, cleanupError := i.resolveTarget(ctx, job); isTransient(cleanupError) {
			err = fmt.Errorf("%w; a suspended partial copy may remain until the next run", err)
		} else if cleanupError == nil {
			err = errors.Join(err, i.StateFile.saveState(&Record{Name: job.Name, Source: job.getSourceAddress()}, StateFailed))
		}
	}
	return record, wasComplete && err == nil, err
}

// resolveTarget deletes the target if it is a partial copy. It returns the target's record if it is a verified copy, the
// zero Record if the name is now free, and an error for any other database.
func (i *Importer) resolveTarget(ctx context.Context, job Job) (Record, error) {
	database, err := i.Client.GetDatabase(ctx, job.Name)
	if adminapi.HasStatus(err, http.StatusNotFound) {
		return Record{}, nil
	} else if err != nil {
		return Record{}, err
	}
	switch record := i.StateFile.getRecord(job.Name); {
	// The response to the creation was lost, so the ID is unknown. The deletion of an empty database loses no data.
	case record.State == StateCreating && database.Suspended && database.Usage.StorageBytes == 0:
		return Record{}, i.Client.DeleteDatabase(ctx, job.Name)
	case record.ID != database.ID:
		return Record{}, fmt.Errorf("database %s exists, and state file %s has no record of it", job.Name, i.StateFile.file.Name())
	case record.State == StateLoading && database.Suspended:
		return Record{}, i.Client.DeleteDatabase(ctx, job.Name)
	case record.State == StateLoading:
		return Record{}, fmt.Errorf("database %s is a partial copy that is no longer suspended; delete it and repeat the import", job.Name)
	case record.Source != job.getSourceAddress():
		return Record{}, fmt.Errorf("database %s was imported from %s, not from %s", job.Name, record.Source, job.getSourceAddress())
	default:
		return record, nil
	}
}

func (i *Importer) attemptImport(ctx context.Context, job Job) (record Record, isCopied bool, err error) {
	if record, err = i.resolveTarget(ctx, job); err != nil || record.State == StateImported {
		return record, false, err
	}
	if record.State != StateVerified {
		record = Record{Name: job.Name, Source: job.getSourceAddress()}
		if err := i.copyDatabase(ctx, job, &record, false); err != nil {
			return record, true, err
		}
		if err := i.StateFile.saveState(&record, StateVerified); err != nil {
			return record, true, err
		}
	}
	if err := i.Client.DeleteOperatorLogin(ctx, job.Name); err != nil {
		return record, true, err
	}
	isSuspended := i.Settings.Suspended != nil && *i.Settings.Suspended
	if _, err := i.Client.UpdateDatabase(ctx, job.Name, adminapi.DatabaseSettings{Suspended: &isSuspended, DeleteProtection: i.Settings.DeleteProtection}); err != nil {
		return record, true, err
	}
	return record, true, i.StateFile.saveState(&record, StateImported)
}

// CheckDatabase reports the differences of job, and tries its schema in a temporary database. It copies no row.
func (i *Importer) CheckDatabase(ctx context.Context, job Job) (Record, error) {
	record := Record{Name: job.Name, Source: job.getSourceAddress()}
	return record, i.copyDatabase(ctx, job, &record, true)
}

// createTarget creates the suspended database of record.
func (i *Importer) createTarget(ctx context.Context, record *Record, settings adminapi.DatabaseSettings) error {
	if err := i.StateFile.saveState(record, StateCreating); err != nil {
		return err
	}
	database, err := i.Client.CreateDatabase(ctx, record.Name, settings)
	if adminapi.HasStatus(err, http.StatusConflict) {
		return errors.Join(err, i.StateFile.saveState(record, StateFailed))
	} else if err != nil {
		return err
	}
	record.ID, record.ConnectionURI = database.ID, database.ConnectionURI
	return i.StateFile.saveState(record, StateLoading)
}

func (i *Importer) copyDatabase(ctx context.Context, job Job, record *Record, isDryRun bool) (err error) {
	sourceConnection, err := connect(ctx, job.source.String())
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	defer sourceConnection.Close(ctx)
	l := loader{name: job.Name}
	if l.source, err = readSource(ctx, sourceConnection, job.Name); err != nil {
		return fmt.Errorf("source: %w", err)
	}
	if l.schema, err = dumpSchema(ctx, job, l.source, i.Options); err != nil {
		return err
	}

	settings := i.Settings
	settings.Suspended, settings.DeleteProtection = new(true), nil
	if isDryRun {
		l.name = "import-check-" + strings.ToLower(rand.Text())
		defer func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
			defer cancel()
			if deleteError := i.Client.DeleteDatabase(ctx, l.name); deleteError != nil && !adminapi.HasStatus(deleteError, http.StatusNotFound) {
				err = errors.Join(err, fmt.Errorf("deleting %s: %w", l.name, deleteError))
			}
		}()
		_, err = i.Client.CreateDatabase(ctx, l.name, settings)
	} else {
		err = i.createTarget(ctx, record, settings)
	}
	if err != nil {
		return err
	}
	login, err := i.Client.CreateOperatorLogin(ctx, l.name)
	if err != nil {
		return err
	}
	if l.target, err = connect(ctx, login.ConnectionURI); err != nil {
		return err
	}
	defer l.target.Close(ctx)
	return i.loadDatabase(ctx, &l, record, isDryRun)
}

func (i *Importer) loadDatabase(ctx context.Context, l *loader, record *Record, isDryRun bool) error {
	roleStatements, roleDifferences := l.source.makeRoleStatements(record.Name)
	if err := l.executeStatements(ctx, slices.Concat([]string{sessionSetup}, roleStatements)); err != nil {
		return err
	}
	settingStatements, settingDifferences, err := l.planSettings(ctx)
	if err != nil {
		return err
	}
	record.TableCount, record.Differences = len(l.source.Tables), slices.Concat(l.source.listDifferences(), roleDifferences, settingDifferences)
	i.ReportDifferences(record.Name, record.Differences)
	if i.IsStrict && len(record.Differences) > 0 {
		return fmt.Errorf("--strict refuses the %d differences", len(record.Differences))
	}
	if err := l.executeStatements(ctx, l.schema.beforeRows); err != nil {
		return err
	}
	if isDryRun || l.source.Size >= minRehearsalSize {
		if err := l.rehearseSchema(ctx); err != nil || isDryRun {
			return err
		}
	}
	if record.RowCount, err = l.loadRows(ctx, func(rowCount int64) { i.CopiedRowCount.Add(rowCount) }); err != nil {
		return err
	}
	// Each has its own transaction, which ends the effect of its value on this session.
	for _, statement := range settingStatements {
		if err := execute(ctx, l.target, statement); err != nil {
			return err
		}
	}
	return nil
}
