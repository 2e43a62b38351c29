package tenant

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// defaultBudgetCacheDuration keeps creations off the system range, and is how long other query nodes take to see a change.
const defaultBudgetCacheDuration = time.Second

const (
	// After defaultBudgetTimeout, which outlasts a failover, a creation uses the last known default budget.
	defaultBudgetTimeout = 2 * time.Second
	// defaultBudgetRefreshInterval bounds the age of that value at the start of an outage.
	defaultBudgetRefreshInterval = 30 * time.Second
)

// defaultBudgetKey holds the cluster's default budget in the system database, as JSON.
var defaultBudgetKey = append(keys.AppendIndexID(nil, keys.FirstUserIndexID+8), 0)

type budgetCache = otter.Cache[struct{}, admission.Budget]

func newBudgetCache() *budgetCache {
	return otter.Must(&otter.Options[struct{}, admission.Budget]{
		ExpiryCalculator: otter.ExpiryWriting[struct{}, admission.Budget](defaultBudgetCacheDuration),
	})
}

// getAutoscaling returns MaxRUPerSecond and AutoscaleRUPerDay. A rate or a burst without either of them is a hard ceiling.
func (s Settings) getAutoscaling() (maxRUPerSecond, ruPerDay *int64) {
	if s.MaxRUPerSecond == nil && s.AutoscaleRUPerDay == nil && (s.RUPerSecond != nil || s.BurstRU != nil) {
		return new(int64), new(int64)
	}
	return s.MaxRUPerSecond, s.AutoscaleRUPerDay
}

func (s Settings) hasWholeBudget() bool {
	maxRUPerSecond, ruPerDay := s.getAutoscaling()
	return !slices.Contains([]*int64{s.RUPerSecond, s.BurstRU, s.MaxStorageSize, maxRUPerSecond, ruPerDay}, nil)
}

// applyTo returns budget with the limits that s sets.
func (s Settings) applyTo(budget admission.Budget) admission.Budget {
	maxRUPerSecond, ruPerDay := s.getAutoscaling()
	return admission.Budget{
		RUPerSecond: getOrDefault(s.RUPerSecond, budget.RUPerSecond), BurstRU: getOrDefault(s.BurstRU, budget.BurstRU),
		MaxStorageSize: getOrDefault(s.MaxStorageSize, budget.MaxStorageSize),
		MaxRUPerSecond: getOrDefault(maxRUPerSecond, budget.MaxRUPerSecond), AutoscaleRUPerDay: getOrDefault(ruPerDay, budget.AutoscaleRUPerDay),
	}
}

func (s *Service) beginSystemTxn() kv.Txn {
	return s.cluster.OpenSystemDatabase().Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
}

func (s *Service) readDefaultBudget(ctx context.Context, txn kv.Txn) (admission.Budget, error) {
	budget := admission.DefaultBudget
	if settings := s.options.ClusterSettings; settings != nil && clusterconfig.AutoscalingKey.Get(settings.GetSettings()) {
		budget.MaxRUPerSecond, budget.AutoscaleRUPerDay = admission.DefaultMaxRUPerSecond, admission.DefaultAutoscaleRUPerDay
	}
	results, err := txn.Read(ctx, []kv.Read{{Start: defaultBudgetKey}}, kv.ReadOptions{})
	if err == nil && len(results[0].Pairs) > 0 {
		err = json.Unmarshal(results[0].Pairs[0].Value, &budget)
	}
	return budget, err
}

// GetDefaultBudget returns the budget that a new database gets where its creator sets none.
func (s *Service) GetDefaultBudget(ctx context.Context) (admission.Budget, error) {
	txn := s.beginSystemTxn()
	defer txn.Rollback()
	budget, err := s.readDefaultBudget(ctx, txn)
	if err == nil {
		s.lastDefaultBudget.Store(&knownBudget{Budget: budget})
	}
	return budget, err
}

// knownBudget is the last default budget that a node has read or written.
type knownBudget struct {
	admission.Budget
	// isUnavailable is set if a later read has failed.
	isUnavailable bool
}

// FollowDefaultBudget reads the default budget periodically until ctx ends, so that creations can continue without the system range.
func (s *Service) FollowDefaultBudget(ctx context.Context) {
	for ctx.Err() == nil {
		if _, err := s.GetDefaultBudget(ctx); err != nil {
			sleep(ctx, defaultBudgetCacheDuration)
		} else {
			sleep(ctx, defaultBudgetRefreshInterval)
		}
	}
}

// loadDefaultBudget returns the last known value if the system range does not answer. Only the first call of an outage waits.
func (s *Service) loadDefaultBudget(ctx context.Context, _ struct{}) (admission.Budget, error) {
	known := s.lastDefaultBudget.Load()
	if known == nil {
		return s.GetDefaultBudget(ctx)
	}
	refresh := func() {
		ctx, cancel := context.WithTimeout(ctx, defaultBudgetTimeout)
		defer cancel()
		if _, err := s.GetDefaultBudget(ctx); err != nil {
			s.lastDefaultBudget.CompareAndSwap(known, &knownBudget{Budget: known.Budget, isUnavailable: true})
		}
	}
	if known.isUnavailable {
		go refresh()
	} else {
		refresh()
	}
	return s.lastDefaultBudget.Load().Budget, nil
}

// getCachedDefaultBudget shares one read between concurrent callers, so none of them may cancel it.
func (s *Service) getCachedDefaultBudget(ctx context.Context) (admission.Budget, error) {
	return s.defaultBudget.Get(context.WithoutCancel(ctx), struct{}{}, otter.LoaderFunc[struct{}, admission.Budget](s.loadDefaultBudget))
}

// UpdateDefaultBudget changes the limits that settings holds. Existing databases keep their budgets.
func (s *Service) UpdateDefaultBudget(ctx context.Context, settings Settings) (admission.Budget, error) {
	if err := settings.validate(); err != nil {
		return admission.Budget{}, err
	}
	defer s.defaultBudget.Invalidate(struct{}{})
	for {
		if budget, err := s.writeDefaultBudget(ctx, settings); !errors.Is(err, kv.ErrConflict) || ctx.Err() != nil {
			return budget, err
		}
	}
}

func (s *Service) writeDefaultBudget(ctx context.Context, settings Settings) (admission.Budget, error) {
	txn := s.beginSystemTxn()
	defer txn.Rollback()
	budget, err := s.readDefaultBudget(ctx, txn)
	if err != nil {
		return budget, err
	}
	budget = settings.applyTo(budget)
	value, err := json.Marshal(budget)
	if err == nil {
		err = txn.Put(defaultBudgetKey, value)
	}
	if err == nil {
		_, err = txn.Commit(ctx)
	}
	if err == nil {
		s.lastDefaultBudget.Store(&knownBudget{Budget: budget})
	}
	return budget, err
}
