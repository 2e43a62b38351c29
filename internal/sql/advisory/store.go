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

// runTransaction runs body until it commits. Lock records do not depend on the schema, so its version is not checked.
// sessionMeter is paused, or nil outside the session's goroutine.
func (s *store) runTransaction(ctx context.Context, stage admission.Stage, sessionMeter *admission.Meter, body func(txn kv.Txn) error) error {
	meter := admission.NewUnlimitedMeter()
	if stage == admission.StageCommit {
		meter.StartCommit(math.MaxInt64)
	}
	for ctx.Err() == nil {
		txn := s.database.Begin(kv.TxnOptions{Meter: meter, IsAdmitted: true, IgnoresStorageBudget: true})
		txn.StartStatement()
		var version kv.Version
		err := body(txn)
		if err == nil {
			version, err = txn.Commit(ctx)
		}
		if version != 0 && sessionMeter != nil {
			sessionMeter.RecordStorageCost(txn.GetStorageCost())
			sessionMeter.ChargeWait()
			sessionMeter.ReplicaCount = meter.ReplicaCount
			sessionMeter.ChargeReplication()
		}
		txn.Rollback()
		if !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	return context.Cause(ctx)
}

// createRecord grants the lock to holder unless another has a conflicting lease at now. It deletes expired records.
func (s *store) createRecord(ctx context.Context, id lockID, holder holderID, now time.Time, leaseDuration time.Duration) (bool, error) {
	span, isGranted := keys.MakePrefixSpan(id.makePrefix()), false
	err := s.runTransaction(ctx, admission.StageRunning, s.sessionMeter, func(txn kv.Txn) error {
		isGranted = false
		for reads := []kv.Read{{Start: span.Start, End: span.End}}; ; {
			results, err := txn.Read(ctx, reads, kv.ReadOptions{})
			if err != nil {
				return err
			}
			for _, pair := range results[0].Pairs {
				expiry, err := decodeExpiry(pair.Value)
				isShared := pair.Key[len(span.Start)] == encodeFlag(true)
				switch {
				case err != nil:
					return err
				case expiry.Before(now):
					if err := txn.Delete(pair.Key); err != nil {
						return err
					}
				case !bytes.HasSuffix(pair.Key, holder[:]) && (!isShared || !id.IsShared):
					return nil
				}
			}
			if !reads[0].Advance(results[0]) {
				isGranted = true
				return txn.Put(id.makeRecordKey(holder), encodeExpiry(now.Add(leaseDuration)))
			}
		}
	})
	return isGranted, err
}

// renewRecords extends the leases that have not been revoked.
func (s *store) renewRecords(ctx context.Context, ids []lockID, holder holderID, expiry time.Time) error {
	return s.changeRecords(ctx, nil, ids, holder, func(txn kv.Txn, key []byte) error { return txn.Put(key, encodeExpiry(expiry)) })
}

func (s *store) deleteRecords(ctx context.Context, ids []lockID, holder holderID) error {
	return s.changeRecords(ctx, s.sessionMeter, ids, holder, kv.Txn.Delete)
}

// changeRecords calls change for each of the holder's records that exists. It is never throttled, because a refused
// renewal would end the session, and a refused deletion would leave the lock granted until its lease expires.
func (s *store) changeRecords(
	ctx context.Context, sessionMeter *admission.Meter, ids []lockID, holder holderID, change func(kv.Txn, []byte) error,
) error {
	reads := make([]kv.Read, len(ids))
	for index, id := range ids {
		reads[index].Start = id.makeRecordKey(holder)
	}
	return s.runTransaction(ctx, admission.StageCommit, sessionMeter, func(txn kv.Txn) error {
		results, err := txn.Read(ctx, reads, kv.ReadOptions{})
		for index := 0; index < len(results) && err == nil; index++ {
			if len(results[index].Pairs) > 0 {
				err = change(txn, reads[index].Start)
			}
		}
		return err
	})
}
