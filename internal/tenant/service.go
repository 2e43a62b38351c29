// Package tenant implements the life cycle of databases and the authentication of their clients.
package tenant

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keyedsemaphore"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// Options configures a Service and an Authenticator. The zero value is the default.
type Options struct {
	// GeneratedPasswordIterationCount is the PBKDF2 iteration count for generated passwords; zero means
	// DefaultIterationCount. Their 130 random bits need no key stretching, and 1 saves one PBKDF2 run per creation and
	// per login. It is not the default because some drivers reject it, and because the count then reveals databases with
	// a chosen password. Lower it if all passwords are generated and all drivers are known. See
	// journal/password-iterations.md.
	GeneratedPasswordIterationCount int
	// History is nil if the cluster has no backup.
	History History
	// CheckHistory, if set, precedes each use of History. It returns ErrNoHistory while the cluster has no backup.
	CheckHistory func(context.Context) error
	// DecodeRoleName, if set, returns the name in a catalog record of a role, and otherwise the empty string.
	DecodeRoleName func(record kv.Pair) (string, error)
	// MakeInitialRecord returns the catalog of a database with another default collation than that of code points.
	MakeInitialRecord func(defaultOrder collation.Order) kv.Pair
	// ClusterSettings, if set, says whether the default budget autoscales.
	ClusterSettings *clusterconfig.Cache
}

// Settings are the changeable properties of a database. A nil field keeps its current or default value.
type Settings struct {
	Password                             *string
	RUPerSecond, BurstRU, MaxStorageSize *int64
	MaxRUPerSecond, AutoscaleRUPerDay    *int64
	// ReadOnlyPassword is deleted by the empty string.
	ReadOnlyPassword               *string
	IsSuspended, IsDeleteProtected *bool
	// Collation is empty or one of collation.Locales. Only CreateDatabase reads it.
	Collation string
}

// Service validates and performs operations on databases. Besides ErrInvalidArgument, its methods return the errors of
// kv.Cluster. It is safe for concurrent use.
type Service struct {
	snapshotSlots keyedsemaphore.Map[string]

	cluster           kv.Cluster
	options           Options
	defaultBudget     *budgetCache
	lastDefaultBudget atomic.Pointer[knownBudget]
}

// NewService returns a Service for the databases of cluster.
func NewService(cluster kv.Cluster, options Options) *Service {
	return &Service{cluster: cluster, options: options, defaultBudget: newBudgetCache()}
}

// CreateDatabase creates an empty database. It returns the password, which is generated unless settings holds one.
func (s *Service) CreateDatabase(ctx context.Context, name string, settings Settings) (kv.Header, string, error) {
	state, err := s.makeInitialState(settings.Collation)
	if err != nil {
		return kv.Header{}, "", err
	}
	header, password, err := s.makeHeader(ctx, name, settings)
	if err == nil {
		header, err = s.cluster.CreateDatabaseFrom(ctx, name, header, state)
	}
	return header, password, err
}

// makeInitialState returns the content of a new database with the given default collation, which is nil for code point order.
func (s *Service) makeInitialState(locale string) (kv.State, error) {
	switch order, isFound := collation.LookupLocale(cmp.Or(locale, collation.Locales[collation.CodePoints])); {
	case !isFound:
		return nil, fmt.Errorf("%w: collation is %q, expected one of %q", ErrInvalidArgument, locale, collation.Locales)
	case order == collation.CodePoints:
		return nil, nil
	case s.options.ClusterSettings != nil && !s.options.ClusterSettings.IsActive(clusterconfig.CollationVersion):
		return nil, fmt.Errorf("%w: collation %s needs cluster version %d; finalize the upgrade", ErrInvalidArgument, locale, clusterconfig.CollationVersion)
	default:
		return func(yield func([]kv.Pair, error) bool) { yield([]kv.Pair{s.options.MakeInitialRecord(order)}, nil) }, nil
	}
}

// makeHeader returns the settings of a new database, and its password.
func (s *Service) makeHeader(ctx context.Context, name string, settings Settings) (header kv.Header, password string, err error) {
	if err := cmp.Or(validateName("name", name), settings.validate()); err != nil {
		return header, "", err
	}
	var verifiers Verifiers
	factors := makeKeyFactors(cmp.Or(s.options.GeneratedPasswordIterationCount, DefaultIterationCount))
	password = getOrDefault(settings.Password, rand.Text())
	if settings.Password == nil {
		verifiers.ReadWrite, err = deriveVerifier(password, factors)
	}
	if err == nil {
		verifiers, err = applyPasswords(verifiers, factors, settings)
	}
	var defaults admission.Budget
	if err == nil && !settings.hasWholeBudget() {
		defaults, err = s.getCachedDefaultBudget(ctx)
	}
	return kv.Header{
		Verifier: verifiers.ReadWrite, ReadOnlyVerifier: verifiers.ReadOnly, Budget: settings.applyTo(defaults),
		IsSuspended: getOrDefault(settings.IsSuspended, false), IsDeleteProtected: getOrDefault(settings.IsDeleteProtected, false),
	}, password, err
}

// UpdateDatabase changes a database's settings. A change of access takes effect in the cluster even if the backup is unavailable.
func (s *Service) UpdateDatabase(ctx context.Context, name string, settings Settings) (kv.Header, error) {
	if !IsValidName(name) {
		return kv.Header{}, kv.ErrDatabaseNotFound
	}
	if err := settings.validate(); err != nil {
		return kv.Header{}, err
	}
	update := kv.DatabaseUpdate{
		RUPerSecond: settings.RUPerSecond, BurstRU: settings.BurstRU, MaxStorageSize: settings.MaxStorageSize,
		IsSuspended: settings.IsSuspended, IsDeleteProtected: settings.IsDeleteProtected,
	}
	update.MaxRUPerSecond, update.AutoscaleRUPerDay = settings.getAutoscaling()
	if err := s.setVerifiers(ctx, name, settings, &update); err != nil {
		return kv.Header{}, err
	}
	header, err := s.cluster.UpdateDatabase(ctx, name, update)
	if err == nil && settings.revokesAccess() {
		err = s.flushAccessChange(ctx, name, header)
	}
	return header, err
}

// revokesAccess excludes the end of a suspension or of a protection. Its loss is safe, and an operator needs it while the backup store is lost.
func (s Settings) revokesAccess() bool {
	return s.Password != nil || s.ReadOnlyPassword != nil || getOrDefault(s.IsSuspended, false) || getOrDefault(s.IsDeleteProtected, false)
}

// flushAccessChange precedes the acknowledgment of a change of access, which a forced recovery or a restore of the fleet must not undo.
func (s *Service) flushAccessChange(ctx context.Context, name string, header kv.Header) error {
	err := s.checkHistory(ctx)
	if errors.Is(err, ErrNoHistory) {
		return nil
	} else if err == nil {
		err = s.options.History.FlushVersion(ctx, name, header.GetCreationVersion(), math.MaxUint64)
	}
	if errors.Is(err, kv.ErrHistoryUnavailable) {
		return fmt.Errorf("the change of database %q has taken effect, but a recovery would undo it: %w", name, err)
	}
	return err
}

// MakeOperatorName returns the user name of a database's operator login. No database has such a name.
func MakeOperatorName(databaseName string) string { return databaseName + ".operator" }

// CreateOperatorLogin replaces the login whose sessions are not charged to the database, and returns its password.
func (s *Service) CreateOperatorLogin(ctx context.Context, name string) (password string, err error) {
	password = rand.Text()
	verifier, err := MakeVerifier(password, DefaultIterationCount)
	if err != nil {
		return "", err
	}
	former, err := s.GetDatabase(ctx, name)
	if err != nil {
		return "", err
	}
	// A first login revokes nothing, and an operator needs it to dump a database whose backup store is lost.
	if len(former.Header.OperatorVerifier) == 0 {
		_, err = s.cluster.UpdateDatabase(ctx, name, kv.DatabaseUpdate{OperatorVerifier: &verifier})
		return password, err
	}
	return password, s.setOperatorVerifier(ctx, name, verifier)
}

// DeleteOperatorLogin deletes a database's operator login, if it has one.
func (s *Service) DeleteOperatorLogin(ctx context.Context, name string) error {
	return s.setOperatorVerifier(ctx, name, nil)
}

func (s *Service) setOperatorVerifier(ctx context.Context, name string, verifier []byte) error {
	if !IsValidName(name) {
		return kv.ErrDatabaseNotFound
	}
	header, err := s.cluster.UpdateDatabase(ctx, name, kv.DatabaseUpdate{OperatorVerifier: &verifier})
	if err != nil {
		return err
	}
	return s.flushAccessChange(ctx, name, header)
}

// DeleteDatabase deletes a database for good. It takes effect in the cluster even if the backup is unavailable.
func (s *Service) DeleteDatabase(ctx context.Context, name string) error {
	if !IsValidName(name) {
		return kv.ErrDatabaseNotFound
	}
	err := s.cluster.DeleteDatabase(ctx, name)
	if err != nil && !errors.Is(err, kv.ErrDatabaseNotFound) {
		return err
	}
	return cmp.Or(s.flushDeletions(ctx, name), err)
}

// flushDeletions precedes each answer that tells the outcome of a deletion.
func (s *Service) flushDeletions(ctx context.Context, name string) error {
	if err := s.checkHistory(ctx); errors.Is(err, ErrNoHistory) {
		return nil
	} else if err != nil {
		return err
	}
	return s.options.History.FlushDeletions(ctx, name)
}

// GetDatabase returns a database's header and usage.
func (s *Service) GetDatabase(ctx context.Context, name string) (kv.DatabaseInfo, error) {
	if !IsValidName(name) {
		return kv.DatabaseInfo{}, kv.ErrDatabaseNotFound
	}
	database, err := s.cluster.GetDatabase(ctx, name)
	if errors.Is(err, kv.ErrDatabaseNotFound) {
		err = cmp.Or(s.flushDeletions(ctx, name), err)
	}
	return database, err
}

// ListDatabases returns up to limit databases that follow the named one in key order; after may be empty.
func (s *Service) ListDatabases(ctx context.Context, after string, limit int) ([]kv.DatabaseInfo, error) {
	if after != "" {
		if err := validateName("after", after); err != nil {
			return nil, err
		}
	}
	return s.cluster.ListDatabases(ctx, after, limit)
}

func getOrDefault[T any](value *T, defaultValue T) T {
	if value == nil {
		return defaultValue
	}
	return *value
}
