// Package pgimport copies PostgreSQL databases into a cluster, through its admin API and its SQL port. A target stays
// suspended until its rows are verified. See docs/import.md.
package pgimport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

const (
	maxAttemptCount = 7
	firstRetryDelay = 500 * time.Millisecond
	cleanupTimeout  = 10 * time.Second
	// dryRunPrefix starts the name of each temporary database.
	dryRunPrefix = "import-dry-run-"
	// maxEmptySize exceeds the record of a default collation, and is below that of any table.
	maxEmptySize = 48
)

// Options apply to every job of an Importer.
type Options struct {
	// Settings are those of the new databases. Suspension and delete protection take their values after the verification.
	Settings           adminapi.DatabaseSettings
	DumpProgram        string
	ExcludedExtensions []string
	AllowedKinds       []Kind
	// FreezesSource makes each source read-only before its copy. It stays so unless the job fails.
	FreezesSource bool
	// IsDryRun copies into a temporary database, and leaves the source unchanged.
	IsDryRun bool
	// RechecksSource fails a job that is complete if its source has changed since.
	RechecksSource bool
}

// An Importer runs jobs. It is safe for concurrent use with distinct names.
type Importer struct {
	Options
	CopyMeter
	Client    *adminapi.Client
	StateFile *StateFile
}

// isTransient reports whether err stems from a failed or overloaded server, so that another attempt can succeed.
func isTransient(err error) bool {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return slices.Contains([]string{"08", "40", "57"}, serverError.Code[:2]) || serverError.Code == "53000" || serverError.Code == "53300"
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, pgconn.ErrConnClosed) || adminapi.HasStatus(err, http.StatusServiceUnavailable)
}

// RunJob runs job, or continues it from the state file. It reports whether an earlier run had completed it.
func (i *Importer) RunJob(ctx context.Context, job Job) (record Record, wasComplete bool, err error) {
	for attempt := 1; ; attempt++ {
		record, wasComplete, err = i.attemptJob(ctx, job)
		if !isTransient(err) || attempt == maxAttemptCount || ctx.Err() != nil {
			break
		}
		select {
		case <-ctx.Done():
		case <-time.After(firstRetryDelay << (attempt - 1)):
		}
	}
	if i.IsDryRun {
		record.ID, record.ConnectionURI = "", ""
		return record, wasComplete, errors.Join(err, i.undoJob(ctx, i.getTargetJob(job)))
	} else if err != nil {
		return record, false, errors.Join(err, i.undoJob(ctx, job))
	}
	return record, wasComplete, nil
}

// getTargetJob returns job with the name of the database that it fills.
func (i *Importer) getTargetJob(job Job) Job {
	if i.IsDryRun {
		job.Name = fmt.Sprintf("%s%016x", dryRunPrefix, xxhash.Sum64String(job.Name))
	}
	return job
}

// DeleteAbandonedDryRuns deletes the temporary databases of a killed process. It precedes all jobs.
func (i *Importer) DeleteAbandonedDryRuns(ctx context.Context) (err error) {
	for _, record := range i.StateFile.listRecords(func(record Record) bool {
		return strings.HasPrefix(record.Name, dryRunPrefix) && record.State != StateFailed
	}) {
		err = errors.Join(err, i.undoJob(ctx, Job{Name: record.Name}))
	}
	return err
}

// undoJob deletes the partial copy of job, and makes its source writable again. It leaves a verified copy and its source alone.
func (i *Importer) undoJob(ctx context.Context, job Job) error {
	record := i.StateFile.getRecord(job.Name)
	if record.State == StateVerified && record.FrozenDatabase != "" {
		return fmt.Errorf("copy %s is verified, so it is kept and its source stays read-only; repeat the command", job.Name)
	} else if record.State == "" || record.State == StateVerified || record.State == StateImported {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	var failures []error
	next := record
	if record.FrozenDatabase != "" && job.source != nil && record.Source == job.getSourceAddress() {
		if err := unfreezeSource(ctx, job, record.FrozenDatabase); err != nil {
			failures = append(failures, fmt.Errorf("the source may stay read-only until the next run: %w", err))
		} else {
			next.FrozenDatabase = ""
		}
	}
	if record.State == StateFreezing {
		next.State = StateFailed
	} else if record.State != StateFailed {
		if _, err := i.resolveTarget(ctx, job); err == nil {
			next = Record{Name: record.Name, State: StateFailed, Source: record.Source, FrozenDatabase: next.FrozenDatabase}
		} else if isTransient(err) {
			failures = append(failures, fmt.Errorf("suspended partial copy %s may remain until the next run: %w", job.Name, err))
		}
	}
	if next.State != record.State || next.FrozenDatabase != record.FrozenDatabase {
		failures = append(failures, i.StateFile.saveState(&next, next.State))
	}
	return errors.Join(failures...)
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
	case i.IsDryRun && !strings.HasPrefix(job.Name, dryRunPrefix) && (record.State == StateCreating || record.State == StateLoading):
		return Record{}, nil
	// The response to the creation was lost, so the ID is unknown. The deletion of an empty database loses no data.
	case record.State == StateCreating && database.Suspended && database.Usage.StorageBytes <= maxEmptySize:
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

func (i *Importer) attemptJob(ctx context.Context, job Job) (record Record, wasComplete bool, err error) {
	if record, err = i.resolveTarget(ctx, job); err != nil {
		return record, false, err
	}
	// A source that is not frozen can have changed while the import was stopped.
	if record.State == StateVerified && !i.isAllowed(KindChangedSource) || record.State == StateImported && i.RechecksSource {
		if err := checkSourceUnchanged(ctx, job, record); err != nil {
			return record, false, err
		}
	}
	if record.State == StateImported || record.State == StateVerified && i.IsDryRun {
		return record, record.State == StateImported, nil
	}
	if record.State != StateVerified {
		record = Record{Name: job.Name, Source: job.getSourceAddress()}
		if err := i.copyDatabase(ctx, job, &record); err != nil || i.IsDryRun {
			return record, false, err
		}
		if err := i.StateFile.saveState(&record, StateVerified); err != nil {
			return record, false, err
		}
	}
	// Nothing undoes a verified copy, so an interrupt here would leave both it and its source closed to writes.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	if err := i.Client.DeleteOperatorLogin(ctx, job.Name); err != nil {
		return record, false, err
	}
	isSuspended := i.Settings.Suspended != nil && *i.Settings.Suspended
	if _, err := i.Client.UpdateDatabase(ctx, job.Name, adminapi.DatabaseSettings{Suspended: &isSuspended, DeleteProtection: i.Settings.DeleteProtection}); err != nil {
		return record, false, err
	}
	return record, false, i.StateFile.saveState(&record, StateImported)
}

// createTarget creates the suspended database of record.
func (i *Importer) createTarget(ctx context.Context, record *Record) error {
	if err := i.StateFile.saveState(record, StateCreating); err != nil {
		return err
	}
	request := adminapi.CreateDatabaseRequest{Name: record.Name, DatabaseSettings: i.Settings, Collation: record.Collation}
	request.Suspended, request.DeleteProtection = new(true), nil
	database, err := i.Client.SendCreateRequest(ctx, request)
	if adminapi.HasStatus(err, http.StatusConflict) {
		return errors.Join(err, i.StateFile.saveState(record, StateFailed))
	} else if err != nil {
		return err
	}
	record.ID, record.ConnectionURI = database.ID, database.ConnectionURI
	return i.StateFile.saveState(record, StateLoading)
}

// prepareSource freezes the source if that is requested. record inherits the freeze of an earlier attempt.
func (i *Importer) prepareSource(ctx context.Context, connection *pgconn.PgConn, record *Record) (err error) {
	earlier := i.StateFile.getRecord(record.Name)
	switch {
	case earlier.FrozenDatabase == "" || earlier.State == StateImported || i.IsDryRun:
	case earlier.Source != record.Source:
		return fmt.Errorf("an earlier run has made %s read-only; repeat the import from that source", earlier.Source)
	default:
		record.FrozenDatabase = earlier.FrozenDatabase
	}
	if i.FreezesSource && i.IsDryRun {
		_, err = readFreezeState(ctx, connection)
	} else if i.FreezesSource {
		err = i.freezeSource(ctx, connection, record)
	}
	return err
}

func (i *Importer) copyDatabase(ctx context.Context, job Job, record *Record) error {
	sourceConnection, err := connect(ctx, job.source.String())
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	defer sourceConnection.Close(ctx)
	l := loader{Importer: i, targetName: i.getTargetJob(job).Name, record: record}
	if err = i.prepareSource(ctx, sourceConnection, record); err == nil {
		l.source, err = readSource(ctx, sourceConnection, job.Name)
	}
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	if l.schema, err = dumpSchema(ctx, job, l.source, i.Options); err != nil {
		return err
	}
	order, _ := chooseOrder(l.source.SortedProbes)
	record.TableCount, record.Collation = len(l.source.Tables), collation.Locales[order]

	targetRecord := record
	if i.IsDryRun {
		targetRecord = &Record{Name: l.targetName, Source: record.Source, Collation: record.Collation}
		if _, err := i.resolveTarget(ctx, i.getTargetJob(job)); err != nil {
			return err
		}
	}
	if err := i.createTarget(ctx, targetRecord); err != nil {
		return err
	}
	login, err := i.Client.CreateOperatorLogin(ctx, l.targetName)
	if err != nil {
		return err
	}
	if l.target, err = connect(ctx, login.ConnectionURI); err != nil {
		return err
	}
	defer l.target.Close(ctx)
	err = l.loadDatabase(ctx)
	record.Differences = l.differences
	return err
}
