package kvclient

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/kv"
)

const (
	// maxUpgradeCandidateCount bounds the rows of one transaction that are read under soft locks.
	maxUpgradeCandidateCount = 16

	minUpgradeScore = -2
	maxUpgradeScore = 8
)

// upgradePredictor learns which indexes a database's interactive transactions read by key and then write. Two such
// transactions on one row cannot both commit, and applications do not retry, so the read takes a soft lock. Reads that
// are not followed by a write stay lock-free.
type upgradePredictor struct {
	// Reads of absent keys have their own score, because find-or-create writes only after those.
	foundScores, absentScores [32]atomic.Int32
}

type upgradeCandidate struct {
	// indexByte is the first byte of the key that was read.
	indexByte          byte
	rowKey             []byte
	isAbsent, isLocked bool
}

func (p *upgradePredictor) getScore(indexByte byte, isAbsent bool) *atomic.Int32 {
	if isAbsent {
		return &p.absentScores[int(indexByte)%len(p.absentScores)]
	}
	return &p.foundScores[int(indexByte)%len(p.foundScores)]
}

// isUpgradeCandidate reports whether plain reads have the shape that precedes a write.
func (t *txn) isUpgradeCandidate(reads []kv.Read) bool {
	return t.isInteractive && len(t.upgradeCandidates)+len(reads) <= maxUpgradeCandidateCount && areAllPoints(reads)
}

func (t *txn) predictsUpgrade(read kv.Read) bool {
	upgrades := &t.database.upgrades
	return upgrades.getScore(read.Start[0], false).Load() >= 0 || upgrades.getScore(read.Start[0], true).Load() > 0
}

func (t *txn) addUpgradeCandidates(reads []kv.Read, results []kv.Result) {
	for index, result := range results {
		rowKey := reads[index].Start
		if len(result.Pairs) > 0 {
			rowKey = result.Pairs[0].GetRowKey()
		}
		t.upgradeCandidates = append(t.upgradeCandidates, upgradeCandidate{
			indexByte: reads[index].Start[0], rowKey: bytes.Clone(rowKey), isAbsent: len(result.Pairs) == 0,
		})
	}
}

// markUpgrades is called before locking reads, which count as writes even if they fail with a conflict.
func (t *txn) markUpgrades(reads []kv.Read) {
	for index := range t.upgradeCandidates {
		candidate := &t.upgradeCandidates[index]
		candidate.isLocked = candidate.isLocked || slices.ContainsFunc(reads, func(read kv.Read) bool { return bytes.Equal(read.Start, candidate.rowKey) })
	}
}

// recordUpgrades is called when the transaction ends. A lost update of a score does no harm.
func (t *txn) recordUpgrades() {
	for _, candidate := range t.upgradeCandidates {
		score, change := t.database.upgrades.getScore(candidate.indexByte, candidate.isAbsent), int32(-1)
		if candidate.isLocked || t.IsWrittenSince(candidate.rowKey, 1) {
			change = 2
		}
		score.Store(max(minUpgradeScore, min(maxUpgradeScore, score.Load()+change)))
	}
	t.upgradeCandidates = nil
}
