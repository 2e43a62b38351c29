package mvcc

import (
	"bytes"
	"math"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A commit whose change closely follows its snapshot needs no outcome key: its ID ends the key of that change. A resend searches the
// changes after its snapshot up to a total weight of twice getOutcomeIntervalWeight. See journal/write-cost.md.

func getOutcomeIntervalWeight() int { return invariants.VaryValue("outcomeIntervalWeight", 256, 2) }

func getChangeWeight(encodedSize int) int { return 1 + encodedSize>>10 }

// OutcomeWindow tells from which snapshots a search reaches a database's next change. It divides the changes into intervals.
type OutcomeWindow struct {
	// Every change above previousStart is in the previous interval or in the current one, which follows currentStart.
	previousStart, currentStart, lastVersion kv.Version
	previousWeight, currentWeight            int
}

// MakeOutcomeWindow takes an upper bound on the versions of the logged changes.
func MakeOutcomeWindow(lastVersion kv.Version) OutcomeWindow {
	return OutcomeWindow{previousStart: lastVersion, currentStart: lastVersion, lastVersion: lastVersion}
}

// AddChange must follow each Writer.LogChange, with its result.
func (w *OutcomeWindow) AddChange(version kv.Version, encodedSize int) {
	w.lastVersion, w.currentWeight = max(w.lastVersion, version), w.currentWeight+getChangeWeight(encodedSize)
	if w.currentWeight >= getOutcomeIntervalWeight() {
		w.previousStart, w.previousWeight, w.currentStart, w.currentWeight = w.currentStart, w.currentWeight, w.lastVersion, 0
	}
}

// ContainsSnapshot reports whether FindLoggedOutcome will reach the next change, provided that no later one has a lower version.
func (w *OutcomeWindow) ContainsSnapshot(snapshot kv.Version) bool {
	return snapshot != 0 &&
		(snapshot >= w.currentStart || snapshot >= w.previousStart && w.previousWeight+w.currentWeight < 2*getOutcomeIntervalWeight())
}

// FindLoggedOutcome returns the version of the change with id, or zero. FindOutcome must follow a zero, and notices expired history.
func (r *Reader) FindLoggedOutcome(databasePrefix []byte, id message.CommitID, snapshot kv.Version) (commitVersion kv.Version, err error) {
	r.epochs, _ = r.changes.AppendEpochsAfter(r.epochs[:0], snapshot)
	span := keys.Span{Start: appendChangeKey(nil, databasePrefix, snapshot+1), End: appendChangeKey(nil, databasePrefix, math.MaxUint64)}
	encodedID, remainingWeight := message.AppendCommitID(nil, id), 2*getOutcomeIntervalWeight()
	for index := 0; index < len(r.epochs) && remainingWeight > 0 && err == nil; index++ {
		err = IterateSpace(r.history.engine, keys.MakeHistorySpace(keys.ChangeHistory, r.epochs[index]), span, func(clusterKey, value []byte) (bool, error) {
			remainingWeight -= getChangeWeight(len(value))
			if version, loggedID := splitChangeKey(clusterKey, databasePrefix); bytes.Equal(loggedID, encodedID) {
				commitVersion, remainingWeight = version, 0
			}
			return remainingWeight > 0, nil
		})
	}
	return commitVersion, err
}
