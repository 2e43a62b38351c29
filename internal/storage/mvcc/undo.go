package mvcc

import (
	"errors"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func appendOutcomeKey(buffer []byte, epoch uint32, databasePrefix []byte, id message.CommitID) []byte {
	return message.AppendCommitID(keys.MakeHistorySpace(keys.CommitHistory, epoch).AppendKey(buffer, databasePrefix), id)
}

// FindOutcome looks for the record of a commit that was attempted above version. It returns the commit version, or
// StatusAborted, or zero if there is no record. With a version of zero it searches whatever history remains.
func (r *Reader) FindOutcome(databasePrefix []byte, id message.CommitID, version kv.Version) (kv.Version, error) {
	epochs, listError := r.changes.AppendEpochsAfter(r.epochs[:0], version)
	r.epochs = epochs
	for _, epoch := range epochs {
		r.storedKey = appendOutcomeKey(r.storedKey[:0], epoch, databasePrefix, id)
		value, err := GetCopy(r.history.engine, r.storedKey)
		if err != nil {
			return 0, err
		}
		if value != nil {
			decoder := codec.NewDecoder(value)
			if commitVersion := kv.Version(decoder.ReadUint()); commitVersion != 0 {
				return commitVersion, nil
			}
			return 0, errors.Join(decoder.Err(), message.StatusAborted)
		}
	}
	if version != 0 && (listError != nil || (len(epochs) > 0 && epochs[0] < r.history.GetFloor())) {
		return 0, message.StatusTooOld
	}
	return 0, nil
}
