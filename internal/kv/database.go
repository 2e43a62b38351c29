package kv

import (
	"cmp"
	"context"

	"github.com/baltra/baltradb/internal/admission"
)

// Cluster is the set of databases. It is safe for concurrent use. Methods that take the name of a missing database
// return ErrDatabaseNotFound. The outcome of a change is unknown after SQLSTATE 40003.
type Cluster interface {
	// CreateDatabase creates an empty database, or returns ErrDatabaseExists.
	CreateDatabase(ctx context.Context, name string, verifier []byte, budget admission.Budget) (Header, error)
	// CreateDatabaseFrom creates a database with the settings of header and the content of state, or returns
	// ErrDatabaseExists or ErrLoadAborted. The database is invisible until it is complete.
	CreateDatabaseFrom(ctx context.Context, name string, header Header, state State) (Header, error)
	// RestoreDatabase atomically replaces the content of replaced.Incarnation by state, or returns ErrLoadAborted. It stores
	// replaced as a snapshot of the last state before, and returns it with its version.
	RestoreDatabase(ctx context.Context, name string, replaced Snapshot, state State) (Snapshot, error)
	// RestoreDatabaseIf is RestoreDatabase that calls validate after it has consumed state. It commits only if the database still has the
	// schema version that validate has returned, or if that is zero. Otherwise it calls validate again, a bounded number of times.
	RestoreDatabaseIf(ctx context.Context, name string, replaced Snapshot, state State, validate func() (schemaVersion Version, _ error)) (Snapshot, error)
	// ExportDatabase returns a database's state at a version that follows every acknowledged commit, free of charge.
	// Sequences may be ahead of that version.
	ExportDatabase(ctx context.Context, name string) (Header, Version, State, error)
	// CreateSnapshot stores snapshot with the current incarnation and a version that follows every acknowledged commit.
	CreateSnapshot(ctx context.Context, name string, snapshot Snapshot) (Snapshot, error)
	// ListSnapshots returns a database's header and its snapshots, oldest first.
	ListSnapshots(ctx context.Context, name string) (Header, []Snapshot, error)
	// DeleteSnapshot deletes a snapshot, or returns ErrSnapshotNotFound.
	DeleteSnapshot(ctx context.Context, name string, version Version) error
	// UpdateDatabase changes a database's settings. They are in force when it returns.
	UpdateDatabase(ctx context.Context, name string, update DatabaseUpdate) (Header, error)
	// DeleteDatabase deletes a database at once, or returns ErrDeleteProtected. Its space is reclaimed in the background.
	DeleteDatabase(ctx context.Context, name string) error
	// GetDatabase returns a database's header and usage. No later result has lower request units, even after a failure.
	GetDatabase(ctx context.Context, name string) (DatabaseInfo, error)
	// ListDatabases returns up to limit databases in key order, starting after the named one; after may be empty.
	ListDatabases(ctx context.Context, after string, limit int) ([]DatabaseInfo, error)
	// OpenDatabase reads a database's header and catalog in one round trip, free of charge, and pins the incarnation.
	// The catalog is omitted if it is large, or if its version is cachedSchemaVersion.
	OpenDatabase(ctx context.Context, name string, cachedSchemaVersion Version) (Database, Header, Catalog, error)
	// OpenSystemDatabase returns the database of the cluster's own records, which has no budget and no schema. Its
	// transactions leave TxnOptions.SchemaVersion zero.
	OpenSystemDatabase() Database
}

// Database is one incarnation of a database. It is safe for concurrent use. Once the database is deleted, every
// request fails with SQLSTATE 57P04; once it is restored, and while it is suspended, with 57P01.
type Database interface {
	EarlyChecker
	// Begin starts a transaction, without a round trip.
	Begin(options TxnOptions) Txn
	// LoadCatalog returns the latest committed catalog. Its pairs are omitted if its version is cachedSchemaVersion.
	LoadCatalog(ctx context.Context, cachedSchemaVersion Version) (Catalog, error)
	// ListLocks returns the granted and awaited locks, up to a bound per transaction.
	ListLocks(ctx context.Context) ([]LockInfo, error)
	// NewForwardedCommitID returns an unused ID. ObserveVersion gives later ones a version that a commit has had.
	NewForwardedCommitID() ForwardedCommitID
	ObserveVersion(version Version)
	// FenceForwardedCommit returns ForwardedCommit.Reply if a forwarded commit has committed, and otherwise makes sure that it never does.
	// It ignores the cancellation of ctx.
	FenceForwardedCommit(ctx context.Context, id ForwardedCommitID) (reply []byte, isCommitted bool, err error)
	// WaitForUpload returns once the backup has the commit of version, or is failing. The commit has succeeded, so the only error is
	// SQLSTATE 40003: after a cancellation other than ErrStatementTimeout, or a failure to ask home.
	WaitForUpload(ctx context.Context, version Version) error
	// GetUsage returns the database's current usage.
	GetUsage(ctx context.Context) (Usage, error)
	// Charge adds work that was done outside a transaction, such as a login. It is reported with a later request.
	Charge(cost admission.Cost)
	// AdmitStatement precedes a statement at admission.StageNew or StageNextStatement, which might need no storage and would
	// then run until its first report. It is free unless the database has been throttled lately. It may wait, with meter
	// paused, or return SQLSTATE 53400.
	AdmitStatement(ctx context.Context, meter *admission.Meter, stage admission.Stage) error
	// ReportRunningCost charges cost for a statement at admission.StageRunning or StageLongCommit that has cost statementCost
	// so far, and returns an error if the statement must end.
	ReportRunningCost(ctx context.Context, stage admission.Stage, cost, statementCost admission.Cost) error
	// GetClassifier returns the classifier for the meters of the database's sessions. Its results go with the requests to home.
	GetClassifier() *admission.Classifier
	// OpenForOperator returns a handle whose work is neither throttled nor added to the database's request units.
	OpenForOperator() Database
}

// Catalog is the content of keys.CatalogSpan at one schema version.
type Catalog struct {
	// Version is the commit version of the last schema change, or else the incarnation; so it differs between all
	// catalogs that ever had the same database name.
	Version Version
	Pairs   []Pair
	// IsOmitted distinguishes missing Pairs from an empty catalog.
	IsOmitted bool
}

// Header is the record that defines a database.
type Header struct {
	// Incarnation prefixes the keys of the rows. Each creation and each restore of a name takes a higher one.
	Incarnation   Version
	SchemaVersion Version
	// Verifier is the password verifier, which storage does not interpret.
	Verifier []byte
	Budget   admission.Budget
	// OperatorVerifier is that of the operator login, or nil.
	OperatorVerifier []byte
	// ReadOnlyVerifier is that of the read-only password, or nil. It has the salt of Verifier.
	ReadOnlyVerifier []byte
	// CreationVersion is the first Incarnation, possibly in a lost cluster, and FirstIncarnation is the first in this one. Each
	// is zero while it equals Incarnation.
	CreationVersion, FirstIncarnation Version
	// RecoveryVersion is that of the last forced recovery of a range of the database, or zero. A lower snapshot may hold discarded commits.
	RecoveryVersion Version
	// IsSuspended refuses every transaction but the operator's.
	IsSuspended, IsDeleteProtected bool
	// UnknownFields holds the encoded fields of later releases, so that a rewrite of the header keeps them.
	UnknownFields []byte
}

// GetCreationVersion distinguishes the databases that have had the same name. A restore does not change it.
func (h *Header) GetCreationVersion() Version { return cmp.Or(h.CreationVersion, h.Incarnation) }

// DatabaseUpdate holds new settings. A nil field is unchanged.
type DatabaseUpdate struct {
	Verifier                             []byte
	RUPerSecond, BurstRU, MaxStorageSize *int64
	MaxRUPerSecond, AutoscaleRUPerDay    *int64
	// OperatorVerifier and ReadOnlyVerifier may point to nil, which deletes the login.
	OperatorVerifier, ReadOnlyVerifier *[]byte
	IsSuspended, IsDeleteProtected     *bool
}

// Usage is what a database has consumed since its creation. StorageBytes is exact; the other counters can lose the last
// seconds that Cluster.GetDatabase has not reported when the home range's leader fails.
type Usage struct {
	Cost                  admission.Cost
	StorageBytes          int64
	ThrottledRequestCount int64
}

// DatabaseInfo describes a database to an operator.
type DatabaseInfo struct {
	Name   string
	Header Header
	Usage  Usage
}

// Resource is a part of a budget, by its name in the admin API.
type Resource string

// The resources.
const (
	ResourceRequestUnits Resource = "request_units"
	ResourceStorage      Resource = "storage_bytes"
)

// Throttle names a database that has been refused a resource.
type Throttle struct {
	Database string
	Resource Resource
}
