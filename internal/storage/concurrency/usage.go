package concurrency

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// maintenanceInterval is the period at which a node stores the usage of its active databases, evicts those that were
// idle for a whole period, and expires history.
const maintenanceInterval = 10 * time.Second

// usageRecord is the value of a database's key in keys.UsageSpace. It also carries the token bucket to a new leader,
// and is followed by the message.BackupState.
type usageRecord struct {
	kv.Usage
	limiter admission.LimiterState
	volume  admission.WriteVolume
	// storedAt is the version clock when limiter and volume were current.
	storedAt kv.Version
	// backlog is the last backupBacklog.summarize.
	backlog backlogPart
	// lowDiskWrites is not stored.
	lowDiskWrites lowDiskWrites
}

// volumeUnitSize is the unit of the stored write volume.
const volumeUnitSize = 1 << 20

func loadUsage(engine *pebble.DB, prefix []byte) (usageRecord, message.BackupState, error) {
	value, err := mvcc.GetCopy(engine, keys.UsageSpace.AppendKey(nil, prefix))
	if value == nil {
		return usageRecord{}, message.BackupState{}, err
	}
	return decodeUsage(value)
}

func decodeUsage(value []byte) (usageRecord, message.BackupState, error) {
	decoder := codec.NewDecoder(value)
	record := usageRecord{
		Usage: message.ReadUsage(&decoder), limiter: admission.LimiterState{Deficit: admission.Cost(decoder.ReadInt())}, storedAt: kv.Version(decoder.ReadUint()),
	}
	if decoder.HasMore() {
		record.volume.Size = decoder.ReadInt() * volumeUnitSize
	}
	backup := message.ReadBackupState(&decoder)
	if isCurrentFormat := decoder.HasMore() && decoder.ReadBool(); !isCurrentFormat && backup.StoreID != 0 {
		backup.ReplayCost += message.UntrustedReplayCost
	}
	if decoder.HasMore() {
		record.backlog = backlogPart{lastVersion: kv.Version(decoder.ReadUint()), size: int(decoder.ReadInt())}
	}
	if decoder.HasMore() {
		limiter := &record.limiter
		limiter.ExpensiveDeficit, limiter.ExcessCost, limiter.WindowAge = admission.Cost(decoder.ReadInt()), admission.Cost(decoder.ReadInt()), time.Duration(decoder.ReadInt())
	}
	return record, backup, decoder.Err()
}

func (r *usageRecord) encode(backup *message.BackupState) []byte {
	value := message.AppendUsage(make([]byte, 0, 96), r.Usage)
	value = codec.AppendUint(codec.AppendInt(value, int64(r.limiter.Deficit)), r.storedAt)
	// A record of format 2 keeps its encoding, since replicas may apply one split with different releases.
	stored := *backup
	stored.ReplayCost %= message.UntrustedReplayCost
	value = stored.Append(codec.AppendInt(value, r.volume.Size/volumeUnitSize))
	isTrusted := backup.ReplayCost < message.UntrustedReplayCost
	hasAutoscaled := r.limiter != admission.LimiterState{Deficit: r.limiter.Deficit}
	if r.backlog.lastVersion != 0 || hasAutoscaled {
		value = codec.AppendInt(codec.AppendUint(codec.AppendBool(value, isTrusted), r.backlog.lastVersion), int64(r.backlog.size))
		if hasAutoscaled {
			value = codec.AppendInt(codec.AppendInt(codec.AppendInt(value, int64(r.limiter.ExpensiveDeficit)), int64(r.limiter.ExcessCost)), int64(r.limiter.WindowAge))
		}
		return value
	} else if backup.StoreID == 0 || !isTrusted {
		return value
	}
	return codec.AppendBool(value, true)
}

func (v *view) getUsageLocked() kv.Usage {
	usage := v.usage.Usage
	usage.Cost += v.tenant.unstoredUsage.Cost
	usage.ThrottledRequestCount += v.tenant.unstoredUsage.ThrottledRequestCount
	return usage
}

// takeUsageLocked returns the stored key and value of the current usage, which the caller proposes.
func (v *view) takeUsageLocked() kv.Pair {
	v.usage.Usage, v.usage.limiter, v.usage.storedAt = v.getUsageLocked(), v.tenant.bucket.GetState(), v.leader.server.history.Now()
	v.tenant.unstoredUsage, v.usage.backlog = kv.Usage{}, backlogPart{}
	if v.backlog.isLarge() && v.leader.server.config.Settings.IsActive(clusterconfig.BacklogLimitVersion) {
		v.usage.backlog = v.backlog.summarize()
	}
	if volume := &v.usage.volume; volume.Size >= volumeUnitSize {
		volume.Add(v.tenant.bucketBudget, 0, v.leader.server.config.Clock.Now())
	}
	return kv.Pair{Key: slices.Concat(keys.UsageSpace[:], v.tenant.prefix), Value: v.usage.encode(&v.backup)}
}

// getUsage stores the usage before it reports it, so that a later leader cannot report less.
func (a *attempt) getUsage(*message.GetUsage) error {
	if a.header == nil {
		return message.StatusNotFound
	}
	current := a.view
	a.isCharged = false
	a.tenant.mutex.Lock()
	usage := current.getUsageLocked()
	isDurable := usage == current.durableUsage
	a.tenant.mutex.Unlock()
	a.getDetails().Databases = []kv.DatabaseInfo{{Header: *a.header, Usage: usage}}
	if isDurable {
		return nil
	}
	return a.propose(&proposal{storesUsage: true, onAppliedLocked: func(granted []*operation) []*operation {
		current.durableUsage = usage
		return granted
	}}, 0, nil)
}

// restoreBucketLocked takes over the bucket that the previous leader stored, unless this node's is emptier under the same
// budget.
func (v *view) restoreBucketLocked(now time.Duration) {
	versionNow := v.leader.server.history.Now()
	age := time.Duration(versionNow-min(versionNow, v.usage.storedAt)) * time.Microsecond
	v.usage.volume.DrainedAt = now - age
	if v.tenant.bucketBudget != v.header.Budget {
		v.tenant.bucket, v.tenant.bucketBudget = admission.Limiter{}, v.header.Budget
	}
	v.tenant.bucket.MergeState(v.header.Budget, v.usage.limiter, now-age, now)
}

// chargeLocked refills the bucket and takes cost from it.
func (v *view) chargeLocked(cost admission.Cost, now time.Duration) {
	if v.header != nil && !v.isDeleting {
		v.tenant.bucket.Charge(v.tenant.bucketBudget, cost, now)
		v.tenant.unstoredUsage.Cost += cost
	}
}

// storeUsage proposes the usage record of a database that has its home on this node, unless it is current. It calls
// done once that has ended.
func (t *tenant) storeUsage(now time.Duration, done func(replica.Outcome)) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	home := t.findHomeLocked()
	if home == nil || home.isDeleting || t.unstoredUsage == (kv.Usage{}) {
		return false
	}
	home.chargeLocked(0, now)
	usage := home.takeUsageLocked()
	home.leader.mutex.Lock()
	defer home.leader.mutex.Unlock()
	home.leader.proposeLocked(&replica.Command{Summary: usage}, 0, done)
	return true
}

// findHomeLocked returns the view of an existing database's home range, if this node leads it.
func (t *tenant) findHomeLocked() *view {
	for _, candidate := range t.views {
		if candidate.header != nil && !candidate.leader.isStopped.Load() {
			return candidate
		}
	}
	return nil
}

// listTenants returns the active databases in key order.
func (s *Server) listTenants() []*tenant {
	s.tenantsMutex.RLock()
	tenants := slices.Collect(maps.Values(s.tenants))
	s.tenantsMutex.RUnlock()
	slices.SortFunc(tenants, func(left, right *tenant) int { return bytes.Compare(left.prefix, right.prefix) })
	return tenants
}

// tenantsPerTurn is the number of databases that maintenance handles in one scheduler slot.
const tenantsPerTurn = 64

func (s *Server) maintain() {
	isOpen := s.useEngine(func() {
		if err := s.history.Expire(s.config.HistoryRetention); err != nil {
			s.config.Logger.Error("cannot expire history", "error", err)
		}
	})
	if isOpen {
		s.throttles.removeExpired(s.config.Clock.Now())
		s.maintainStreams(s.config.Clock.Now())
		s.endIdleTails(s.config.Clock.Now())
		s.maintainTenants(s.listTenants())
	}
}

func (s *Server) maintainTenants(tenants []*tenant) {
	now := s.config.Clock.Now()
	turnLength := min(len(tenants), tenantsPerTurn)
	// The next turn does not wait for this one. On a saturated node every contended mutex costs a scheduling delay, and
	// eviction would fall behind the arrival of databases.
	if turnLength == len(tenants) {
		s.config.Clock.AfterFunc(maintenanceInterval, s.maintain)
	} else {
		s.config.Clock.AfterFunc(time.Millisecond, func() { s.maintainTenants(tenants[turnLength:]) })
	}
	for _, active := range tenants[:turnLength] {
		active.releaseExpiredLocks(now)
		// A stored bucket that is older than its eviction has refilled by as much as the evicted one.
		if !active.storeUsage(now, func(replica.Outcome) {}) {
			s.evictIdleTenant(active, now)
		}
	}
}
