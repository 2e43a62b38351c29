package advisory

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// A record's key is <index ID><is pair><lock key><is shared><holder ID>, and its value is <format version><expiry in
// Unix milliseconds>.
const (
	formatVersion = 1
	valueSize     = 1 + 8
)

type holderID [16]byte

// lockID is a lock and its mode. IsTransaction is false: both levels share one record.
type lockID builtins.AdvisoryLock

func makeLockID(lock builtins.AdvisoryLock) lockID {
	lock.IsTransaction = false
	return lockID(lock)
}

func encodeFlag(isSet bool) byte {
	if isSet {
		return 1
	}
	return 0
}

// makePrefix returns the prefix of the records of all modes and holders.
func (id lockID) makePrefix() []byte {
	prefix := append(keys.AppendIndexID(nil, keys.AdvisoryLockIndexID), encodeFlag(id.IsPair))
	return binary.BigEndian.AppendUint64(prefix, uint64(id.Key))
}

func (id lockID) makeRecordKey(holder holderID) []byte {
	return append(append(id.makePrefix(), encodeFlag(id.IsShared)), holder[:]...)
}

func encodeExpiry(expiry time.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte{formatVersion}, uint64(expiry.UnixMilli()))
}

func decodeExpiry(value []byte) (time.Time, error) {
	if len(value) != valueSize || value[0] != formatVersion {
		return time.Time{}, sqlstate.Errorf(sqlstate.DataCorrupted, "advisory lock record %x has an unknown format", value)
	}
	return time.UnixMilli(int64(binary.BigEndian.Uint64(value[1:]))), nil
}

// store changes lock records, in transactions that are independent of the session's.
type store struct {
	database     kv.Database
	sessionMeter *admission.Meter
}

// commitCost is what a transaction's commit costs the session. It is zero unless writes have been committed.
type commitCost struct {
	isCommitted  bool
	storageCost  admission.Cost
	replicaCount int
}

func (c commitCost) chargeMeter(sessionMeter *admission.Meter) {
	if c.isCommitted && sessionMeter != nil {
		sessionMeter.RecordStorageCost(c.storageCost)
		sessionMeter.ChargeWait()
		sessionMeter.ReplicaCount = c.replicaCount
		sessionMeter.ChargeReplication()
	}
}

// runTransaction is runUnchargedTransaction that charges sessionMeter, which is paused, or nil outside the session's goroutine.
func (s *store) runTransaction(ctx context.Context, stage admission.Stage, sessionMeter *admission.Meter, body func(txn kv.Txn) error) error {
	cost, err := s.runUnchargedTransaction(ctx, stage, body)
	cost.chargeMeter(sessionMeter)
	return err
}

// runUnchargedTransaction runs body until it commits. Lock records do not depend on the schema, so its version is not checked.
func (s *store) runUnchargedTransaction(ctx context.Context, stage admission.Stage, body func(txn kv.Txn) error) (cost commitCost, err error) {
	meter := admission.NewUnlimitedMeter()
	if stage == admission.StageCommit {
		meter.StartCommit(math.MaxInt64)
	}
	for ctx.Err() == nil {
		txn := s.database.Begin(kv.TxnOptions{Meter: meter, IsAdmitted: true, IgnoresStorageBudget: true})
		txn.StartStatement()
		var version kv.Version
		if err = body(txn); err == nil {
			version, err = txn.Commit(ctx)
		}
		if version != 0 {
			cost = commitCost{isCommitted: true, storageCost: txn.GetStorageCost(), replicaCount: meter.ReplicaCount}
		}
		txn.Rollback()
		if !errors.Is(err, kv.ErrConflict) {
			return cost, err
		}
	}
	return cost, context.Cause(ctx)
}

// createRecord grants the lock to holder unless another has a conflicting lease at now. It deletes the conflicting records
// that have expired.
func (s *store) createRecord(ctx context.Context, id lockID, holder holderID, now time.Time, leaseDuration time.Duration) (bool, error) {
	conflictingPrefix := id.makePrefix()
	if id.IsShared {
		// Reading the shared records would make the transactions of all shared holders conflict with each other.
		conflictingPrefix = append(conflictingPrefix, encodeFlag(false))
	}
	span, key, startTime, isGranted := keys.MakePrefixSpan(conflictingPrefix), id.makeRecordKey(holder), time.Now(), false
	err := s.runTransaction(ctx, admission.StageRunning, s.sessionMeter, func(txn kv.Txn) error {
		isGranted = true
		reads := []kv.Read{{Start: span.Start, End: span.End}}
		if id.IsShared {
			reads = append(reads, kv.Read{Start: key}) // Put needs a read of a key that may exist.
		}
		for ; ; reads = reads[:1] {
			results, err := txn.Read(ctx, reads, kv.ReadOptions{})
			if err != nil {
				return err
			}
			for _, pair := range results[0].Pairs {
				expiry, err := decodeExpiry(pair.Value)
				switch {
				case err != nil:
					return err
				case bytes.HasSuffix(pair.Key, holder[:]):
				case !expiry.Before(now) && !isUnrenewed(pair.Key, pair.Value, expiry.Sub(now) > leaseDuration, startTime, leaseDuration):
					// The scan continues, so that isUnrenewed observes all records during the same lease.
					isGranted = false
				default:
					if err := txn.Delete(pair.Key); err != nil {
						return err
					}
				}
			}
			if !reads[0].Advance(results[0]) {
				break
			}
		}
		if !isGranted {
			return nil
		}
		return txn.Put(key, encodeExpiry(now.Add(time.Since(startTime)+leaseDuration)))
	})
	return isGranted && err == nil, err
}

func (s *store) hasRecord(ctx context.Context, id lockID, holder holderID) (exists bool, err error) {
	err = s.runTransaction(ctx, admission.StageRunning, s.sessionMeter, func(txn kv.Txn) error {
		results, err := txn.Read(ctx, []kv.Read{{Start: id.makeRecordKey(holder)}}, kv.ReadOptions{})
		exists = err == nil && len(results[0].Pairs) > 0
		s.sessionMeter.RecordStorageCost(txn.GetStorageCost())
		return err
	})
	return exists, err
}

// renewRecords extends the leases of listIDs, which it calls for each attempt, and returns the locks that have no record.
func (s *store) renewRecords(ctx context.Context, listIDs func() []lockID, holder holderID, leaseDuration time.Duration) (missingIDs []lockID, err error) {
	extendLease := func(txn kv.Txn, key []byte) error { return txn.Put(key, encodeExpiry(time.Now().Add(leaseDuration))) }
	_, err = s.runUnchargedTransaction(ctx, admission.StageCommit, func(txn kv.Txn) (err error) {
		missingIDs, err = changeRecords(ctx, txn, listIDs(), holder, extendLease)
		return err
	})
	return missingIDs, err
}

// deleteRecords calls reportMissing after each attempt's read, with the locks that have no record.
func (s *store) deleteRecords(ctx context.Context, ids []lockID, holder holderID, reportMissing func([]lockID)) (commitCost, error) {
	return s.runUnchargedTransaction(ctx, admission.StageCommit, func(txn kv.Txn) error {
		missingIDs, err := changeRecords(ctx, txn, ids, holder, kv.Txn.Delete)
		if err == nil {
			reportMissing(missingIDs)
		}
		return err
	})
}

// changeRecords calls change for each of the holder's records that exists, and returns the other locks. txn must have
// admission.StageCommit, which is never throttled, because a refused renewal would end the session, and a refused deletion
// would leave the lock granted until its lease expires.
func changeRecords(ctx context.Context, txn kv.Txn, ids []lockID, holder holderID, change func(kv.Txn, []byte) error) (missingIDs []lockID, err error) {
	if len(ids) == 0 {
		return nil, nil
	}
	reads := make([]kv.Read, len(ids))
	for index, id := range ids {
		reads[index].Start = id.makeRecordKey(holder)
	}
	results, err := txn.Read(ctx, reads, kv.ReadOptions{})
	for index := 0; index < len(results) && err == nil; index++ {
		if len(results[index].Pairs) > 0 {
			err = change(txn, reads[index].Start)
		} else {
			missingIDs = append(missingIDs, ids[index])
		}
	}
	return missingIDs, err
}
