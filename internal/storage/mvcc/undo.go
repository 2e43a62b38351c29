package mvcc

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const versionLength = 8

func appendVersion(key []byte, version kv.Version) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(version))
}

func splitHistoryKey(historyKey []byte) ([]byte, kv.Version) {
	length := len(historyKey) - versionLength
	return historyKey[:length], kv.Version(binary.BigEndian.Uint64(historyKey[length:]))
}

// listEpochs returns the epochs with history above version, valid until the next call.
func (r *Reader) listEpochs(version kv.Version) (epochs []uint32, err error) {
	r.epochs, err = r.changes.AppendEpochsAfter(r.epochs[:0], version)
	if len(r.epochs) > 0 {
		r.lowestEpoch = min(r.lowestEpoch, r.epochs[0])
	}
	return r.epochs, err
}

// iterateDeletions calls visit with the key and the encoded record of each deletion above version in span, epoch by epoch,
// until it returns false for that epoch.
func (r *Reader) iterateDeletions(span keys.Span, version kv.Version, isReverse bool, visit func(key, record []byte, epoch uint32) bool) error {
	if !r.changes.MayHaveDeletions(span, version) {
		return nil
	}
	epochs, err := r.listEpochs(version)
	if err != nil {
		return err
	}
	if span = r.changes.NarrowToDeletions(span.Widen(), version); span.IsEmpty() {
		return nil
	}
	// visit may list epochs too.
	epochs = slices.Clone(epochs)
	for _, epoch := range epochs {
		err := r.iterateSpace(keys.MakeHistorySpace(keys.DeleteHistory, epoch), makeHistorySpan(span), isReverse, func(historyKey, record []byte) (bool, error) {
			key, deletedAt := splitHistoryKey(historyKey)
			return deletedAt <= version || !span.Contains(key) || visit(key, record, epoch), nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// makeHistorySpan returns a span with the history of every key of span. An End of key+0x00 sorts below that key's history.
func makeHistorySpan(span keys.Span) keys.Span {
	return keys.Span{Start: span.Start, End: append(span.End[:len(span.End):len(span.End)], 0xff)}
}

// mayHaveUpdates reports false only if no update above version has moved a record of span to history.
func (r *Reader) mayHaveUpdates(span keys.Span, version kv.Version) (isFound bool, err error) {
	epochs, err := r.listEpochs(version)
	for index := 0; index < len(epochs) && err == nil && !isFound; index++ {
		err = r.iterateSpace(keys.MakeHistorySpace(keys.UpdateHistory, epochs[index]), makeHistorySpan(span), false, func(_, _ []byte) (bool, error) {
			isFound = true
			return false, nil
		})
	}
	return isFound, err
}

// HasDeletions reports whether a key of span was deleted above version.
func (r *Reader) HasDeletions(span keys.Span, version kv.Version) (isFound bool, err error) {
	err = r.iterateDeletions(span, version, false, func(_, _ []byte, _ uint32) bool {
		isFound = true
		return false
	})
	return isFound, err
}

func appendOutcomeKey(buffer []byte, epoch uint32, databasePrefix []byte, id message.CommitID) []byte {
	return message.AppendCommitID(keys.MakeHistorySpace(keys.CommitHistory, epoch).AppendKey(buffer, databasePrefix), id)
}

// FindOutcome looks for the record of a commit that was attempted above version. It returns the commit version, or
// StatusAborted, or zero if there is no record. With a version of zero it searches whatever history remains.
func (r *Reader) FindOutcome(databasePrefix []byte, id message.CommitID, version kv.Version) (kv.Version, error) {
	commitVersion, _, err := r.FindOutcomeWithReply(databasePrefix, id, version)
	return commitVersion, err
}

// FindOutcomeWithReply is FindOutcome that also returns the argument of Writer.SetOutcomeWithReply.
func (r *Reader) FindOutcomeWithReply(databasePrefix []byte, id message.CommitID, version kv.Version) (kv.Version, []byte, error) {
	epochs, listError := r.changes.AppendEpochsAfter(r.epochs[:0], version)
	r.epochs = epochs
	for _, epoch := range epochs {
		r.storedKey = appendOutcomeKey(r.storedKey[:0], epoch, databasePrefix, id)
		value, err := GetCopy(r.history.engine, r.storedKey)
		if err != nil {
			return 0, nil, err
		}
		if value != nil {
			decoder := codec.NewDecoder(value)
			if commitVersion := kv.Version(decoder.ReadUint()); commitVersion != 0 {
				return commitVersion, decoder.ReadRest(), nil
			}
			return 0, nil, errors.Join(decoder.Err(), message.StatusAborted)
		}
	}
	if version != 0 && (listError != nil || (len(epochs) > 0 && epochs[0] < r.history.GetFloor())) {
		return 0, nil, message.StatusTooOld
	}
	return 0, nil, nil
}
