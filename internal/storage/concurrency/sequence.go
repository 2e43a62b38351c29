package concurrency

import (
	"time"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

const (
	// A sequence reserves values ahead only once it has needed hotReservationCount reservations, each within
	// hotReservationInterval of the last. A quiet sequence therefore has no gaps when its leader changes.
	hotReservationCount    = 16
	hotReservationInterval = time.Second
	maxExtraValueCount     = 1024
	// maxCachedSequenceCount bounds one database's reservations.
	maxCachedSequenceCount = 1024
)

// sequenceCache holds values that are durably reserved and not yet given out. The database's latch guards it.
type sequenceCache struct {
	// record is the stored record that made the reservation, which is valid for as long as that is stored.
	record sequenceRecord
	// hasForeignReservation is set if the cache of another node may hold values of record.
	hasForeignReservation bool
	// releasableIncarnation is that of the last allocation, or zero once maintenance has tried to release the reservation.
	releasableIncarnation kv.Version
	// state is the last value given out.
	state          kv.SequenceState
	remainingCount int
	increment      int64

	reservedAt  time.Duration
	streakCount int
	// history has the latest applied records without a reservation, oldest first.
	history []appliedRecord
}

// sequenceRecord is the value of a sequence's key. The nonce is zero if a transaction has written it, the
// message.AdvanceSequence.RequestID of an allocation that reserves nothing, and otherwise random.
type sequenceRecord struct {
	state kv.SequenceState
	nonce uint64
}

// reservationBit is set in the nonce of a record that reserves values ahead. It is random in the nonces of earlier
// releases, whose reservations end with the restart of the upgrade.
const reservationBit = 1

// loadSequence returns the stored record, and the cache, whose state is the sequence's.
func (a *attempt) loadSequence(id uint32) (key []byte, stored mvcc.Record, cache *sequenceCache, err error) {
	key = keys.AppendIndexID(nil, id)
	if !a.bounds.Contains(key) {
		return nil, stored, nil, message.StatusWrongRange
	}
	err = a.withLock(func() error {
		if err := a.settleSequenceLocked(id); err != nil {
			return err
		}
		return a.waitForPendingKeysLocked([]message.Mutation{{Key: key}})
	})
	if err != nil {
		return nil, stored, nil, err
	}
	if stored, err = a.reader.ReadLatest(key); err != nil {
		return nil, stored, nil, err
	} else if !stored.Exists() {
		return nil, stored, nil, message.StatusSchemaChanged
	}
	decoder := codec.NewDecoder(stored.Value)
	record := sequenceRecord{state: message.ReadSequenceState(&decoder)}
	if decoder.HasMore() {
		record.nonce = decoder.ReadUint()
	}
	sequences := a.tenant.sequences
	if cache = sequences[id]; cache == nil {
		if sequences == nil || len(sequences) == maxCachedSequenceCount {
			a.tenant.sequences = map[uint32]*sequenceCache{}
		}
		cache = &sequenceCache{state: record.state}
		a.tenant.sequences[id] = cache
	}
	if cache.record != record {
		cache.record, cache.state, cache.remainingCount = record, record.state, 0
		cache.hasForeignReservation = record.nonce&reservationBit != 0
	}
	cache.rememberRecord(appliedRecord{record, stored.Version})
	return key, stored, cache, decoder.Err()
}

// storeSequence proposes ceiling as the stored state. The cache becomes valid when that is applied. Unless version is zero,
// earlier snapshots keep the replaced state.
func (a *attempt) storeSequence(key []byte, stored mvcc.Record, cache *sequenceCache, ceiling kv.SequenceState, version kv.Version) error {
	// The backup needs no new nonce, and a read that stores one must not wait for an upload.
	changesState := version != 0 || ceiling != cache.record.state
	cache.record, cache.hasForeignReservation = sequenceRecord{state: ceiling, nonce: a.server.config.Random() &^ reservationBit}, false
	if cache.remainingCount > 0 {
		cache.record.nonce |= reservationBit
	} else if advance, isAdvance := a.request.Body.(*message.AdvanceSequence); isAdvance && advance.RequestID != 0 && a.getDetails().Count == advance.Count {
		cache.record.nonce = advance.RequestID &^ reservationBit
	}
	value := message.EncodeSequenceRecord(ceiling, cache.record.nonce)
	sizeDelta := int64(len(value) - len(stored.Value))
	pending := &proposal{mutations: []message.Mutation{{Key: key, Value: value, IsWrite: true}}, sizeDelta: sizeDelta, isLogged: changesState}
	// Only the home range may write the usage record. Only an unpadded record of an earlier release grows.
	if a.view.isHome {
		pending.usageDelta = sizeDelta
	}
	return a.propose(pending, version, func(version kv.Version) { a.writer.SetSequence(key, value, version, &stored) })
}

// lockSequence takes the request's locks, and fails while DDL holds the sequence. DDL reads the state under the latch
// after its grant, and so sees every change that has passed here.
func (a *attempt) lockSequence(id uint32) error {
	return a.withLock(func() error {
		if a.hasLocker() {
			if err := a.acquireListedLocked(a.locks[:0]); err != nil {
				return err
			}
		}
		access := message.Lock{Span: keys.Span{Start: keys.AppendIndexID(nil, id)}, Mode: message.ModeAccess}
		if a.view.isHome && !a.tenant.locks.IsEmpty() && a.tenant.locks.IsBlocked(a.request.TxnID, &access, true) {
			return message.StatusReadersExcluded
		}
		return nil
	})
}

func (a *attempt) checkSequence(check *message.CheckSequence) error {
	if err := a.lockSequence(check.ID); err != nil || !check.LogsChange {
		return err
	}
	return a.logEmptyChange(nil)
}

func (a *attempt) advanceSequence(advance *message.AdvanceSequence) error {
	sequence := advance.Sequence
	if err := a.lockSequence(sequence.ID); err != nil {
		return err
	}
	key, stored, cache, err := a.loadSequence(sequence.ID)
	if err != nil || a.tryRepeatAllocation(advance) || a.tryRepeatStoredAllocation(advance, cache, stored.Version) {
		return err
	}
	count := advance.Count
	isReserved := cache.remainingCount > 0 && cache.increment == sequence.Increment
	if isReserved {
		count = min(count, cache.remainingCount)
	}
	first, allocatedCount, next, err := sequence.Advance(cache.state, count)
	if err != nil {
		return message.StatusSequenceExhausted
	}
	// Limits that were altered can make the sequence wrap around inside its reservation.
	isReserved = isReserved && first == cache.state.LastValue+sequence.Increment
	details := a.getDetails()
	details.SequenceState.LastValue, details.SequenceVersion, details.Count = first, stored.Version, allocatedCount
	cache.state, cache.releasableIncarnation = next, a.request.Incarnation
	if isReserved {
		cache.remainingCount -= allocatedCount
		a.recordAllocation(advance)
		return nil
	}
	cache.streakCount++
	if a.now-cache.reservedAt > hotReservationInterval {
		cache.streakCount = 0
	}
	extraCount := 0
	if cache.streakCount >= hotReservationCount {
		extraCount = min(maxExtraValueCount, 1<<min(cache.streakCount-hotReservationCount, 16))
	}
	_, reservedCount, ceiling, _ := sequence.Advance(kv.SequenceState{LastValue: next.LastValue}, 1+extraCount)
	cache.remainingCount, cache.increment, cache.reservedAt = reservedCount-1, sequence.Increment, a.now
	details.IsSequenceStored = true
	return a.storeSequence(key, stored, cache, ceiling, 0)
}

func (a *attempt) setSequence(set *message.SetSequence) error {
	if err := a.lockSequence(set.ID); err != nil {
		return err
	}
	key, stored, cache, err := a.loadSequence(set.ID)
	// A record at or above set.Version is from an earlier delivery, or from a concurrent setval that is ordered after it.
	if err != nil || stored.Version >= set.Version {
		return err
	} else if err := a.useSequenceToken(set); err != nil {
		return err
	}
	if set.Increment != 0 && (kv.Sequence{Increment: set.Increment}).IsBefore(set.State, cache.state) {
		return a.revokeForeignReservation(key, stored, cache)
	}
	cache.state, cache.remainingCount = set.State, 0
	version := set.Version
	if a.view.isHome {
		version = newVersion
	}
	return a.storeSequence(key, stored, cache, cache.state, version)
}

func (a *attempt) getSequence(get *message.GetSequence) error {
	key, stored, cache, err := a.loadSequence(get.ID)
	if err != nil {
		return err
	}
	details := a.getDetails()
	details.SequenceState, details.SequenceVersion = cache.state, stored.Version
	if get.ReleasesReservation && cache.remainingCount > 0 {
		cache.remainingCount = 0
		return a.storeSequence(key, stored, cache, cache.state, 0)
	}
	return a.revokeForeignReservation(key, stored, cache)
}

// revokeForeignReservation precedes a reply that relies on cache.state. The node that holds the reservation could lead
// again, and would then issue values before that state.
func (a *attempt) revokeForeignReservation(key []byte, stored mvcc.Record, cache *sequenceCache) error {
	if !cache.hasForeignReservation {
		return nil
	}
	return a.storeSequence(key, stored, cache, cache.state, 0)
}
